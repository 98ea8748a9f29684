# Votes are discarded for an actor that gained its step handler under format version 2

**Found by** a model tester of the area `kinds`. A regression from `606d2c2`. **Fixed in part.**

**Symptom.** Under `606d2c2`, a sensor sent a readout 3 ordinary messages. The readout then gained a step handler, and took the sensor's
votes with explicit steps 0 to 2. Under this release with unchanged code, it discarded the votes for steps 3 to 5 without an error.
That happens after a restore and on journals.

**Cause.** `606d2c2` leaves an actor that gains steps without step numbers. `derive_steps` takes it for a regular step actor of version 1,
and continues at its pair's count, which includes the ordinary messages. The votes for earlier steps are then stale.

**Fix.** The derived voters apply from step 0, so a vote for a counted step is a repeated one. It suspends the actor, and stays queued.

**Still open.** The actor should continue, but the two kinds have equal records. Dropping the derived step numbers at such a vote has not been tried.

**Tests.** `vote_for_a_step_that_an_upgrade_has_counted_is_not_discarded`, and the expected failure `messages_to_an_actor_that_gained_steps_in_version_2_are_not_counted_as_steps` in
`crates/seqmail/tests/step_adoption.rs`.
