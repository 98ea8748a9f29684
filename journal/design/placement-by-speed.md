# Placement by speed

Supersedes `load_home` in [rebalancing](rebalancing.md), and the conclusion of [packet-loss](packet-loss.md).
[slow-machines](slow-machines.md) has the measurement, and [handover](handover.md) the move.

## Problem

A slow machine kept its shards, and in lock-step it set everyone's rate. Three mechanisms placed shards, and none knew of speed: equal counts of
homes, `load_home` for an overloaded node, and a backoff before an evicted node rejoined. Moves also waited for 2 s without any change of
membership, so a rolling restart of 12 nodes put 32 primaries on one.

## Design

The table says where shards belong, and one function takes every shard a step there. The inputs are each shard's `home` and each member's drain and `relief`.

| Question | Choice | Rejected |
|-|-|-|
| How much does a slow node keep? | Nothing, and two primaries on probation | A share by its CPU factor. One primary on a slow disk or link delays every step as much as eight. |
| Who is relieved? | The slowest `k`, up to a fifth, where `k` minimizes the slowest remaining node's factor times its shard count | Every outlier. Without a budget, an experiment drained 62 of 100 machines in 45 s. |
| How do a disk and a CPU compare? | By the time that they add to a round of 100 ms with two writes and five hops | The resource's own factor. A write of 12 ms instead of 2 is not a machine six times slower. |
| When does a first verdict count? | Once it has cost 1 s, by that estimate | A fixed 2 s. A node with a third of its CPU was then relieved after 4 s or more, and one run refused 130 votes. |
| Where does a displaced shard go? | To its backup. It moves again only if few such moves lower the highest count. | Exact balance. With 33 of 200 relieved, each further step pauses the run for one primary in twelve. |
| Where does an overloaded node's shard go? | Its home changes. Homes are equalized only for a new node. | A weight for each shard in the table. Idle shards would keep a stale weight of zero. |
| Racks or speed? | Labels rank above speed, and domains guessed from names below it | Always separation. Of six unlabeled machines only two triples are independent, so a slow one would keep its roles. |
| A node that returns | Waits `rebalance_delay` by itself, doubled for each repeated eviction. Only the latest fifth wait. | A delay for the cluster, or for every node: fast restarts empty most of the cluster. |

## Results

Twelve local processes on four cores of a host with a load of 70 to 110, 2,400 actors in lock-step, journals on tmpfs. One verified run each,
with no refusal and no eviction. Rates are millions of votes a second.

```sh
seqmail bench --profile lock-step --nodes 12 --actors 2400 --duration 13 --fault KIND@4:5
```

| Fault | Before | Worst second | 85% again after | Last three seconds |
|-|-:|-:|-:|-:|
| `slow-cpu` | 1.67 | 0.48 | 2 s | 1.82 |
| `periodic-stops` | 2.19 | 0.96 | 3 s | 2.52 |
| `slow-disk` | 2.22 | 0.24 | 3 s | 2.16 |
| `slow-link` | 2.08 | 0.41 | 3 s | 2.10 |
| `packet-loss` | 1.95 | 0.03 | 5 s | 2.24 |

The nodes shared their cores, so the survivors' extra eighth cost nothing. A disk that recovered had its work back after 9.8 s.

| Eight machines, or twelve for the restart | Before | After |
|-|-|-|
| A third of the needed CPU | A stall of 25 to 33 s, and up to 263,000 refusals | 3.1 s, and none |
| A link of 20 Mbit/s | 40 s, and up to 171,000 | 1.8 s, and none |
| Rolling restart | 32 primaries on one node | 13 and 14 |

## Noisy machines

The replay of real machines' stolen time on 20 local nodes shows no gain. On a quiet host, with the first version of the planner, `lock-step` ran at
0.34 to 0.49 of the reference, against 0.36 to 0.45 before. The final version ran only at a load of 110 to 135, whose own noise hid the trace:
0.42 and 0.39 for two seeds, with almost no relief.

An offline calculation on that trace takes a step's time as the slowest remaining machine's CPU factor times its shard count, and ignores probation and pauses.
These rules then gain 1.33 times on all 199 machines, with 30 relieved on average, and 1.02 to 1.50 on six sets of 20, with a median of 1.09.
A threshold of 1.3 instead of 1.5, or twice the wait, changes that by at most 0.01. So placement alone cannot double the rate of 20 nodes.

More and smaller shards were not tried. With 33 of 200 relieved, the fullest node had 11 primaries for a mean of 9.6, which bounds their gain at 15%.

## Wrong guesses

- Letting only primaries return during a rolling restart still gave one node 17. Backups had piled up, and the next restart promoted them.
- One wait for each 50 ms of a round rated a link that cut the rate to a fifth as mild, and its relief took 5 s.
- A shard that fills any link makes its next node slow too. With a full budget that node replaced the relieved one, and the shard circled.
  A node that was relieved for its link or disk, and cannot be measured without load, now keeps its share of the budget until its probation.
- A CPU verdict by the share of time alone missed a node that stopped for half of the time, on a host where every node waited that much.
