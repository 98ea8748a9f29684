# A removed actor handled the rest of its batch

**Found by** a model tester of the area `datapath`.

**Symptom.** 57 to 60 of 60 messages that followed a removal reached `handle`, and their outputs committed.

**Cause.** The removal was read only after the turn, which has up to 1,024 messages.

**Fix.** `remove_actor` ends the iterator of the turn's messages. A check in each default loop would have missed a Rust program's own `handle_batch`.

**Cost.** One branch for each message.

**Test.** `batch_ends_with_the_removal_of_its_actor` in `crates/seqmail/tests/repeated_starts.rs`, and
`test_removed_actor_handles_no_further_message_of_its_batch` in `python/tests/test_rewiring_limits.py`.
