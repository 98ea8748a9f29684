# Where a step's time goes on 200 machines

The question, which one host cannot answer because its nodes share cores and its noise is a guess: at the lab's full size, in which phase does a step spend its time, how long is
the tail, and why are the last machines last? Sixty machines gave means only, and have a third of the frames and fewer slow machines.

## Method

`lock-step` with 300,000 actors on 200 four-core AMD EPYC virtual machines, whose traffic crosses user-space tunnels on the same cores. Each node logs with
`SEQMAIL_LOG=info,step_trace=trace`, and `benchmarks/step_table.py` makes the table. Clocks are aligned to about 1 ms by the best of 25 UDP echoes. CPU shares are from `/proc`
over 15 s. Each row is one verified run, and runs of one set share their machines.

**The limit is about 50 ms a step.** In the reference, the median machine spends 15 ms of CPU a step in the program, which is serial, and 114 ms in the tunnel and kernel, which is 29 ms on
four cores. A commit adds two round trips of 2 ms and two syncs of 1 ms. That assumes that no machine is slower than the median, and that the tunnel uses all cores.

## Before choosing: `983ac250` with the trace

| Set | Run | Steps a second | p50, p99 in ms | CPU ns a vote | Table changes |
|-|-|-:|-|-:|-:|
| 1 | Default | 6.3 | 137, 508 | 1,380 | 376 |
| 1 | `overload = "never"` | 3.1 | 244, 926 | 1,847 | 0 |
| 1 | `--vote-delay 2` | 8.6 | 102, 520 | 1,408 | 258 |
| 2 | Reference | 4.05 | 229, 492 | 425 | |
| 2 | Default | 4.13 | 195, 745 | 1,716 | 877 |
| 2 | `overload = "never"` | 0.67 | 1,475, 4,129 | 17,213 | 30 |

Set 1's traces and its reference's report were lost: they exceeded what could be copied back, and the machines were already released. Nodes now reduce their logs themselves.

Set 2's default run took **242 ms a step, 4.8 times the limit.** Means over 107 steps, in ms from a step's first turn on any machine:

| Phase | Half done | 90% | Last | Time up to the 90% | Time of the last machine | Steps in which it is the cause |
|-|-:|-:|-:|-:|-:|-:|
| Waiting for votes, and receiving them | 26 | 39 | 143 | 27 | 127 | 36% |
| Turns | 44 | 63 | 191 | 19 | 57 | 20% |
| Own disk | 54 | 71 | 202 | 10 | 10 | 3% |
| Waiting for the backups | 65 | 90 | 224 | 13 | 28 | 34% |
| Waiting for the witness | 74 | 106 | 235 | 10 | 13 | 7% |
| Sending | 90 | 123 | 251 | 14 | 16 | 1% |
| Done, and waiting for others | | | | 30 | | |

- **The tail is half of the step:** 128 of 251 ms. Up to the 90%, a machine computes for 15% of the time, is on disk for 8%, sends for 11% and waits for 65%.
- **The last machine is a slower one, or waits for one.** Sixty different machines were last. The eight most frequent lost 15 to 71% of a core to their hosts, against a median of 8%.
  Three of them had a quarter of the usual load, so their probation made them last. In a third of the steps the last machine waited for a slow backup. No fault was injected.
- The median machine used 22% of a core in the node and 44% in the tunnel and kernel. The reference used 6 and 46%.
- **Without moves the schedule collapses.** Three machines were always last. The others timed out on them and split their rounds, and sent more packets at 0.67 steps a second than at 4.1.

So the order of work is: remove the tail (slow backups, probation, split rounds), then shorten the 123 ms before it.

## After the planner, the schedule, the commit and the slots

The questions: do those four changes remove the tail on real noise, and what breaks when a full-size run with 16 KiB states loses power, packets, a disk's speed and a rack?

Set 3, at `d768d6b3`. Every run was verified.

| Run | Steps a second | p50, p99 in ms | CPU ns a vote | Table changes | Refused |
|-|-:|-|-:|-:|-:|
| Reference | 4.03 | 242, 422 | 477 | | |
| Default | 4.69 (1.16) | 182, 1,065 | 1,809 | 76 | 0 |
| `--vote-delay 2` | 6.85 | 147, 672 | 1,484 | 65 | 0 |
| `random --exact`, one machine cut off for 8 s | | 184, 16,122 | 1,629 | 407 | 255 |
| 16 KiB states and faults, 110 s | 3.82 | 197, 1,130 | 2,028 | 459 | 0 |

