# A fenced client advanced the steps and stopped the run

**Found by** a model that tested clients' histories.

**Symptom.** Its successor's stimulus landed a step late, without an error.

**Cause.** Administrative calls checked only the fence of a launch's driver.

**Fix.** They all fail with the session's error. A change of the limit, a final checkpoint and `continue_run` also read the name's owner, for a client that has not been told yet. That costs one commit. The other calls must work without the name's shard.

**Test.** `fenced_client_controls_nothing` in `crates/seqmail/tests/step_clients.rs`.
