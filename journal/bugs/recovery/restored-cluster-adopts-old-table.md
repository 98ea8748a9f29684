# A node from before a restore destroyed the restored cluster

**Found by** a model tester of the area `operator`.

**Symptom.** After a `restore` with the existing cluster file, one returning node made every restored node adopt its table and
stay `joining`. The messages accepted since the restore were out of reach.

**Cause and fix.** As in `node-of-earlier-cluster.md`. A restore's id also covers its checkpoint id and graph maps.

**Test.** `leftover_node_changes_nothing_in_a_new_or_restored_cluster` in `crates/seqmail/tests/creations.rs`.