The default run took **216 ms a step, 4.3 times the limit.**

| Phase | Half done | 90% | Last | Time up to the 90% | Time of the last machine | Steps in which it is the cause |
|-|-:|-:|-:|-:|-:|-:|
| Waiting for votes, and receiving them | 32 | 63 | 96 | 35 | 57 | 8% |
| Turns | 64 | 102 | 180 | 34 | 102 | 62% |
| Own disk | 67 | 107 | 192 | 4 | 14 | 8% |
| Waiting for the backups | 78 | 124 | 209 | 12 | 22 | 9% |
| Waiting for the witness | 89 | 137 | 220 | 10 | 16 | 2% |

The sending row is omitted: that commit booked waits as output, which also misled the planner, and the extra trace events cost about 7% of the node's CPU.

- **The last machine now had more work.** Each plan dealt 700 to 1,100 of the 1,600 shards anew, with up to 17 on a node. A batch cost about 2 s of steps, every 14 s.
  In `random` those nodes fell behind for good, which was a regression.
- **The faults lost nothing and needed no operator.** The power loss cost under 1 s. The loss of 20 adjacent machines stalled steps for 2.7 s, and the rate then returned.
  With 20% packet loss on one machine and 60 disk operations a second on another, the rate was about 40% for 30 s.

## After incremental plans

The question: do incremental plans and parallel turns remove that regression and the pauses, and what is the ratio to the reference without the trace's own cost?

Set 4, at `29ac74d5`, in the order shown. Every run was verified. These hosts were the noisiest: they took 22 to 42% of a core from the median machine, against 6 to 20% in sets 2 and 3.

| Run | Steps a second | p50, p99 in ms | CPU ns a vote | Table changes | Refused |
|-|-:|-|-:|-:|-:|
| Reference | 3.40 | 270, 811 | 468 | | |
| Default, without the trace | 4.33 (1.28) | 211, 557 | 1,739 | 187 | 0 |
| Default | 4.14 (1.22) | 225, 459 | 1,804 | 126 | 0 |
| `--vote-delay 2` | 4.00 | 186, 1,065 | 1,799 | 134 | 0 |
| `random --exact`, one machine cut off for 8 s | | 162, 6,750 | 1,473 | 239 | 38 |

The reference ran once, first, so the ratios include any drift of the hosts. The traced run took **240 ms a step, 4.8 times the limit.**

| Phase | Half done | 90% | Last | Time up to the 90% | Time of the last machine | Steps in which it is the cause |
|-|-:|-:|-:|-:|-:|-:|
| Waiting for votes, and receiving them | 28 | 46 | 90 | 28 | 51 | 9% |
| Turns | 37 | 62 | 147 | 11 | 58 | 26% |
| Own disk | 42 | 71 | 170 | 6 | 31 | 13% |
| Waiting for the backups | 64 | 111 | 202 | 23 | 45 | 22% |
| Waiting for the witness | 74 | 124 | 221 | 10 | 28 | 9% |
| Sending | 90 | 144 | 261 | 15 | 47 | 21% |
| Done, and waiting for others | | | | 52 | | |

Up to the 90%, a machine computes for 8% of the time, is on disk for 4%, sends for 10% and waits for 78%. Its own turns and disk fell from 29 ms to 17.

## What stands in the way

- **The tail is still 117 ms of 261,** and it is now slow machines again, not moves. The last machine is slower in every phase. Of the eight that were last most often, seven lost 49 to 144% of a
  core, and the eighth had the most work. The planner sheds a slow machine's shards in part, and 37 different machines were last.
- **The commit takes 32 ms of waiting for other machines** on the median one, where its hardware needs 6. A node waits for the slowest of its eight backups.
  Replaying set 2 with those waits capped at 10 ms gained only 4%, because the tail hid them.
- **A vote costs 3.7 times the reference's CPU,** as before these changes. A third of a node's samples are in the kernel, mostly wake-ups, and no function of the program has 4%.
- **A vote delay gained nothing here,** against 36 and 46% in sets 1 and 3. The cause is not traced; that run had no trace. Merging two steps has had no comparison on separate machines.
- **`random` still falls behind on some machines.** Its p99 was 3 to 5 s before the cut, and actors stalled for 3 s after it. Shares are sized for a step's path, and an open loop needs spare capacity.

