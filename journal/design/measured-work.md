# Shares by measured work

Revises the prediction, the policies and the price of [many-slow-machines](many-slow-machines.md). `5ae51b2b` has the previous rules behind a switch, and the replay (`rebalance/tests/replay.rs`).

## Problem

`0bea083a` emptied 91 of 200 machines, the others ran 15 shards in place of 8, and moves never ended. The hypothesis was that emptying fewer, and moving less often, shortens a step.

## What predicts the last machine

Each node logged its figures four times a second, in runs on 48 and 200 four-core virtual machines. Stolen time explained little. Of the eight machines that delayed the 200 most, five lost
under 15%, and their turns, writes and sends still took up to twice as long as the fast quarter's. The same machines stayed that way for minutes.

The table divides the shards anew every 5 s by one predictor, scales each node's recorded time in each step to its new share, and takes the mean of the longest, in ms.
The second column chose the rule, and the others came later.

| Predictor | 48 machines | 48 others | 200 machines |
|-|-:|-:|-:|
| Lost CPU time, as before | 79 | 75 | 92 |
| Its square | 74 | | |
| The mean delay of a wake-up | 76 | | |
| The node's measured work in the last 2 s | 61 | 62 | 78 |
| That, up to the fifth power of the slowdown by its stops | 64 | 63 | 83 |

Measured work cannot tell a slow machine from a busy shard, which is why [slow-machines](slow-machines.md) rejected it. So it only multiplies a slowdown that the hardware shows: it counts up to
the tenth power of the slowdown by stops, and threefold. A machine that is never stopped is never relieved for it.

| Fit to the 200 machines | Result | Use |
|-|-|-|
| A node's path against its shards | The power 0.5 | Half of the path is fixed |
| Delay of the step for each shard, on nodes with up to 3, with 4 or 5, and with 10 or more | 0.26, 0.06 and 0.015 ms | A slow node keeps five of eight shards, or none |
| Backups on the fullest node, in the replay | 31 for a mean of 11. The first node after a run of relieved ones got all of theirs. | A pseudorandom order: 22 |

## Replay

The production planner on the 200 machines' recorded stops and slowness, with the recorded noise of single steps, and 0.3 s for each plan. It overestimates a real step by a fifth.
The two figures differ in whether fewer working machines also mean fewer frames.

| Planner | Step, ms | Empty machines |
|-|-|-:|
| None | 315, 315 | 0 |
| Before | 201, 188 | 52 |
| Partial shares, spread backups and the expected maximum, without measured work | 200, 193 | 30 |
| With measured work | 182, 176 | 28 |
| With five of eight shards at least, and a lower price for later plans | 180, 172 | 37 |
| All shards or none, with measured work | 190, 178 | 58 |
| Three times as cheap a plan | 182, 174 | 37 |
| The same planner if a plan cost 0.15 s | 177, 168 | 37 |
| The optimal division every 7 s, by figures 1 s old, with free moves | 170, 164 | |
| The same every second | 152, 148 | |

**The hypothesis was wrong.** Emptying fewer machines gains nothing by itself, since a path grows only with the root of the shards. The gain is in knowing which machines are slow.
Every threshold is flat: 140 random settings on an earlier trace gained at most 7%. Reacting faster gains 1 to 2% and spends it on pauses.

A loss of CPU time now also counts once three samples show it, in place of the mean of 2 s.

## On separate machines

**No gain was measured.** On 200 very busy machines (`430be652`), the new and the previous rules alternated in windows of one run:

| Rules | Windows | Mean step, ms | Median | Stolen ms for each step and machine | Working machines |
|-|-:|-:|-:|-:|-:|
| New | 4 | 193 ± 43 | 157 | 69 | 137 |
| Previous | 3 | 188 ± 17 | 158 | 52 | 131 |

Such windows cannot show 10%, and each switch costs a plan. So the rules rest on the replay, and on the predictors above.

## Without steps

On those machines `random` at 75 million votes a second had a p99 of 2.75 s, and no refusal. On 48 quieter ones it had 86 ms. The fast machines were busy for 55 to 60% of the time, and
a node with six shards or more fell behind once it lost 55% of its time. Ever more did during the run. Two of the planner's values made it worse:

- A node with two shards was busy for half as long as one with thirteen, so the fixed share is about 0.5, and not 0.25. Nodes shed one or two shards in each plan, and stayed behind.
- Relief from 2.2 times the median, which a model without backups had chosen, left 17 to 19 backups on nodes that lost 70%.

| Replay of a node's backlog on those stops | Shards over 150 ms behind | Largest backlog | Moved pairs a second |
|-|-:|-:|-:|
| The previous rules | 1.3% | 3.7 s | 28 |
| That run's | 2.9% | 7.5 s | 20 |
| A fixed share of 0.45, and relief from 1.5 | 0.5% | 3.0 s | 29 |
| That, with a tolerance of 0.1; with 17 shards at most | 0.5%; 0.3% | 2.6; 2.2 s | 32; 34 |

The values now lie between the last rows, and have not run on separate machines. A p99 of 300 ms is unlikely on such hosts: the moves alone pause about 1% of the messages.
Not built: leaving the shards of a slow node that has time to spare, which would save most moves on quiet hosts.

## Wrong guesses

- The first version forgot a node's measured work with its shards, and did not measure a node with fewer than four. One machine was emptied, looked fast, returned with three shards and was last in 78 of 896 steps.
  That version ran 153 ms a step against the old rules' 139, in two windows each, with 28 against 19 ms of stolen time.
- A faster rise in the verdict named a machine when all slowed down together, because the partners' figures are older. Only the planner uses it.
- No plan at all for 5 s after a recovery left a machine that lost 1.7 cores in place, and the rate at half for 7 s. Stops now count then, and latencies do not.

## What stands in the way

A plan costs two steps, so one comes every 7 s, and the machines change meanwhile. At that interval the planner is within 2% of the optimal division. The rest of the tail is the noise of single steps:
a node's time varies by 28% from one to the next, which no placement predicts.
