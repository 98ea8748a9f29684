# A reduction's recipient that existed and had not set voters stopped the model

**Found by** a model tester of the area `launch`.

**Symptom.** A cell got its parameters at the start and was to join at step 1,000. The contributor stopped for good at about step 240.

**Cause.** The fix in `joiner-blocks-reduction.md` applied only to an actor that had had no turn. So did the finish's rule for
the results that such an actor still has.

**Fix.** Both apply until the actor calls `set_voters` or `skip_to_step`.

**Cost.** That of `joiner-blocks-reduction.md`.

**Test.** `configured_recipient_does_not_stop_a_reduction_and_can_join_it` in `crates/seqmail/tests/unused_votes.rs`.
