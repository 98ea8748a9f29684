> Partly superseded by [compiled-routes](compiled-routes.md) and [direct-journal-writes](direct-journal-writes.md).

# Cost per vote

## Baseline

Commit `a89dfd8` is the baseline: the first that runs the whole job, verified, with every guarantee
and TLS on. Its first run, on 8 local nodes of a 32-vCPU AMD EPYC virtual machine with a load average
of 28:

| Profile | Actors | Votes/s | Votes per CPU-second | p99 | Network and disk bytes per vote |
|-|-:|-:|-:|-:|-:|
| `random` | 12,000 | 3.0 M | 1.04 M | 152 ms | 109, 91 |
| `sheet` | 12,000 | 3.0 M | 1.62 M | 45 ms | 50, 91 |
| `distinct` | 6,000 | 1.5 M | 0.40 M | 262 ms | 475, 605 |

## The wrong guess

The data path was designed by counting instructions and bytes, which predicted about 200 ns a vote
for `random`. It took 1,280 ns on an otherwise idle 8-vCPU machine. A node is busy for a small part
of each tick, so every pass over its actors starts with cold caches and a cold TLB, and in a virtual
machine a dependent miss costs several times what a streamed line does (4.4 ns read, 10.5 ns copied).
The receive path alone took 250 ns a vote, nearly all of it waiting for three dependent loads.

## Changes

Single 6-10 s runs on that 8-vCPU machine, where repeats differ by up to 15%. Figures are votes per
CPU-second unless they say otherwise.

| Change | `random` | `distinct` | Its own gain, from the profile |
|-|-:|-:|-|
| Before | 0.78 M | not run | |
| Gather a round's arrivals, run actors in slot order, prefetch three stages ahead, mimalloc | 1.28-1.33 M | 0.48-0.52 M | Receive path 250 to 120 ns; handler 240 to 80 ns, from one turn per actor and tick and prefetched payloads |
| Huge pages alone (`MIMALLOC_ALLOW_THP`) | 1.33 to 1.28 M; 1.61 to 1.79 M | not run | Within the noise |
| Index each chunk as it is written; leave sections unread until delivery | 1.42-1.79 M | collapsed, see below | Routing 27 to 16 ns, transmit 42 to 25 ns, decode plus delivery 122 to 98 ns |
| Tag bytes for the pair lookup, checksum fused with the journal copy, fixed-count prefetch | 1.95 M | 0.82 M | Not separated, and measured on the 32-vCPU machine |

Decoding arrivals into a 32-byte staging list (the second row) was itself a loss that the third row
removed: reading the list back took 17% of delivery, although it is sequential.

## Collapse under overload

A run that fell behind once stayed behind: 3 nodes offered 5.6 M votes/s handled 1.9 M at 0.62 M per
CPU-second, refused 11 million and grew to 919 MiB. Three things fed each other.

1. Late ticks fired back to back, so senders filled their outboxes faster than receivers drained
   them. Touching that new memory took 36% of the CPU.
2. Messages that had merely waited 2 s for their turn were parked, which doubled their bytes.
3. Outbox compaction rewrote half-acknowledged chunks 20 times a second.

Now a late timer waits until the node has handled, committed and transmitted what it has (200 ms at
most), only slow actors' messages are parked, and compaction runs once a second on chunks that are
three quarters acknowledged. Offered 9 M votes/s, 3 nodes of the 32-vCPU machine then handled 8.4 M at
2.66 M per CPU-second, with no refusal and 107 MiB. The three fixes were not measured apart.

## Second round

The profile was flat: no function above 10%. Commit `f1ae2a8` has every candidate behind a switch,
and its successor removes the losers. "Idle" is an otherwise idle 32-vCPU EPYC machine without vector
AES, three 3 s runs each; repeats there differ by up to 15%, which hides most of these gains. "Busy"
is the development machine, with the versions running at the same time. Figures are thousands of
votes per CPU-second. With every switch on, the idle machine gave 707, 627, 695 for `distinct` and
1,759, 1,961, 1,927 for `random`.

