# A new driver's first checkpoint had no result files

**Found by** a model that tested the rollback of result files.

**Symptom.** After a kill, a continuation, another kill and `--abandon`, the results kept rows of the abandoned steps, and a fork copied them.

**Cause.** Two fixes interacted. A new driver writes an overdue checkpoint at once, but stores result files only after it has taken them over.

**Fix.** A periodic checkpoint waits for that takeover.

**Test.** `test_overdue_checkpoint_of_a_new_driver_has_the_result_files`.
