# No reserve of resident memory

Supersedes `memory-reserve.md`.

## Problem

A node at lab density had a peak of 200 to 250 MiB, of which 128 were the reserve. And 32 fresh nodes on one host stalled for up to 2.7 s without a fault.

Both have one cause. Every node sized its reserve in its first second of load, so the host had to back and zero 4 GiB at once. The stall
then grew a backlog, whose memory had to be faulted in too. The first guess was the disk, to which those nodes write 1.1 GB/s. It was not examined further.

## Options

One build with a switch, on a 32-core host with a load average of 40 to 60. All runs were verified.

| `random`, 32 nodes, first 4 s, alternately | Reserve of 128 MiB | None |
|-|-|-|
| Share of all CPU samples that zero pages | 30%, 26% | 5.2%, 4.2% |
| Longest stall, ms | 1,682, 1,205 | 728, 682 |
| Peak memory, MiB | 391, 373 | 201, 174 |

That host had fewer free cores than the load needs, so no run is free of stalls.

| 4 nodes, simultaneously | 128 MiB | 32 MiB | None, with the reserve's purge | None, with mimalloc's purge |
|-|-|-|-|-|
| Peak memory at lab density, MiB | 215 | 131 | 115 | 98 |
| CPU ns a vote | 489 | 498 | 481 | 488 |
| Stall after a pause, 4,000 actors, ms | 1,252, 1,212 | | | 1,189, 1,198 |
| Stall after a kill, ms | 317 | | | 204 |

The reserve existed for failovers, and does not shorten them. It is removed with its thread.

That thread also kept mimalloc from returning the next tick's buffers every 40 s. Touching 32 MiB again, up to 3 s after returning them, took
4 to 6 ms here, because the guest hands out the pages that it has just taken back. That does not pay for a purge policy of our own.
