# A round's turns on all cores, with one wake-up

Supersedes the loans of [shard-loans](shard-loans.md) and [step-latency](step-latency.md), and the limit on peers of [vote-delay-schedule](vote-delay-schedule.md).

## Problem

On 200 four-core machines ([step-time](step-time.md)), a node ran all turns of a step on its polling thread: 28 ms on the median machine and 111 on the last, while three cores were idle.
The existing loans had lost there, 142 ms a step against 114, and were off with many peers. Reading them gave four reasons:

- Every pass over the arrivals counted as a ready turn, and woke the workers. A step has up to ten.
- A worker took the node's lock for each slice of 1 ms, and interrupted the poll after it. The polling thread holds that lock for every frame, so the worker slept on it.
- The polling thread ran no turns meanwhile, so a round waited for the first worker to wake.
- Each tick and each report of the watchdog recalled every shard. If the host had stopped a borrower, the whole node waited for it.

## Design

| Rule | Reason |
|-|-|
| After a flush, the polling thread lends all ready shards to one queue, and wakes a worker for each millisecond of ready turns beyond the first | One wake-up for a round, and none for a pass. The estimate is the ready turns times their measured cost, so it also covers timers and messages |
| The queue has its own lock. A worker takes a shard, runs it for up to 4 ms and returns it without the node's lock | Only the first return after a flush wakes the poll |
| The polling thread takes shards from the same queue, between its I/O passes | Nothing waits for a worker that has not woken |
| The polling thread seals each returned shard at its next flush | A seal only freezes two buffers. The record leaves while other shards run |
| A tick waits up to 25 ms for a round's loans. The watchdog recalls only the stalled worker's shard, and only if that needs no wait | A stopped core delays one shard |
| A lent shard still counts as uncommitted | With a vote delay, the previous step's frames would otherwise leave without it |
| A machine has spare cores from 40% idle time, until 25% | A working machine with its tunnel is about 50% idle. The bounds were 60 and 40% |

Nodes with under three cores, Python nodes and steps that keep their rate get no such loans. A saturated node uses the same queue, from 0.2 ms of turns for each worker.

## Separate machines

`lock-step` with 1,500 actors a machine. All nodes switched variants each second, within one verified run. "Before" is this code with the old rule for when to lend. The switches are in `c36ad91b`.

| Run | Measure, in ms | Before | After |
|-|-|-|-|
| 200 machines, 11 windows each | Mean step | 179 ± 11 | 148 ± 8 |
| | From the input to the end of the turns, where half, 90% and all are done | 22, 35, 96 | 10, 12, 23 |
| 48 noisy machines without moves, 12 windows each. "After" also spreads socket bursts | A node's turns: median, 99% | 16.3, 108 | 6.1, 46 |
| | From its first turn to its last backup's ack: median, 99% | 44, 191 | 39, 147 |
| | Mean step | 201 ± 9 | 194 ± 17 |

**Half of the gain in the turns is lost again before the commit.** The records used to cross the tunnel during the turns, and now queue in it. They are 650 bytes for each actor, of which 456 are its random state and vote.

| Variant, on 48 machines | A node's turns: median, 90% | Kept |
|-|-|-|
| Three workers and the polling thread | 9.2, 16.9 | Yes |
| Two workers and the polling thread | 10.1, 17.4 | No |
| Three workers alone | 9.2, 16.6 | No: it depends on a wake-up, and gains nothing |

The wait of a tick, the watchdog's narrower recall and the count of lent shards as uncommitted were not measured alone. Three scenarios of the simulator sent no more frames without the last.

On 200 machines a round of steps has 2.8 wake-ups, or 2.9 with a vote delay. A round of `random` has 6 on 48 machines and 11.5 on 200, because each large pass of messages is also lent.
`random` had no comparison within one run on separate machines.

## One host

32 AMD EPYC cores of a shared host, tmpfs, no LTO, `70e6e592` against `dc2cc5d3` with the sections of the next table, three alternating runs. Several rows ran at once on disjoint cores.

| Case | Before | After |
|-|-|-|
| `lock-step`, 3 nodes on 12 cores, million votes a second | 9.8, 11.6, 8.7 | 13.4, 15.2, 11.9 |
| 8 nodes on 16 cores | 18.5, 20.8, 15.2 | 23.0, 23.9, 21.7 |
| 8 nodes on 32 cores | 20.9, 24.6, 21.1 | 30.1, 26.1, 25.7 |
| 8 nodes on 8 cores, which rarely lend | 14.0, 18.1, 14.2 | 16.0, 15.2, 14.1 |
| 32 nodes on 8 cores, which never lend | 10.6, 13.0, 10.0 | 13.4, 14.6, 12.6 |
| `benchmarks/cores.py`: a saturated node with 1 core | 2.4, 2.9, 1.7 | 2.2, 2.6, 2.4 |
| With 4 cores | 4.0, 5.1, 3.6 | 5.5, 4.0, 3.6 |
| With 8 cores | 4.6, 4.7, 4.6 | 5.1, 4.8, 4.4 |
| `random`, 8 nodes on 32 cores: p99 in ms | 38, 33, 40 | 28, 29, 36 |
| Its CPU ns a vote | 579, 499, 538 | 539, 555, 600 |
| The same on 8 cores | 612, 501, 619 | 587, 647, 651 |

The row that never lends shows how far the host's speed changed between runs. `random` may cost 5% more CPU. In three simultaneous pairs of two nodes on four cores, it cost 353 to 385 ns with loans and 363 to 392 without.

## What was not kept, or not built

| Option | Result |
|-|-|
| The worker delivers the sections that arrive during its loan (the commit "Let a borrower deliver the sections that arrive during its loan") | A saturated node with 4 cores: 5.5, 4.0 and 3.6 million votes a second, against 4.2, 4.0 and 3.9 |
| Delivering a round's sections on the workers | Not built. A frame is delivered when it arrives, faster than the tunnel brings the next, and a late node gets its votes while it waits for its commit. It needs a second wake-up and a barrier |
| Waking the workers at the last pass, or letting them spin | Not built. The pass takes 0.3 ms, and the polling thread starts the turns at once |
| Sealing and routing on the worker | Not built. `add_chunk` is 0.5% of a node's CPU, and needs the node's outbox |
| Running a stopped worker's turn again elsewhere | Not built. For about half of its time a worker is in no handler, and holds the shard itself |

## What is left on the polling thread

No part is worth a thread of its own, or more than a few percent if it were free. Shares of all CPU time, with callees, for 64 local nodes of 600 actors at 2.5 steps a second, with LTO.
A section then has 30 votes, as on 200 machines. Stacks were cut at 3 KiB, so the larger rows are lower bounds.

| Part | Percent |
|-|-:|
| Encrypting and writing frames, of which the kernel has 10 | 13 |
| Reading and decrypting them | 9 |
| Delivering sections, of which linked votes are 2.8 | 6.8 |
| Waiting in the poll | 4.4 |
| Applying other nodes' records | 2.8 |
| Building a sweep's frames | 2.0 |
| Routing committed output | 1.6 |
| The rest of the flushes | 9 |

On 200 machines, the tunnel and the kernel use 94 ms of CPU a step beside the node's 63, and the last machine's turns are now 23 ms of its 153.

## Tests

`lending_tests.rs` counts the wake-ups and records of a round on real threads, and blocks turns under loans. `shuttle` explores the queue, and a recall that does not wait.
A quarter of the simulator's seeds lend every ready shard at once. No test stops a worker that holds its shard.
