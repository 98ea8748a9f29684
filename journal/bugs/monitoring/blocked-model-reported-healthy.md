# A step model that waited for room without end was `healthy`

**Found by** a tester of the area `health`, which was a model. An earlier fix had caused it.

**Symptom.** Step actors stopped behind a reader that was never started, and `status` reported nothing.

**Cause.** The rule for input that was sent ahead hid the wait, on the guess that a slow recipient reports itself. One without voters does not.

**Fix.** A step that has waited for `timeouts.stall` has a `room` delay, unless a step rate limits it.

**Test.** `test_step_actor_that_waits_for_room_without_end_is_reported`.
