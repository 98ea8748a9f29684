# `--abandon` restored no version of a result file that the hook rotated

**Found by** a model that tested the rollback of result files, which had caused it.

**Symptom.** A hook wrote `totals-STEP` and then removed the previous one. After `--abandon`, `results/` had none. A later version was in `abandoned-results/`.

**Cause.** The directory was listed once, and a name that had gone by its turn was skipped.

**Fix.** After a missing name, the directory is listed again and the new names are stored.

**Later.** A file that moved between directories could still be missed, until the hooks were held. See [files-ahead-of-checkpoint](files-ahead-of-checkpoint.md).

**Test.** `rotated_file_is_stored_in_some_version`.
