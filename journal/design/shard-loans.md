> Partly superseded by [parallel-rounds](parallel-rounds.md).

# One node on all cores

## Problem

Short turns ran on the polling thread, with delivery and recording under the node's lock. A node saturated one
core at about 2 million votes/s, and more nodes on a machine multiply links and shards.

## Options

| Option | Outcome |
|-|-|
| More threads under the one lock | What long turns already do. With turns under 50 µs, most of the work is under the lock. |
| A fixed worker for each core, with queues to the links and the journal | Not built. Every record and section would cross threads, also on the two-core machines where one thread is cheapest. |
| The polling thread lends a shard to a worker for about a millisecond, only while it is saturated | Chosen, `569aad5` |

Any access by the node recalls the shard, and waits for no handler, so the protocol sees a loan only as timing.
Sections and the backup's acks arrive too often for that, and are queued until the shard returns.

## Results

Two nodes on tmpfs, on a loaded host, in million votes/s for both:

| Workload | 1 core each | 8 cores each |
|-|-:|-:|
| `lock-step`, 24,000 actors | 2.6 | 15.6 |
| `random`, 6,000 actors | 3.3 | 20 |
| `random`, 24,000 actors at 40 Hz, which is an overload | | 5.9 |

The last row is a collapse under large rounds, whose cause was not established here. On an idle host, one run of `benchmarks/cores.py`
gave 4.86 million votes/s for a node with 1 core and 13.78 with 8, of which 3.2 were busy: 2.84 times, against a target of 5.

## Tests

The simulator lends shards at random, across inputs and flushes. A planted bug that drops the queued inputs fails 138 of 300 seeds.
`shuttle` explores recalls against a borrower (`seqmail-model/tests/threads/loans.rs`).
