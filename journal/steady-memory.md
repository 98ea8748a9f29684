# Memory in a steady run

The goal: in 20 minutes, no node grows after a 5-minute warm-up by more than would add 10% in six hours. **It is not shown.**

`cargo bench -p seqmail-cli --bench steady_memory` runs 3,000 step actors at 5 steps a second on three processes. They replace 3,000
edges a second with new ones, reset a timer in each step, emit outputs and get ordinary messages from random senders.
These runs used an optimized development build, on cores that other tests also loaded, at a load average of about 60 on 32 cores.
Each kept its step rate and passed its audit. Of 3.6 million edges, about 56,000 pairs remained.

| Run | Resident MiB in minute 6 | In minute 20 | Extrapolated to six hours |
|-|-|-|-|
| 1, beside an overloaded cluster | 88, 94, 102 | 108, 95, 104 | 583%, 55%, 32% |
| 2 | 96, 95, 94 | 97, 99, 95 | 62%, 46%, 14% |
| 3, with a counting allocator | 96, 98, 104 | 104, 104, 111 | 147%, 152%, -57% |

The goal allows 0.4 MiB in 15 minutes, and resident memory moves up and down in huge pages of 2 MiB. So run 3 also counted allocated
bytes, with a temporary patch. Its three nodes agreed within 0.5 MiB:

| Minute | 2 | 6 | 8 | 11 | 12 | 13 | 16 | 19 |
|-|-|-|-|-|-|-|-|-|
| Mean allocated MiB | 32.9 | 32.9 | 33.3 | 33.5 | 33.9 | 34.1 | 34.0 | 34.2 |

That is 0.6 bytes for each new edge, where a kept pair takes at least 28. Most of it came in two steps, on all nodes at once, which a leak for
each edge, timer or output would not do. The guess, not tested, is that tables and buffers keep the capacity of the longest stall so far.
A run of several hours on idle cores would decide it.
