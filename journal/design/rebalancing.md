# Rebalancing by load

## Problem

Every node is the home of equally many shards. With hot keys, one node can be saturated while its
partners idle, and nothing moved. A fix must not cost the per-turn path, must not make nodes report to the
controller periodically, and must not move a shard back and forth.

## Measuring

| Option | Why not, or why |
|-|-|
| Process CPU time | The core has no clock of that kind, and it does not say whether work waits. |
| Timing each turn | Two clock readings cost a large part of a short turn. |
| Counting turns or messages | Blind to the cost of a handler. |
| Time with a turn in progress | One sleeping handler would read as full load. |
| **Time after a flush that left a turn ready** | Free, and it means the same on any number of cores. |

A shard's share is sampled. The driver sets the time about once a millisecond, and the turn that ends next
gets the elapsed time. Each turn pays one comparison.

Frame headers carry the sender's idle share, the least of its last five periods. Partners exchange
heartbeats anyway, so the controller hears nothing until a node has a move to propose.

## Rules

- A node is overloaded at 90% in five consecutive periods, 5 s by default.
- It picks the partner with the most idle time, and the shard that minimizes the higher of the two loads
  afterward. The target must stay at or below 80%. A shard that is the whole load fits nowhere, so it stays.
- A node whose primaries change forgets its measurements, and advertises no idle time until it has new
  ones. That is the cool-down for both ends.
- A shard that was moved stays for 60 s. A saturated node sees the time that a shard got, not the time that
  it wanted, so a target can turn out overloaded too.

The move is `Assignment::load_home`, beside `home`. Changing `home` itself would have been undone by the
balancing of counts, and would have moved the backup and the standby too. With `load_home` the old primary
becomes the backup, so a move to the present backup or standby copies almost nothing.

## What failed

The first version guarded a request only by the shard's epoch. In the simulator, two hot shards on one node
moved four times in 20 s, and ended up together again. The node had asked for one shard and, milliseconds
later, for the other. The first move finished before the second report was replaced, so both were granted.
A request now names the table version and is void in any other. For the same reason a partner's idle share
counts only if its frame had that version.

## Results

Three node processes, each pinned to one core of a busy machine, in the optimized development profile.
Each actor computes for 30 µs and sets a timer for 50 ms. One run of 27 s for each row.

| Actors | Turns/s at 3 s | Turns/s at 27 s | Primaries at the end |
|-|-|-|-|
| 3,000 in the 8 shards of one node | 28,931 | 57,504, of at most 60,000 | 4, 10, 10 |
| 3,000 in one shard | 29,918 | 29,151 | 8, 8, 8 |
| 9,000 in all shards | 85,841 | 85,147 | 8, 8, 8 |

`crates/seqmail-sim/tests/rebalancing.rs` has these cases, two overloaded nodes with one idle partner,
sleeping handlers, and a restart and a drain of the target.

## Limits

- Turns of several milliseconds wait in the driver's queue of slow turns, which the core does not see, so
  they do not count as load. Neither does a saturated disk or network.
- Targets are partners only. A region of the ring that is all overloaded finds none.
- A shard does not return when the load ends. For a graph-placed group that leaves more traffic between
  nodes than the partition had.
