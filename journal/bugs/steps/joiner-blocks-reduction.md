# A reduction's recipient that did not exist yet stopped the model

**Found by** a model tester of the area `leads`.

**Symptom.** A cell was to join at step 300. Its 64 KB results filled its backlog at step 62, which stopped the distributor and
so the model that would have created it.

**Cause.** That of `pruned-actor-blocks-voters.md`. A reduction's members are fixed, so the program could not withhold the
results.

**Fix.** The same rule applies to the results for an actor that has had no turn.

**Cost.** Beyond the bound of that rule, a joiner must be created early and call `skip_to_step`, or the run must set
`timeouts.unused_votes`.

**Test.** `absent_recipient_does_not_stop_a_reduction_and_can_join_it` in `crates/seqmail/tests/unused_votes.rs`.
