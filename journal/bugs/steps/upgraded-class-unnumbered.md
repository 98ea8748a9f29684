# Actors whose class gained a step handler took stale votes

**Found by** a model tester of the area `steps`.

**Symptom.** A run without steps was continued with a class that had `handle_step`. After one ignored vote, every later vote of
that voter was one step stale.

**Cause.** An actor with a state and no step numbers was taken for a step actor of format version 1, whose votes are not
checked.

**Fix.** A starting primary gives each such actor step numbers, and records them (`image/step_adoption.rs`). One without voters
starts at step 0. The ordinary messages that its pairs carried before do not count as votes.

**Cost.** One pass over a shard's actors at each start of a primary.

**Test.** `actors_whose_type_gains_steps_start_at_step_0_whatever_they_have_sent` in `crates/seqmail/tests/vote_numbering.rs`.
