# An actor that had skipped ahead removed the step limit of the finish

**Found by** a model tester of the area `leads`.

**Symptom.** One busy actor had called `skip_to_step(1_000_000)`. The model ran on for a minute, and the launch failed.

**Cause.** The limit was the recipient's next step plus its queued votes, although they were stale, and it never fell.

**Fix.** Stale votes need no step, and each round computes the limit anew (`last-input-dropped.md`).

**Cost.** None.

**Test.** `test_stale_votes_of_a_distant_joiner_do_not_extend_the_run` in `python/tests/test_finishing_steps.py`.
