# Pair memory and reclamation

All figures are from one 32-core virtual machine with one disk, shared with other jobs at a load average
of 15 to 50. `bench` stands for `seqmail bench`, and every run quoted was verified.

## Problem

The lab has 7.5 million live pairs, and a graph that changes would leave counters behind without bound. A
counter cannot expire by time alone: a paused primary's resend would then look like a new pair's first message.

## Design

The sender closes a pair that has been idle for a whole sweep and has nothing in the outbox. The close travels
in the pair's own order, and names a table version in which every earlier primary of the sender is gone. The
receiver takes no data from a node with an older table. A pair that is used again starts above all its earlier
numbers. `shard/reclamation.rs` has the argument. Idleness is one spare bit of the counter, so no pair has a timer.

## Bytes per live pair

`cargo bench -p seqmail --bench pair_memory` counts the heap of three in-process nodes with 300,000 actors,
before and after they form 7.5 million pairs. The figures are requested bytes, without allocator overhead.

| For both ends of a pair | Bytes |
|-|-:|
| All three replicas | 86.6 |
| The mean replica | 28.9 |
| The primaries, at most: the total less the 28 bytes that each follower must hold | 30.6 |
| Message buffers that stay allocated after all pairs have sent at once | 11.5 more |

The first version of the measurement gave up to 40.8. Each of its rounds sent all votes to one actor in 25,
which enlarged every mailbox, so it counted the last row as pair state. That row follows the messages in flight
and not the pairs, but a model whose ticks are aligned does pay it.

## Acknowledgements

`ack_share` counts lane acknowledgements, replication acknowledgements, and the headers of frames that hold
nothing else. It was 0.02% of link bytes for `bench` (8 nodes at lab density), 0.01% for `skewed`, 0.13% for
`churn`, and 0.21% with only 125 actors per node. It was not measured with more than 8 nodes, and will grow
with their number, since each lane then carries fewer votes per acknowledgement.

## A new recipient for every message

`bench --profile churn --nodes 4 --actors 20000 --rate 1 --fan-out 4 --duration 600` sends 48 million votes.

| Largest node, at second | 60 | 180 | 300 | 420 | 510 | 600 |
|-|-:|-:|-:|-:|-:|-:|
| Memory with glibc's allocator (MiB) | 125 | 178 | 275 | 294 | 519 | 520 |
| Memory with mimalloc (MiB) | 170 | 189 | 247 | 266 | 256 | 264 |
| Journal, in the mimalloc run (MiB) | 265 | 256 | 256 | 257 | 256 | 258 |

In the mimalloc run the node's primaries held 347,000 to 348,000 pair counters from the second minute on. The
files of all four nodes stopped growing at 1,281 MiB after four minutes or less in both runs.

**With glibc's allocator, memory did not level off.** It rose in steps and was flat in between. The guess, not
tested, is that the event loop moves to another thread after a stall, and so to another arena, which cannot reuse
what the first has freed. `seqmail-cli` uses mimalloc; a program that embeds a node chooses for itself.

A new pair is expensive: 95,000 votes per CPU-second, against 550,000 for `skewed`, whose payloads are also
distinct. Each vote here also adds, replicates and closes a pair.
