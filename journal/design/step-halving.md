# Halving a step on 200 machines

Continues [step-time](step-time.md), with its method.

## Questions for separate machines

One host has neither the stolen time, the slow wake-ups nor the tunnels, so it cannot answer these.

| Machines | Question |
|-:|-|
| 48 | Did the changes for overload cost `lock-step` anything against `0bea083a`? Which threads are busy in a step? Where do the seconds after a power loss or a partition go? |
| 48 | Which variants of parallel turns, parallel sockets and the planner shorten a step? A machine sends 83% of the bytes that it sends among 200, so this size ranks them cheaply. |
| 200 | Does that ranking hold with four times the frames and a longer tail? What are the ratios to `0bea083a` and the reference? Do 1,000 nodes run, and how long does a recovery take? |

## Result

**The target is missed: `lock-step` runs about 1.5 times as fast as `0bea083a`, not 2.** 300,000 actors on 200 four-core machines, at `f30aca4a`, in the order shown. Each run has 12 s of
warm-up and a window of 20 s; the reference has 4 and 15. All were verified, and none refused a vote. The third pair ran with the trace, and on noisier hosts.

| Run | Steps a second | Over `0bea083a` | Over the reference | p50, p99 in ms | CPU ns a vote | Table changes | Evicted |
|-|-:|-:|-:|-|-:|-:|-:|
| Reference | 3.80 | | | 250, 631 | 451 | | |
| `0bea083a` | 5.15 | | 1.36 | 172, 647 | 1,394 | 64 | 0 |
| `f30aca4a` | 7.59 | **1.47** | 2.00 | 115, 369 | 1,162 | 57 | 1 |
| Reference | 3.93 | | | 233, 549 | 420 | | |
| `f30aca4a` | 6.50 | **1.55** | 1.65 | 139, 479 | 1,287 | 48 | 0 |
| `0bea083a` | 4.20 | | 1.07 | 205, 737 | 1,596 | 84 | 0 |
| Reference | 3.93 | | | 233, 524 | 418 | | |
| `0bea083a`, traced | 3.86 | | 0.98 | 221, 745 | 1,705 | 69 | 0 |
| `f30aca4a`, traced | 3.35 | **0.87** | 0.85 | 213, 1,737 | 1,866 | 45 | 1 |
| `--vote-delay 2` | 9.05 | | | 91, 475 | 1,193 | 49 | 0 |
| `random`, 75 million votes a second | | | | 91, 303 | 1,295 | 81 | 1 |
| `lock-step` on 1,000 nodes | 1.36 | | | 598, 2,425 | 10,612 | 64 | 0 |

In the third pair the hosts took 150 ms a step from the mean machine of the new commit, and 105 from the old one. The evicted nodes' machines lost 2.2 to 3.2 of their four cores in that second.
`0bea083a` evicted none in its three runs; whether that is chance was not established. Earlier builds on other hosts ran 6.73 steps a second against `0bea083a`'s 5.00 and the reference's 5.74, and
on very noisy ones 5.30, with 8.48 for the delay, a p99 of 2.75 s for `random`, and 0.67 on 1,000 nodes with two evictions.

## Where the time goes

The limit is still about 50 ms. Means in ms from a step's first turn, when half, 90% and all of the machines had finished. Both runs had the same machines, and lost 29 and 23 ms a step to their hosts.
"After" is a development build without link-time optimization, with parallel rounds, moves in one takeover, and two variants of sending that were later removed.

| Phase | `0bea083a`: 210 ms a step | After: 148 ms, 3 times the limit |
|-|-|-|
| Waiting for votes, and receiving them | 25, 40, 67 | 15, 26, 50 |
| Turns | 47, 77, 151 | 25, 38, 73 |
| Own disk | 49, 81, 158 | 28, 41, 89 |
| Waiting for the backups | 60, 99, 170 | 41, 66, 119 |
| Waiting for the witness | 69, 111, 179 | 51, 86, 135 |
| Sending | 90, 135, 209 | 63, 98, 153 |
| Machines with shards | 141 | 166 |
| CPU in the node, and in the tunnel and kernel | 58, 98 | 65, 94 |

The traced pair of the final commit took 246 and 293 ms. Each cell has the time up to the 90%, the last machine's time, and the share of steps in which that phase made it last.

| Phase | `0bea083a` | `f30aca4a` |
|-|-|-|
| Waiting for votes, and receiving them | 23, 41, 5% | 47, 84, 11% |
| Turns | 26, 124, 73% | 10, 47, 15% |
| Own disk | 5, 22, 7% | 6, 25, 7% |
| Waiting for the backups | 18, 25, 8% | 27, 67, 33% |
| Waiting for the witness | 10, 18, 3% | 11, 43, 15% |
| Sending | 18, 34, 3% | 17, 54, 19% |
| Done, and waiting for others | 52 | 62 |

## Each change's own gain

Variants alternated on all nodes within one run, through the switches that `f30aca4a` removes.

| Change | On 200 machines | Kept |
|-|-|-|
| [A round's turns on all cores](parallel-rounds.md) | 179 ± 11 ms to 148 ± 8 | Yes. `random` costs 6 to 14% more CPU on one host, probably for that |
| [Sockets on all cores, partial sweeps, fewer waits](sweeps-and-commit-waits.md) | None | No |
| [Plans by measured work](measured-work.md) | None: 188 ± 17 to 193 ± 43, and 139 to 153 for an earlier version. The new rules' windows had more stolen time in both. A replay gives 10% | Yes, on the replay's evidence and for its bug fixes |
| [Moves in one takeover](portable-shards.md) | A batch loses 330 ms in place of 800 | Yes |

## What stands in the way

- **The turns are no longer the tail.** The last machine is now slow in every phase, or waits for a slow backup. A step has five hops and two syncs in sequence, and waits for the worst of 166 machines.
- **The tunnel limits the sweep.** It has two single threads, and a machine sends 8.5 MB a step, which is 83% payload. Faster writes only make confirmations queue behind the votes.
- **Stolen time moves faster than plans.** Steps just after a plan took 103 to 120 ms, which is about the target, and then newly slow machines raised them again. A plan still costs two steps.
- Sending votes before their commit could hide most of the commit. It changes the rule for output, so it was not built.

## Recovery

One verified run of `f30aca4a`, at about 6 steps a second. Times are from one-second samples.

| Fault | Before | Now |
|-|-|-|
| All machines lose power | 10 s after all are up, through 142 table changes | 80% of the rate 3 to 4 s after all answered, through 4 table changes. The moment when the last process started was not recorded |
| A partition of 80 and 120 for 12 s | 13 s, through 176 table changes | Steps 5 s after the heal began, at 70% of the rate. It had not reached 80% when the run ended 8 s later; the cause is not traced |

The side of 80 evicted the other 120 in that run. An earlier build, whose side of 120 evicted the 80, had steps 1 s after the heal, and 80% after 4 to 6 s.

## Wrong guesses

- That a ranking on 48 machines carries over to 200. Two waves of sending gained there and not here.
- That a step's median machine matters. Sockets on all cores cut its sweep by a third, and the step by nothing.
