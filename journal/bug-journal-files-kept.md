# A burst sets a node's disk usage for good (open)

- **Found by** a model that built the journal.
- **Symptom.** Journal files are reused and never deleted, and a restart reads all of them into memory. The size follows the largest backlog so far.
- **Cause.** The identity file counts the files, so that a missing one is noticed as damage.
- **Not fixed.** Deleting one needs a crash-safe change of that count, in the code that decides whether a disk is intact.
- **Test.** The expected failure `journal_files_are_deleted_after_a_burst` in `seqmail/tests/resource_bounds.rs`.
