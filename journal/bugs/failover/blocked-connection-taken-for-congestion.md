# One blocked connection stalled shards for 14 s

**Found by** a model, as a cost of the fix in `slow-link-evicts-nodes.md`.

**Symptom.** Between machines with several nodes, one silent connection was acted on after 14 s instead of 4 s.

**Cause.** It got the timeout for congestion whenever another connection between those machines worked.

**Fix.** Congestion that stalls one connection for four failure timeouts stalls others for one. So a machine counts as congested only if
several of its connections were recently reported at once. The slow-link and repair-storm runs still evict no running node.

Between nodes that share no shard it still took 16 s: a node withheld that report for the congestion timeout, because it cannot see the other
machine's connections. It now reports such a peer at once, in `stalled_peers`, and the controller applies the same rule.

**Rejected.** Reporting that peer as an ordinary suspect. Between two machines without common shards, the controller would take any stalled
connection for a cut link.

**Cost.** One byte in each report, and more reports while a link is congested.

**Tests.** `blocked_connection_between_replicas_is_not_taken_for_congestion`, `blocked_connection_between_other_nodes_is_not_taken_for_congestion`
and `stalled_peer_is_evicted_only_if_neither_machine_has_another_stalled_connection`.
