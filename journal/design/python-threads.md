> Partly superseded by [bugs/runtime/computing-turns-overlap](../bugs/runtime/computing-turns-overlap.md).

# Python handlers and the interpreter's lock

## Problem

A node normally runs turns on the thread that polls its sockets (`handler-threads.md`). A Python turn must
first take the interpreter's lock, and that wait has no bound: one call into C can keep it. A thread that
waits for the lock also sleeps, so the scheduler would take it for a blocking handler and add threads, all
of which contend for the same lock. And a step has 66 µs for everything, so the remedy must be cheap.

All figures are from `python/benchmarks/lab_density.py` or variants of it, with each node pinned to one core
of a shared 32-core AMD EPYC VM (load average 18 to 60). The time of a step is the CPU time of all nodes
divided by the steps of all actors.

## Design

`App::declare_global_lock` gives the node one thread for I/O alone, and one that runs turns while any are
ready. The scheduler counts one core. A stalled thread counts as blocking, and so is replaced, only while no
other turn computes. The lock is taken for each handler and each save, and never together with the node's
mutex, so the I/O thread cannot wait for it even indirectly. A test holds the lock in a C call, and the node
still commits and keeps its shards.

| Turns run on | µs a step, three alternated runs |
|-|-|
| The polling thread (without the `declare_global_lock` call) | 38.0, 34.0, 41.4 |
| **Their own thread** | 38.5, 36.1, 35.3 |

## What each setting gains

Three nodes of 700 actors. The variants ran at the same time, three times, on rotating cores.

| Variant | Context switches a step | µs a step |
|-|-|-|
| Wake the I/O thread after each slice of 1 ms | 0.31-0.45 | 50.8-57.1 |
| Wake it every 4 ms, and when the turns end | 0.23-0.33 | 52.3-55.0 |
| And `SCHED_BATCH`, so that it does not preempt the turns for each packet | 0.09-0.12 | 45.8-48.1 |

The second row's time is within the noise. `SCHED_BATCH` has a price when the core is busy: in the two rounds
that kept up, the longest lag rose from 52-55 ms to 73-111 ms.

With one endless Python loop on each node, 1,500 pipelined requests to other actors ran at 3,000 and 5,000 a
second with Python's switch interval of 5 ms, and at 12,000 and 15,700 with 0.2 ms. Without the loops it was
16,000 and 34,000. `gc.freeze` and the retained thread state were not measured by themselves.

## The collapse under lag

The first run managed 2.5 Hz at 185 µs a step, and the first guess was that Python was slow. The profile showed
the interpreter and NumPy at 13%, and parking and page faults on top. A clock's votes arrive on time even when
the modules lag. After about a second they fill half a lane's window, and the node parked the whole mailbox of
each step actor: 25 more votes to copy, journal and replicate for every step. That raised the lag, so one
hiccup was permanent.

Now only the pairs with an overdue message are parked (`shard/overdue_votes.rs`). Four nodes of 1,000 actors,
started 3 s behind their clocks, with both variants at the same time:

| Parking | µs a step while behind | Rate while behind | Lag at the end |
|-|-|-|-|
| Whole mailboxes | 99 and 74 | 5.1 and 10.1 Hz | 13 s and 7 s |
| **Overdue pairs** | 57 and 46 | 9.0 and 16.1 Hz | 5 s and 0.2 s |

It is not a full cure. In a directed graph the other nodes run several steps ahead of the slowest, whose votes
then are overdue too, so the slowest node pays most. One of six runs at full density still fell behind, with
one node at 0.92 cores and the mean at 0.62.

## Known limits

- A handler that sleeps while another computes counts as computing, and can hold up other slow turns for 2 s.
- Two turns that both compute stop new turns until one ends, or for 2 s.