| Change | Measured | Kept |
|-|-|-|
| Ledgers inline in the actor, input buffers retained across turns, deeper payload prefetch (not separated) | Busy `random` 1,550 to 1,730. Idle `distinct` 611, 623, 647 to 640, 664, 670; idle `random` no change | Yes |
| Preload a small shard's pair tables before a dense delivery | Idle `random` without it: 1,703, 1,783, 1,830, so about 5%. Busy: none | Yes |
| Count timers as load, and fire batched timers at common wall-clock instants | See below | Yes |
| Sleep up to 2 ms before a blocking poll, to merge wake-ups | Idle `distinct` without it: 724, 630, 676. Busy `random` 2,130 without, 2,120 with | No |
| Hold a journal write until every peer's record has arrived | Busy `random` 2,060 to 2,120; idle `distinct` without it: 705, 617, 674. `lock-step` fell from 2.58 to 2.06 M votes/s | No |
| Seal a large record, and transmit to one peer at a time, while the bytes are in the cache | Idle `distinct` without each: 655, 629, 628 and 641, 621, 630, but 640, 664, 670 with every switch off. Busy: 720 and 750 without, 720 and 760 with | No |
| Socket batches of 192 KiB instead of 640 | Idle `distinct` 623, 672, 670 | No |
| Watchdog period of 12 ms instead of 4 | Idle `distinct` 648, 682, 675 | No |
| Fat LTO | Busy `random` 1,550 to 1,650, once. Idle: 730, 623, 653 and 1,762, 1,973, 1,878 | No |
| No purging in mimalloc | Busy `distinct` 820 to 810 | No |
| Prefetch in `write_section` | Its share of the profile went from 2.9% to 3.2% | No |

Wrong guess: that wake-ups were the largest removable term. The scheduler's two hottest functions are
about 8% of the busy machine's profile, but under 5% of the idle one's, where AES-GCM takes 22-25% of
`distinct` and copies 16%. Much of the remaining kernel time on the busy machine was the zeroing of
huge pages as backlogs grew the heap.

Not built: journal writes straight from the entries' buffers (the copy is 3% of `distinct`, and the
checksum would then read cold bytes), and omitting short-lived outbox chunks from standby deltas and
checkpoints. The last change of the first round is still not measured in parts.

## The cliff: unaligned timers at a low message rate

The batching delay followed the message rate alone. 12,000 actors with unaligned timers and one
recipient each stayed under its threshold, so each node committed about once a millisecond. On the
busy machine, alternately: 37, 68 and 71 µs a vote before (up to 1.07 cores a node), and 22, 20 and
20 µs after. The median latency rose from 2-10 ms to 8-9 ms. The two parts were not measured apart.

The next cliff: `distinct` at 12,000 actors needs 90% of the disk that 8 local nodes
share. Once behind, it writes 825-966 bytes a vote instead of 558 and stays behind. Checkpoints and
standby deltas copied the backlog of outbox chunks: see [backlog-cost](backlog-cost.md).

## Total after the second round

`a89dfd8` and `99bbd09`, alternately, three 4 s runs on 16 CPUs of an otherwise idle machine.

| Profile | Baseline | Final | Ratio of each pair | p99 before | p99 after |
|-|-|-|-|-|-|
| `distinct`, 6,000 actors | 458, 401, 381 | 642, 654, 523 | 1.40, 1.63, 1.37 | 101-207 ms | 52-79 ms |
| `random` | 1,138, 1,013, 905 | 1,712, 1,481, 1,394 | 1.50, 1.46, 1.54 | 53-62 ms | 42-54 ms |
| `sheet` | 1,756, 1,414, 1,438 | 2,294, 2,084, 1,768 | 1.31, 1.47, 1.23 | 37-52 ms | 38-55 ms |

## Third round

### What the machines charge

Neither virtual machine exposes hardware counters, and Valgrind crashed on the node, so there are no
instruction or miss counts. Everything below is from timer-based `perf` samples and small C loops.

| On the Zen 5 development machine, after a 70 ms sleep | Cost |
|-|-:|
| A dependent load, even within 512 KiB | 190-320 ns with huge pages, 200-570 without |
| Independent random lines | 12-17 ns each |
| Sequential lines | 5-11 ns each |
| A sleep and its wake-up | 41 µs |

So no cache survives from one tick to the next, and a design pays for every line that it touches.

