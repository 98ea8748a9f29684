# A step that skipped recorded its row under the later step

- **Found by** the model that fixed the removed recorder, whose test model called `skip_to_step`.
- **Symptom.** The row of step 11, which skipped to step 20, had the number 20. It then collided with the row of step 20, and `read_recording` showed
  only one. With `every`, it was recorded or omitted by the wrong number.
- **Cause.** The recorder read `get_step` after the handler, and `skip_to_step` changes that.
- **Fix.** The turn keeps the number of the step that it runs. Rows that are already stored keep their wrong number.
- **Tests.** `test_resumption_keeps_a_snapshot_whose_step_was_skipped`.
