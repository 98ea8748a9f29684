# A reserve of resident memory

## Problem

On the development virtual machine the first touch of a huge page takes up to 7 ms, or 3.5 ns a byte, when the host has
to back it. A `distinct` node moves 170 MB/s, so while a backlog grows, faults alone can take 60% of its thread. In one
profile of a run that had fallen behind, they were 314 of 1,990 ns a vote.

mimalloc adds faults of its own. It has one expiry for each arena, and then returns every free range, however recently
it was freed. So every 40 s a node could lose the buffers of its next tick.

## Options

| Option | Outcome |
|-|-|
| Pools for frames and records | Not built. They cover two of many growing buffers, and size classes waste what first fit shares. |
| A fixed reserve at start | Not built. 64 MiB on each of 200 quiet local nodes is 12 GB and up to 45 s of CPU. |
| A reserve that follows the largest write | Not built. The first checkpoint would size it. |
| A thread that touches free blocks of the allocator, in proportion to the journal's rate | Chosen |

The thread holds no block for longer than it takes to touch it. It also replaces mimalloc's purge: every 40 s it holds
the reserve, returns the rest, and releases the reserve.

## Results

Milliseconds of page zeroing on the loop threads of 4 nodes, from second 2 onward, with both versions running at the
same time at a load average of 50. The cost of a fault varies several times over with the host's state.

| Run | Without | With | Longest stall, ms | Peak RSS, MiB |
|-|-:|-:|-|-|
| `random`, one node paused for 4 s | 470 | 147 | 1,562 to 1,432 | 169 to 231 |
| The same | 186 | 144 | 1,303 to 1,236 | 175 to 243 |
| `skewed` | 1,210 | 659 | 811 to 655 | 210 to 287 |
| The same | 167 | 160 | 183 to 181 | 169 to 255 |

A first version, with 2 s of the journal's rate, gained less: a tick's own buffers are free between ticks, and made up
most of that reserve.

The price is 60-90 MiB for a node at lab density, and up to 0.45 s of a background thread in its second second. A node
that journals under 2 MB/s has no reserve. The remaining faults are those of small objects, which mimalloc keeps in chunks
of their own, and of backlogs beyond the reserve.
