# Steps under jitter: one round at most, and fewer when behind

Supersedes the step timeout and the lifetime of ranks in [rounds](rounds.md).

## Problem

A step should cost a node one round, eight records and one frame for each link. Three runs on separate machines did not:

| Run | Steps/s | Rounds | Timeouts | Records | Data frames |
|-|-:|-:|-:|-:|-:|
| 60 machines, `--vote-delay 2` | 6.1 | 8 | | 27 | |
| 200 machines, strict, `overload = "never"` | 0.67 | 9.5 | 8.1 | 287 | 1,575 |
| 200 machines, strict, with moves: single nodes started a step 480 to 980 ms after the last peer had sent | 4.1 | 0.9 | 0.01 | 8.2 | 153 |

Counts are for one node and step. The extra frames go to the slow machines too, which then get slower.

## Causes

The first guess was that short timeouts explained all three rows. Replayed stops of up to 300 ms gave only 1.0 to 1.4 rounds, so they did not.

| Cause | Evidence | Change |
|-|-|-|
| A lane that had used half of its window released every cohort at once. With a delay of `d`, a node that is behind has up to `2d + 1` steps in its lanes, and half a window is five or six | By arithmetic. With full lanes, the simulator has the same 4 to 9 rounds | Only a sender without room releases a cohort. Acks of half-full lanes wait for the round's frames |
| The timeout was limited to 800 ms, and only steps without a timeout were measured. Steps that were slow from the start were therefore never measured | The second row | No such limit. A timeout that ranks did not prevent raises the next one to the observed step time |
| One timeout split a cohort for up to 32 steps while one peer stayed last | 1.29 rounds for 0.02 timeouts | Ranks last one step, and four times longer each time that their timeout recurs |
| The pass over the arrivals waited for a count of votes, which included those of a shard that then left | By reading. In the third row, 7% of the nodes that lost a shard started over 150 ms late, against 2.6% of the unchanged ones | That wait lasts at most 16 ms |

## When does a split pay?

Only if the late actors need the early ones' votes of the same step (a layer), or if the early ones do not depend on the late ones. In a connected graph, 88% of a node's
actors can run without one of 200 peers, and 4% can run the step after that.

| Option | Verdict |
|-|-|
| Label the graph's strongly connected components | Not built. Labels would travel with the votes, and rewiring invalidates them |
| Join the local actors that share a voter | Rejected on paper. It joins 95% of a node's actors, and one voter in common does not imply one rate |
| Wait without a timeout for a peer that has sent nothing of this step, and briefly otherwise | Rejected on paper. One partial frame makes every receiver split, and their frames are then partial too |
| Make a sender wait for its slowest commit without a timeout | Not built. A late backup costs 4% more frames on 200 nodes, and no receiver splits for it |
| **Learn it from the outcome of splits** | Chosen |

A layer is late in every step in which it has no rank, and in no other. So a timeout that recurs exactly when ranks expire lengthens their life, up to 1,024 steps, and any other
recurring timeout is jitter and lengthens the timeout. An independent actor that gets one step ahead is in another cohort, and never waits again. A machine that slows down gradually
causes no timeout, so one step in 64 has the least timeout on every node.

## Two steps in one round

A round that ends while the next step is ready takes that too, so both share their records and frames. A node's own votes wait for its commit, which limits a round to `d` steps. Once
all nodes merge, a pair of steps takes `2T + C` instead of `T + C`, for turns of `T` and a commit and transmission of `C`. So it pays only while the turns are cheaper than the frames.

| `--vote-delay 2` with replayed stops, single runs on 8 cores | Steps/s | CPU ns a vote | p99, ms | Rounds | Records | Data frames |
|-|-:|-:|-:|-:|-:|-:|
| 48 nodes of 200 actors, before | 15.9 | 1,618 | 154 | 0.94 | 8.0 | 29 |
| Never merging | 15.1 | 1,706 | 158 | 1.01 | 8.0 | 33 |
| **Merging within 0.5 ms for each peer** | 17.1 | 1,459 | 152 | 0.54 | 4.4 | 23 |
| Also within a commit's time | 18.3 | 1,386 | 147 | 0.49 | 4.1 | 22 |
| 16 nodes of 1,500 actors, before | 9.5 | 923 | 373 | 1.29 | 8.5 | 12 |
| Never merging | 9.4 | 914 | 283 | 0.93 | 8.0 | 11 |
| Also within a commit's time | 8.3 | 973 | 401 | 0.55 | 4.8 | 8 |
| Always | 7.3 | 969 | 479 | 0.47 | 4.1 | 7 |

## What failed

Votes that wait for over 2 s are parked, which probably made most of the second row's records. Exempting an actor for twice its longest recent step stalled 30 of 200 simulated seeds: where
parking is what lets a step run, each wait doubled the next. It was not kept.

## What remains

Lanes that are full, and not only half full, still split cohorts. That needs over 128 MiB in `2d + 1` steps, which is a delay of 6 at the lab's density.
