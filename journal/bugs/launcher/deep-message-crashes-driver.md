# A deeply linked message crashed the driver

Found by a tester, which was a model, in the test area `launch`. `run.send` of a ring of 8,000 objects ended the driver with
`SIGSEGV`. Release `606d2c2` sent it.

## Cause

The fingerprint recursed on the native stack, and needed more of it for each object than pickle does.

## Fix

`crates/seqmail-python/src/fingerprint.rs` keeps its stack on the heap. The hashes are the same.

## Test

`test_deeply_linked_message_is_sent_and_compared` in `python/tests/test_equal_input.py`.
