# Overload

Elapsed time alone starts only bounded work. `../bugs/overload/` has each mechanism, its cost and the failed attempts. `python-scale.md` has the large Python models.

## One host

`bench --profile lock-step --nodes-per-machine 5 --duration 15 --data-dir /dev/shm`, with 300 actors for each node, on an AMD EPYC with 32 cores.
Three alternating runs of each commit. The cases with fewer cores ran at the same time, on disjoint cores. Records are for each node and step, with a target of 12.

| Case | `b49ea67` | `d92bc22b` |
|-|-|-|
| 250 nodes on 32 cores: steps a second | 1.97, 2.13, 2.11 | 4.07, 4.39, 4.31 |
| Their longest stall, in ms, with a target of 1,000 | 1,012, 749, 726 | 420, 420, 392 |
| The same with `--fault restart-all@3`, with a target of 5,000 | 5,129, 5,537, 5,064 | 4,219, 3,761, 4,077 |
| 150 nodes on 8 cores: steps a second | 1.35, 1.40, 1.54 | 2.40, 2.51, 2.53 |
| Their records | Not counted | 7.9, 8.0, 7.8 |
| The same with 180,000 actors: steps a second | No report in 55 s, 0.13, 0.17 | 1.00, 1.00, 1.00 |
| Their records | Not counted | 8.0, 8.0, 8.0 |
| Their evictions of running nodes | Unknown, 0, 1 | 0, 0, 0 |

The warmup was 5 s, and 10 s with 180,000 actors. No other case evicted a running node, and every report was verified. Each run of `d92bc22b` without a fault changed its table once.

An earlier series ran three small cases at a time, so only its own columns compare:

| Case | `2330046f` | `0a43e2f4` |
|-|-|-|
| 250 nodes on 32 cores: steps a second | 3.37, 4.33, 4.09 | 4.27, 4.28, 4.67 |
| Their longest stall, in ms, with a target of 1,000 | 836, 469, 481 | 424, 377, 378 |
| 150 nodes on 8 cores: steps a second | 0.19, 0.93, 0.80 | 1.34, 1.55, 1.80 |
| Their records | 71.3, 11.3, 11.4 | 7.9, 7.8, 8.1 |
| The same with 180,000 actors: steps a second | No report in 75 s, 0, 0 | 0.60, 0.77, 0.73 |
| Their records | Unknown, 31,839, 39,276 | 8.0, 8.2, 8.0 |
| 400 nodes on 16 cores: steps a second | No report in 75 s | 0.53, 0.60, 0.70 |
| Their records | Unknown | 9.7, 7.5, 7.6 |

No run with a report evicted a node. Each run of `0a43e2f4` changed its table without a fault, once in most and up to seven times with 400 nodes. That was not traced.

## Many machines

Single runs with five or ten nodes on each four-core machine, on shared hosts. Frames and records are for each node and step.

| Nodes and machines | Build | Steps a second | Frames | Records | Evictions of running nodes |
|-|-|-:|-:|-:|-:|
| 480 on 48 | Before `b376460d` | 0.28 | 4,740 | | 16 |
| | With it | 1.83 | 554 | | 1 |
| 1,000 on 200 | `0bea083a` | 0.2 | 7,699 | 501 | 70 |
| | Before the load factor | 0.50 | 1,910 | 8.1 | 11 |
| | `430be652`, on very busy hosts | 0.67 | 569 | 8.0 | 2 |
| | `f30aca4a` | 1.36 | 570 | 8.0 | 0 |

The last run misses the target of one step a second without an eviction. Its steps took 0.65 to 1.2 s until two machines lost 2.5 of their 4 cores, and then 2 to 3 s.
The other controller members had a plan for them 7 s before the leader, whose own machine was slow. A plan cost about 1.7 s to carry out, since half the nodes were already relieved.
`../bugs/overload/heartbeats-fill-the-network.md` has the two evictions, and the fixes that followed this run.

## Costs that still grow with the cluster

| Cost | Size | Why it stays |
|-|-|-|
| Floors | 425 to 447 kB for each node and step at 1,000 nodes, a fifth of a machine's bytes. 2.5% of the CPU time at 200 | Dropping the witnessed ones would weaken the detection of an old disk |
| A frame on each link with data | Up to 1,000 for each node and step | A relay for each machine would be a new layer |
| Spurious retransmissions | 5% of the segments in clean steps | A higher least RTO was not tried |
| A table change | 3 ms on each node at 8,000 shards, a third of it in `find_partners` | Small beside the takeovers |

## What the first changes gained

Single runs of 150 nodes on 8 cores of a busy host, each with the changes above it:

| Change | Steps a second | Records | Evictions | Table changes |
|-|-:|-:|-:|-:|
| `0bea083a` | 0.04 | 1,775 | 21 | 108 |
| Timeouts that follow the median delay, the backoff of redials, and parking | 0.08 | 166 | 0 | 64 |
| Persistent verdicts, and rounds that wait for arriving votes | 0.20, 0.40 | 38, 22 | 0 | 46, 0 |

## Still missed

- **120,000 actors on three nodes** run 0.74 to 0.88 steps a second with 31 records, and 60,000 run 5.3. Most deliveries of the larger case are not routed.
  A step timeout that grew with the round's size ended its split steps, gained nothing else, and was reverted.
- **Untested.** A failover, and the end of a partition, with a load factor above 1.

## The cost of the later fixes

`c4ed25ad` against `031de1db`, in three alternating runs of 6 s (10 s for 150 nodes) on 32 otherwise idle cores of an AMD EPYC. Every run verified, and none evicted a node.

| Case | `c4ed25ad` | `031de1db` |
|-|-|-|
| `lock-step`, steps a second | 73.5, 70.2, 75.7 | 71.7, 70.7, 74.3 |
| `random`, CPU ns a vote | 470, 460, 415 | 425, 471, 434 |
| 2,000 states of 1 MiB, CPU ns a vote | 4,694, 2,488, 2,070 | 1,819, 2,132, 1,683 |
| The same, p99 in ms | 1,802, 770, 40 | 623, 1,008, 492 |
| 150 nodes on 8 cores, steps a second | 2.40, 2.31, 2.88 | 2.30, 3.14, 2.70 |

The lab's 300,000 Python actors still verify with the bounded vote windows (`lab_launch.py`, one run): 4.5 to 6 s a step, and a peak of 13.7 GB.
