# Where a vote's CPU time goes, and what removing each part gains

Continues [linked-votes](linked-votes.md). **The targets are missed.** A vote of `lock-step` is 9% cheaper, and one of `random` 3 to 6%.

## Problem

On 8 nodes `lock-step` cost 4.6 times the reference against a target of 2.0, and `random` 3.5 against 1.7. Two parts of the dense design were not built: a loop for a
shard's regular turns (`run_round`), and fixed slots for ordinary actors. The question was whether those, or anything else, hold the gap.

## Method

8 reserved cores of a shared Xeon guest whose other cores had a load of 40 to 110, with release builds without LTO. Equal runs in sequence differ by 10%, and simultaneous ones by about 2%,
so each change was timed beside its predecessor. `perf` sampled the CPU clock at 5 kHz, and each sample went to a stage by its inlined frames. There are no hardware counters, so a stall is booked to the
instruction that waits. Every run was verified.

## The account

CPU ns for a vote. The `lock-step` columns ran in sequence, and the host was about 7% slower for "after", as its kernel and cipher show. The two builds of `random` ran together.
The prototype was not run again. Its column is an earlier profile of 200 nodes on another host, scaled by its reference's total.

| Stage | `lock-step`: reference | Prototype | Before | After | `random`: reference | Before | After |
|-|-:|-:|-:|-:|-:|-:|-:|
| Handler, with reading its votes and the clock | 43 | 20 | 65 | 58 | 64 | 86 | 89 |
| Encoding the state, and loading it again as a check | | 5 | 35 | 42 | | 5 | 8 |
| Comparing it, and the replicas' apply | | 2 | 12 | 13 | | 20 | 20 |
| Starting and recording turns | | 3 | 68 | 68 | | 95 | 93 |
| Sends: the context, numbering, the outbox | | 6 | 31 | 28 | | 29 | 24 |
| Receiving | | 13 | 47 | 46 | | 56 | 53 |
| `memcpy` | 7 | 12 | 42 | 27 | 10 | 37 | 36 |
| Allocator | | 2 | 12 | 11 | | 12 | 12 |
| Cipher and CRC | 18 | 16 | 29 | 31 | 24 | 47 | 46 |
| Flushes, links, transport, and library code without a caller | 4 | 9 | 41 | 48 | 6 | 82 | 66 |
| Kernel: copying and zeroing bytes | 22 | 20 | 19 | 22 | 30 | 32 | 33 |
| Kernel: the rest | 16 | 50 | 41 | 42 | 21 | 62 | 64 |
| **Total** | **111** | **158** | **442** | **438** | **155** | **563** | **545** |

| Thread, user + kernel | `lock-step`: reference | After | `random`: reference | After |
|-|-|-|-|-|
| Workers | 73 + 38 | 361 + 50 | 104 + 52 | 423 + 75 |
| Disk, with the CRC of cold records | | 11 + 12 | | 18 + 14 |
| CPU sampler, 100 wake-ups a second | | 1 + 1 | | 5 + 5 |
| Events, segment files, watchdog | | 1 | | 4 |

Spinning on locks is under 1 ns. A step has 32 frames, 19 flushes and 4.7 writes, where the reference has one write. It journals 53 bytes for a vote and sends 82.

**No stage holds more than a fifth of the gap.** For `lock-step` to reach 2.0, the runtime's own stages would have to be nearly free: the handler, the state's save, the cipher and the kernel alone are 195 of the 222 ns allowed.
With 64 nodes of 480 actors at 3 steps a second, a vote costs 1,670 ns. The kernel has 470 and the loop 510, and no function of the latter has 1%.

## What was kept

