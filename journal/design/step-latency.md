> Partly superseded by [vote-delay-schedule](vote-delay-schedule.md).

# The time from a step's last vote to its last frame

Supersedes the write waits of [rounds](rounds.md), and the borrowed buffers and sweep slices of [frames](frames.md).

## Problem

On 200 machines ([step-time](step-time.md)) the median node needed 15 ms for its turns, 10 for its own disk, 10 more for its backups, 9 for its witness and 15 for
sending. A sync there takes 1 to 3 ms, and the node used a fifth of one core out of four. Every other node waits for that path.

## Method

A 32-core Xeon virtual machine that was shared with builds, on reserved cores, with one disk for all nodes. Builds have LTO only within a crate unless a row says otherwise.
Alternate runs differ by up to 20%, and simultaneous ones by about 3%. Each change had a temporary switch. Every run was verified.

## What shortened the path

| Change | Reason | Workload | Without | With |
|-|-|-|-|-|
| A record of 32 KiB is sealed when its own shard is done | Its transfer and both writes overlap the other shards' turns | 6 nodes, median step in ms | 31.0, 27.7 | 26.3, 24.8 |
| 256 KiB of records start a write | The last write of a step was the largest | The same | 27.3, 34.9 | The same runs |
| Both, and no wait for a shared write beyond two syncs | The wait was half a commit, which it lengthened in turn | The same | 30.4, 29.7 | The same runs |
| The same | | 200 machines, own disk in ms, on different sets | 10 | 4 |
| Unpaced steps run on up to four idle cores | Such a node never counted as saturated | 3 nodes on 12 cores, million votes a second | 7.5, 7.6 | 10.2, 10.8 |
| The same | | CPU ns a vote | 355, 346 | 349, 349 |

The first three cost 4% more CPU, for about 4.7 large writes a step in place of 1.4. Rounds of timers keep their waits, because nothing waits for them.
Forcing the parallel turns on 8 nodes with 12 cores still gave 8% at equal CPU. So a second condition, on the process's time in the run queue, was removed.
Lending the sockets too gave no more steps, and cost 12% more CPU.

Three changes need separate machines, and have no figure of their own:

- **Bulk frames run in slices of 250 µs, behind urgent ones.** A slice of 32 frames took up to 7 ms, in which the node served no later node's commit.
- **A node writes its frames before it runs ready turns.** The last node has all its input, so it interleaved its next step with the frames that all others awaited.
- **A late primary no longer waits at its witness** for the primaries that had already come in that round.

## CPU

| Change | Workload | Without | With | Kept |
|-|-|-|-|-|
| A partial flush after inputs that complete no stage: 9 full ones a step in place of 33 | 24 dilated nodes of 300 actors, ns a vote | 860, 863 | 837, 851 | Yes |
| A frame over 1 KiB gets its own buffer, which saves its receiver a copy | The same | 937 | 937 | Yes, for 72 MiB in place of 78 |
| Frames are deferred for 4 ms while 64 are missing | `random`, 96 dilated nodes | 2,199 | 2,238 | Yes. Here a round arrives in one burst. On 200 machines it woke the node each millisecond for 100 ms |
| Rounds of timers hedge a witness later (`7bd00f45`): 3.2 requests in place of 5.5 | `random`, 8 nodes | 560, 543 | 566, 542 | No |
| The program's code in huge pages | 24 nodes of 100 actors, alternately | 1,735, 1,977 | 1,775, 1,852 | No |
| A heap without huge pages: 114 MiB in place of 135 | `random`, 8 nodes, alternately | 526, 508 | 539, 553 | No |

## Designs that were not built

| Design | Evidence |
|-|-|
| A commit on either of two followers | With every wait for a backup capped at 10 ms, the traced steps of 200 machines take 242 ms in place of 253. A stalled backup is late as a primary too |
| One or two backup nodes for all of a node's shards | 12 nodes of 100 actors: 173 and 160 steps a second against 143, and 9% less CPU for `random` with two. But a failure or a relief would add 100% or 50% to a node's load, not 12% |
| Messages leave while the witness writes, at most one record ahead | Anything witnessed would stay safe, through the floors in frames. But a power loss, an absent machine and an old disk could undo a message that a handler has seen |
| The witness stores the whole record, in parallel with both disks | The only sound way to one sync in sequence. It costs the bytes of [three replicas](three-replicas.md), and a new way to recover |
| Frames leave before the commit, and a short message releases them | It doubles the packets, which cost the lab's machines nearly as much as the bytes. The commit's own messages would queue behind the frames |
| Zeros are written to a new segment in advance | Once segments are reused, a small write takes 0.31 ms in place of 0.45, and small rounds are 12% faster. But among 200 machines, some would delay every step by writing 32 MiB |

## Wrong guesses

- **That the flushes were the cost of a wake-up.** Removing 72% of them gained 2%. The rest is the context switch and the cache misses after it.
- **That a partial flush changes only costs.** It started no phase, so the wait before the next output counted as sending. One run on 200 machines showed 41 ms of it, and the planner had the same wrong input.
- **That a profile without any LTO resembles the product's.** A quarter of it was iterator calls that the release build inlines.

## What stands in the way

**CPU for each peer.** `random` on 96 dilated nodes of 200 actors isolates it. In µs for one node and tick, with part of the drain in seqmail's window:

| Stage | seqmail | Reference |
|-|-:|-:|
| Kernel: sockets and disk | 2,210 | 1,670 |
| Kernel: polls and scheduling | 950 | 200 |
| Cipher, CRC and copies | 1,150 | 430 |
| Transport, links and clocks | 1,790 | 160 |
| Flush, floors, replicas and journal | 1,080 | 0 |
| Allocator | 550 | 10 |
| Lanes, sections, turns and the rest | 3,880 | 440 |
| **Total** | **11,610** | **2,910** |

No function of the transport, the links or the flush has 2%. A frame passes about 25 separate structures, each of which is a cache miss once a tick, and it
has eight lanes with their acks and floors. The next step is one contiguous record for each peer, from its socket to its lanes, and one lane for a pair of nodes.

**Small rounds.** 12 nodes of 100 actors run at 0.23 to 0.30 of the reference. Its step takes 1.25 ms here, so 0.6 allows 2.1. The two syncs in sequence take 1.1 to 1.5 of that on
the shared disk, and the reference's own CPU time 0.43. seqmail's is 2.5.
