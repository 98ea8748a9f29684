# A hook that printed blocked after the batch node failed

Found by a tester, which was a model, in the test area `operator`. The input stopped for 15 minutes, until TCP gave up on the dead `srun`.

## Cause

The driver inherited the launcher's output, a pipe that `slurmstepd` had stopped reading. Its launcher kept renewing the lease.

## Fix

If the output is a pipe or a socket, the launcher relays it through a `BackgroundLog` (`launch/driver_output.rs`). The log's own rules, which drop after 500 ms and do not delay the exit, would lose
the output of `launch | less`. So the relay drops only beyond 8 MiB and after 10 s without progress, and the exiting launcher waits for the rest until a stop signal. A closed pipe discards the output.
The cost is one copy, and that a killed launcher loses what it has queued.

## Test

`test_stalled_reader_does_not_stop_a_hook` and `test_closed_pipe_does_not_fail_a_hook_that_prints` in `python/tests/test_process_environment.py`.

## Regression

The wait at exit had no bound, so a launcher with a dead reader never exited once its driver had logged a line. `test_blocked_logs_stop_neither_handlers_nor_a_failover` showed that in one of two CI runs.
The wait now ends after 60 s without progress, which costs a pager that rests longer the end of the output. The test is `test_reader_that_never_continues_does_not_keep_the_launcher`.
