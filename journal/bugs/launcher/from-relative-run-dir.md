# The documented `--from` command always failed

Found by a tester, which was a model, in the test area `operator`. `launch --run-dir longer --from run` ended with
"cannot create directory longer".

## Cause

The parent of a bare name is the empty path, which cannot be opened for a sync. The tests passed only absolute paths.

## Fix

The run directory is made absolute once, and an empty parent is `.`.

## Test

Every `--from` in `python/tests/test_replay.py` has relative paths.
