# The cost of a backlog

## Problem

`distinct` at 12,000 actors needed 90% of the disk that 8 local nodes share. Once behind, it wrote
825-966 bytes a vote instead of 558, grew to 420-930 MiB a node and stayed behind.

## Method

A temporary patch counted each node's journal bytes by kind, and slept after each write to imitate a
slow disk. The journals were on tmpfs. A network limit was `tc tbf` on the loopback device of a network
namespace. Nodes have 1,500 actors, so each offers 375,000 votes a second. These are single verified
runs on a 32-vCPU machine with a load average of 15-75: trust the bytes more than the rates.

| `distinct`, 3 nodes | Records | Standby deltas | Checkpoints | All, with padding | Votes/s | Peak RSS |
|-|-:|-:|-:|-:|-:|-:|
| Steady | 473 | 26 | about 105 | 602 | 1,125 k | 202 MiB |
| Disk of 130 MB/s | about 480 | about 240 | about 450 | 1,091 | 308 k | 843 MiB |

That confirmed the guess. It also showed 200 MiB in the journal's queue, and commits that took seconds.

## 1. Choose a transfer's outbox chunks late

A checkpoint or a delta copied every outbox chunk, and nearly all of them were released a few ticks later.

| Option | Verdict |
|-|-|
| A checkpoint refers to the records that hold its chunks | Recovery would have to pick chunks out of older records, and pins would follow each chunk |
| Standbys hold no outbox chunks | A takeover would ship a stuck backlog of any size, and a position would no longer say what a replica has |
| A longer journal | Fewer checkpoints, for more disk and a slower restart. Nothing for deltas |
| **Take the actors now, and the chunks that remain later** | No change to a format or to recovery |

Only the last was built (`image/pending.rs`). An omitted chunk is removed or replaced by a later record,
so that record must always follow:

- A checkpoint's first, empty fragment marks its position, and its other fragments are appended after the
  record. Recovery already replayed the updates after the first fragment.
- A delta is sent only when the record has *committed*. Otherwise a backup that lacks the record could take
  over, and its next delta would name a chunk that the standby never got.

A checkpoint is prepared at most half of `journal_target_bytes` before it is due, and is forced when due, so
the journal's bound is the same. With more live data than a third of the target, nothing is prepared early:
checkpoints are then a third of all bytes, whatever they contain.

The same commit fixed the checkpoint's share of the disk. Each write added a part as large as the queue,
which included the earlier parts, so a checkpoint took all of a saturated disk. It now takes half. The two
were not measured apart.

| `distinct`, 3 nodes | Records | Standby deltas | Checkpoints | All, with padding | Votes/s | Peak RSS |
|-|-:|-:|-:|-:|-:|-:|
| Steady | 473 | 4 | 14 | 496 | 1,143 k | 266 MiB at the start, then 155 |
| Disk of 130 MB/s | 473 | 8 | 20 | 508 | 683 k | 237 MiB |

## 2. Throttle timers, and 3. let deltas wait longer

Wrong guess: that this was all. Below half of the needed capacity, the cliff was still there. Late timers
fire a round every 200 ms whatever the backlog. Lanes and commits that wait for long count as stalled and
are left out of the test for a drained node, so a deep overload looked like an idle node. Chunks then
outlived every deferral.

`node/timer_admission.rs` holds all timers while the node's outboxes are large and more than two thirds of
its lanes or commits have waited 300 ms. The fraction keeps one failed or slow peer from delaying other
traffic. A minimum rate keeps timers that send little on time, also where handlers cause the backlog.

Four nodes. Cells give thousands of votes a second, network and disk bytes per vote, and peak MiB.

| Step | `distinct`, disk of 50 MB/s | `skewed`, disk of 130 MB/s | `distinct`, 3 Gbit/s for all nodes |
|-|-|-|-|
| 1 alone | 163; 676, 717; 599 | 265; 621, 765; 693 | 634; 452, 579; 404 |
| Throttle from 24 MiB | 210; 497, 543; 296 | 276; 495, 597; 334 | 362; 463, 564; 360 |
| From 12 MiB, and a delta with much outbox data waits 3 s instead of 1 s | 271; 398, 486; 226 | 471; 410, 505; 277 | 618; 411, 509; 295 |

`skewed` refused 21,550, 1,134 and 0 votes. The second row had the highest load average, 74. When a disk
limit of 60 MB/s ended after 9 s, 4,000 actors worked off their late ticks in 11 s, at 496 disk bytes a vote.

## Together

8 nodes on an otherwise idle 32-vCPU machine and its one disk. `b95465a` against the same with these changes
and those of [memory-after-backlog](memory-after-backlog.md), alternately, three runs of 5 or 6 s each.

| Profile | | Thousand votes per CPU-second | p99, ms | Network B/vote | Disk B/vote | Peak MiB |
|-|-|-|-|-|-|-|
| `distinct`, 12,000 actors | Before | 434, 504, 527 | 176-2,195 | 474-509 | 675-867 | 235-770 |
| | After | 625, 596, 580 | 86-93 | 431 | 500 | 137-145 |
| `skewed` | Before | 530, 421, 441 | 262-1,688 | 469-534 | 726-869 | 337-581 |
| | After | 619, 579, 551 | 215-295 | 424 | 492-494 | 279-300 |
| `distinct`, 6,000 actors | Before | 594, 623, 612 | 52-58 | 449-459 | 550-566 | 101-125 |
| | After | 663, 649, 599 | 49-55 | 428-431 | 490-491 | 106-132 |
| `random` | Before | 1,527, 1,654, 1,485 | 44-46 | 111 | 92 | 83-85 |
| | After | 1,612, 1,562, 1,584 | 42-44 | 109 | 89 | 78-81 |

Records are 473 of the 500 bytes: two copies of each vote with its tag, and of each actor's state.

A standby is now older by the life of a chunk, about 0.3 s. Failovers did not get slower:

| Fault | Longest stall before, ms | After | Peak MiB before | After |
|-|-|-|-|-|
| `pause`, `distinct`, 8,000 actors | 2,263, 1,604, 1,503 | 1,575, 1,208, 1,251 | 434-831 | 409-464 |
| `kill`, the same | 336, 276, 306 | 298, 329, 273 | 170-202 | 200-203 |
| `kill`, 2,000 states of 1 MB | 1,499, 593, 698 | 663, 638, 579 | 1,845-1,916 | 1,778-1,810 |

## What remains

- While a machine is silent, the others keep sending, and its lanes pin whole chunks: the 409-464 MiB above.
- The busiest node of `skewed` exceeds 256 MiB.
- A node whose backup is slow, but not slow enough to be replaced, never counts as drained. Once its timers
  are late they fire 5 times a second, for all its shards. It does that with and without the throttle.
