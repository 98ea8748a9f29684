# Each new driver restarted the checkpoint interval

Found by a tester, which was a model, in the test area `operator`, by reading. A launch whose drivers each lasted less than `checkpoint_interval` never wrote a periodic checkpoint.

## Cause

The timer started with the driver's process.

## Fix

A later driver subtracts the age of the launch's last periodic checkpoint, or of the launch. Those are file times, so a skewed clock makes that one checkpoint early, or as late as before.

## Test

`test_new_driver_does_not_restart_the_checkpoint_interval` in `python/tests/test_process_environment.py`.
