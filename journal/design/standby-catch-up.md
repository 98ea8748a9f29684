# Standbys that keep up, and a node's memory

Supersedes items 1 and 2 under "Failover" in [large-state](large-state.md). All figures are from one 32-core virtual machine
that other jobs kept at a load average of 15 to 170, with one run each.

## Problem

A patch log held 3 to 12% of its state, whatever the standby needed. An older base got whole states at the repair rate, which took longer than the log
reached back, and so on. With 256 KiB states and a quarter of the default rate, 32 of 32 standbys stayed 16 to 18 s behind.
A node needed 6 times its share of the state to run, and 14 times to restart.

## The log

| Option | Verdict |
|-|-|
| A bitmap or a generation for each block | Not built. With 256-byte blocks, the lab's scattered words would cost 96 MB/s a node in place of 4.5. |
| Retain on the primary only | Not built. A takeover starts with a delta from the backup, and that one stalls actors. |
| An operation in the record that names the standby's position | Chosen. It reaches the backup and the replay without a message. |

A log keeps at most half of its state, so a whole state is at most twice the patches that it replaces. Without a need it keeps 0.4 to 1.5%.
It is not applied while a transfer or a snapshot shares the state, which would copy it.

## The rate

Retention alone leaves any write rate above the repair rate unserved. An unlimited rate for ready standbys was rejected, because nothing paces a transfer by its
receiver's disk. Each record instead earns its shard's transfer eight times its size: 2 for a whole state, and 4 for a full copy in place of a delta.
A simulator scenario writes ten times the repair rate.

With both, the run above had no lagging standby, and lags of 0.2 to 0.3 s. The two were not measured apart.
With 512 MiB of 1 MiB states on each of four nodes, the steady lag was 0.2 to 0.4 s. The longest stall was 1.56 s after a kill and 1.75 s after a pause, at a
load average of 130 to 150. Before, a kill stalled for 1.35 s at a load of 15, so this shows no gain there.

New state still goes at the repair rate. The first lag ended after 19 s, where one copy takes 11 s: a shard that is copied during its creation is copied again.
At a load of 130 it had not ended after 34 s.

## Memory

Replay reads the journal three times, a batch at a time: headers, each shard's last checkpoint, and the content. Only the first pass needs the device.
One pass would have to hold every update of a shard whose checkpoint has begun and may never end.

| Peak of the largest node | Run | Restart |
|-|-:|-:|
| 100 MiB a node, before | 812 MiB | 1,393 MiB |
| 100 MiB a node | 654 MiB | 403 MiB, until it serves |
| 512 MiB a node, with the allocator's reserve and 1/16 of spare capacity | 3,322 MiB | |
| 512 MiB a node | 2,915 MiB | 2,934 MiB |
| The same with `MIMALLOC_ALLOW_THP=0` | 2,608 MiB | |

**The goal of 4.5 times the share is missed: it is 5.7.** Four copies are inherent: the actor, and three images. By mimalloc's source, a buffer just over 1 MiB takes 18 slices of 64 KiB,
and huge pages make all of them resident, which alone gives 4.44. The rest is the largest node's excess over the mean, the second copy above, and free memory that waits 10 s for its purge.

A wrong guess: allocating a state without spare capacity at first. States grow by a few bytes in their first turns, and each then moves to a larger buffer. The spare is now 1/64.

The goal needs one copy less. A standby that keeps its states only on disk would give that. It was not built: truncation and promotion would both have to read the journal at run time.

A later heap profile of the largest node, whose resident memory was 2,972 MiB, found 2,419 MiB allocated: the actors 501, the primaries' images 508, the other images 1,273
with the full copies in progress, and patch logs 49. The other nodes had 2,214 to 2,264 MiB, so even an allocator without waste would leave 4.3 to 4.7.

| One run each, with a restart of all nodes | Run | Restart | Stall of the restart | Votes per CPU-second |
|-|-:|-:|-:|-:|
| mimalloc | 2,938 MiB | 2,828 MiB | 5.0 s | 320,000 |
| An anonymous mapping for each image's state of 512 KiB or more | 2,675 MiB | 2,556 MiB | 6.2 s | 282,000 |

The mappings reach 5.2, but have no huge pages. They were dropped, and are in the commit "Give each large saved state a mapping of its own".
A file mapping for standbys was not built: it would put page faults and writeback under the node's lock.

Replays of 2 GB ended 2 s and more apart, and the controller then moved the slowest node's shards, which raised the others' share by a third. It now adds its own replay's duration to `cold_start`.
