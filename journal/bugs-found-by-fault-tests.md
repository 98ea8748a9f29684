# Bugs found by the fault tests

## `wait_until_redundant` returned before the controller was repaired

The harness destroys a disk only after the cluster says that it is redundant, which raised the
question of what that signal covers. It covered the shards alone. The table gives a lost controller
seat to the new disk at once, but Raft promotes it later, and shards with little data are repaired
first. Wiping a second of three disks in that interval leaves one of three voters: no message is
lost, but no node can join and no shard can fail over again.

The random runs never hit it, because they wait at least 100 ms and a commit on every shard between
faults. A test that wipes the next disk as soon as the call returns hung on its first run:
`a_redundant_cluster_survives_the_loss_of_the_next_disk_at_once`.

The call now also requires each controller member's durable voter list to match the table's seats.
`status` prints `seats not settled` until then.

## Review of the stream check

When replies gained a handle, the checker began to allow gaps in the stream numbers of a session that
has made a request, because a reply that nothing waits for is discarded and still takes a number. A
second reader found the exemption limited to such sessions, and kept it.
