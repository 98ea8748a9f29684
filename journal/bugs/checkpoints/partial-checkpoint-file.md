# A killed checkpoint left its partial file for good

- **Found by** a model that built checkpoints.
- **Symptom.** Each killed `checkpoint` command could leave a file as large as the cluster's state.
- **Cause.** Only its writer removed a partial file.
- **Fix.** A published checkpoint removes the partial files with lower numbers that have not changed for ten minutes.
- **Rejected.** A lock does not show a writer on another host on every shared file system.
- **Cost.** A writer that is paused for that long, and overtaken, fails.
- **Test.** `checkpoint_removes_only_the_old_partial_files_of_earlier_ones` in `seqmail/tests/checkpoints.rs`.
