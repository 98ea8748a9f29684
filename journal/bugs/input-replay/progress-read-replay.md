# A progress report shifted the recorded reads

Found by a tester, which was a model, in the test area `steps`. A hook printed an agent's state once a second, and read
it again for each score. A new driver logged `[10, 10, 20, ...]` instead of `[10, 20, 30, ...]`.

## Cause

Reads with equal arguments between two messages were told apart only by their order. The fast replay made no report, so
its score got the report's value.

## Fix

A call's key has its call site and the number of waits since the last message (`launch/input_log/matching.rs`). Sites
cannot be compared after a change of the code, and version 2 has none. There, calls match by their order, and a
different value that is left over is an error. A call without a stored value runs only if the code and the parameters
are unchanged, since only the clock can then have caused it.

In Python the site is the stack from the hook on, which costs a walk of the frames for each call. In Rust it is the
caller's line, so two calls through one helper function differ only by the waits between them.

## Test

`test_new_driver_gets_the_value_of_the_same_call` in `python/tests/test_replay.py`.
