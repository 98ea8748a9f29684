# Telling an old or damaged disk from a current one

## Problem

A node returned with an old disk or a flipped bit while the other replica stayed away for over 4 s. If the
standby lacked the lost commits too, the shard continued without them and reported nothing. Two scenarios showed
it as a read that went back in time. This is two faults, so the shard may stop, but it must not regress.

It cannot simply wait for the other replica. After a power loss of the whole cluster one machine may never
return, and its partners must then continue alone, often from a journal with a torn last write.

## Options

| Option | Outcome |
|-|-|
| Stop if the journal has a torn tail | Rejected. That is the normal state after the power loss that must be survived. |
| Send each commit position to the standby | Not built. It adds a frame to every commit, and has one witness. |
| Partners remember how far each disk was durable | Built. One message of about 10 bytes for each partner and 50 ms tick, on frames that are sent anyway. It covers all shards of the disk, and any one running partner is enough. |
| Write an empty batch when the journal goes idle | Built. Only the last batch can be torn, so corruption of the one before is reported as damage. It costs one 4 KiB write for each pause of 50 to 100 ms, and nothing under load. |
| Compare sectors, since a tear leaves each one old or new | Rejected. A reused segment has arbitrary old content, and a disk need not write a sector atomically. A tear that is taken for damage would discard the last copy. |
| Look for one bit whose flip restores the checksum | Rejected. With CRC32C, 0.8% of torn 4 MiB batches have such a bit by chance, and a torn sector can really differ in one bit. |

**A mark is a table version, then an entry number.** Entry numbers alone would accuse a repaired disk: it reuses
the numbers that it lost, and a partner can remember the higher ones. Every admitted run has a newer table than
the runs before it. Test: `repaired_old_disk_continues_alone_after_a_power_loss`.

**The verdict is in the table.** For the same reason, a second restart hides the evidence. Raising the shard's
floor instead would also stop the good replica, if this shard had lost nothing. `Assignment::old_disk` names the
disk until the shard has two complete replicas again.

The tests are in `crates/seqmail-sim/tests/scenarios/stale_disks.rs`. Before the change, the two that expect a
stop failed with `LinearizableRead`.

## What remains indistinguishable

Each case needs the other replica to be lost or just as old, and the standby to lack the commit.

- **An old disk with no witness.** Every partner of the node has restarted or is unreachable, as after a total
  power loss. The state of the cluster is then that of a power loss at the time of the copy, as far as this
  shard can see.
- **The last 200 ms.** A mark travels with the next heartbeat, so no partner may know of a node's last writes.
  An old disk that lacks only those is not detected. Nor is a corrupt last batch that was synced less than 100 ms
  before the node stopped, unless a partner knows of it. A node has no clean shutdown that could add the marker.
- **Damage that also destroys the marker,** with no witness. It is an old disk.
- **A second restart** of the old disk after its admission, and before the table has the verdict.
- **Two old disks,** since each is the other's witness. A pair that has lost a message still reports a gap.
