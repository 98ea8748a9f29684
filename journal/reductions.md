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
