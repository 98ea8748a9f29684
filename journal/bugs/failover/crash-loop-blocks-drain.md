# A node in a crash loop blocked every drain

**Found by** a model tester, as a lead.

**Symptom.** `drain` moved no shard while another node kept restarting.

**Cause.** All moves waited until the membership had been stable for `timeouts.rebalance_delay`.

**Fix.** Shards with a replica on a draining node do not wait for that. The limit of four moves for each node still paces them.

**Cost.** None known.

**Test.** `drain_finishes_while_another_node_is_in_a_crash_loop` in `crates/seqmail-sim/tests/drain.rs`.