| Change | Measured by itself |
|-|-|
| A serializer that writes `postcard`'s bytes without a `memcpy` for each integer | 392 to 126 ns for a state like a cell's, in a loop. In the profile, copies fell by 20 ns a vote and the encoding rose by about 7. |
| Prefetching the words of an actor that look like heap pointers | `lock-step`: 559 to 546. The stalls on a cell's two vectors had been booked to the clock and the send. |
| One rolling prefetch for arrivals, which includes an ordinary recipient's headers | Receiving: 49 to 45 in `lock-step`, 54 to 45 in `random` |
| Prefetching into the second-level cache | 559 to 543, and 543 to 536 |
| A mailbox in one slice | `random`: about 17 ns less in `VecDeque`'s functions, and 9 more in receiving. The total did not change. |
| A received close waits for the shard's next record | 0.2% of the edges replaced in each tick: **828 to 699, and 42 to 8.3 records a round.** Each removal had committed a record, which carried that shard's own closes to others. |
| A multicast is not learned from a message that opens most of its pairs | `random`: all deliveries are routed, rounds repeat, and the outbox fell from 17 to 12. A start message had made one pair a send of its own, which listed 2.7% of `sheet`. |
| No loans or early records for steps that keep their rate | -4% in the mean of eight pairs, from +2% to -9%. The schedule had never seen such a step wait for its period. |
| Overwriting a small state, copying step numbers in place, two admitted groups | Not measured alone |

`benchmarks/compare.py`, three alternating runs of 2 s. "After" also has the other changes of that hour.

| CPU ns for a vote | Reference | Before | After | After over before | After over the reference | Target |
|-|-:|-:|-:|-|-|-:|
| `lock-step` | 95 | 477 | 431 | 0.91 (0.85-0.94) | 4.5 | 2.0 |
| `random` | 148 | 570 | 540 | 0.94 (0.93-1.00) | 3.7 | 1.7 |
| `sheet` | 101 | 505 | 468 | 0.93 (0.88-0.98) | 4.6 | 2.6 |
| `distinct` | 544 | 1,269 | 1,280 | 0.98 (0.93-1.03) | 2.4 | 1.4 |

Over a simultaneous regular `random`, 1% rewired costs +14% and +8% (target +10%). Only "before" was measured for 10% rewired, +58% (+35%), and for `--unaligned`, +58% (+60%), both with the journal in memory.
Of the first one's 320 extra ns, about 35 are the benchmark's handler, 55 the standby's copies of large pair tables, and 40 searches in them.

## What was not kept, or not built

| Option | Result |
|-|-|
| `run_round` | Not built. `--handler batch` already shares the lock and the dispatch among 64 turns, and `random` cost 628 ns with it and 636 without. The rest of a turn is over 50 items of 1 to 3 ns, which such a loop would run too. |
| Fixed slots for ordinary actors | Not built. They would remove the pair's entry from an arrival, which is about 17 ns by profile, or 3%. |
| Reading all sections in the pass, one shard at a time | `random` 583 to 574, `lock-step` 559 to 563. Fewer misses on the recipients, more on the messages. |
| Thin LTO with one codegen unit | 595 to 587 |
| A deserializer with inlined fields | 344 to 236 ns in a loop, which is 1% of a vote, and 36% slower for long integers. Not worth a second decoder. |
| Branch-free scans of a sparse round's targets (`53243150`) | `--unaligned`: 890 to 893. The scans wait for memory, and not for mispredictions. |
| Pending increments and send patterns for scattered pairs (`53243150`) | Drifting edges: 744 to 756. The replicas saved 9 ns. But pairs of different ages have different numbers, so each tag is still encoded. |

## Wrong guesses

- **That a profile's line is what its removal gains.** Most changes gained under half of that: the stall moved to the next instruction that needed memory.
- **That the remaining gains are in loops.** The largest came from the counters of a run: 42 records a round, and 1,008 listed deliveries.

## What stands in the way

The prototype's turns cost 3 ns because it has no rollback, timers, flow control, cohorts, monitoring or failover, and its loop has one write a round. Here each of those costs a little in every turn or wake-up.
Three larger items are choices: loading each save again is about 35 ns of `lock-step`, early records and witnesses trade kernel time for a step's latency, and a standby's delta repeats every pair once a second.
A receiver that kept a regular run whole could save up to 35 ns on 8 nodes, by estimate, and less where a run has 3 votes.
