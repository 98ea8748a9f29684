# A new run restored another run's checkpoint

Found by a tester, which was a model, in the test area `leads`. A directory with only `checkpoints/` was restored under
another seed and other parameters, with status 0.

## Cause

`check_unused` looked only for `cluster.toml` and `results`.

## Fix

Checkpoints, input digests and stored outputs are refused too, unless `origin.json` explains them.

## Test

`test_new_run_refuses_a_directory_with_foreign_files` in `python/tests/test_run_directory.py`.
