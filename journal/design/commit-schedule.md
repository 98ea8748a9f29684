> Partly superseded by [rounds](rounds.md).

# One commit schedule for timers and steps

## Problem

On 200 two-core machines `lock-step` cost 4,500 to 17,500 ns a vote, and a hand-written exchange with the same
handler, syncs and cipher 464. A step should cost one record for each shard and one frame for each link. Counters
showed 350 to 550 records and 2,300 to 3,300 data frames for each node and step, where 8 and 199 would do.

A cell has 25 voters. While `k` of 199 frames are missing, `exp(-k / 8)` of the cells can run: 8% at 20 and 88% at 1.
So each late frame started a small commit and another frame on every link, and those made more frames late.

## Method

Temporary switches changed in alternate 3 or 4 s windows of one run, on all nodes at once, and each node logged its
counters and CPU time every second. `SEQMAIL_LOG=seqmail_core::node::schedule=debug` still logs the counters. Builds
had no LTO. Every run was verified. The separate machines are those of [lab-scale](lab-scale.md).

## 1. Step actors run in cohorts

| Option | Verdict |
|-|-|
| An end-of-round marker in each frame, and a wait for every peer's | Not built. A link without data needs an empty frame, and a reduction a second round of them. After one timeout the markers of two rounds must be told apart, which needs a round number that all nodes share |
| Wait until as many steps are ready as ran in the last round | Rejected on paper. After a timeout one part of the actors is a step ahead of the other, each part waits for the other, and every round times out |
| Wait for the actors with the node's lowest step number | Rejected on paper. Two models with different step numbers would hold each other |
| Hold the record or the frames, and not the turns | Not built. Any ordinary message would take a part of the step with it |
| **Hold each ready actor until all of its group and step number on the node are ready** | Chosen (`shard/step_cohorts.rs`). It needs nothing on the wire, and late actors catch up by themselves |

| `lock-step` | | CPU ns a vote | Steps/s | Records | Writes | Data frames |
|-|-|-:|-:|-:|-:|-:|
| 8 local nodes, load average 41 | Without | | 18.5 | 13.3 | 6.9 | 14.4 |
| | With | | 20.1 | 8.4 | 3.9 | 7.2 |
| 32 local nodes, load average 79 | Without | 2,301 | 4.2 | 61.4 | 28.3 | 326 |
| | With | 1,264 | 6.7 | 9.9 | 10.2 | 34 |
| 14 two-core machines, two runs | Before | 1,075 | 13.1 | | | |
| | After | 921 | 14.9 | 8.0 | 3.3-8.7 | 13.0 |
| 200 two-core machines, two runs | Before | 17,476 | 0.7 | | | |
| | After, first 12 s | 10,400-13,900 | 1.0 | 350-550 | 170-220 | 2,300-3,300 |
| | After, steady | 1,735-1,861 | 4.2-4.6 | 8.0 | 6.7-7.7 | 196-208 |
| | Hand-written | 464 | 6.8 | 8 | | 199 |

Counts are for one node and step.

**The timeout.** A model whose actors feed each other within one step would wait for the timeout in every step, so
repeated timeouts suspend the holding, for 4 to 512 timeouts. Two wrong guesses made that fire for a healthy model:

- A timeout of 16 ms and 2 ms for each peer. On 32 overloaded nodes a step took 400 ms, so 70% of the cohorts timed out
  and the suspension kept the run at 414 frames a step. The timeout is now twice the node's own time between steps,
  measured only over steps without a timeout, or it would feed itself.
- Counting every timeout. The 200 machines stalled for 4 s as their links opened, which counted as six timeouts, and at one
  step a second the nodes also passed for quiet. That is the row with the first 12 s. One stall now counts once, and a node with 16
  peers is never quiet for its steps.

## 2. A step's records share a journal write

An earlier attempt cost a fifth of the rate ([cost-per-vote](cost-per-vote.md)), because it waited at every arrival. With
cohorts, a step is a round like one of timers. On 14 machines:

