# A resumed run wrote a snapshot in the middle of a pause

**Found by** a model that tested run control.

**Symptom.** After SIGTERM within a pause, `--snapshot-every` wrote that step with two of four messages. Its fork mixed two rates.

**Cause.** The schedule knew only the restored step.

**Fix.** A snapshot waits until the hook has repeated its changes, and is skipped with a warning if accepted input follows a pause, or the start of `on_continue`, at its step. `--stop-at-step` then stops without a snapshot. The first snapshot of a continuation now precedes `on_continue`, with which it used to race.

**Test.** `test_no_snapshot_follows_the_messages_of_its_step` in `python/tests/test_pauses.py`.
