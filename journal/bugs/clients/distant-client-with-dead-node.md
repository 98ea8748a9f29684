# One dead node made a distant client's commands time out

- **Found by** a model that tested the area `restores`.
- **Symptom.** At a round trip of 1.2 s and with one listed node dead, `place_graph`, `get_failures` and `declare-lost` timed out.
- **Cause.** [The earlier fix](distant-place-graph-times-out.md) raised a poll's timeout only if every node was silent. A refused
  connection or one near node kept it at a second, and `get_status` never raised it.
- **Fix.** A request to one node times out one measured round trip later, of at most 4 s (`node_calls.rs`). A poll's timeout also grows
  whenever no node has answered, whatever the failures were.
- **Cost.** A node that has just answered slowly is reported as silent up to 4 s later.
- **Limit.** A single `status` does not wait for a handshake that takes over a second, since no round trip is known until it ends.
- **Tests.** `crates/seqmail/tests/distant_client.rs`, with an expected failure for the limit.
