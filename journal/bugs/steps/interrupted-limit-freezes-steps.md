# Ctrl-C of `run-to-step` left all steps frozen

**Found by** a model that tested leads from a review.

**Symptom.** 30 s after the signal, the run was still at step 11, and the earlier limit was lost.

**Cause.** The freeze had no lease, and the earlier limit was only in the client's memory.

**Fix.** The freeze leaves the limit, and expires after 10 s.

**Test.** `freeze_of_a_client_that_is_gone_expires_and_leaves_the_limit` in `crates/seqmail/tests/step_clients.rs`.
