# Scaling the control plane and the benchmark to 2,000 nodes

Runs on hundreds of machines are expensive, so the control plane was first run at that size in the simulator
(`examples/scale.rs`) and on 200 local processes. All real times are single runs on a 32-core machine whose
load average was 30 to 60. The simulator has no CPU time and no bandwidth limit per host, so its byte and
connection counts matter more than its times. Bytes are sent plus received.

## Creation moved gigabytes through two hosts

With 2,000 nodes and 16,000 shards:

| | Before | After |
|-|-:|-:|
| Clients | 4,515 MiB | 43 MiB |
| Busiest node | 4,241 MiB | 61 MiB |
| Median node | 8.4 MiB | 4.6 MiB |
| Longest event, checkers included | 10 s | 0.25 s |
| Simulated time until redundant | 0.15 s | 4.3 s |

The steps, on 200 nodes. Each row includes those above it.

| Change | Clients | Busiest node | Table changes |
|-|-:|-:|-:|
| None | 45.6 MiB | 43.8 MiB | 10 |
| `Create` goes to 8 nodes a round and is answered by a version; clients get deltas; reports and plans are paced | 1.6 MiB | 34.4 MiB | 44 |
| A node waits for the tree before it pulls from a controller member | 1.6 MiB | 33.9 MiB | 43 |
| A push carries at most 256 entries that the peer may already have; no direct pushes and fewer plans while over 96 nodes report | 1.6 MiB | 8.0 MiB | 19 |

The third row was a wrong guess about the cause, and gained nothing by itself. The bytes were the leader's
direct pushes: it sent each affected node every delta since it had last heard from it. The delay stays,
because without those pushes every reporting node would pull from the five members. Pacing the reports
alone made things worse in one respect: they trickled in, and each trickle became a table version.

## What changed, and why

| Fault | Change |
|-|-|
| A client's liveness probe was a `GetTable`, so after any change each polled node sent the whole table | A probe asks for the version only. One node at a time sends deltas. A machine loss on 200 nodes cost the clients 867 KiB, and now 81 KiB |
| Every node reported to five members every 100 ms | The interval is 1 ms for each node that can be reporting, with a phase per node. Suspicions are never delayed |
| The leader planned after every report | At least 25 µs per member between plans, and ten times that in bulk phases |
| Nodes without a table dialed a new seed every 200 ms | The interval doubles up to 10 ms per seed |
| A graph map took 2 bytes a key, and was encoded for each copy | It is encoded once, as runs: 752 kB for a sheet of 1.5 million keys |
| Partners were computed once per suspect, and a cold start compared all members with all reports | One pass each |
| The receive window was shared among all possible lanes: 64 KiB each, against about 500 KB a tick on a sheet's local lane | It is shared among the open lanes |
| Each tick and each closed link read all 16,000 lanes | Only lanes that have had a delivery are read |
| All nodes dial their partners at once after a start | Silence is no evidence for 5 ms per member after a node joins |
| The inner actors of the benchmark's start tree were the first rows of the sheet, on a few nodes | A subtree has consecutive keys |
| A silent node held up `query_nodes` for the client's whole timeout, because status polls wrote to its socket and that counted as progress | A node whose status is late is left out. Found by pausing 2 of 200 real processes |

The first, the graph's size and the last were measured. The others come from reading the code and from
arithmetic, and have no figure of their own.

The ring's order did not need a change. A sheet's 2,000 parts have 6.2 neighbors on average and at most 11,
and 63% of those are within 8 indexes, where the backups already need a link.

## The phases now

2,000 nodes on 1,000 machines, with a map of 1.5 million keys and light load. This run had twice the present
interval between plans outside bulk phases, no pause after a change, and no start-up timeout.

| Phase | All shards active | Last change | Table changes | Median node | Busiest node |
|-|-:|-:|-:|-:|-:|
| Creation | 2.3 s | 4.3 s | 10 | 4,746 KiB | 61 MiB |
| Graph placement | | 0.05 s | 1 | 510 KiB | 7.4 MiB |
| Silent loss of a machine | 1.25 s | 1.35 s | 3 | 13 KiB | 929 KiB |
| Its return | 1.85 s | 5.95 s | 20 | 24 KiB | 428 KiB |
| Loss of the leader's machine | 1.25 s | 1.35 s | 3 | 17 KiB | 2,012 KiB |
| Its return | 1.45 s | 5.35 s | 21 | 30 KiB | 614 KiB |
| Restart of all, booting over 30 s | 34.35 s | 36.85 s | 11 | 6,021 KiB | 69 MiB |

The longest event was 17 and 34 ms in the losses, 115 ms in the returns, which include a node's recovery, and
246 ms in the creation. In the restart it was 3 s, but that timer also covers the simulator's power cut of all
2,000 nodes, so it says nothing about one node. The run ended without printing a violation.

The returning leader had 1,846 connections in its phase. The likely cause is that
each node still had its idle link from the creation, and tested it on the readmission.

On 200 machines a loss takes 4 table changes and a return 16 to 21. After a restart of all of them over
30 s, every shard is active 0.2 s after the last boot, and redundant after 11 changes. With only the interval
between plans, the loss of two of 120 nodes took 24 changes, one for almost every report. A pause of up to 20 ms
after each change made that 4 or 5.

200 real processes on loopback, as 100 machines with journals in memory: `create` took 0.9 s and `status`
0.2 s. A `sheet` run was verified through a kill (8 table changes), a pause and a restart of all nodes.

## The benchmark's client

| Step | `random`, 300,000 actors | `sheet`, 1.5 million actors |
|-|-:|-:|
| Partitioning into 16,000 shards | | 32 s, 1.1 GB; 9.5% of the edges cut; 744 to 760 actors a node |
| State to read | 266 MiB | 1,333 MiB |
| Decoding and checking it | 0.4 s | 8.6 s |
| Comparing all pairs | 3.0 s | 5.5 s; 1.1 GB at the peak |

These were timed without a cluster. A local run of 1.5 million actors on 16 nodes overloaded the machine and
was abandoned, so the read itself is unmeasured at that size. The client asks at most 500 nodes a second for
status, and as many for samples.

## Soak

4 nodes, 400 actors, 216,000 ticks at 200 Hz, and a kill with a restart every two minutes. All 2,164,000,000
votes were verified, with no refusal and no eviction other than the nine kills.

| | First two minutes | Last two minutes |
|-|-:|-:|
| Largest journal | 258 MiB | 256 MiB |
| Largest RSS | 214 MiB | 313 to 418 MiB |

The longest stalls in the second after each kill were 56, 71, 291, 242, 229, 238, 57, 77 and 99 ms. They follow
the machine's other load, and show no trend.

**Memory did not stay within 10%.** It rose in steps, and did not come back. It is not a leak per failover: in a
second run, an overload of 24 s took RSS from 180 to 339 MiB, and the 12 failovers after it added at most 18
MiB. Stopping all nodes for 10 s reproduces the step, from 68 to 185 MiB. With mimalloc purging at once and
without huge pages it is from 19 to about 90 MiB, so the allocator is only part of it. Shrinking the lanes'
queues to their recent peak changed nothing, and was dropped. The cause was
found later: see [memory-after-backlog](memory-after-backlog.md).
