> Superseded by [commit-evidence](commit-evidence.md).

# Telling an old or damaged disk from a current one

This design relied on a timeout, and `commit-evidence.md` has its replacement.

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

## Evidence that outlasts restarts

Marks were at first kept in memory, with the verdict in the table. Three scenarios still read old state:

| Case | Cause | Change |
|-|-|-|
| A second restart, before the table had the verdict (2 of 400 random seeds) | The old disk's new writes raised its mark above the lost one | The node journals the mark that it recovered before anything else, and keeps it until all its complete replicas are confirmed. It announces no mark meanwhile. The verdict is journaled with it. |
| A total power loss, after which the other replica stays away | Every witness had forgotten | Partners journal what they are told, at most five times a second |
| Two old disks | Each was the other's witness | A primary also announces *floors*, its shards' committed positions. The standby sends its floor before its probe reply, so this adds no wait. |

Witnesses now send their evidence to a takeover that has waited for half a second, because it cannot tell who
they are. The 4 s count only time in which the node ran, so a pause cannot use them up.

**Wrong guess: floors can replace marks.** They need no run history, and let a shard continue on an old disk
that lacks nothing of it. The random scenario refuted that at once: a shard that was idle until the last 200 ms
had announced no floor, while the marks showed that the disk was seconds old. Both are kept.

**Storing every mark would never end,** since the write raises the witness's own mark. Only a mark that follows
a shard update causes a write. Counting truncation's checkpoints as updates kept 9 of 2,000 seeds, with tiny journals,
writing forever.

**The cost of waiting for an absent standby.** If a node is evicted before the others stop, a three-node cluster
restarts without standbys, and every shard waits 4 s although all nodes are up. The restart in the `quiet_cluster`
benchmark went from 1.45 to 5.3 s. That was left: a standby that is chosen anew may have no evidence.

| Not built | Why |
|-|-|
| Each run's end in the journal, and each shard's last complete version in the table | The same result as withholding marks, with a history that grows in a crash loop |
| A wait for evidence at every restart | It detects three old replicas, and adds 4 s to every restart of the cluster |
| Floors on every data frame, and in every response to a client | It would shrink the 200 ms to nothing for output that was seen, at a cost on every frame |

The tests are in `crates/seqmail-sim/tests/scenarios/stale_disks.rs`.

## What remains undetected

Each case needs the other replica to be lost or just as old, and the standby to lack the commit.

- **The last 200 ms.** Evidence travels with the next heartbeat, so no partner may know of a node's last writes,
  and a partner journals it up to 400 ms later. A disk that lacks only those writes looks like a power loss just before
  them. So does a corrupt last batch that was synced less than 100 ms before the node stopped. A pair that has lost a
  message still reports a gap, but a recipient takes a regressed sender's new messages for duplicates.
- **No witness.** Every node with evidence is unreachable for 4 s or is as old, as when all disks are restored from
  one snapshot. This is a power loss at the time of the copy, as far as any reachable node can see.
- **Three old replicas,** which all return. No other node is waited for.
