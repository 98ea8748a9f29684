# The last contributor's `None` values failed the finish

**Found by** a model tester of the area `types`, as a lead.

**Symptom.** A sensor left a reduction as its last member, and then contributed `None`, as documented. The launch failed with "is not a contributor".

**Cause.** The root stops when all blocks are empty, so no combiner ran the steps that would discard those votes.

**Fix.** Votes for a combiner whose root has stopped may stay, and are no stray contributions.

**Cost.** A value other than `None` is not reported then either. No result lacks it, because the results have ended.

**Test.** `test_contributions_may_stay_after_the_last_contributor_has_left` in `python/tests/test_finishing.py`.
