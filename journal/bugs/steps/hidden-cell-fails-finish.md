# A recurrent model with a hidden cell could not finish

**Found by** a model tester of the area `launch`.

**Symptom.** Two cells voted for each other, and one also had a sensor with 20 frames. The launch failed with two unhandled votes,
although every frame was taken. The finish by steps (`last-input-dropped.md`) had introduced this.

**Cause.** A vote delay lets a recipient run more steps than its voter, so the hidden cell ran 21. The finish took any voter with
more steps than its recipient for one whose input was left over.

**Fix.** A recipient must match only the voter's base step: the least step count among the actors from which vote delays alone
explain the voter's, but no less than that of such an actor with a sensor. Excusing the votes within a cycle would have missed
skip connections, and would have hidden a cell that stops early.

Random models then showed the same failure where a hidden cell's actions reach an environment. A relay therefore has the base step
of the step actors that it answers, also through other relays.

**Cost.** None.

**Test.** `test_votes_beyond_the_input_may_stay` and `test_input_for_a_stopped_cell_fails_the_launch`
in `python/tests/test_finishing_sources.py`.
