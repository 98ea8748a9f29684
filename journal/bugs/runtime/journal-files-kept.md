# A burst set a node's disk usage for good

- **Found by** a model that built the journal.
- **Symptom.** Journal files were reused and never deleted, and a restart read all of them into memory. The size followed the largest backlog so far.
- **Cause.** The identity file counts the files, so that a missing one is noticed as damage.
- **Fix.** Beyond twice the journal's target and two segments, a released file is replaced by a rename with one block of zeros. That
  happens when the file could also be overwritten, and either version of it is valid, so a crash at any point loses nothing. The count, the
  format and recovery are unchanged. A start still reads all files, which are now bounded by the target and the live data.
- **Rejected.** Lowering the count frees only the last files, and after a burst those hold the live entries. A list of files in the identity
  needs a new format and two ordered changes.
- **Cost.** 4 KiB stays for each 32 MiB of the largest backlog. In the next burst, a commit waits for two more fsyncs for each reused file.
- **Tests.** `journal_files_are_deleted_after_a_burst` in `seqmail/tests/resource_bounds.rs`,
  `emptied_files_are_reused_across_restarts_and_a_missing_one_is_damage` in `seqmail/src/disk/tests.rs`, and
  `recovery_matches_the_model` in the core, which now crashes with any subset of the files emptied.
