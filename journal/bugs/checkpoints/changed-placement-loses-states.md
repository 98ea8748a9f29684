# An upgrade through new machines could change a placement

- **Found by** a model that tested the area `witness`.
- **Symptom.** New code made a hashed type graph-placed, and joined on empty disks with `--upgrade-from`. `place_graph` then moved 98 of 100
  addresses away from their states.
- **Cause.** Only a data directory that held data recorded placements.
- **Fix.** Nodes with different code compare their recorded placements in the handshake. `place_graph` also refuses a group that has actors and no
  graph, which covers a restore by another program, and a type that was removed and added again.
- **Rejected.** Placements in the table: the actors themselves are the evidence, and need no migration.
- **Cost.** The first `place_graph` of a group waits until every shard has a primary. The handshake and a shard's status each have one more field.
- **Tests.** `upgraded_node_with_another_placement_on_an_empty_disk_is_not_admitted` and
  `graph_is_refused_for_hashed_actors_whose_placement_no_node_has_recorded` in `crates/seqmail/tests/code_versions.rs`.
