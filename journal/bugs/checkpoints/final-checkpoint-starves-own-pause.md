# `checkpoint --stop` let its own pause expire over slow links

- **Found by** a model that tested the area `restores`.
- **Symptom.** At 250 kB/s per node, the command discarded its cut every 35 to 50 s, and never wrote a file.
- **Cause.** The client renewed the pause 2 s after it had seen the last renewal, and only through a connection that owed no table.
  The tables queued behind the snapshot's parts for longer than the lease of 10 s.
- **Fix.** A renewal's result is predictable, so the client sends one every 2 s without reading the table (`pause_renewal.rs`). It repeats the
  unconfirmed ones of the last lease, in order, through one node after another. They remain compare-and-swaps of one generation, so none can
  revive an expired pause, and neither the wire format nor the controller changes.
- **Rejected.** Bounding the requested bytes by the measured progress. One part can take longer than the lease, and the first ones are
  requested before any measurement.
- **Test.** `final_checkpoint_keeps_its_pause_while_parts_fill_every_link` among the simulator's scenarios.
