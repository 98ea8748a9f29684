# One cut link evicted nearly all nodes of both machines

**Found by** a model tester of the area `history`.

**Symptom.** With eight nodes on each of three machines, one cut link stalled shards for 14 s instead of 4 s, and cost 13 or 14 of the two machines' 16 nodes.

**Cause.** A bad link evicted one node in each failure timeout, and random node ids chose the side each time.

**Fix.** One table change evicts every node of the chosen machine that is suspected across a cut link.

**Cost.** None known.

**Test.** `cut_link_evicts_the_nodes_of_one_machine_together` in `crates/seqmail-core/src/controller/eviction.rs`.
