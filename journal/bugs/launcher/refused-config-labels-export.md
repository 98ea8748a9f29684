# A refused launch relabeled its run

Found by a tester, which was a model, in the test area `operator`. After a launch with another gain had failed, the
export named that gain, and `--keep-code` chose the refused configuration.

## Cause

The driver compared `[application]` after the nodes had started, and the failed launch wrote a checkpoint with their
parameters.

## Fix

The launcher compares it with `run-record/config.toml` before a launch directory exists. `--keep-code` reads the same
file.

## Test

`test_other_seed_or_parameters_are_refused_before_a_launch_exists` in `python/tests/test_run_directory.py`.
