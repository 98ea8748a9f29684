# Nodes with exchanged addresses took a minute to find each other

**Found by** a model tester, as a lead.

**Symptom.** 112 nodes that restarted at each other's addresses were admitted after 37 s, and after more than 66 s in a second run.

**Cause.** A node dialed a peer only at the table's address. A handshake from another address was closed, as a wrong answer or a possible copy, and
forgotten. Only the slow round through the cluster file met that peer again.

**Fix.** A link remembers the address that its peer has named, and dials it once the table's has failed. All were then admitted within 6 s, twice.

**Cost.** None known. The new addresses change the ring, so shards still move afterwards.

**Test.** `nodes_find_each_other_soon_after_all_addresses_are_exchanged`.
