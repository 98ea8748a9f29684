# `pause` and `continue` never returned beside a busy actor

**Found by** a model that tested run control.

**Symptom.** With a chain of messages, `pause --timeout 3` stopped the steps and hung, and so did `continue`.

**Cause.** Every handled message counted as progress.

**Fix.** Only a shrinking queue does. `continue` then removes the limit with a warning, and a repeated `release_steps` does too. The cost: a finite chain that outlasts the timeout needs a longer one. See [the design](../../design/pauses.md).

**Test.** `endless_chain_ends_each_wait_and_lets_the_steps_be_released` in `crates/seqmail/tests/step_clients.rs`.
