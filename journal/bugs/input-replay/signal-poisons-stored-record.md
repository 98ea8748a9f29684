# A stop signal killed a record's child, and its error was stored

**Found by** a model that tested launches under Slurm.

**Symptom.** Slurm sends the checkpoint's signal to every process. A `subprocess.check_output` inside `run.record` failed, and each later driver got that error again.
The fix's test showed a worse case: without `check`, the child's partial output became accepted input, and the run finished.

**Cause.** The driver discarded the signal. Its hooks ran on for 50 to 100 ms, until it read the launcher's request to stop.

**Fix.** The driver's signal handler starts a hold of the hooks (`hook_gate.rs`), which also keeps a record's function or a hook from returning. It ends after 20 s if no request follows.

| Rejected | Why |
|-|-|
| Counting a failure only once its own thread continues | It misses partial output, and a pool's thread continues with its next task. Another thread may have caught the failure from a future. |
| Shielding the children from the signal | `terminate()` of a process pool would do nothing |

**Left.** A child whose end the hook sees before the driver has the signal still counts. Any other exception that a hook does not catch is stored as the manual says, and needs a new key.

**Test.** `test_child_that_a_stop_signal_kills_changes_no_result` in `python/tests/test_hook_interruptions.py`.

A later test found the same cause where a hook read a killed child's pipe: it returned early, and the run could finish with a part of its input. The hold covers that, since a hook cannot return during it.

**Two gaps,** found by a model that tested the fix. A handler that caught its child's failure committed a penalty, and a script's own signal handler replaced ours. Both gave a total of -981 for 20.
Our handler now calls the script's (`child_signals.rs`). At first, a node that had had a child killed itself at the signal, since a crash discards exactly the uncommitted turns. That was [worse than the bug](signal-restart-loses-checkpoint.md).

| Rejected | Why |
|-|-|
| Children that ignore SIGUSR1 and SIGUSR2 | `scancel` and preemption send SIGTERM, and some programs reset their signals |
| Repeating only the running turns | Later turns would find a dead simulator or pool |
