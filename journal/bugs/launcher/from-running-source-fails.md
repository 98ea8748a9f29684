# `--from` of a running run could fail permanently

Found by a tester, which was a model, in the test area `operator`. If the source replaced its periodic checkpoint during
the import, every repetition failed on the same missing file.

## Cause

`origin.json` named the checkpoint first, and the file was linked last.

## Fix

The file is linked under a hidden name before `origin.json` is published, and is chosen again if it is gone.

## Test

`test_import_is_repeated_after_the_source_has_replaced_its_checkpoint` in `python/tests/test_run_directory.py`.
