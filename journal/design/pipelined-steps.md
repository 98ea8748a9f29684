> Partly superseded by [vote-delay-schedule](vote-delay-schedule.md).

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
causes no timeout, so in one step of 64 every node's first round has the least timeout. When all of its rounds had, a probe during a batch of moves took six.

That rule missed reducers. With a reduction delay of `d`, the combiners run up to `d` steps ahead after a timeout, so it recurs every `d` steps and never at the ranks' expiry (0.5 timeouts a step at 2).
A reducer's key gives its layer, so each layer is now a cohort of its own. Slack in the rule was not built: it would also prolong the splits from jitter. An application's own layers with a delay may still time out so.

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

On 200 machines a step then took 0.51 rounds, 4.6 records and 94 frames, at 18% less CPU a vote than a strict one. It ran 6.9 steps a second against 4.7 strict, where the earlier code had run 8.6
against 6.3 on faster hosts. The target is 10. Those runs do not show whether merging gains there: it saves the slowest machine one set of frames, and costs it the overlap with one commit.

A step's frames are also no longer charged to the pacer. Their debt of two commit times delayed the votes that a move or a late commit added. That was found by reading, and not measured.

## What failed

Votes that wait for over 2 s are parked, which probably made most of the second row's records. Exempting an actor for twice its longest recent step stalled 30 of 200 simulated seeds: where
parking is what lets a step run, each wait doubled the next. It was not kept.

Running a node's ready actors while it waits for the last peers, and sealing only when all have run, was not built. Replayed on the trace of 200 machines it saves at most 19 ms of a step of 246. With 20
nodes only 27% of the actors are ready without one peer. It would also hold up any reducer or sensor on the node, whose turns share the record.

## What remains

Strict steps on 20 nodes with replayed stops, on 12 cores, ran at 0.32, 0.34 and 0.39 of the reference for three seeds. The target is 1.0. Each step was one round without a timeout. In a trace of the first seed, one node
was last in 40 of 45 steps, with 63 ms of turns against 22 on the others, and no shard moved. A vote took 610 to 730 ns of CPU against 150 to 160, so all 12 cores could give only half of the reference's rate.

Lanes that are full, and not only half full, still split cohorts. That needs over 128 MiB in `2d + 1` steps, which is a delay of 6 at the lab's density.

## Unaligned timers

| `random` on 8 nodes, two or three runs each | CPU ns a vote | Timer rounds | Records | p50, ms | p99, ms |
|-|-:|-:|-:|-:|-:|
| Aligned | 497-547 | 1 | 8 | 34-39 | 52-65 |
| Unaligned, slack of 16 ms | 1,073-1,154 | 12-14 | 65-68 | 19-22 | 37-50 |
| Slack of 33 ms from 200 timers a round | 842-871 | 7.4-7.6 | 35 | 33-36 | 54-125 |
| **The same, keeping the interval until a timer has fired** | 834-867 | 5.3-8.8 | 30-37 | 33-37 | 53-117 |
| The same, counting quick rounds as one. Not kept | 827-855 | 6.1-6.8 | 32-34 | 34-36 | 116-240 |

That is 63% over aligned timers, against a target of 60%. Three rounds a tick would do. The others come in bursts of one or two timers. A log showed one way into a burst, a round whose actors all handled
messages first, but closing it left the count almost unchanged, as did counting the timers of actors that were queued already. The rest is not traced.
