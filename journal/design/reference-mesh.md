# A measured floor instead of a computed one

## Problem

The roofline multiplied unit costs, each measured alone with warm caches, by the least work of a tick. It could not
say whether a whole program reaches its sum, so the distance to it (3 to 6 times) did not show whether the design or the
machine was the limit. It was also measured at another time than seqmail, on machines whose speed drifts.

## Options

| Option | Result |
|-|-|
| Keep the arithmetic roofline | It is in the history, as `benchmarks/roofline`. Rejected for the reasons above. |
| A program with its own, fixed-size copy of the handlers | Not built: its handlers could drift from the benchmark's, and would be cheaper than any that seqmail can call. |
| A program that calls `Voter`, `Computation` and the verifier of `seqmail-bench` | Chosen. |

The chosen program has one buffer type, aligned for direct I/O, which is encrypted, sent, received and written to the
disk in place. Frames of 252 KiB leave while they are in the L2 cache. A node has one backup, so one write and one sync
cover its own tick and its predecessor's. These were built together, and their separate gains were not measured.

## Figures

CPU nanoseconds per vote on 8 nodes: median and range of three rounds of 5 s, on 16 CPUs that other jobs shared.

| Workload | Reference | seqmail `1e97fc6` |
|-|-|-|
| `random` | 99 (98-99) | 293 (287-332) |
| `sheet` | 60 (50-64) | 251 (217-310) |
| `distinct` | 400 (316-438) | 806 (765-897) |
| `lock-step` | 79 (77-90) | 478 (466-517) |

## What went wrong

The first version of `compare.py` ran its programs in a fixed order. Twice, the first of two equivalent seqmail builds
cost about 1,010 ns and the second about 515. The likely cause is that the second reused pages that the first had
touched, which is slow in this virtual machine. The order is now random in each round.

## Irregular traffic

A per-pair ledger would grow with every rewired edge, and make the handlers dearer as a run continues. So rewired edges
have the fixed-size sums of `churn`. A recipient must know which ledger a vote belongs in, and a flag in the payload cannot
say so, because a multicast shares it between fixed and rewired edges. Instead a hash of the pair decides, and an edge is
rewired only among the pairs that the hash selects. Votes that overtake the start message wait in the state until it arrives.
