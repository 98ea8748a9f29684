# Many slow machines

Revises the limits, the returns and the measure of loss in [shares-by-speed](shares-by-speed.md). The sets are those of [step-time](step-time.md).

## Problem

In set 4, `random` had a p99 of 6.8 s, and the tail of a `lock-step` step was 117 ms of 261. The controller's logs and the machines' CPU samples showed why.

| Finding | Evidence |
|-|-|
| The planner had no room | 65 nodes were relieved, the others were near their limit of 11 shards, and a node regained nothing above a slowdown of 1.25. Machines with 70% of stolen time kept 12 shards for 20 s, while some with 20% had none. |
| The nodes behind in `random` were known | The four that were still sending longest after the load had 10 to 12 shards and a predicted slowdown of 2 to 6.6. No plan touched them. |
| A node's partners were a poor baseline | Machines with 51% and 39% of stolen time counted as 1.23 and 1.0. |
| A batch rarely ended | No sample was taken for 8 s, and an unjudged plan doubled the price of the next. |
| Loss was invisible | The machine with 20% of loss in set 3 retransmitted 1% of its segments, because most were the tunnel's. |
| A slow disk inflated its own unit | Delays were divided by the mean round, which was 200 to 2,000 ms after a fault or a pause. |

## Changes

- The limit is 13 shards, and a node that only loses CPU time regains what it can run. If that loss outlasts its shards, it needs no hold time.
- CPU losses have one baseline for the cluster. Everything but the round trip is sampled during a batch, and a plan is judged after 2 s.
- Loss is counted on the node's own connections, without duplicates and without the worst connection. In set 5 the lossy node showed 7 to 13%, and 99.7% of the other reports 0.
- A node that is relieved for its disk writes in every tick, so that a limit on operations stays visible.
- A shard whose next primary's link fills too is left alone, and each plan for a full link makes the next wait longer.
- What is optimal depends on the workload, so there are three policies: no steps, long turns and short turns.

## Replay

The production planner on a table of 200 nodes, with the recorded stolen time of three runs. A step's time comes from a fit to set 4's trace: a node's own part is
`(3 + 2.2 × shards) / (1 - stolen)^1.1` ms. An open loop is a model too, calibrated to about the observed number of late nodes. Pauses are not included.

| Planner | Step, ms | Shards over 0.3 s behind without steps | Moved pairs a second without steps |
|-|-|-|-|
| None | 337, 339, 250 | | 0 |
| Before | 219, 200, 148 | 7.7%, 5.1%, 0.7% | 16, 8, 37 |
| The changes, with partial shares | 197, 167, 141 | 0.6%, 0.4%, 0.2% | 69, 53, 57 |
| With the policies for short turns and for no steps | 199, 177, 148 | 1.5%, 0.4%, 0.2% | 33, 31, 36 |
| Free moves, by samples 1 s old; 5 s; 10 s | 162, 144, 129; 193, 161, 154; 217, 180, 175 | | |

Stolen time jumps, by 50 points within seconds, so the age of a plan matters more than any threshold. These gained nothing beyond the replay's noise of about 5%:
a soft maximum of the paths, an exponent on the CPU factor, counting backups as load, and remembering the cost of a substitute that had shed. A higher limit alone gained nothing either.
Those trials ran on a harness whose batches never ended, which was found later.

## Emptying against partial shares

| Comparison | Partial | All shards or no role |
|-|-:|-:|
| Static fit to set 4, ms a step, with the slowest 30% emptied | 189 | 194 to 202 |
| Set 5, 200 machines, steps a second, one run each | 7.4 | 8.2 |
| 20 local nodes with replayed stops, three seeds | 15.3, 17.3, 18.7 | 17.6, 18.5, 18.7 |

The fit has a fixed share of only 15% and predicted a tie, which was wrong. It omits that fewer nodes receive fewer frames, and that a node without roles never needs another plan.
Set 5's partial run also alternated variants of the schedule, so its 11% is an upper estimate. Emptying is used while turns are under half of a round's path.
Long turns keep partial shares, untested on separate machines, because emptying three of ten machines that are 1.6 times slower would lengthen such a step by 43%.

## Results

Set 5 had quieter hosts than set 4, and only the first version of these changes. `random` had a p99 of 479 ms, and 190 ms in the first seconds, which had no move.
It still had 384 refusals and stalls of 3.6 s, while the price of a plan had doubled two or three times. A disk with 60 operations a second lost its roles about 5 s
after it first showed, and did not return. The lossy machine had no role when its fault began.

One slow machine of 12 local processes, by the whole second in which 85% of the rate was back:

| CPU | Stops | Disk | 20% loss | Link |
|-:|-:|-:|-:|-|
| 3rd | 4th | 3rd | 4th or 5th in four runs; before, not within 8 s | 4th or 5th in six runs; before, 5th to over 8 s |

The link's probes saw 20 ms of a queue that added 140 ms to a step, which against a round of at least 100 ms looked mild. With a verdict the round now counts as at least 30 ms.
In one of 16 runs, the link got no verdict at all. That is not traced.

## What stands in the way

- **Pauses.** In set 5 a batch came every 5 s, had two or three pauses of 0.1 to 0.3 s, and cost about 0.6 s of steps, twice its price. Seconds without one ran about 40% faster.
  The price is now the whole batch. Without steps, a batch delays about 2% of the messages, so a p99 of 200 ms needs moves that do not pause.
- **Backups are half to two thirds of the paused shards,** because each must be the ring's default. They also pile up: in the replay, 27 on one node for a mean of 10.
- **Twenty local nodes with replayed stops** ran at 0.63, 0.54, 0.52 and 0.37 of the reference, against 0.34, 0.48, 0.47 and 0.42 before, on a loaded host. Without any stop
  they ran 19 steps a second, and the reference 27 to 38 with them. So no placement reaches 1.0 there: a vote costs 3.5 times the CPU.