| Longest wait | Writes | Steps/s | CPU ns a vote |
|-|-:|-:|-:|
| None | 5.7-8.7 | 13.5-15.2 | 909-966 |
| 8 ms | 5.3-6.5 | 13.7-15.5 | 880-996 |
| 16 ms (chosen) | 3.3-4.4 | 13.9-16.6 | 837-950 |

## Tried and not kept

| Idea | Result |
|-|-|
| Seal a shard as soon as its own turns of the round have run | `random` on 14 machines: 924 ns against 842, with 16 records and 9.9 writes a tick instead of 8.7 and 5.3. No gain for `lock-step` |
| Spread a sweep of 199 frames over 30 ms | No difference on 200 machines: 1,791 ns against 1,828 for an overloaded `random`, and 4.2 steps/s against 4.6 |
| Four times the frame budget | No difference for `lock-step` there |

A sweep starts at the node's successor and leaves in slices of 32 frames, after the frames that commits wait for. Those two
were not measured by themselves.

## Bursts to one actor

Senders were paused as soon as an actor had 4 MiB parked, however fast it was. The threshold has a purpose: a stuck actor must
be paused pair by pair before it reaches its quota of 16 MiB, where light senders are refused too. So it now applies, as does
the quota, only if the backlog would take over 10 s at the actor's rate since it was first parked (`shard/drain_rate.rs`). With
2 s, 8 of 14 runs of the third row still refused messages at a load average of 50: parking 10 MB took the node 100 ms, in which
the actor did not run. A message that has waited 1 s still pauses its senders.

`cargo run --release -p seqmail --example flow_control -- burst COUNT MICROSECONDS` sends 200-byte messages for 0.3 s.

| Messages | Handler, µs | Work, s | Refused before | After |
|-:|-:|-:|-:|-:|
| 50,000 | 10 | 0.5 | 0 | 0 |
| 100,000 | 5 | 0.5 | 26% | 0 |
| 200,000 | 3 | 0.6 | 58% | 0 |
| 200,000 | 20 | 4 | 73% | 19% |

## Cycles with small buffers

A receiver recorded its receipts at once only when its own window was half full. A sender whose outbox was full waited for the
150 ms receipt delay, and then up to 400 ms for a heartbeat to carry the acknowledgement. Three changes:

- A sender without room sends an `AckRequest` on each lane that holds its chunks. A flag in the frame header was rejected: one
  dead peer would put every other receiver into its costly mode, and a link with no further frame would never carry it.
- A step's missing vote can be behind a full lane, which only parking frees, and parking ran in the 50 ms tick. It now also runs
  two commits after a lane has filled.
- Actors that wait for room were looked at every 5 ms. That is now 10 µs for each of them, up to 5 ms.

The first decides the rows with a small outbox or lane, and the second those with a small window. The third was not measured by
itself. Simulated, with room for one message in one buffer and 16 timings:

| Small buffer | 150 messages of an amplifying cycle, before | After | A step of 60 actors, before | After |
|-|-|-|-|-|
| `shard_outbox_bytes` | 7-13 s | 162-181 ms | 2-3 s | 31-79 ms |
| `lane_queue_bytes` | 15-301 ms | 7-10 ms | 1-2 s | 14-30 ms |
| `receive_window_bytes` | 96-104 ms | The same | 99-120 ms | 32-68 ms |

Real nodes, in single runs of the `flow_control` example at a load average of 30:

| Arguments | Before | After |
|-|-:|-:|
| `cycle outbox 2000` | 2.35 s | 0.48 s |
| `cycle all 2000`, three runs | 0.51-0.55 s | 0.59-0.71 s |
| `cycle all 1` | 4.34 s | 1.58 s |
| `steps window 8000` | 4.27 s | 1.09 s |
| `steps all 1` | 13.25 s | 1.71 s |