Wrong guesses: that a slow backup was a third of the tail, and that fewer nanoseconds for each vote on eight nodes would show on 200 machines.

## Paired variants of the schedule and the planner

The questions, which depend on the hosts' noise and on the cost of a frame in the tunnels: does merging two steps gain anything with a vote delay, does the corrected planner
keep `random` from falling behind, is emptying a slow machine better than shedding part of it, and is a lossy machine now relieved? Fewer machines have fewer frames a step and a shorter tail.

## The final commit

The questions: with emptying, the corrected price of a plan and overlapping steps, what are the rates beside the reference's on the same machines, and do ten minutes with 16 KiB states
keep 90% of their rate through a power loss, a lossy machine, a slow disk and the loss of a rack?

Set 6, at `80c8c613`, in the order shown. Every run was verified, and none refused a vote. These hosts were much noisier than set 5's: the reference's slowest machine lost two cores, and
`status` named 76 to 120 of the 200 machines as slow throughout the last run.

| Run | Steps a second | p50, p99 in ms | CPU ns a vote | Table changes |
|-|-:|-|-:|-:|
| Reference | 3.71 | 227, 1,032 | 437 | |
| Default | 4.22 (1.14) | 195, 745 | 1,420 | 106 |
| `--vote-delay 2`, 50 s | 6.43 | 122, 844 | 1,393 | 155 |
| Reference | 2.55 | 332, 1,409 | 418 | |
| Default, with the trace | 4.16 (1.63) | 211, 795 | 1,562 | 142 |
| `random --exact`, one machine cut off for 8 s | | 99, 852 | 1,354 | 298 |
| Reference | 3.70 | 250, 1,032 | 405 | |
| Default | 4.98 (1.35) | 182, 532 | 1,344 | 102 |
| 16 KiB states and faults, 600 s | 3.03 | 279, 1,065 | 2,127 | 1,807 |

The median ratio, 1.35, meets its target, but the reference's own spread is larger than the margin: without its slow second run the ratios are 1.14 and 1.35. The reference warmed up
for 5 s and seqmail for its default 20 s, in which the planner makes its first moves. Set 5 had no reference, so its 9.4 steps a second at a delay of 2 say more about its hosts than about the code.

The traced run took **243 ms a step, 4.9 times the limit.**

| Phase | Half done | 90% | Last | Time up to the 90% | Time of the last machine | Steps in which it is the cause |
|-|-:|-:|-:|-:|-:|-:|
| Waiting for votes, and receiving them | 21 | 36 | 81 | 22 | 42 | 6% |
| Turns | 43 | 85 | 188 | 26 | 126 | 72% |
| Own disk | 46 | 90 | 196 | 3 | 12 | 2% |
| Waiting for the backups | 60 | 113 | 213 | 15 | 25 | 9% |
| Waiting for the witness | 71 | 126 | 227 | 10 | 18 | 4% |
| Sending | 91 | 151 | 260 | 17 | 36 | 7% |
| Done, and waiting for others | | | | 57 | | |

**The ten minutes.** The rate was 3.20 steps a second in the first 130 s and 2.99 afterwards, and means over 20 s varied from 2.1 to 4.3 with or without faults, so the 93% is within the noise.
The machine that lost power and the first lossy one had already been emptied. The second lossy machine and both slow disks had 10 to 15 shards, and none at a reading 16 to 33 s later.
The rack's loss stalled steps for 5.8 s, against 2.7 s in set 3. Four running nodes were evicted and rejoined; the cause is not traced. The table stayed at 174 to 180 kB through 1,807 changes.
The largest node grew from 705 to 884 MiB as the shards gathered on fewer machines. 500 machines were not tried, because these targets do not hold at 200.

**What stands in the way now.**

- **The last machine is in its turns in 72% of the steps,** for 126 ms against 26. Turns now run on one thread, and a machine that is not emptied carries up to 19 shards in place of 8.
  41 machines were last, so no fixed choice removes them. Whether lending turns or a lower limit would win on such hosts was not compared: both were decided on set 5's quieter ones.
- **Moves never end.** With half of the machines slow at any time, the table changed three times a second, and each batch pauses its shards. Moves without a pause are not built.
- **A vote costs 3.3 times the reference's CPU,** spread over all stages: see [cost-accounting](cost-accounting.md).
