# Compiled routes

## Problem

At `1e97fc6` every stage handled every vote: a 32-byte lane entry, an 8-byte wire entry, a hash lookup
of the recipient, a search for the pair, an envelope and a receipt. `random` cost 3.3 times the
[reference](reference-mesh.md), which resolves the graph once.

## Options

| Option | Outcome |
|-|-|
| Declared routes, from `set_voters` or a new call | Not built. Timer-driven programs of the released API declare nothing, and would not gain. |
| A route for each (source shard, peer) whose *position* replaces the pairs' sequence numbers, in records too | Not built. Every reader of a pair (takeover, checkpoint, audit, reclamation, holds, step numbers) would need both forms, and the journal a new one. |
| Learn the route from the committed chunk, and keep checking each pair's number | Chosen, `521843f` |

A chunk's directory is compiled into what each peer and lane is sent. A later chunk reuses the route if its directory
differs only by one constant in the sequence numbers. Its second use installs it at the receivers, with resolved
slots and pair hints. Nothing about a route is durable, so a failover needs no protocol: it costs one compilation,
which is what every chunk cost before. A receiver that lacks a route rewinds the lane.

## Each change's own gain

CPU nanoseconds a vote on 8 local nodes, from profiles on a loaded host. Totals vary by 15% between runs, so the
symbols say more.

| Commit | Change | `random` | `lock-step` | What changed |
|-|-|-:|-:|-|
| `225f69f` | Before | 470-600 | 567 | |
| `521843f` | Routes | 396 | 441 | Queueing (17) and section writing (12) left the profile; 110 to 104 network bytes |
| `73ae087` | Deliveries sorted by recipient | 362-400 | 382-403 | In `lock-step`: delivery 74 to 37, the handler 56 to 28 with prefetched votes, sorting of recipients 7 to 0 |
| `daffd64` | Prefetch of lanes and of a pass's start | | | No gain above the noise |
| `d0faae5` | [Batch handlers](batch-handlers.md) | 354 to 351 | | None |

## Wrong guesses

- Routes were expected to remove most of the receiver's cost. They removed its decoding, but each delivery still waited for another
  actor's memory. A cold dependent load takes 120-235 ns here, an independent one 15 ns and a prefetched line 5 ns. Sorting by recipient fixed that.
- Pair lookups in `lock-step` were slow for a reason unrelated to routes: one pair with a client, whose key has 64 bits,
  sent all of an actor's lookups through the table of wide keys.

## What remains

`random` at `4a992c0`, beside the reference, by profile:

| Term | seqmail | Reference |
|-|-:|-:|
| Handlers, with their sends and saves | 72 | 49 |
| Kernel | 55 | 43 |
| Cipher | 24 | 18 |
| Copies | 28 | 8 |
| Checksums | 8 | 3 |
| Delivery: staging, sorting, pair check, envelopes | 44 | 0 |
| Recording: state comparison, numbering, receipts, timers | 32 | 0 |
| Starting turns, nearly all of it prefetch stalls | 25 | 0 |
| The backup's and standby's apply | 20 | 0 |
| Everything else | 46 | 6 |
| Total | 354 | 127 |

No source line takes more than 6 ns. Each tick loads an actor cold four times (timer, delivery and messages, backup,
standby), in up to five allocations, where the reference has two passes over one array. Removing delivery, the largest term,
needs the second option above.

## Planted bugs

Each alone, at `4a992c0`. The count is of failing seeds.

| Planted bug | Failing | Properties |
|-|-|-|
| A route is reused for other recipients | 192 of 300 | `ExactlyOnce`, `Integrity` |
| A route is reused although the numbers rose unequally | 176 of 300 | `ExactlyOnce` |
| A route is reused for a prefix of its deliveries | 245 of 300 | `Panic` |
| Routes outlast a shard's move | 85 of 300 | `Panic`, `ExactlyOnce`, `Liveness` |
| An installation keeps the key's earlier targets | 86 of 300 | `ExactlyOnce`, `Liveness` |
| An unknown route counts as empty | 2 of 300 | `ExactlyOnce` |
| A route counts as installed on a reopened lane | 0 of 300 | The receiver rewinds the lane, which is a second guard |
| A route is found by its key alone | 0 of 300 | It needs over 16 routes of one shard. A unit test now covers it. |
| A route that opens or closes pairs is reused | 0 of 3,000 | It needs two identical rounds of closes. A unit test now covers it. |

The fault harness sends too little for routes of the default length, so most of its nodes run with `min_route_length=1`. A run
of four faults at `--rate 100` then reused 1,724 routes 101,636 times.
