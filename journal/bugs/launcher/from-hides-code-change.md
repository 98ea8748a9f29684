# `--from` took changed code without a flag

Found by a tester, which was a model, in the test area `operator`. `code.txt` named only the second version, and
`--keep-code` had no effect.

## Cause

Only the launches of the run's own directory counted as earlier code.

## Fix

`origin.json` has the source's code history, and the import links its copy of the code. The usual rules then apply, so a
program that has gained `on_continue` needs `--upgrade-from`.

## Test

`test_continued_run_changes_its_code_only_on_request` in `python/tests/test_run_directory.py`.
