# Two simultaneous `advance_steps` ran one step

**Found by** a model that tested pauses.

**Symptom.** Two clients each called `advance_steps(1)` 20 times, simultaneously. All 40 calls succeeded, and 20 steps ran.

**Cause.** A call took a limit that equalled its target for its own work: after a lost swap, and also on a repetition whose first attempt had changed nothing.

**Fix.** The swap stores the call's random id in the table, and a call succeeds only with its own id. The other call fails with `StepError::Replaced`. The table grows by up to 10 bytes.

**Test.** `simultaneous_advances_never_share_a_step` and `repeated_advance_does_not_count_the_steps_of_another_client` in `crates/seqmail/tests/step_clients.rs`.
