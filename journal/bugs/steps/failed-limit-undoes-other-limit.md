# A refused limit removed another client's

**Found by** a model that tested leads from a review.

**Symptom.** Of 60 limits that overlapped with a refused call, 22 were passed and 4 left the steps frozen.

**Cause.** The freeze replaced the clients' limit, and an error wrote the earlier value back without a comparison.

**Fix.** The freeze is stored beside the limit, and the change is one compare-and-swap. See [the design](../../design/pauses.md).

**Test.** `refused_limits_leave_the_limit_of_another_client` in `crates/seqmail/tests/step_clients.rs`.
