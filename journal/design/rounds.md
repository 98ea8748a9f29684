> Partly superseded by [pipelined-steps](pipelined-steps.md) and [step-latency](step-latency.md).

# Rounds: each stage starts when its input is complete

Supersedes sections 1 and 2 of [commit-schedule](commit-schedule.md), and the write wait and timer period of [wake-ups](wake-ups.md).

## Problem

A step should cost one record for each shard, two journal writes and one frame for each link. The schedule guessed the end of a
round from the node's message rate, and a penalty score suspended it after repeated timeouts. Under noise, `lock-step` fell to a
small fraction of the reference's rate, and a vote delay made it worse.

## Method

Release builds without LTO, on a shared 32-core host at a load average of 25 to 120. Equal runs differ by a factor of two in steps a
second, so the counters are the evidence, and rates are given only for runs that were adjacent or simultaneous. Each figure is one
verified run of 2 to 5 s. Counts are for one node and step. *Noise* stops each node's process by the stolen time of a real machine.

## Why noise caused a collapse

| Cause | Evidence | Change |
|-|-|-|
| A timeout raised the penalty, the penalty suspended the cohorts, and without cohorts each frame started a commit and a frame on every link, which made more peers late | 0.8 timeouts and 19 records a step; 6.4 and 82 with a vote delay | Late actors get a *rank*. Nothing is suspended |
| With a vote delay, an actor is ready again right after its step. It joined the next cohort only then, so a flush in the middle of a round found that cohort complete | 8.5 rounds a step | Actors join the next cohort when they are released |
| The watchdog took a stopped or preempted thread for a slow handler, and that actor's next turn ran on another thread | 205 stalls in 872 rounds | A runnable thread stalls only after 1 ms of CPU time in its slice |
| A round that crossed the end of a step period left its actors in two periods | Found by reading | A cohort starts at the latest of its members' period ends |

| 20 nodes with noise | Steps/s | CPU ns a vote | Records | Data frames |
|-|-:|-:|-:|-:|
| Reference | 25.2 | 229 | | |
| Before | 6.0 | 1,587 | 19.0 | 54 |
| Ranks and early joining | 4.5-8.0 | 1,237-1,522 | 9.2-10.1 | 22-26 |
| Before, `--vote-delay 2` | 1.9 | 4,707 | 81.9 | 162 |
| Ranks and early joining, `--vote-delay 2` | 5.1 | 1,595 | 15.7 | 34 |

With the watchdog's change and a step timeout of two rounds, at a load average of 120, a step had 8.9 records and 25 frames against 30.6 and 87
before. It ran 4.7 steps a second against 4.5, and the reference 16.1.

With the whole dense path, at the same load: 5.6 steps a second and 8.0 records against the reference's 15.5, a ratio of 0.36. With `--vote-delay 2`: 6.3
steps a second, 9.9 records and 21 frames, against 1.1, 161 and 233 before. 24 nodes of 100 actors ran at 0.37 and 0.38 of the reference, against
0.34 and 0.37 before. No run was on a quiet host.

A trace of the remaining time showed no wait for a timer. Of a step of 165 ms, the slowest node's own turns took 75, against 26 on the
median node. So with a regular schedule, the rate follows the CPU time of a step on the slowest machine.

## Who waits for whom

| Option | Verdict |
|-|-|
| Each shard runs when its own plane is complete | Not built. With few votes for each pair of shards, the shards complete at different frames, and each then costs a frame on every link |
| Wait for those that ran together in the last round | Rejected on paper. A small cohort completes early and takes a random part of a large one, so a split sustains itself |
| Keep the penalty as a token bucket | Rejected on paper. Any state without holding is the collapse |
| **Wait for the members of the same step with the same or a lower rank** | Chosen. A layer or a slow actor costs one timeout, and a member that is on time once is awaited again |

Three guesses were wrong:

- "Ranks merge by themselves." A trace with a vote delay showed two ranks that stayed apart, because one peer was always the last.
  Ranks now expire every 32 steps, which costs a layered model one timeout for each layer in 32 steps.
- "A timeout of four commits is short enough for isolation." An actor with 10 ms turns then set the rate of a mesh with 5.6 ms steps. An
  actor whose last turn took over 5 ms now starts at rank 1, and a round does not wait for its turn to end.
- "That isolates it." The count of missing votes, below, still included that actor's, so the others waited for its vote instead.

The pass over received votes waits by count: until the node has as many deliveries as the cohort lacks. That is never later than the last
vote. Votes for later steps do not count, or a vote delay would cause 14 to 22 passes a step.

## One journal write for a step's records

| A write waits for | Writes, 12 nodes | With a reduction, steps/s in simultaneous runs |
|-|-:|-:|
| Only the node's running round | 6.2-6.3 | 17.0, 9.4 |
| Also the shards that were on time in the last round, up to 16 ms | 4.8-5.5 | 14.5, 7.5 |
| Also the node's next round | 3.9-4.6 | 13.0, 6.5 |

Both longer waits hold a record for another that depends on it. So the backup now reads the group and step from the record, and waits
only for that step's, for at most half a commit. A dependent record cannot arrive in that time, so it is never awaited. With one witness for
each node, 24 nodes of 100 actors then made 2.5 and 3.8 writes instead of 5.3 and 6.2, at 16 to 18% less CPU. A whole commit gave 2.3 and 4.2. With
a reduction the rates were equal, 12.5 and 12.0.

## Timers

Their waits depended on `batching_messages_per_second`. They now follow the round's own size, so a small round waits for nothing. Letting
them grow with the commit latency, like a step's, saved frames on a saturated host and doubled the median latency (`skewed` 125 ms against 69,
`churn` 152 against 87), so they keep their old bounds. The wait
for a round's commits starts at the first of them: counted from the seal, it had expired before any commit on that host, and `random` sent 17.8 frames
a tick instead of 10.6. The throttle of timers under overload is unchanged: it is their byte credit.

## The turn path

| Change | Effect |
|-|-|
| Pending increments and send patterns | A regular turn writes no pair entry, on the primary or the backup. Not measured by itself |
| A flush visits only changed shards | A node flushes 35 times in a step. Not separable from the host's noise: 2,499 and 3,153 ns against 2,748 and 2,723 |
| No image for an unrecorded turn, no pairs for regular receipts | Those prefetches were 2.0% and 1.7% of `random`, of which about half remains necessary. Not measured afterwards |

A separate `run_round`, which would hold the shard across its handlers, was not built. By source line, `shard/turns.rs`, the scheduler and the
cohorts are about 2% of `lock-step`, and the lock is not visible. What remains of a turn is cache misses on its votes and state, which such a
loop would have too. It would need a second mechanism to take a shard back from a blocked handler. A record's buffer is not reused: it lives until its
acknowledgement, so the next one is cold either way.

## What remains

- In total these changes show no gain in CPU for a vote or in a strict step's rate. They remove the collapse.
- `random` on 200 dilated nodes made 14 passes over the arrivals in a tick, where one would do. The cause is not traced. One candidate: any round of
  timers restarts the set of expected peers, so a small one between two ticks drops those that it has not heard.
- `--unaligned` costs 1.8 times the aligned run, as before: it has about seven rounds a tick, each with its own records and frames.
