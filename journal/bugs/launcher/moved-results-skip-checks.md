# Moving `results/` turned off the checks of seed and parameters

Found by a tester, which was a model, in the test area `operator`. The resumed run mixed the random streams of two
seeds.

## Cause

The only record of both was in the directory of the user and the hooks, and a missing file counted as a match.

## Fix

They are in `run-record/`, and the files in `results/` are only labels. A run of an earlier release gets that record
from its labels, or from its launches' copies of the configuration.

## Test

`test_other_seed_or_parameters_are_refused_before_a_launch_exists` in `python/tests/test_run_directory.py`.
