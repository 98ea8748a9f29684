# A joiner's valid edge suspended a distributor

**Found by** a model tester of the area `types`. The fix in `edge-change-uses-requester-delay.md` caused it.

**Symptom.** A joiner with a vote delay of 1 could not have an edge one step after its join, if any other member had a delay of 3.

**Cause.** The distributor required the voter to be a member when the notice for the longest known delay was due, although the voter ignores that notice.

**Fix.** It requires that only for the shortest delay. A voter whose own notice was due before its first step fails its turn when it gets a later one.

**A joiner with earlier steps** could not tell that it had missed its notice, so its early edge stopped the recipient without an error. A model found that by reading.
The distributor now marks the notice in an actor's first result as the first of its countdown, and the actor fails its turn if its own delay is longer.

**Test.** `test_joiner_has_edges_after_its_own_vote_delay`, `test_early_edge_of_a_joiner_fails_its_turn` and `test_edge_of_a_joiner_with_earlier_steps_is_checked` in `python/tests/test_rewiring_limits.py`.
