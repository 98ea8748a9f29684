# A stale copy of the results replaced newer files

Found by a tester, which was a model, in the test area `leads`. The driver was killed right after it had published the
outcome. The next launch deleted a file that had been added to `results/`.

## Cause

`drivers/results` still named the driver's copy, so the next driver took that and removed the real directory.

## Fix

A real `results` directory is merged into the new copy before it is removed, and its files take precedence.

## Test

`test_files_added_to_the_results_are_kept` in `python/tests/test_run_directory.py`.
