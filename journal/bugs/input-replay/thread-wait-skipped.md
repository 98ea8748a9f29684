# A wait that had never ended was skipped

Found by a tester, which was a model, in the test area `launch`. One thread streamed frames, and another waited for frame 80
to send a lesion. After a resumption at frame 30, the lesion arrived at once.

## Cause

A wait was skipped by default while any thread had input to repeat. The log had no entry for a wait without an earlier
message of its thread.

## Fix

The log says which messages the hook's own thread has sent, and counts the waits that have started and ended
(`launch/input_log/waits.rs`). A worker's waits are counted by the description of its task. A wait is skipped only if the
log shows its end.

A description may vary between drivers, as with a deadline among the arguments, and the condition may never hold again.
Such a wait polls until no thread has repeated input for `launch.client_timeout`. It is then skipped if an ended wait
with its function is left over, unless several threads have used that function and one was still waiting.

The cost is one more sync for each wait in a worker thread, and memory for each distinct description.

## Test

`test_only_an_ended_wait_is_skipped` and `test_ended_wait_of_a_task_with_varying_arguments_is_skipped`
in `python/tests/test_replay_threads.py`.
