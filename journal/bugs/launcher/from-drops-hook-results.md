# A continued run lacked the files of its hooks

Found by a tester, which was a model, in the test area `operator`. A hook stored and acknowledged outputs. After
`--from`, its file had only the new episodes.

## Cause

The import took the digests, the stored outputs and the checkpoint, and not the results.

## Fix

The first driver copies the source's results, without the export. It does so after the checkpoint is chosen, so they
have every output that the checkpoint counts as acknowledged. The cost is the copy.

## Test

`test_files_added_to_the_results_are_kept` in `python/tests/test_run_directory.py`.
