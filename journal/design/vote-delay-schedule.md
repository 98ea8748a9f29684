> Partly superseded by [parallel-rounds](parallel-rounds.md).

# The schedule of a vote delay, and of a step on 200 machines

Supersedes the merging of large steps in [pipelined-steps](pipelined-steps.md), and the parallel turns of [step-latency](step-latency.md) on nodes with many peers.

## Problem

`lock-step --vote-delay 2` on 200 four-core machines must run 10 steps a second. It ran 8.6, 6.85 and 4.0 in sets 1, 3 and 4 of [step-time](step-time.md), against 6.3, 4.7 and 4.3 strict.

## Causes

**Set 4 was limited by the throughput of machines that kept their shards.** Five of them lost 145 to 240% of a core to their hosts over 12 s, and sent about as many TCP segments as the
median machine. In the strict run, such machines were down to a third. Two of them got 0.7 to 0.85 of a core in all, and a full share needs 65 ms in the node and 90 in the tunnel and kernel.
That is the 5.0 steps a second of the run's stable seconds. No schedule changes it. It was fixed in the planner ([shares-by-speed](shares-by-speed.md)).

**Merging turned the pipeline back into a barrier.** In set 3's trace, all 171 nodes with shards ran steps 50 to 119 in pairs, and then waited for the last node's pair. The median node took 135 ms for two.

**Unmerged steps committed together anyway.** A step's witness request waited for the next step's records. On four local nodes, a step then had half of the frames and passes of a strict one.

## Cost model

A delay of `d` allows `d` steps in flight, so the rate is at most `d / L` for a round's latency `L`. Let `B` be a step's work for its bytes and turns, `F` a round's work for its frames, and `C` the wait for a commit.

| Two steps | Time |
|-|-|
| Merged | `2B + F + C` |
| Overlapped | `max(2B + 2F, B + F + C)` |

So on a machine of its own, merging pays only if `F > C`. Where nodes share cores, it pays if `F` is a large part of `B + F`. The earlier rule compared `F` with the turns alone, which are a third of `B`.
In set 3, half as many frames lowered the tunnel's CPU from 95 ms a step to 78, so bytes cost most of it. A round now takes another step only below 16,000 deliveries, so 48 local nodes with 200 actors each still merge.

## Variants on 200 machines

Moves and the hosts' drift change a run by more than any variant does. So all nodes switched variants every 3 s of the wall clock, within one verified run (`681a5393`). The times exclude steps within 0.7 s of a table change.
CPU is the mean of all machines and windows, in ms a step. These hosts were quieter than set 4's.

| `--vote-delay 2`, 9.4 steps a second in all | Steps | Mean ms | Median ms | Node's CPU | Other CPU | Kept |
|-|-:|-:|-:|-:|-:|-|
| Merged | 45 | 107 | 93 | 56 | 98 | No |
| Overlapped, with separate witness requests | 46 | 101 | 84 | 56 | 96 | Yes |
| That, merging only on a node that is behind | 58 | 94 | 90 | 56 | 95 | No |
| That, starting a step after the last commit or a third of a cycle | 108 | 93 | 86 | 50 | 94 | No |
| **That, without parallel turns** | 77 | 92 | 90 | 49 | 95 | Yes |
| That, with socket threads | 67 | 88 | 81 | 55 | 88 | No |
| That, with a retransmission timeout of 200 ms | 119 | 95 | 87 | 46 | 88 | No |

| Strict, 7.4 steps a second in all | Steps | Mean ms | Median ms | Node's CPU | Other CPU | Kept |
|-|-:|-:|-:|-:|-:|-|
| Parallel turns | 29 | 142 | 142 | 55 | 108 | No |
| **Turns on the polling thread** | 59 | 114 | 108 | 45 | 96 | Yes |
| No wait for a shared write, and both witnesses at once | 41 | 127 | 123 | 52 | 103 | No |
| Socket threads | 55 | 137 | 133 | 57 | 102 | No |
| A retransmission timeout of 200 ms | 27 | 125 | 122 | 55 | 109 | No |

Each row has three to five windows, and windows of one row differ by 20 ms or more. So the data ranks only the merged row as the worst of its table, and the polling thread as the best of its own, and neither by much more than the noise.
The windows of the merged row also had the most table changes, which raises its CPU. Parallel turns had gained 37% on three nodes. On 200, a step has ten passes that each wake the workers, on machines whose wake-ups are slow.
They now need 2,000 deliveries for each peer, which is 30 nodes at the lab's density. That bound lies between the measured 8 and 200 nodes, and was not measured itself.

## Two smaller fixes

| Change | In the simulator, for one node and step | Before | After |
|-|-|-:|-:|
| The wait for a round's commits counts from the first of them. After the node's own stop it had expired, and each commit sent its own frames | Frames to 7 peers, worst seed | 6.2 | 4.7 |
| One preempted step does not keep the next out of its round | The same | 4.7 | 3.8 |
| Votes for later steps do not count toward the next step's | Passes, with a delay of 4 | 2.2 | 0.7 |

## What failed

- **Spacing the steps evenly**, so that one commits while the other computes. On 4 to 12 local nodes with syncs of 3 to 10 ms, four rules were within 12% of the old schedule, in both directions. A disk serves a batch as fast as one record.
- **Sending to the slowest peers first.** The last sender's sweep spreads the receivers' starts by 22 to 31 ms. A replay of sets 3 and 4 with that order saved 1 and 10 ms of 260, so it was not built.
- **The guess that early retransmissions load the slowest machines.** A timeout of 200 ms changed neither their mean number nor the bytes received.

## What stands in the way

- **A vote delay:** seconds without a table change ran 11 to 12 steps, and each batch of moves cost 1 to 2 s at half that rate. Beyond that, a step needs 140 ms of CPU on each machine, of which two thirds are the tunnel's and the kernel's.
- **The strict commit:** removing every deliberate wait was within the noise. A node sends about 1 MB of records through its tunnel and waits for the slowest of eight or more backups, which the 6 ms of two round trips and syncs leave out.
- **Small rounds:** 24 nodes with 2,400 actors on 12 cores ran 68 steps a second, with or without those waits, against the reference's 281. A ratio of 0.6 allows 5.9 ms a step, and the nodes' CPU alone takes 7.8. No function has over 4% of it.
- **A silent failure:** eight nodes stalled for 448 to 518 ms in seven runs on 12 cores, and for 481 to 544 ms in four on 8 cores. About 280 are detection, 40 the table, and up to 100 the tick whose receipts the failed node had not recorded.
  Only a shorter tolerance for stops would lower it much ([pings](pings.md)), so nothing was changed.
