# Ignoring a layer's vote for step 0 suspended the recipient

**Found by** a model tester of the area `steps`.

**Symptom.** An output unit left a hidden unit out of step 0, and was suspended because that vote had no step number.

**Cause.** Votes in step 0, and all but the first before it, were only counted, like those of a clock.

**Fix.** They carry their exact step.

**Cost.** Two votes without a step for one recipient in step 0 are now a repeated vote, as in any other step. The simulator's
workload relied on their being counted, and now passes their steps.

**Test.** `votes_of_a_first_step_and_second_initial_votes_can_be_ignored` in `crates/seqmail/tests/vote_numbering.rs`.
