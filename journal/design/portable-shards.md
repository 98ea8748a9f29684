# Moves in one takeover

Revises the steps of a move in [handover](handover.md), and the pauses in [many-slow-machines](many-slow-machines.md).

## Problem

On 200 machines a batch of moves cost 0.6 to 2 s of steps. The controller's logs of 40 local nodes with replayed stops, and of 48 machines, showed why.

| Finding | Evidence |
|-|-|
| A batch was a chain of pauses | 10 to 17 table changes in 0.3 to 0.7 s, and some shard was paused in most of them. A new node had to be the standby, then the backup, then the primary, and the default backup then entered the same way. One paused shard stops all steps. |
| A pause was followed by a whole round | Senders reopened their lanes only once the pair was recorded. The new primary then received, ran and committed the step. |
| The standby saved nothing | For 187 actors with 256-byte states, a delta has every actor, like a full copy. |
| Other nodes pay little | In a profile of 32 nodes through one batch, `apply_table` and `link_pair` had 0.06% of the samples. On 200 machines, the third step after a batch is as fast as later ones. |

## Options

| Option | Verdict |
|-|-|
| A synchronous standby, and one table change that names the new pair and records it | Designed, not built. It would remove the controller's second round. But the commits before the change need witnesses that are independent of both pairs, and so a second witness track. Generations, forks, superseded floors and pins all rely on a floor in each epoch that commits. |
| The same for a backup alone, without a new epoch | Unsafe. A new generation finds the commits of a forgotten table by their epoch. |
| The table names the planned pair at once, and a primary that is not complete fetches its copy | Chosen. The commit rule is unchanged, and the old pair stays the complete one until the new one is recorded. |
| Senders turn to the new primary with the first change | Chosen. It keeps their sections, and in a move also runs the turns. |
| Keep a sufficient backup while any node is relieved | Chosen. The default one changes with each plan. |
| Keep a peer's bindings when one of its lanes moves | Not built. Ranks change with the lanes, and relinking takes about 1 ms on each node. |
| Send the copy with the probe's reply | Not built. It saves one round trip for the incoming primaries, and a repeated probe would interrupt the copy. |

## What makes a shard portable

- **Size.** The copy travels during the pause, twice if the backup is new too. The limit is 1/48 of the repair rate for the actors, 1 MiB, and four times that for messages. The lab's shards have about 0.4 MiB with 256-byte states, and 3 MiB with 16 KiB.
  Such large shards still move stepwise. An idle shard near the limit now pauses for longer on a slow link: by arithmetic, 1.3 s for a node's 16 roles at 100 Mbit/s.
- **Events.** Only the current replicas are known to reproduce an event-sourced state. The table's flag can be 2 s old, so the incoming primary checks the fetched copy and refuses it.
- **Clocks.** The old primary has not measured the new one's offset. The new one requests a sample ahead of its probe, on the same link, and waits for one of each complete replica.

The primary reports the flag, because the controller knows no sizes. It shares a byte with the pin, so the stored tables of version 5 stay valid.

Any fault among the old or new replicas returns the shard to the old pair, so no recovery rule sees a primary that is not complete. That takeover waits for a slow old primary, unlike the move.

## Results

`lock-step`, with the variants alternating within one run or seed. Each cell is the median of the batches, with their range. Lost time is the excess over the steps that follow.

| Cluster | Moves | Batches | Table changes | Some shard is paused, ms | Lost, ms |
|-|-|-:|-:|-:|-:|
| 200 very noisy machines, `430be652` | Stepwise, with late lanes and default backups | 7 | 13 (13-18) | 1,067 (1,044-1,643) | 798 (635-1,517) |
| | New | 7 | 5 (4-9) | 274 (162-433) | 326 (274-565) |
| | New, with the three variants below | 8 | 4 (3-5) | 321 (118-809) | 364 (290-785) |
| 200 quieter machines, an earlier run | New | 20 | 3 or 4, mostly | About 240 | 265 |

The mean step of the first run was 207 ms with the old moves, and 176 and 184 with the new, each with an error of over 20 ms.
Forty local nodes with replayed stops separate the early lanes. These are means of one to three batches, for three seeds, on a host with a load of 100 to 300:

| Moves | Table changes | Paused, ms | Lost, ms |
|-|-|-|-|
| Old | 10.7, 11.5, 8.7 | 163, 184, 101 | 150, 130, 42 |
| New, with late lanes | 5.5, 4.5, 3.7 | 73, 77, 37 | 170, 94, -99 |
| New | 3.0, 6.5, 3.5 | 48, 85, 44 | 19, 64, 19 |

So the single takeover shortens the pause, and the gain of the early lanes is within that noise. Keeping sufficient backups was not measured alone. The switches are in `99be302e`.

### Where a pause's time goes

On the quieter 200 machines, in ms after the proposal, for the batches of 130 to 450 shards. Each cell is about the median batch's.

| Stage | Half of the shards | 90% | Last |
|-|-:|-:|-:|
| The primary has the table | 66 | 88 | 115 |
| An incoming primary has its source's answer | 105 | 135 | 165 |
| Both disks have the new epoch | 140 | 185 | 230 |
| The pair is recorded, and the shard commits | 265 | 280 | 300 |

The first exchange takes 35 to 45 ms, because the peer needs the table on its disk and the links are full of the running step. Later ones take 10 to 20 ms.
A typical shard then waits 100 ms for the slowest one's report. Three variants in `b84983d7` did not shorten this, and were removed:

| Variant | Result |
|-|-|
| Deltas compressed once with DEFLATE, to a quarter | No faster spread. A hop's time is probably the forwarder's own work on the change. |
| Pull a table at once only from a partner, so that the first sender of a round does not serve everyone | Measured only together with the first |
| A source that stays as the backup is not probed again | 18.5 ms in place of 21 from the start to both disks |

**What stands in the way:** a batch still costs two steps. Half of that is the controller's second round and the wait for the last report, which only the synchronous standby would remove.
Shards with large or event-sourced states keep the chain of pauses.

## Wrong guesses

- That the cost was in every other node's routes, lanes and planes. It was the number of pauses.
- The first version let `repair_assignment` replace any primary that was not complete. Each plan during a takeover then cancelled it, and the next one restarted it. Local runs hid that, because all reports shared one plan.
  On 48 machines eight shards did so 15 times in a row, and the variant gained nothing. The model found it as a cycle.
- Hysteresis in size is not enough. An outbox varies by more than the limit within a tick, so a failed check now lasts 30 s.
- That one limit would do for actors and messages. In `random` on the very noisy machines, some nodes fell seconds behind, and batches were chains again, with a p99 of 2.75 s.
  One late receiver fills every outbox, which probably made most shards stepwise. Messages now have their own limit, which has not run on separate machines.
- Turns before the record also looked right after a failure. A scenario showed a paused backup that woke, took over and ran a turn before it learned of its own eviction. That is safe but wasted, so turns start early only while all complete replicas are up.

## Checks

`seqmail-model/src/handover` moves a portable shard to its backup, its standby and two new nodes, with refusals, late tables, an old disk and destroyed disks. An incoming primary that trusts its own copy,
or fetches from a replica in the old epoch, loses a commit there. Thirty traced seeds of the simulator had 620 moves to an incoming primary, and cancelled 39.
The planted bug `RestartKeepsEpoch` showed only as lost lanes, which early lanes tolerate. The simulator's check of tables now catches it.
With `NoPositionComparison`, every incoming primary was cancelled and at once named again, so the seeds took minutes. A refused shard now stays stepwise for 30 s.
`scenarios/handover.rs` counts epochs, table changes, rounds, frames and deliveries around a move.
