# Partitioning a declared graph

`place_graph` must split 300,000 vertices with 25 out-edges each into nodes, and each node into 8 shards,
in a few seconds. It uses METIS through the `metis` crate, whose vendored build needs only a C compiler.

Times are single runs of the map computation in the test profile (`opt-level = 2`) on a busy 32-core
AMD EPYC VM. They include about 0.5 s to sort and digest 7.5 million edges. "Cut" is the share of edges
between nodes. The torus links each vertex to its 5 by 5 neighborhood and one more vertex.

## Plain METIS is too slow without locality

k-way partitioning with default refinement:

| Vertices | Nodes | Torus | Random |
|-|-|-|-|
| 12,000 | 8 | 0.10 s, cut 6.9% | 0.41 s, cut 75.1% |
| 300,000 | 8 | 1.4 s, cut 1.4% | 16 s, cut 75.0% |
| 300,000 | 200 | 2.5 s, cut 6.7% | 50 s, cut 92.5% |
| 300,000 | 1,000 | 8.9 s, cut 14.3% | 60 s, cut 94.3% |

A hash would cut 87.5%, 99.5% and 99.9% at 8, 200 and 1,000 nodes, so the slowest cases gain the least.

## Options, at 300,000 vertices and 200 nodes

A sample of degree `k` keeps an edge with probability `k / min(degree, degree)`.

| Option | Torus | Random |
|-|-|-|
| One refinement pass instead of 10 | 2.2 s, 6.8% | 24 s, 92.8% |
| Sample of degree 8 | 1.8 s, 7.8% | 7.2 s, 94.9% |
| Sample of degree 6 | 1.7 s, 8.5% | 5.5 s, 95.1% |
| Sample of degree 6, two passes | 1.7 s, 8.5% | 4.8 s, 95.1% |
| Sample of degree 4, two passes | 1.7 s, 11.5% | 3.0 s, 95.3% |
| Sample of degree 6, two passes, recursive bisection | 2.0 s, 8.6% | 3.6 s, 95.1% |

Fewer passes only halve the time. Sampling fixes the random graph, but raises the torus's cut, and so its
network traffic for the whole run, by 16% to 72%.

## Chosen

Recursive bisection. Above a million edges, a sample of degree 5 is partitioned first. If that cuts over
40% of all edges, the result stands; otherwise the whole graph is partitioned. Here the torus has shuffled keys.

| Vertices | Nodes | Torus | Random |
|-|-|-|-|
| 12,000 | 8 | 0.09 s, cut 6.8% | 0.27 s, cut 75.0% |
| 300,000 | 8 | 3.1 s, cut 1.4% | 3.1 s, cut 82.7% |
| 300,000 | 200 | 4.6 s, cut 6.7% | 4.0 s, cut 95.2% |
| 300,000 | 1,000 | 6.5 s, cut 14.5% | 5.3 s, cut 95.8% |

The largest shard was at most 1.3% above the mean. The price is about 2 s more for a large torus on up to
200 nodes, and a cut of 82.7% instead of 75.0% for a large random graph on 8.

## What METIS does to its process

- It draws from the C library's `rand`. A fixed seed gives the same partition only with the same library
  and no other user of `rand`, so recomputing cannot tell whether a graph is the one already declared.
  The map instead ends with 16 entries that spell a 64-bit digest of the edges. Declaring a graph again
  then also skips the partitioning.
- Its public entry points replace the `SIGTERM` and `SIGABRT` handlers with one that calls `longjmp`, so a
  `SIGTERM` failed the call or crashed the process. Saving and restoring the actions only repaired them
  afterwards, blocking the signal does not cover other threads, and a child process would have to
  `fork` a threaded program. `client/metis.rs` instead makes the five internal calls that the entry point
  wraps, against a pinned source.
- It prints to standard output when a part would be empty. Graphs with under 4 vertices for each part are
  split by key instead.
