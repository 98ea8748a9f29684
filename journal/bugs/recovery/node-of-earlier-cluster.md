# Two creations of a cluster had one identity

It covers three reports with one cause: this one, `restored-cluster-adopts-old-table` and `surviving-client-skips-outputs`.

**Found by** a model tester of the area `recovery`.

**Symptom.** After a second `create` with the same cluster file, one leftover node gave its higher table version to every node
of the new cluster, and all shards stopped for good. With a lower version, its floors stopped shards at the next failover.

**Cause.** The only identity was `cluster_id`, which `init` draws. Table versions, epochs and positions of two creations were
compared as if they were one history.

**Fix.** The first table has a `creation_id`, the handshake carries it, and differing ids close the connection with an error
that names both. The id is a digest of the first table and not a random number, so a `create` that is repeated on the same
processes still builds the same table.

A node without a table accepts any peer, so it needed rules of its own: it takes no floor or version, takes a first table only
from a listed address or one that lists it, and then closes the connections that have not named its id.

**Failed attempts.**

- Closing every connection at the first table raised the controller's connections in a creation of 120 nodes from below 360 to 414.
- Keeping those of the same creation, and resetting each on which a message had been dropped, gave 435: nearly every link starts with a
  probe. A probe only waits for the table and ends with its connection, so it is now kept.
- An id in every frame header was rejected for its 8 bytes a frame.

**Limit.** Stored data of versions 1 and 2 has nothing that all nodes of one creation share and another creation lacks, so it
migrates to the id 0. Two creations that both come from those releases remain indistinguishable. Any later one differs from both.

**Cost.** 10 bytes in a handshake, and some redials during a creation.

**Test.** `leftover_node_changes_nothing_in_a_new_or_restored_cluster` and `new_clients_ignore_a_listed_node_of_an_earlier_creation`
in `crates/seqmail/tests/creations.rs`. With the old rule (`history-creations-share-identity.patch`), 7 of the simulator's first 20 `--histories` seeds fail.