The roofline's 0.6 ns a byte for an in-cache copy was a fault of the probe. On Zen 3, glibc copies
with `rep movsb`, which took 0.52-0.56 ns a byte when the destination was 5 or 16 bytes past the source
modulo 4,096, and 0.02 at distances of 0, 1,029 and 2,048. The probe's two buffers evidently fell in
the slow range, and the floors were 1,312, 305 and 182 ns where they are now 400, 103 and 65. Its TLS figure also included the copies of rustls's buffered API. It now times plain
TCP and the cipher apart. The node itself is little affected: with `rep movsb` turned off, copies
went from 19.1% to 18.7% of `distinct`.

A `distinct` payload byte is copied 17 times, not counting two checksums, four cipher passes and DMA:

| Where | Copies |
|-|-:|
| The handler's buffer to the turn's, and on to the record | 2 |
| Into the journal buffer, on the primary and on the backup | 2 |
| From the record into a data message | 1 |
| On each of two links: twice in rustls's sender, twice in the kernel, once in rustls's receiver, once into the frame | 12 |

One node's system calls in one tick of `random`, from a preloaded timing library, took 5.5 of 24 ms:
37 sends (1.9 ms), 33 receives (1.1), 6.5 journal writes with their fsyncs (1.8) and 32 polls (0.7).

### Changes

Nanoseconds per `random` vote on an idle Zen 3: each function's share of the profile, times that
run's cost (767 ns before, 651 after, both under `perf`). One run each, so differences of a few
nanoseconds are noise.

| Change | Functions | Before | After |
|-|-|-:|-:|
| ring's AES-GCM ([transport.md](transport.md)) | The cipher | 82 | 41 |
| The benchmark's handler: Fletcher's sums instead of rapidhash, an inlined iterator, a ledger lookup by counting | Both handlers | 93 | 72 |
| Delivery in three short loops: decode, predict the pair, accept | Delivery | 84 | 63 |
| Receipts as a set, so that a round is one run | Recording and applying them | 33 | 23 |
| Varints with one capacity check, no branch on "already in the frame", shards computed ahead | `record_sends`, `add_chunk`, `write_section` | 61 | 56 |
| State comparison without bounds checks or `memcmp` | `record_state` | 15 | 11 |

Without `perf`, alternately, those six took `distinct` from 1,676, 1,888, 1,624 ns to 1,417, 1,404,
1,479; `random` from 669, 628, 824 to 534, 530, 527; and `sheet` from 459, 473, 449 to 443, 435, 424.

Five more were measured only together, in simultaneous `sheet` runs on the busy Zen 5: 380, 397,
368 ns to 360, 380, 364. They are a queue instead of a heap for timers that are set in order, one
admission check for each group and turn, separate loops for receipts and section references, the
journal checksum before the copy, and the benchmark's small model inline. In `sheet` profiles from
different runs, the model's 2.3% left the list of hot functions and admission went from 1.4% to 0.9%.

Wrong guess: that the sender's three loops were slow because of their instruction counts. Shortening
them gained 5 of 61 ns. Their samples sit on loads and stores of the lane queues and message positions.

### Tried, or estimated and not built

| Idea | Result |
|-|-|
| Hold a journal write while turns are ready | 5.4 to 4.7 commits a tick. Simultaneous `random`: 562, 489, 501 ns to 553, 505, 478. Not kept |
| The same, and 5 ms between writes | 4.3 commits a tick; 570, 488, 490 ns. Not kept |
| Our own TLS record layer on rustls's keys | Not built. The copies and allocations that it would remove are about 3% of `distinct` |
| Journal writes from the records' buffers | Not built. The copy is 2-5% of `distinct`, and alignment needs padding in the format |
| Cached routes for a repeated recipient list | Not built. At most the sender's 56 ns and part of delivery, and only where recipients share shards: a `random` multicast reaches 21 of 64 |
| Apply records on the backup in bulk | Not built. All of applying is about 3% |

### What remains

Percent of the profile on the idle Zen 3, after the first six changes. No stage dominates, and the
targets for `random` and `sheet` need more than half of the total to go.

