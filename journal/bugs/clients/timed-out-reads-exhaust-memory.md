# Each read that timed out stayed in the memory of a waiting node

**Found by** a model that tested clients' histories.

**Symptom.** With 64 MiB of states and one of two machines down, the other grew from 281 to 1,536 MiB in 40 reads.

**Cause.** A response waits for a commit. Neither a closed connection nor a cancelled read freed it, and both bounds forgot it.

**Fix.** A closed connection's responses are dropped, and a cancelled read counts for its shard until it is answered. A shard that does not commit takes no read beyond 4 MiB of waiting ones, and the client repeats it.
Counting the responses against the connection was rejected: one waiting shard would then block that connection's probes and its reads of healthy shards.

**Test.** `python/tests/test_timed_out_reads.py`, and `cancelled_reads_count_for_their_shard_until_they_are_answered` in the core's `client/tests/operations.rs`.
