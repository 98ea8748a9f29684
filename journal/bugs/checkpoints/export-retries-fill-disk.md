# Each retry of the export added a checkpoint

Found by a tester, which was a model, in the test area `operator`. With room for a checkpoint and not for the export,
the copies filled the run directory, and the launch never ended.

## Cause

The final checkpoint was linked before the export, and stayed when that failed. Ending the launch needed room for one
more.

## Fix

A checkpoint that leads to no outcome is removed, since the journals still have its content. A periodic checkpoint
replaces that of any earlier driver of the launch. Once a stop is requested, a storage error counts as a failure unless
the whole run directory is out. The Parquet writer's `ENOSPC` is recognized by its text.

## Test

`test_failing_export_leaves_one_checkpoint` in `python/tests/test_storage_outages.py`.
