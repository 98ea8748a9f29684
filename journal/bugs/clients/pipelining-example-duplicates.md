# The manual's pipelining example sent every value twice after a timeout

**Found by** a model that tested the clients and hooks.

**Symptom.** After an outage longer than the timeout, the actor handled `[1, 2, 3, 4, 5, 1, 2, 3, 4, 5]`.

**Cause.** The example took `Unknown` for a refusal. No test ran it.

**Fix.** It waits again after a timeout, and continues only after a refusal for lack of room.

**Test.** `pipelining_example_sends_each_value_once_across_an_outage` in `crates/seqmail/tests/client_isolation.rs`. It also compares its code with the manual's.
