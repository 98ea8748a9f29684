# A clock step in the rest of a turn fired its timer early

**Found by** a model tester of the area `core`.

**Symptom.** A handler set a timer for 5 s after 3 s of work. The clock stepped 10 s ahead before the turn ended, and the timer fired after 2 s.

**Cause.** The handler's reading predated the step, and the correction raised the due time only to the turn's start plus the delay.

**Fix.** After a step during a turn, in either direction, the delay counts from the turn's end. A monotonic reading with each timer change would be exact, but
the core has no clock, and a timer may be late.

**Cost.** Such a timer is late by the rest of its turn.

**Test.** `timer_is_not_early_after_a_clock_step_in_the_rest_of_its_turn` in `crates/seqmail-core/src/shard/turns.rs`.
