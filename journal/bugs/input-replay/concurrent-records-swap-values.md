# Concurrent records got each other's values

Found by a tester, which was a model, in the test area `launch`. A thread pool measured four gains with `run.record`. A new
driver sent them in reverse order, with status 0. Release `606d2c2` did not.

## Cause

Calls were stored in the order of their ends, and handed out in the order of their starts.

## Fix

Each entry has the index of its start. That order is a race too, so a worker thread's call also has a description of its
task (`python/seqmail/_call_description.py`), and a value with the same description is preferred. It costs a look at the
arguments of each frame.

Calls with equal descriptions, which in Rust are all those of one closure, still match by the order of their starts, as
in `606d2c2`. Nothing else tells them apart. A refusal was rejected, since it would end runs whose values are
interchangeable or whose threads start in a fixed order.

## Test

`test_concurrent_records_keep_their_values` in `python/tests/test_replay_threads.py`. Its case of opaque tasks in
another order is an expected failure.
