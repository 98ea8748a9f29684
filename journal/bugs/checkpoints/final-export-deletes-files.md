# The final export deleted files in `results/export`

Found by a tester, which was a model, in the test area `operator`. A file that `on_finish` had written there was gone,
with status 0.

## Cause

The driver removed the whole directory, in case an earlier driver had died during its export.

## Fix

The marker `drivers/exporting` says that the export's entries are a driver's, and only those are removed. Without it,
entries of the same names move to `export/earlier-N/`. A hook's own `config.toml` and `code.txt` stay too.

## Test

`test_files_added_to_the_results_are_kept` in `python/tests/test_run_directory.py`.
