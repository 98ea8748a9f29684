# A monitor that exited with requests outstanding stopped the model

**Found by** a model that tested clients' histories.

**Symptom.** 100 step actors with 1 MiB replies stopped for good. A reply also waited behind 4 MiB of unacknowledged outputs, or of earlier replies behind one output.

**Cause.** A reply was an ordinary durable message to the name, and only a connected client removed it, in order.

**Fix.** Replies have their own mailbox, which discards them once the client is gone: see [the design](../../design/reply-mailbox.md).

**Test.** The three `replies_*` tests in `crates/seqmail/tests/client_isolation.rs`. `reply_arrives_beside_unacknowledged_outputs` is no longer an expected failure.
