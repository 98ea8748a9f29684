# `export --run-dir` fell back to an old checkpoint

Found by a tester, which was a model, in the test area `leads`. While the nodes were paused, it exported the previous
launch's count with status 0.

## Cause

One status request without an answer was taken for the end of the launch.

## Fix

If the latest launch has a cluster and no final checkpoint, `export` and `audit` wait for `--timeout` and then fail.
`--checkpoint` beside `--run-dir` reads an older state with the stored outputs. The cost is that a killed run needs that
flag.

## Test

`test_export_of_unreachable_nodes_reads_a_checkpoint_only_on_request` in `python/tests/test_run_directory.py`.
