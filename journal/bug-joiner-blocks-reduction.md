# A reduction's recipient that did not exist yet stopped the model

**Found by** a model tester of the area `leads`.

**Symptom.** A cell was to join at step 300. Its 64 KB results filled its backlog at step 62, which stopped the distributor and
so the model that would have created it.

**Cause.** That of `bug-pruned-actor-blocks-voters.md`. A reduction's members are fixed, so the program could not withhold the
results.

**Fix.** The same rule applies to the results for an actor that has had no turn. Its other votes always wait, since they are
normal while a model is being set up.

**Cost.** A recipient that needs every result must exist within 10 s of its results exceeding `actor_backlog_bytes`. Otherwise
it is suspended with an error that names the timeout.

**Test.** `absent_recipient_does_not_stop_a_reduction_and_can_join_it` in `crates/seqmail/tests/unused_votes.rs`.
