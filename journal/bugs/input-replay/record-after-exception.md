# A hook that caught an exception of `record` could not resume

Found by a tester, which was a model, in the test area `operator`. Every later driver failed with "the first 5 input
messages ... differ".

## Cause

Only a success was stored, so the replay ran the function again and sent another value.

## Fix

The log stores the failure. Python pickles the exception, and rebuilds it from its arguments and attributes if its
constructor cannot take them (`_recording.py`). Rust keeps the messages, and the type of an `io::Error` or a client's
timeout (`launch/run/failure.rs`). Taking the repetition number back would have fixed retries, and not a hook that sends
a default value.

## Test

`test_new_driver_gets_the_value_of_the_same_call` in `python/tests/test_replay.py`.
