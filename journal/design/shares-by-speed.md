# Shares by speed

Supersedes who is relieved, when, and for how long in [placement-by-speed](placement-by-speed.md), and adds to [handover](handover.md).

## Problem

On 200 real machines the first planner doubled the rate, and never settled: 877 table changes in 45 s. Seconds without a move ran 8 steps, and the run 4.1.
It relieved a fixed fifth, decided for each node on its own, and put machines on probation that were plainly still slow ([step-time](step-time.md)).

## What predicts a slow step

From that run's traces: a node's own part of a step (late input, turns, disk and sending) in ms, by the share of its CPU that was stolen in the 2 s before.

| Stolen | 0-5% | 20-25% | 30-35% | 40-45% | 50-60% | Over 60% | 50-60%, with two shards |
|-|-:|-:|-:|-:|-:|-:|-:|
| Median | 40 | 46 | 46 | 52 | 60 | 66 | 22 |
| 90% | 55 | 62 | 70 | 84 | 106 | 139 | 204 |

So the hardware figures predict the tail, about as `1 / (1 - share)`, and a machine without shards still shows its stolen time. The planner therefore ranks by a
*predicted* path. A measured one exists only for nodes with shards, and cannot tell a slow machine from a hot shard. About one of 160 machines passed 50% every 3 s.

## Design

| Question | Choice | Rejected |
|-|-|-|
| How much does a node run? | As many primaries as keep its path at the lowest level that has room for all shards | All or nothing. Offline, on 20 machines that gains 1.18 times against 1.33, and on 199 machines 1.45 against 1.57. |
| Where is that recorded? | A `substitute` for each shard, so the prediction is of the real counts | A weight for each node, from which the mover would derive other counts |
| When? | Once the time lost without the plan is 1.5 times the last pause. Each sample is scored with the plan from before it. | A fixed gain of 10%, which noise reaches; a backoff for rotating reliefs |
| A plan that saves nothing | Doubles the price of the next | |
| What moves? | Only the shards of nodes that exceed the level by more than a pause is worth, to a node with a copy if possible | The optimal division: see below |
| The fullest node | 11 of a mean of 8, and 12 if it has the copy | 16 |
| Returns | Only below 1.25 for 5 to 10 s, and together, at most every 10 to 15 s | Whenever the prediction had room. Those nodes were then last. |
| Packet loss | The machine's retransmissions: healthy ones had at most 1.3% | Round trips alone. With a short retransmission timeout, 20% of loss showed as 13 ms against 3, and cost 400 ms a step. |
| A lossy node's report | Its partners pass it on | Its own alone: in 48 simulated runs up to 1.1 s later than the verdict, against 0.3 |

The optimum is flat. An offline model of both traces, with the table above as the noise and 130 ms for a pause, gave these steps a second:

| No plan | Fixed share of a path 0.35, 0.5, 0.65, 0.8 | Memory of 5, 10, 20, 40 s | One pause for urgent plans | Free moves | No noise |
|-:|-|-|-:|-:|-:|
| 3.95 | 5.99, 6.33, 6.29, 6.03 | 6.31, 6.29, 6.18, 6.06 | 6.41 | 6.77 | 9.16 |

## The first version on 200 machines

It ran 4.69 steps a second, 1.16 of the reference, with a plan every 14 s. These were wrong guesses:

- **The best division is not worth its moves.** Noise moved each node's count by one to five, so every plan changed 700 to 1,100 of 1,600 shards, in three or four pauses that cost 2 s.
- **A round trip rises with the load.** Each receiver then looked slow, and `random` ended with 17 shards on some nodes. Those asked for moves for overload, seven table changes a second.
  The planner took that for a batch that never ended, and made no plan for 52 s. The p99 was 16 s. The first 5 ms of a latency no longer count, and the two kinds of move exclude each other.
- The price was a whole batch, so a lossy machine waited 15 s for the next return.
- A relieved member of the controller left in the middle of the pause. Its successor had no samples, and read the table's old slowdown as a delay.
- On one host, the waits for a core hid a node that was stopped for 72% of the time: all of 20 nodes showed 47 to 70%. Stops are now compared by themselves too,
  which raised that seed from 10.6 to 16.4 steps a second, in one pair of runs.

## The pause

In lock-step a pause costs its own length and about one step, since the moved shards get their votes again, with cold routes.

| Change | Effect |
|-|-|
| The change that records a new pair also starts the swap of its roles | A return has one pause instead of two |
| Turns continue while only the backup changes | Not measured by itself |
| Reports wait for their batch before they are planned | The leader no longer plans every 5 ms during a batch |
| Slow nodes and controllers are leaves of the tree, and an urgent change skips its root | Not measured by itself |

On 12 local processes a shard pauses for 18 to 40 ms. On 200 machines, with 300 to 500 shards in the batch, it was 340 to 570 ms, and 30 to 190 ms for a single one.
A change of that size took 50 to 60 ms to reach half of the nodes, against 12 ms for a small one, and the slowest takeover then needed two or three further changes.

**What stands in the way of 50 ms there:** two rounds of Raft and two spreads of the table are inside the pause, on machines whose threads answer in 10 to 20 ms during a step.
Not built: opening lanes to the new primary before its pair is recorded, which would overlap the repeated step with the second round, and a handover that the table only prepares.
The offline model bounds the gain of free moves at 7%.

## One slow machine of twelve

`lock-step` on local processes, all verified and without a refusal. The rate was back at 85% within 4 s for a slow CPU, periodic stops and a slow link, and within 3 s for a slow disk, once each.
With 20% of loss it took 3 and 4 s where each node has its own network namespace. The benchmark's own fault shares one, and took from 6 s to over 8 s in four runs.
Counting retransmissions for each connection would cover that, and is not built.

Replayed noise on 20 nodes and 12 cores gave 0.39 and 0.47 of the reference with the first version. All cores were busy there, so the cost of a vote limits it.
