# A fork had its origin's later result files

- **Found by** a tester of the area `leads`, which was a model, after a reading of the code.
- **Symptom.** A hook that appended scores, and skipped those that its file had, gave every fork of a sweep the origin's scores.
- **Cause.** A snapshot recorded only the names of the files, and the fork copied their current content.
- **Fix.** A snapshot stores the files, in chunks of 4 MiB that are named by their SHA-256 and checked by the fork. An unchanged file and the start of
  a growing log are stored once. A file is not read again if its inode, length and change time are equal, and that time was 3 s old. The fork links
  its chunks when it links the snapshot, so `--keep-snapshots` of a running origin cannot remove them.
- **Rejected.** Only lengths and digests: a rewritten file, such as the best weights, would refuse the fork. Whole copies: a log would take quadratic
  space.
- **Cost.** The steps wait while new content is stored, including what links outside the results refer to. A snapshot of an earlier release has no
  content, so its fork gets the current files and a warning. A write through a memory mapping on tmpfs changes no time, and can be missed.
- **Tests.** `test_fork_starts_with_the_result_files_of_its_snapshot`, `test_fork_of_an_earlier_release_gets_the_listed_files`, and those in
  `driver/snapshot_files.rs`.
