# A distant client could not start a cut

- **Found by** a model that tested the area `witness`.
- **Symptom.** With eight nodes and a round trip of 100 ms, `checkpoint --stop` paused the run until its timeout, and blamed healthy nodes.
- **Cause.** A cut starts only when no primary is silent, and a node counted as silent 50 ms after any probe.
- **Fix.** That threshold adds twice the link's last round trip.
- **Rejected.** A fixed second, during which a hung node would make every shard withhold its output in vain.
- **Test.** `node_is_silent_only_after_more_than_its_usual_round_trip` in `crates/seqmail-core/src/client/tests/slow_links.rs`.
