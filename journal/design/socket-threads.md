# Socket threads for a saturated node

## Problem

One thread ran a node's turns and also its sockets and cipher, which are about 45% of that thread in `distinct`.

## Options

| Option | Outcome |
|-|-|
| A permanent I/O thread | Not built. Every frame would cost a wake-up and move between caches, also on a node with time to spare. |
| Fork and join around each poll | Not built. The loop would wait for the slowest connection instead of running turns. |
| Split each connection into a reader and a writer | Not built. Both directions share TLS key updates, and one core moves over 1 GB/s on a link. |
| Lend a whole connection to a pool for a few reads and writes | Chosen |

A connection is lent only if it has 32 KiB to move, and only while the polling thread has waited for under a tenth of the
last 100 ms, the process gets the cores that it asks for, and another is free. Otherwise no pool exists, and the cost is one
clock reading for each blocking poll and one CPU clock reading every 100 ms.

The journal's checksum and write were on the disk thread already.

## Results

`seqmail bench --profile distinct --nodes 3 --actors 14000 --duration 6 --warmup 4` on tmpfs offers 3.5 M votes/s. Both
versions ran at the same time on 20 cores of the busy development machine, and every run was verified.

| Version | M votes/s | CPU ns a vote | p99, ms |
|-|-|-|-|
| One thread | 2.29, 2.51, 2.34 | 1,330, 1,456, 1,566 | 6,291, 5,112, 6,357 |
| Socket threads | 3.12, 3.80, 3.50 | 1,352, 1,459, 1,505 | 2,687, 934, 348 |

A rate above the offered one is a backlog that drains. Two earlier pairs, run alternately at 5 M votes/s, disagreed with
each other (1.65 to 3.78, and 2.62 to 2.16): that far behind, page faults on a growing heap decide the result.
