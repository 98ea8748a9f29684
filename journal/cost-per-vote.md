# Cost per vote

## Baseline

Commit `a89dfd8` is the baseline: the first that runs the whole job, verified, with every guarantee
and TLS on. Its first run, on 8 local nodes of a 32-vCPU AMD EPYC virtual machine with a load average
of 28:

| Profile | Actors | Votes/s | Votes per CPU-second | p99 | Network and disk bytes per vote |
|-|-:|-:|-:|-:|-:|
| `random` | 12,000 | 3.0 M | 1.04 M | 152 ms | 109, 91 |
| `sheet` | 12,000 | 3.0 M | 1.62 M | 45 ms | 50, 91 |
| `distinct` | 6,000 | 1.5 M | 0.40 M | 262 ms | 475, 605 |

## The wrong guess

The data path was designed by counting instructions and bytes, which predicted about 200 ns a vote
for `random`. It took 1,280 ns on an otherwise idle 8-vCPU machine. A node is busy for a small part
of each tick, so every pass over its actors starts with cold caches and a cold TLB, and in a virtual
machine a dependent miss costs several times what a streamed line does (4.4 ns read, 10.5 ns copied).
The receive path alone took 250 ns a vote, nearly all of it waiting for three dependent loads.

## Changes

Single 6-10 s runs on that 8-vCPU machine, where repeats differ by up to 15%. Figures are votes per
CPU-second unless they say otherwise.

| Change | `random` | `distinct` | Its own gain, from the profile |
|-|-:|-:|-|
| Before | 0.78 M | not run | |
| Gather a round's arrivals, run actors in slot order, prefetch three stages ahead, mimalloc | 1.28-1.33 M | 0.48-0.52 M | Receive path 250 to 120 ns; handler 240 to 80 ns, from one turn per actor and tick and prefetched payloads |
| Huge pages alone (`MIMALLOC_ALLOW_THP`) | 1.33 to 1.28 M; 1.61 to 1.79 M | not run | Within the noise |
| Index each chunk as it is written; leave sections unread until delivery | 1.42-1.79 M | collapsed, see below | Routing 27 to 16 ns, transmit 42 to 25 ns, decode plus delivery 122 to 98 ns |
| Tag bytes for the pair lookup, checksum fused with the journal copy, fixed-count prefetch | 1.95 M | 0.82 M | Not separated, and measured on the 32-vCPU machine |

Decoding arrivals into a 32-byte staging list (the second row) was itself a loss that the third row
removed: reading the list back took 17% of delivery, although it is sequential.

## Collapse under overload

A run that fell behind once stayed behind: 3 nodes offered 5.6 M votes/s handled 1.9 M at 0.62 M per
CPU-second, refused 11 million and grew to 919 MiB. Three things fed each other.

1. Late ticks fired back to back, so senders filled their outboxes faster than receivers drained
   them. Touching that new memory took 36% of the CPU.
2. Messages that had merely waited 2 s for their turn were parked, which doubled their bytes.
3. Outbox compaction rewrote half-acknowledged chunks 20 times a second.

Now a late timer waits until the node has handled, committed and transmitted what it has (200 ms at
most), only slow actors' messages are parked, and compaction runs once a second on chunks that are
three quarters acknowledged. Offered 9 M votes/s, 3 nodes of the 32-vCPU machine then handled 8.4 M at
2.66 M per CPU-second, with no refusal and 107 MiB. The three fixes were not measured apart.