| Stage | `distinct` | `random` | `sheet` |
|-|-:|-:|-:|
| Kernel: sockets, disk, wake-ups | 28 | 22 | 23 |
| Copies in user space | 22 | 11 | 10 |
| Cipher and journal checksum | 10 | 7 | 5 |
| The benchmark's handlers | 10 | 13 | 10 |
| Sending: admission, numbering, routing, encoding | 8 | 11 | 11 |
| Delivery into mailboxes | 4 | 10 | 10 |
| Turns, timers, receipts, state, and the backup's apply | 6 | 13 | 15 |
| Everything else, each function about 1% or less | 12 | 13 | 16 |

## Total after the third round

`a89dfd8` and `193dea7`, alternately, three 4 s runs on 16 CPUs of an otherwise idle Zen 3, in
thousands of votes per CPU-second. This includes every change between them, such as leaving released
chunks out of checkpoints and standby deltas. The baseline fell behind in its third `distinct` run.

| Profile | Baseline | Final | Ratio of each pair | p99 before | p99 after |
|-|-|-|-|-|-|
| `distinct`, 6,000 actors | 421, 500, 209 | 805, 697, 693 | 1.91, 1.39, 3.32 | 84-1,786 ms | 50-55 ms |
| `random` | 1,077, 947, 977 | 2,124, 2,126, 1,852 | 1.97, 2.24, 1.90 | 55-62 ms | 37-43 ms |
| `sheet` | 1,806, 1,753, 1,508 | 2,568, 2,673, 2,329 | 1.42, 1.52, 1.54 | 37-42 ms | 38-41 ms |

## Fourth round

### Two wrong guesses

The third round blamed the cold caches of a node that sleeps between ticks. But `sheet` at four times
the tick rate, where a node hardly sleeps, cost the same (2.40 M votes per CPU-second against 2.41 M).
On the development machine a dependent load takes 168 ns in a 4 MiB array, so there is no usable L3, and
a node's working set exceeds its L2 at any rate. Its cores run at 2.6 GHz. A streamed copy costs 0.04 ns
a byte in a loop and about 0.1 in the node.

The earlier rounds also dropped changes of 2-4% as "within the noise". Separate runs differ by 30% here.
Two clusters that run and are profiled at the same time agree within about 3%, and single functions within
a few tenths of a percent. Most of this round's gains are of that size.

### Changes

Each row is from simultaneous runs on the busy Zen 5, as a share of the profile before the change.

| Change | Functions | `random` | `distinct` |
|-|-|-:|-:|
| Fewer wake-ups, frames and journal writes: see [wake-ups.md](wake-ups.md) | All | -5% to -9% | -9% to -12% |
| In-place TLS records: see [transport.md](transport.md) | Copies, rustls, allocation | -2.4% | -3.6% |
| A one-word message header, and a one-word tag when only the key differs | `decode_block`, `read_senders`, the handler's iterator | -2.9% | -1.3% |
| A chunk has its tags in a directory, which replaces its index; a delivery holds its message's range | `record_sends`, `add_chunk`, `write_section` | -0.6% | -0.9% |
| Frames list ranges of chunks, which the transport copies straight into the TLS buffer | `finish_message`, `pop_bytes`, copies | Not measured | -1.4% to -1.7% |
| Admission is checked once for a recipient list, and remembered across turns | `multicast` | -0.7% | -0.2% |
| A delivery's fields of an actor share a cache line, and its pair is loaded once | `accept_deliveries` | -0.7% | -0.2% |
| A small state is a plain vector, without a reference count | `record_state`, `apply_operations` | -0.2% | -0.1% |
| **The benchmark's handler** sums a vote's words as it generates them. The bytes and the checksum are the same | `handle_timer` | 0 | -2.3% |

The last row is no gain for users. The compiler had vectorized the generator's additions and not its
multiplications, and moved each word between the two register files twice.

The new header makes a small message 3 bytes longer, so `distinct` has 437 network bytes a vote instead of 429.

| Change | Workload | Gain |
|-|-|-:|
| Only a primary keeps the hash index of a large pair table. A standby had rebuilt it with each delta | `churn` | 11% |
| A step actor looks for a complete step only when the awaited voter's vote arrives | `lock-step` | 2% |
| Overdue receipts are saved in slot order, and a replica prefetches the next slots only in a dense record | 60,000 actors at 1 Hz | 2-3% |

