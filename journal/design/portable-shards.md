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

- **Size.** The copy travels during the pause, twice if the backup is new too. The limit is 1/48 of the repair rate, 1 MiB. The lab's shards have about 0.4 MiB with 256-byte states, and 3 MiB with 16 KiB.
  Such large shards still move stepwise. An idle shard near the limit now pauses for longer on a slow link: by arithmetic, 1.3 s for a node's 16 roles at 100 Mbit/s.
- **Events.** Only the current replicas are known to reproduce an event-sourced state. The table's flag can be 2 s old, so the incoming primary checks the fetched copy and refuses it.
- **Clocks.** The old primary has not measured the new one's offset. The new one requests a sample ahead of its probe, on the same link.

The primary reports the flag, because the controller knows no sizes. It shares a byte with the pin, so the stored tables of version 5 stay valid.

Any fault among the old or new replicas returns the shard to the old pair, so no recovery rule sees a primary that is not complete. That takeover waits for a slow old primary, unlike the move.

## Wrong guesses

- That the cost was in every other node's routes, lanes and planes. It was the number of pauses.
- The first version let `repair_assignment` replace any primary that was not complete. Each plan during a takeover then cancelled it, and the next one restarted it. Local runs hid that, because all reports shared one plan.
  On 48 machines eight shards did so 15 times in a row, and the variant gained nothing. The model found it as a cycle.
- Hysteresis in size is not enough. An outbox varies by more than the limit within a tick, so a failed check now lasts 30 s.
- Turns before the record also looked right after a failure. A scenario showed a paused backup that woke, took over and ran a turn before it learned of its own eviction. That is safe but wasted, so turns start early only while all complete replicas are up.

## Checks

`seqmail-model/src/handover` moves a portable shard to its backup, its standby and two new nodes, with refusals, late tables, an old disk and destroyed disks. An incoming primary that trusts its own copy,
or fetches from a replica in the old epoch, loses a commit there. Thirty traced seeds of the simulator had 620 moves to an incoming primary, and cancelled 39.
`scenarios/handover.rs` counts epochs, table changes, rounds, frames and deliveries around a move.
