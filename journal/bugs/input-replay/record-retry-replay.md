# After a retried `record`, a new driver got a live value

Found by a tester, which was a model, in the test area `steps`. A sensor raised once and the hook retried. The replay
logged `[10, 50, 30, ...]` instead of `[10, 20, 30, ...]`, with status 0.

## Cause

A failed call took a repetition number and stored nothing. The replay found no value for that number, and ran the
function.

## Fix

Failures are stored and raised again: see `record-after-exception.md`. In a file of version 2, the gaps between the
numbers are closed.

## Test

`test_new_driver_gets_the_value_of_the_same_call` in `python/tests/test_replay.py`.
