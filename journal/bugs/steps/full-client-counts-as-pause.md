# An actor that waited for a full client counted as paused

**Found by** a model that tested leads from a review, by reading.

**Symptom.** `pause_steps` returned while an actor still had messages, which it handled as soon as the client acknowledged its outputs.

**Cause.** Any wait for room counted as one that only steps can end.

**Fix.** An inspection says whether a client restricts its senders, and their messages then keep the wait open. A hook waits out an outage of its stored outputs, and fails for any other client after `launch.client_timeout`. The first attempt used the nodes' delays, which are empty in a pause.

**Test.** `wait_for_room_at_a_client_is_no_pause` in `crates/seqmail/tests/step_clients.rs`.
