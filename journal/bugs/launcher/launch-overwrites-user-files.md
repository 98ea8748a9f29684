# A file named `launch-*` turned off the overwrite check

Found by a tester, which was a model, in the test area `operator`. In a directory with `launch-job.sh`, a new run
replaced the user's `cluster.toml` and deleted `results/export`.

## Cause

`check_unused` took any name with the prefix for a launch.

## Fix

Only a directory with a plan is a launch. A regular `cluster.toml` that appears later is kept in the launch's directory
before the link replaces it.

## Test

`test_new_run_refuses_a_directory_with_foreign_files` in `python/tests/test_run_directory.py`.
