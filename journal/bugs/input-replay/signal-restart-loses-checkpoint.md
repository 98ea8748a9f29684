# A stop signal restarted each node that had had a child

**Found by** a model that tested the fixes of [stop signals](signal-poisons-stored-record.md), with the three gaps below.

**Symptom.** After one `subprocess.run` at any time, SIGTERM to every process gave a checkpoint 26 s late if the script loaded for 25 s, and none if a large startup file had been edited.

**Cause.** Such a node killed itself to discard its running turns, so the checkpoint needed a restart of the cluster.

**Fix.** The node stays, and finishes no further turn (`node/turn_hold.rs`). The core takes those for hung turns, which delay no checkpoint. Only a stop ends that state, so the node passes the signal to its launcher.

| Gap | Cause | Fix |
|-|-|-|
| A turn committed its child's error in 5 of 24 runs on a busy host | The thread that had the signal waited for a core | Once a process has had a child, each turn's end and each call of a hook takes the pending signals itself |
| A hook's `signal.signal` let the error become input | It replaced our handler | Python's function is wrapped in the driver |
| `terminate()` directly after a fork did nothing | The child still had our handler | The signals are blocked during a fork |

| Rejected | Why |
|-|-|
| Children that inherit the signals blocked or ignored | It has no race, but `terminate()`, `timeout` and pools then cannot end a child |
| Wrapping a replaced handler periodically | A library that calls the previous handler would recurse |

**Cost.** A stop signal to one node with children stops the launch. A process with children makes two system calls for each batch of turns, and four for each call of a hook.

**Open.** A child that gets the signal first can still take effect (`IS_CHILD_FIRST`, an expected failure). So can one whose parent's handler has been replaced by native code, or is preempted as it starts.

**Tests.** `test_child_that_a_stop_signal_kills_changes_no_result` and `test_signal_directly_after_a_fork_ends_the_child` in `python/tests/test_hook_interruptions.py`. The race for a core has only the tester's script.
