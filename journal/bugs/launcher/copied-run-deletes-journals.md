# A copy of a killed run deleted the original's journals

Found by a tester, which was a model, in the test area `operator`. After `cp -a run copy` and a launch of the copy,
`run` failed with empty data directories.

## Cause

The registration held the absolute path of the journals, and nothing said which run directory owned them.

## Fix

Journals inside the run directory are found relative to it. Journals elsewhere get a record of their owner
(`launch/journal_owner.rs`), and another run directory is refused while the owner still has the same cluster file. A
moved run directory takes them over. Journals of an earlier release belong to the first run directory that resumes them.

## Test

`test_copy_of_a_killed_run_uses_its_own_journals` and `test_copy_cannot_take_the_journals_outside_the_original` in
`python/tests/test_run_directory.py`.
