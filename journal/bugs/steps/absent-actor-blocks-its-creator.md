# Votes for an actor that did not exist yet stopped the step that would create it

**Found by** the simulator's step models, in 10 of about 3,400 seeds. A model that tested pacing showed it on real processes, with a
reader that its source started in step 600.

**Symptom.** Step 0 of one cell was to create a joiner. Another cell ran ahead, filled the joiner's backlog and waited for room there. The
first cell had voted 30 steps ahead, and waited for room at a cell that waited for the second. The model stood still for good.

**Cause.** A probe that followed a wait for room to an actor without voters ended there, since that actor waits for nobody in particular.
Only waits for a message from an idle actor made a queue grow.

**Fix.** The queues of every actor without voters grow, under the bound in `paused-actor-loses-votes.md`. For one that has not started or
has skipped to a step, they begin after 10 s, so that an ordinary start still paces its input.

**Cost.** Such a model stands still for 10 s. The simulator's inbox bound allows for all of a graph's votes once such a queue has grown.

**Test.** `actor_that_does_not_exist_yet_does_not_stop_its_voter_for_good` in `crates/seqmail/tests/unused_votes.rs`.
