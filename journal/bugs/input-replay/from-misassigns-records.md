# With `--from`, `record` returned another call's value

Found by a tester, which was a model, in the test area `operator`. A hook sent sensor `a` its recorded frames and then
sensor `b`. In the longer run, `a` handled the frames of `b`, with status 0.

## Cause

A value was found by the number of messages before it, over all recipients, while input was verified for each recipient.

## Fix

Version 3 of the input digests stores with each call a hash of the set of messages before it. A call after other
messages gets no value, and the hook fails before it sends anything new: see `from-skips-waits.md`. Requests are
numbered for each recipient, except in a run that has input from release `606d2c2`.

## Test

`test_input_inserted_before_accepted_input_is_refused` in `python/tests/test_replay.py`.
