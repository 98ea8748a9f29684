> Partly superseded by [shard-loans](shard-loans.md) and [bugs/runtime/blocked-turns-delay-healthy-ones](../bugs/runtime/blocked-turns-delay-healthy-ones.md).

# Which thread runs a handler

## Problem

A vote costs tens of nanoseconds in its handler, and a lab machine has two cores. Handing each batch
to a worker costs a wake-up and moves the actor, its mailbox and its outputs between caches. But a
handler may also sleep, compute for seconds or never return, and nobody marks it. If it runs on the
thread that polls the sockets, it stops heartbeats and every other actor of the node.

## Options

| Option | Quick handlers | Slow handlers |
|-|-|-|
| Always hand turns to a pool | Two hand-overs per batch | Isolated until the pool is full |
| Always run them in the loop | No hand-over | Stop the node |
| The user marks slow actor types | No hand-over | One missing mark stops the node |
| **Run them in the loop; move the loop when a turn runs long** | No hand-over | Stall the loop once, for 4 to 8 ms |

Only the last was built, so the first one's cost is reasoning and not a measurement.

## Design

The code is in `crates/seqmail/src/node`. The core is behind one mutex, which is never held during a
poll, TLS or a handler.

- **`worker.rs`:** one thread alternates an I/O pass and a slice of turns of about 1 ms. A turn costs it
  one uncontended lock and unlock. It reads the clock around turns 1, 2, 4, 8 and then every 16th.
- **`watchdog.rs`:** every 4 ms it reads each worker's slice number, without the mutex. The same number
  twice is a stall: it ends that turn's batch and has another thread take the loop. It watches slices
  and not turns, because 16 turns of 3 ms would starve the loop without any of them being seen twice.
  It sleeps while one thread runs short slices, each of which arms a timer for it: see [wake-ups](wake-ups.md).
- **`scheduler.rs`:** the policy, without threads or clocks. It adds three rules to the watchdog:
  1. *Remember slow actors.* After a stall, the actor's turns go straight to other threads, until one
     takes under 1 ms.
  2. *Tell computing from blocking.* At a stall, the watchdog reads the thread's state from `/proc`.
     Turns that compute get one thread per core, and the loop starts no turn while 16 more than that
     compute. After 2 s a turn no longer counts, so an endless loop cannot keep a core's slot. The
     thread's CPU time would not do: with many runnable threads, each one looks mostly idle.
  3. *Spread.* A saturated slice whose turns average 50 µs or more adds a loop thread, up to one per
     core. A slice with shorter turns removes one. Only the handlers' own time counts, and idle threads exit:
     see [memory-after-backlog](memory-after-backlog.md).

## What each rule gains

Three nodes in one process, release build, pinned to 4 cores of a shared and busy 32-core AMD EPYC
machine. 4,500 healthy actors each have a 100 ms timer; *lateness* is how long after its due time the
handler starts. Slow actors run back to back. Each row is three runs of 4 s, alternated with its
neighbor; a rule was turned off by a temporary edit. The probe program is not in the repository.

| Slow actors | Variant | Healthy lateness p50, ms | p99, ms | Slow turns/s | Worker threads |
|-|-|-|-|-|-|
| None | All rules | 0.1 | 0.6-2.0 | | 3-4 |
| 24 sleep 20 ms | All rules | 0.1 | 0.5-0.7 | 1,178-1,182 | 27 |
| | Without rule 1 | 29 | 74-76 | 357-359 | 9-11 |
| 1,500 compute 9 ms | All rules | 0.7-1.2 | 16-18 | 357-371 | 23-26 |
| | Without rule 2 | 8,300-8,400 | 9,300-10,600 | not comparable | 981-1,236 |
| 300 compute 100 µs, on 12 cores | All rules | 2.4-2.6 | 13-14 | 95,000-100,700 | 51-54 |
| | Without rule 3 | 13-14 | 56-57 | 26,600-28,300 | 3 |

Without rule 2 the process was so starved that the probe's own 4 s window stretched, so that rate
means nothing.

Before that timer, the watchdog woke 236 to 242 times a second per node with only healthy actors, and never on an idle
node. With 2,100 handlers that never return (one run), each node reached its 512 threads and ran no
more turns, and the placement table did not change: heartbeats continued.

## Wrong guesses

The first design was the watchdog and rule 3 alone. It detects one stall at a time, so every slow turn
costs the loop another 4 to 8 ms: that is the row without rule 1. Rule 1 alone is worse for handlers
that compute, because it starts a thread for each of them at once: the row without rule 2. A learning
module in Python takes about 9 ms a step, so that case is a real one.

## Known limits

- Each actor's *first* slow turn stalls the loop. Actors that block for the first time together
  [share those stalls](../bugs/runtime/blocked-turns-delay-healthy-ones.md). I/O continues between them.
- While more than 16 threads beyond the core count are in such first turns and compute, healthy actors
  wait too.
- Turns that compute for more than 2 s escape rule 2, so their thread count can grow to the limit.
- Turns of 1 to 4 ms are seldom seen as stalls. They spread by rule 3 and share the queue with quick ones.
- A descheduled thread looks like a stall. That costs one spare thread and one deferred turn.

## Verifying saved states

`postcard` writes untagged enums and skipped fields that it cannot read. Nothing reads a saved state
until a failover, when it is too late. Checking only a type's first save misses the usual case: an
empty list loads, and the same list with one untagged element does not. So every save of a `serde`
state is loaded again, and a failure rolls the turn back. The cost is per recorded turn, not per message:

| State | Bytes | Save | Load |
|-|-|-|-|
| `u64` | 6 | 6-7 ns | 2 ns |
| `Vec<f32>` of 64 | 257 | 48-54 ns | 63-71 ns |
| `HashMap<String, u64>` of 1,000 | 9,764 | 9-12 µs | 62-71 µs |

The last row is why `Actor::SHOULD_VERIFY_EVERY_SAVE` exists.
