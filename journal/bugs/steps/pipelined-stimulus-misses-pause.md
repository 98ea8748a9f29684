# A `start_send` in a pause was handled a step late

**Found by** a model that tested clients' histories.

**Symptom.** 12 of 25 large stimuli followed the next step, although every call succeeded.

**Cause.** The cut that showed no unhandled message overtook the client's unresolved sends.

**Fix.** A change first waits for them, and fails once for a refusal that no caller has seen. Sends from before the pause may keep waiting for room, since only the steps can make it.

**Test.** `pipelined_message_of_a_pause_precedes_its_step` and `unseen_refusal_in_a_pause_fails_the_next_change_once` in `crates/seqmail/tests/step_clients.rs`.
