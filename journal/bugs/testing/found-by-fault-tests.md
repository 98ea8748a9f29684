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

## Two changes to the harness, reviewed

A reviewer that wrote none of the code judged both, and undid both.

- **A third spare machine,** added after seed 7 found none for a drain. The harness started a spare before
  any drain that would leave a controller seat without a machine. That hid a real limit: five machines could
  not drain one. The controller has since learned to shrink to three seats, but the harness still avoided the
  case. It has two spares again, and starts one only if a drain would leave fewer than three machines.
- **No count of evictions during a `split`.** The explanation holds: with more machines than seats, the smaller
  side can have the controller's majority. But the change exempted both sides, so no eviction in a split could
  be reported. Now only the side without that majority is exempt. The count never failed a run.
