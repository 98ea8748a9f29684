# An invalid rewiring request stopped the run for good

**Found by** a model's audit of the manual's limits.

**Symptom.** After a step that was too early or a key beyond the limit, only an earlier checkpoint recovered the run.

**Cause.** Only the root knew the delay and the key limit, and it got the request after its commit.

**Fix.** Each result carries them, also that of a fixed reduction, and the requester's turn runs the root's check and rolls back. A result without them, as from an earlier release, is left to the root.

**Cost.** About 25 bytes in each multicast of a result. A requester that gets no results, and an edge of a non-member, still suspend a reducer: only reducers know the members.

**Why those stay.** A requester without results has no input from the reduction, and whether a key is a member at the named step depends on other actors' requests of the same or a later step.
So the error can be known only after the request's commit. The reducer can then stop, or drop an accepted request and compute another model without an error. It stops, and names the request.

**Test.** `test_invalid_request_fails_its_requester` in `python/tests/test_rewiring_limits.py`.
