# A command without `--stop-at-step` exited with 0 at an earlier command's step

**Found by** a model that tested run control.

**Symptom.** After a kill during the stop's checkpoint, the next command wrote that snapshot and no results.

**Cause.** The driver obeys a stored request to stop, and the launcher took its outcome for its own.

**Fix.** A launcher with another flag starts the next launch, or exits with 75 if it had joined a running one. A driver also removes the step of a stop that was never requested, which would have named a later checkpoint as its snapshot.

**Test.** `test_killed_stop_does_not_end_a_command_without_the_flag` in `python/tests/test_pauses.py`.
