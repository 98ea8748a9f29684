# A periodic checkpoint's result files were ahead of its cut

**Found by** a model that tested the rollback of result files. The test for it then showed that SIGTERM also published a file in the middle of its rewrite.

**Symptom.** With freely running steps and 64 MB of states, the files had rows of 9 to 11 later steps. After `--abandon`, a fork copied them without a warning.
A file could be empty or missing, and a kill could leave a checkpoint without any.

**Cause.** The files were stored after the checkpoint was published, while the hooks continued.

**Fix.** The order is now: hold the hooks, store the files, take the cut, release the hooks, write the checkpoint, write the files' record, publish the checkpoint.

- Files that are read *before* the cut cannot be ahead of it, whatever the hook has read them from.
- The hold blocks the start and the return of each call (`hook_gate.rs`). So nothing is acknowledged or sent that follows a write which the stored files lack, and a hook is not in the middle of a write.
- A thread may never make another call, such as one that joins a pool. While there is one, the store waits until the files have been unchanged for 2 s, or for 10 s.
  It is repeated if the tree's change time differs afterwards (`result_capture.rs`), which also covers unknown threads and processes.
- If the cut is lost and a file has changed before the next one, the checkpoint starts over and holds the hooks until its end.
- Snapshots and stops take the same hold. Checks of the hooks' progress add the longest hold to their timeouts.

| Rejected | Why |
|-|-|
| Storing after the cut, with the hooks held | `live_client` and other clients would need a hold too |
| Holding the hooks until the checkpoint is written | 4.6 s for 1 GB, in which a real-time sensor is not read |
| Waiting only for files that `/proc` shows open for writing | A log stays open for the whole run, and an update of two files has none open in between |

**Second fix.** A model that tested this found an empty file from a writer thread that had never made a call. A file that the driver or a child has open for writing now counts like a running thread,
unless it has outlasted an earlier wait (see below). `test_stop_waits_for_a_writer_that_makes_no_call` shows it.

**What remains.** A thread that pauses for over 2 s between two writes, without a call, is stored in between. That is what a kill of the driver leaves too, and nothing tells it from a thread that is done.

**Cost.** The hooks' calls wait for the changed files' hashes and the cut. A first pass without the hold stores the files that do not change. A periodic checkpoint fails if its files cannot be stored, and the previous one stays.

**Tests.** `python/tests/test_checkpoint_files.py` (6 of its 7 cases failed before), and `read_is_repeated_after_a_change_by_an_unknown_writer`.

**Third fix.** A model that tested this found three faults. A reopened file got the same descriptor, and was taken for the one that had outlasted a wait, so it was stored empty.
A file that the hook itself had open across `run_to_step` delayed each snapshot by 2 s. And a stop that followed a periodic checkpoint waited 10 s twice for a hook that writes without calls.

The exemption by descriptor is gone, so the rule has no state: a running thread or an open file is awaited, unless no code of the user *can* run. That is so if each thread of the driver and its children is the driver's own, is in a call,
or waits for a futex without a timeout, in two passes over `/proc` with equal counts of context switches. Whatever cannot be read counts as running. A stop continues the hold of a checkpoint that it has overtaken.

| Rejected | Why |
|-|-|
| Identifying an open file exactly, by `kcmp` or inotify | A thread that rewrites a file which stays open would still be missed |
| Counting a futex wait with a timeout as blocked | `Event.wait(1)` in the middle of a write looks the same |

**Cost.** With an open result file and a thread that has a timer, such as tqdm's, snapshots follow the last write by 2 s. An idle pool, or a hook that joins one, no longer delays them.

The thread that watches the hook's sends briefly counted as one of the hook's, and delayed snapshots by up to 1 s. The driver's threads now bypass the gate.

**Tests.** The last three of `python/tests/test_checkpoint_files.py`.
