# A smaller thread pool stalls the replay

Found by a tester, which was a model, in the test area `launch`, as a lead. Two tasks had each sent a job and waited for it.
With one thread, each new driver failed after `launch.client_timeout`, with advice that did not apply.

## Cause

The first task waits for a new message, which is deferred until the second task has repeated its input. That task has no
thread.

## Fix

None that is exact, for the reason in `recipient-order-skips-waits.md`. Release `606d2c2` skipped the first task's new
waits instead. The launch changes nothing, and the error and the docs name the number of threads.

## Test

`test_smaller_pool_is_refused_and_the_run_stays_resumable` in `python/tests/test_replay_threads.py`.
