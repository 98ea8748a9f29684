# Reductions

## Problem

A convergence test needed a hand-built tree of step actors, and all votes for a type had to be padded to one format.
Each level of such a tree costs a commit in every step.

## Design

| Option | Outcome |
|-|-|
| One actor | Not built. 300,000 deliveries each way are eight times a node's votes of a step. |
| Each shard's partial result to every shard | Not built. It takes one commit, but 2.6 million deliveries on 200 machines, a third of the votes. Its rounding depends on placement, unless sums are exact, which rules out other functions. |
| Built-in step actors for blocks of keys, and a delay | Chosen. Failover, checkpoints, step numbers and monitoring apply unchanged. |

A block has 256 keys, so an actor finds its reducers without state. Up to about 16,000 actors, every block's value goes to every
block: three commits. Beyond that a root adds a fourth. With 300,000 actors it has 1,172 voters. That size is checked
only for the plan's delivery counts, and was not run on separate machines.

Results and other typed votes reach the handler through its context. Its argument then has one format, which batch handlers need.

## Cost

`bench --profile lock-step --duration 5`, 8 nodes on one shared host at a load average of 32 to 48, alternating, all verified:

| `--reduction-delay` | Steps/s | Million votes per CPU-second |
|-|-|-|
| No reduction | 30, 15, 17, 37 | 2.41, 1.95, 2.00, 2.98 |
| 1 | 6 | 1.17 |
| 3 | 20 | 1.89 |
| 4 | 21, 22, 27, 30 | 1.82, 1.88, 2.01, 2.43 |
| 6 | 14, 14, 17, 45 | 1.54, 1.53, 1.97, 2.64 |

The noise is far larger than the target of 10% of the step rate, so that target is not shown. Votes per CPU-second fell by a mean of 13% at
a delay of 4 and 18% at 6. In two seconds of one node's log, cohorts timed out 6 or 7 times a second at a delay of 3, 2 to 4
times at 4, and never at 6, where each step took one round and one frame for each link, as without a reduction.
