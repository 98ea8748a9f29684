# A block's requests exceeded its combiner's vote

**Found by** a model tester of the area `leads`.

**Symptom.** 256 actors requested 6,400 edges each for a distant step, and the combiner was suspended for good.

**Cause.** It put them all in one vote, which is limited to 16 MiB.

**Fix.** The combiner sends the most urgent ones, and keeps the rest for its next steps. Limiting each contribution to a 256th would have broken a single actor that decides for all.

**Cost.** A pair has one vote in each step, so a reducer still stops if a block's requests cannot arrive in time, or if the notices that are due in one step
exceed 16 MiB for a block, 64 MiB in all, or the root's state. No requester can see those sums.

**Test.** `test_combiner_defers_the_requests_that_exceed_its_vote` in `python/tests/test_rewiring_limits.py`.
