# Repeated stalls kept a silent node in the cluster

Found by a model that read the failure detector. If its peers stalled for 260 ms after every 400 ms, a silent node was never evicted,
and its shards stayed unavailable.

**Cause.** A node that has been paused cannot tell whether others are late, so each pause restarted all of its link timeouts. Pauses
that recurred within `timeouts.failure` kept them from ever expiring.

**Fix.** Only the first pause during a peer's silence restarts its timeout. A later one extends it by the length of the pause. Extending
it for the first pause too would be simpler, but would evict sooner after a single stall of a shared host.

**Cost.** On a host that stalls all the time, a node that stays silent for `timeouts.failure` of its peers' running time is now evicted.

**Test.** `silent_node_is_evicted_while_the_others_stall_repeatedly` in `crates/seqmail-sim/tests/scenarios/overload.rs`.
