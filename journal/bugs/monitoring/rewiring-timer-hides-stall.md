# A stopped model was `healthy` while it set its voters

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A model that called `set_voters` from a timer, or had slow observers without voters, was never `stalled`.

**Cause.** Each `set_voters` restarted the wait. An actor without voters counted as a recipient that makes progress.

**Fix.** `set_voters` restarts the wait only if no vote was missing. Actors without voters are no recipients.

**Test.** `test_missing_vote_is_a_stall`.
