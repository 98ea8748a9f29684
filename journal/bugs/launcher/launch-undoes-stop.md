# A new driver ended the operator's `checkpoint --stop`

Found by a tester, which was a model, in the test area `operator`. After the driver was killed, the stopped run accepted
about 120 more messages.

## Cause

Each driver continued the run, in case its predecessor had stopped it and died.

## Fix

A driver writes a marker before it stops the cluster (`launch/driver/foreign_stop.rs`). Without one, it waits for
`continue` before any change of the phase. A signal still ends the launch.

## Test

`test_new_driver_keeps_the_stop_of_an_operator` in `python/tests/test_run_directory.py`.
