# One blocked connection stalled shards for 14 s

**Found by** a model, as a cost of the fix in `bug-slow-link-evicts-nodes.md`.

**Symptom.** Between machines with several nodes, one silent connection was acted on after 14 s instead of 4 s.

**Cause.** It got the timeout for congestion whenever another connection between those machines worked.

**Fix.** Congestion that stalls one connection for four failure timeouts stalls others for one. So a machine counts as congested only if
several of its connections were recently reported at once. The slow-link and repair-storm runs still evict no running node.

**Limit.** A node reports a peer with which it shares no shard only after the congestion timeout, because it cannot see that machine's other
connections. `blocked_connection_between_other_nodes_is_not_taken_for_congestion` is expected to fail.

**Cost.** None measured.

**Test.** `blocked_connection_between_replicas_is_not_taken_for_congestion`.
