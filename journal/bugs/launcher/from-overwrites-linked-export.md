# `--from` replaced the source's linked export

Found by a tester, which was a model, in the test area `launch`. `results/export` was a symbolic link to an archive. After
`--from`, the archive had the continued run's states. Release `606d2c2` copied no results, and did not have the bug.

## Cause

The copy of the source's results kept each link, so the continued run deleted and wrote files through it. Any file that a
hook overwrites was affected too.

## Fix

`import_tree` in `launch/driver/results_directory.rs` keeps only relative links within the results, and links to devices.
It copies the content of any other. Omitting those was rejected, since a hook may append to such a file. The cost is that
a linked data set is copied.

## Test

`test_continued_run_writes_through_no_link_of_its_source` in `python/tests/test_run_directory.py`.
