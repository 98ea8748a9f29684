# After one timeout, `advance_steps` waited for no message of that pause

**Found by** a model that tested pauses.

**Symptom.** A finite job outlasted the client's timeout. A stimulus that was sent after the error was handled at step 15, and not at step 10.

**Cause.** The error set a flag, which skipped the wait until the limit changed.

**Fix.** Only `set_step_limit` and `release_steps` skip it, and only if the client has sent nothing since the error. The calls that pause would time out on an endless chain anyway.

**Test.** `endless_chain_ends_each_wait_and_lets_the_steps_be_released` in `crates/seqmail/tests/step_clients.rs`.
