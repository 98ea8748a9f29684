# Planned moves

Supersedes the steps of a move in [rebalancing](rebalancing.md).

## Problem

A drain took 12 to 18 table versions and 1 to 4 s on 100 machines, and 30 s through a slow link. Three causes:

- A node left as the primary, then as the backup, then as the standby, and at most four of its shards moved at a time.
- The new primary probed every replica and fetched from the old one, so each step waited for the slow machine's disk and link.
- Each report became a table change of its own.

## Options

| Option | Verdict |
|-|-|
| The old primary stops its turns, commits and reports, and one table change then hands over | Not built. The controller's round stays inside the pause, so it saves only the probe, and it needs the slow machine's help. |
| The new primary waits for no node that has left | Chosen. A record commits only on both replicas, so a backup that has kept running has them all. It is the rule of a failover, without the eviction. |
| A swap within the recorded pair commits at once, without a second table change | Not built. It helps only the last step of a return. Forks, floors and witness changes all assume that a commit's epoch is recorded, and senders would open lanes before the primary runs. |
| The standby becomes a synchronous third replica before the switch | Not built. It would take the delta and the controller out of the pause, and needs a joint commit rule. It is the next step for large, busy states. |
| A fourth copy, so that the next standby is filled beforehand | Not built. The old steps also ended with an empty standby, and the shard has two durable copies throughout. |

The old primary's uncommitted tail is dropped, and its turns run again. If it stays as the backup, the new primary fetches that tail
instead, because a diverged backup would need a full copy. The shortcut holds only in the epoch after the recorded one, so a second fault
or a new generation gets the full comparison.

## What each change gains

Simulated, with syncs of up to 2 ms and delays of up to 0.5 ms. The simulator charged no CPU time.

| Change | Before | After |
|-|-|-|
| One step for all roles of a node, and reports that wait 10 ms (takeovers) or 250 ms (standbys) for the rest of their batch | A drain of one of 15 local processes: 24 to 30 table versions | 5 in the simulator, with a pause of 6.7 ms. One of 200 machines: 3 versions and 20 ms. |
| No probe of a node that has left | The model's move never ends if the slow node does not answer | It ends |
| A takeover's report is not paced, unless half of all shards are recovering | 8 of 200 machines: a pause of 295 ms, in 11 versions. 33 machines: 290 ms. | 20 ms in 2 versions, and 29 ms. Later steps of that batch paused for up to 51 ms. |
| Only changes that pause a shard are pushed ahead of the tree | A machine's return to 120 nodes: 1,150 KiB at the leader | Under the test's 1,000 KiB |

On 12 local processes in lock-step at 28 steps a second, the p99 of the seconds with a return's two pauses was 56 to 59 ms, against 53 to 62 ms in the others.

## Wrong guesses

- Larger batches looked free. But every affected node got the whole delta directly from the leader, also for each standby that was filled.
- The first version kept the planned backup in every intermediate pair. That node then ran the shard for a moment, on top of its own.
- Reports were expected to share a change by themselves. They do only while the previous change commits.

## Model

`seqmail-model/src/handover` moves one shard away and back with the production planner and `list_takeover_peers`, in up to 155,000 states.
Each of these has a counterexample: waiting for the node that has left, ignoring it after a restart, committing before the pair is recorded,
acknowledging the old epoch, and deleting the old copy early.
