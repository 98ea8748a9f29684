# A source that waited for room without end was `healthy`

**Found by** a tester of the area `pacing`, which was a model. An earlier fix had caused it.

**Symptom.** A relay, a paced timer or a step actor stopped behind readers that never set their voters, and `status` reported nothing.

**Cause.** A source in front of a step rate is not late, and the rate of an actor without voters counted. Nothing reported such a reader.

**Fix.** Only an actor with voters has a rate. The reader's queues grow, and at their bound it reports a `voterless` stall, whatever kind
its senders are (see `../steps/paused-actor-loses-votes.md`).

The tester's relay still ends `healthy`, which is now true: its client stops at the first refusal, the queues then grow, and the relay
handles all that it had accepted (309 of 309 messages).

**Test.** `test_step_rate_of_an_actor_without_voters_hides_no_blocked_source`, and `crates/seqmail/tests/unused_votes.rs`.
