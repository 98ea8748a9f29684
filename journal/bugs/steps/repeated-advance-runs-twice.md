# A repeated `advance_steps` ran its steps twice

**Found by** a model that tested clients' histories.

**Symptom.** `advance_steps(50)` from step 10 timed out, was repeated as its exception allows, and paused at step 110.

**Cause.** Each call added its count to the current limit.

**Fix.** A client or hook remembers the target of a failed call, and an equal call continues to it. The subcommand refuses a limit at which the run has not paused.

**Test.** `repeated_advance_keeps_its_target` in `crates/seqmail/tests/step_clients.rs`, and `test_advance_subcommand_refuses_a_limit_without_a_pause` in `python/tests/test_pauses.py`.
