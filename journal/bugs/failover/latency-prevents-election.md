# Round trips above 600 ms prevented every election

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** With 350 ms each way and `timeouts.failure` at 5 s, a killed leader had no successor.

**Cause.** A poll response expired 600 ms after its poll was sent, and a leader resigned unless a quorum answered within 600 ms.

**Fix.** A response ages from its arrival. A leader waits three quarters of `timeouts.failure` for its quorum, and at least 600 ms.

**Rejected.** Scaling the followers' timeout too. Heartbeats do not wait for answers, so it need not cover a round trip.

**Cost.** With a long failure timeout, a leader that can send but not receive resigns later.

**Test.** `leader_is_elected_with_round_trips_above_the_election_timeout`.
