# Outputs that no hook received blocked an actor, and the launch did not fail

**Found by** a model that tested the clients and hooks.

**Symptom.** The launch still waited after 150 s, where the manual says 60 s.

**Cause.** The delay was the age of the last turn, and a failed turn is tried again every 40 s. The test had a timeout of 10 s.

**Fix.** The delay counts from the first attempt that failed after a refusal.

**Test.** `wait_for_room_outlasts_the_retries_of_its_turn` in `crates/seqmail/tests/client_isolation.rs`.
