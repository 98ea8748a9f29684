> Partly superseded by [direct-journal-writes](direct-journal-writes.md) and [memory-reserve](memory-reserve.md).

# Wake-ups, frames and journal writes in one tick

## Problem

The kernel was 27% of `random` and 31% of `distinct` on 8 local nodes. In a virtual machine a sleep
with its wake-up costs about 40 µs, and a small send about 50. A tick needs 21 frames (a record, its
confirmation and the votes, on each of 7 links) and one journal write. A trace of `random` showed 29
frames, 4.7 writes and 22 sleeps of the loop for each node and tick.

## Method

All figures are from the 32-vCPU Zen 5 development machine at a load average of 15 to 45, in builds
without LTO. Simultaneous runs of two builds differ by 4% from round to round, which hides most of these
changes. So a temporary switch turned each change off in alternate 300 ms windows of one run, on all nodes
at once, and a script read the nodes' CPU clocks between the windows. A figure is the trimmed mean of
about 30 ratios, with its standard error. The switches are not in the repository.

## Changes

The cost of turning off each one alone, for `random` at lab density unless a row says otherwise. With
all of the first four on, a node makes 17.5 voluntary context switches a tick.

| Cause | Change | CPU without it | Context switches without it |
|-|-|-:|-:|
| Cleanup opens a record long before the tick, so its seal delay had expired when the turns began, and most records were split in two | The delay counts from the first turn | +1.5% ± 1.6 | 18.5 |
| The first record started a write, and each straggler another | A round of timers shares one write (`node/schedule/writes.rs`) | +4.9% ± 1.7 | 21.4 |
| Standby deltas, their confirmations, checkpoints and sync markers had frames and writes of their own, and a delta sealed an otherwise empty record | On a busy node they wait for the next frame, write and seal | +5.2% ± 1.9 | 22.3 |
| The watchdog woke every 4 ms during turns | Each slice arms and disarms a `timerfd`, which is 0.2% of the profile | +2.9% ± 1.4 | 23.0 |
| A write costs about 150 µs in the kernel whatever its size, and a round of `distinct` took three of 4 MiB | Up to 16 MiB, if the disk takes them in 50 ms | `distinct`: +3.6% ± 1.2 | 28.4 instead of 18.1 |
| Unaligned timers fired in 12 rounds a tick, and in more at a lower load | Up to 8 times their delay between rounds, within 16 ms and about a sixth of their shortest interval | Fan-out 1: +13% ± 3 at 12,000 actors, +49% ± 14 at 3,000 | 129 instead of 111; 337 instead of 230 |
| mimalloc returned a burst's memory after 1 s | After 10 s | `skewed`, 4,000 actors, six simultaneous runs: +2% to +6% | |

The first four leave 22 frames and 1.8 writes a tick. Turning them off together costs less than the sum of
their rows: 5.3% ± 2.0 for `random` and 6.4% ± 1.4 for `distinct` on 8 nodes, and 9.9% ± 1.3 for `random`
on 32. Simultaneous runs, in which the two clusters also compete for the host, gave more:

| Workload | Cost after, as a share of the cost before | Includes |
|-|-|-|
| `random` | 0.91 (0.84-0.91) | The first four |
| `distinct`, 3,000 actors | 0.91 (0.89-0.95) | The first four |
| Unaligned timers | 0.84, 0.88 | The first four |
| Unaligned timers, fan-out 1 | 0.78, 0.80 | The first four |
| 48,000 actors at 1 Hz, unaligned | 0.71, 0.72 | The first six, and in-place TLS |

`lock-step` made 98 to 105 steps a second against 92 to 100, also with in-place TLS. The longest stall was
241 ms against 240 after a kill, and 1,081 against 1,075 after a pause.

The price: a sync marker can wait 120 ms, so on a busy node corruption of the last write is undetectable
from the files for up to 250 ms instead of 100.

### Why the round does not slow lock-step

An earlier attempt held each write for every recent peer, and cost `lock-step` a fifth of its rate
([cost-per-vote](cost-per-vote.md)). A wait lowers the rate only in a closed loop. So a round starts only
when timers fire, and its limit follows only the traffic that timers send. It waits only for the shards
that were on time in the previous round, so a dead primary or a skewed clock costs one wait.

The simulator's loads are too light to reach the batching delay. Its threshold is now a limit, which the
seeds draw.

## Tried and not kept

| Idea | Result |
|-|-|
| Leave the sockets unread while the node's write is outstanding, and for up to 2 ms while more frames are due (in `60046e7`, removed by `e5f38dc`) | Without it: 0.0% ± 1.4 for `random`, -0.9% ± 1.0 for `distinct`, +2.1% ± 1.6 on 24 nodes, with the same context switches. Frames arrive in bursts anyway, and each such wait ends in a wake-up of its own |
| `RWF_DSYNC` instead of `fdatasync` | 159 µs of CPU a write against 161 and 164. This disk has no FUA, so the kernel still flushes. Not measured on one that has it |
| Checksum and copy on the loop thread, whose cache may hold the bytes | 0.118 ns a byte against 0.133-0.161 on the disk thread: about 1% of `distinct`, moved onto the thread that limits a node's rate |
| Non-temporal stores for that copy; the copy before the checksum | 0.135 and 0.140 ns a byte, so no change |
| Twice as long a limit for the round | +0.3% ± 1.2 |
| Writes straight from the records' buffers | Not built. The copy is about 2% of `distinct`, and direct I/O would need padding in the format |

## The cliffs

**A 10 ms fsync.** A commit waited for up to three writes in sequence, and each new segment file added
four fsyncs. The next file is now created in the background. `random` at lab density had a p99 of 348 and
141 ms before, and 96 and 68 ms after, in alternate runs. The segment change, with the larger writes,
took p99 from 176 and 87 ms to 162 and 72 in simultaneous runs of 6,000 actors.

**`skewed` at 12,000 actors** is not fixed. On this machine its p99 was 440 to 790 ms before and after.
Wrong guess: that the shared disk is the cause. The disk is busy for 35-85 ms of each tick, but on tmpfs
only the median fell, from 84-120 ms to 57-63, and p99 was 430 and 573 ms. The trace has many gaps of 10 ms
in the loop thread while the heap grows, and the zeroing of new huge pages was 11% of the profile. That
suggests page faults that the host must also serve: a burst grows the heap, the faults stall the node, and
the backlog grows the heap further. With no purging, after a warm-up of 8 s, p99 was 328 and 541 ms against
958 and 1,327. One run with the 10 s delay, at a calmer time, had a p50 of 75 ms, a p99 of 164 and 269 MiB.

**Many actors at 1 Hz.** Each vote takes a turn of its own, and each actor is saved every 150 ms for its
receipts. With `receipt_delay` at 1.15 s, 48,000 actors cost 15% less, and RSS rose from 142 to 184 MiB.
The default stays, because the timer throttle takes an acknowledgement that is 300 ms late for overload.
