# The shards of a lost rack all moved to one node

**Found by** a model tester of the area `scale`.

**Symptom.** After 16 of 32 machines with consecutive names were drained, one node was the primary of 108 of 256 shards.

**Cause.** Only the 8 nodes after a shard's home were in an order of its own. Every shard whose window was gone chose the first node after the gap.

**Fix.** From the second ineligible machine on, a shard's order is pseudorandom over the whole ring. One failure still moves shards within the window, so
nodes keep few partners. Scattering only beyond the window was rejected on paper: the first node after the gap would still get 36 shards from the partial windows.
So was giving homes away, because other shards would come back with the rack, and a graph would lose its locality.

**Cost.** While two neighboring machines are down, their shards' replicas have more partners.

**Test.** `shards_of_a_lost_rack_spread_over_the_remaining_nodes` in `crates/seqmail-core/src/placement/ring.rs`.