`4796d63` and `6337aff`, which has the first table's changes except the longer purge delay, alternately on
16 CPUs of an otherwise idle Zen 3, in nanoseconds a vote:

| Profile | Before | After |
|-|-|-|
| `distinct`, 6,000 actors | 1,354, 1,096, 1,245 | 1,119, 1,160, 1,063 |
| `random` | 560, 554, 496 | 452, 448, 453 |
| `sheet` | 443, 401, 374 | 356, 261, 350 |

### On separate machines

`4796d63` and `f91523e`, alternately, each on a new cluster of 24 two-core machines with 36,000 `random`
actors, for 12 s. Every run was verified and refused nothing.

| Commit | M votes per CPU-second | p50, ms | p99, ms |
|-|-|-|-|
| Before | 1.09, 1.10, 1.07 | 54 | 94, 90, 100 |
| After | 1.29, 1.31, 1.28 | 55-56 | 88, 89, 114 |

An earlier series on other machines kept both clusters running and reused them. Its CPU figures were similar
(1.15, 1.06, 1.10 and 1.29, 1.35, 1.25), but five of its six runs had a stall of 0.8 to 3.1 s, at both commits, and one
run of the old commit refused 644 votes. Its logs were not kept, so the cause is unknown. After it, the new
commit passed verification through one machine's power loss, with a stall of 1,338 ms.

### Tried, or estimated and not built

| Idea | Result |
|-|-|
| Route in three short loops over blocks of 64 deliveries (`541bf9d`) | 3.89% of `random` against 3.94%. The time is in the lane queues' cold stores, not in the loop's length |
| Inline `multicast` into the handler, align a lane's routing fields, copy a turn's messages after its tags | Total +0.4% and +0.8%. Not kept |
| Sort each chunk by destination, so that lanes hold runs and not deliveries | Not built. At most 2-3% of `random` on 8 nodes, and nothing on 200, where a run has about 3 deliveries |
| Store a chunk as the sections that go on the wire | Not built. About 7% of `distinct` on 8 nodes, as a second path beside the one that multicasts and 1,600 shards need |
| Cache each lane's resolved slots and pair indexes | Not built. 8 bytes a pair, which has 1 byte to spare |
| Sort a round's deliveries by actor, and check pairs in the actor's turn | Not built. At most 5% of `random`, and a section would no longer be delivered or rewound as a whole |

### What remains

Percent of the profile on the Zen 5, after these changes.

| Stage | `distinct` | `random` |
|-|-:|-:|
| Kernel, of which sockets are three quarters in `distinct` | 32 | 26 |
| Copies in user space | 12 | 7 |
| Cipher and journal checksum | 15 | 8 |
| The benchmark's handlers | 9 | 14 |
| Sending: admission, numbering, routing, encoding | 9 | 10 |
| Delivery into mailboxes | 4 | 9 |
| Everything else: turns, receipts, state, the backup's apply | 19 | 26 |

The kernel, the cipher, the checksum and the handlers are 48% of `random`, or about 215 ns. Its target of 18
times JetStream allows about 255 ns in all, which leaves 40 ns for every copy and all bookkeeping, or a sixth
of what they take.

## Total against the baseline

`a89dfd8` and `9310fb9`, alternately, three runs on an otherwise idle Zen 3, in thousands of votes per CPU-second.

| Profile | Baseline | Final | Ratio of each pair | p99 before | p99 after |
|-|-|-|-|-|-|
| `distinct`, 6,000 actors | 482, 438, 392 | 1,060, 978, 896 | 2.20, 2.23, 2.28 | 139-233 ms | 48-53 ms |
| `random` | 1,190, 1,162, 962 | 2,766, 2,507, 2,218 | 2.33, 2.16, 2.31 | 50-55 ms | 35-43 ms |
| `sheet` | 2,043, 1,829, 1,529 | 3,430, 3,124, 2,845 | 1.68, 1.71, 1.86 | 38-45 ms | 39-42 ms |

About 2% of `distinct` in the fourth round, and 21 ns a vote in the third, came from the benchmark's handler.
