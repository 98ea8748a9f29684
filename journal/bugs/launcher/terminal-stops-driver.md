# A terminal with `tostop` stopped the driver

Found by a tester, which was a model, in the test area `review`. The driver was in state `T`, and the launch never
ended.

## Cause

Its process group was a background group of the terminal, so its first log line raised `SIGTTOU`.

## Fix

Nodes and drivers start in their own sessions, without a controlling terminal. Opening `/dev/tty` there fails instead of
stopping the process.

## Test

`test_terminal_does_not_stop_the_driver_for_its_output` in `python/tests/test_process_environment.py`.
