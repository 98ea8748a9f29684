# A joiner's valid edge suspended a distributor

**Found by** a model tester of the area `types`. The fix in `edge-change-uses-requester-delay.md` caused it.

**Symptom.** A joiner with a vote delay of 1 could not have an edge one step after its join, if any other member had a delay of 3.

**Cause.** The distributor required the voter to be a member when the notice for the longest known delay was due, although the voter ignores that notice.

**Fix.** It requires that only for the shortest delay. A voter whose own notice was due before its first step fails its turn when it gets a later one.

**Cost.** An actor that has run steps before it joins cannot tell that it has missed its notice. Its early edge, which is invalid, then stops the recipient.

**Test.** `test_joiner_has_edges_after_its_own_vote_delay` and `test_early_edge_of_a_joiner_fails_its_turn` in `python/tests/test_rewiring_limits.py`.
