# The faster steps against `0bea083a`, on one host

**Votes without steps cost more CPU: `random` 6 to 9%, and `random-32` 8 to 14%. `lock-step-32` has a longer p99.** Failover stalls, nodes with one core and Python actors stayed within their noise.
`lock-step` is 4 to 8% faster, and a node of `random` needs a quarter less memory.

## Method

New is `d7acda80` and old is `0bea083a`, both with the release profile, on an otherwise idle 32-vCPU AMD EPYC guest. Each of three rounds, with the seeds 1 to 3, ran all cases of the old build, and then all of the new one.
The order was not random, and the reference ran after each case of the new build. Cases have the flags of `benchmarks/compare.py`, with `--warmup 2 --duration 3`.

Cells list the rounds in order. Bold marks a worse result whose range does not overlap the old one. No run was discarded, every run was verified, and none refused a vote.
The guest waited 24 s for its host's CPUs during the new build's first round, and 1 to 4 s during each other one.

## Cases with the reference

| Case | CPU ns a vote: reference | Old | New | New over old |
|-|-|-|-|-|
| `random` | 151, 140, 143 | 450, 432, 421 | **478, 462, 457** | 1.06, 1.07, 1.09 |
| `lock-step` | 109, 105, 107 | 429, 448, 436 | 422, 433, 415 | 0.98, 0.97, 0.95 |
| `sheet` | 92, 92, 98 | 374, 345, 322 | 395, 357, 369 | 1.06, 1.03, 1.15 |
| `distinct` | 547, 559, 513 | 1,078, 1,163, 1,026 | 1,145, 1,165, 1,115 | 1.06, 1.00, 1.09 |
| `random-32` | 345, 318, 280 | 819, 807, 773 | **931, 888, 832** | 1.14, 1.10, 1.08 |
| `lock-step-32` | 313, 321, 325 | 793, 792, 780 | 854, 776, 783 | 1.08, 0.98, 1.00 |

| Case | p99 in ms: old | New | A node's peak MiB: old | New |
|-|-|-|-|-|
| `random` | 38, 37, 35 | 35, 34, 34 | 146, 162, 152 | 114, 116, 111 |
| `lock-step` | 21, 22, 23 | 19, 19, 20 | 133, 135, 136 | 110, 122, 113 |
| `sheet` | 40, 40, 38 | 40, 38, 37 | 108, 110, 109 | 103, 104, 103 |
| `distinct` | 49, 58, 51 | 51, 55, 52 | 162, 158, 160 | 135, 133, 135 |
| `random-32` | 74, 74, 78 | 75, 75, 75 | 231, 122, 124 | 131, 125, 134 |
| `lock-step-32` | 64, 62, 62 | **80, 80, 65** | 146, 143, 125 | 119, 127, 126 |

| Million votes a second | Reference | Old | New |
|-|-|-|-|
| `lock-step` | 45.3, 46.5, 42.6 | 20.6, 19.6, 20.0 | 21.5, 21.0, 21.7 |
| `lock-step-32` | 33.6, 40.1, 45.6 | 25.2, 25.8, 26.4 | 20.4, 25.5, 25.2 |

The other cases kept their offered rates. In `lock-step-32`, the new build changed the placement table once in each window and the old one never. The reference's p99 there was 110, 103 and 50 ms, so the host may also be the cause.

## Failover

`seqmail bench --warmup 1 --duration 3 --fault KIND@1`, and `--duration 5` for `pause`.

| Fault | Stall in ms: old | New | Redundant after: old | New | CPU ns a vote: old | New |
|-|-|-|-|-|-|-|
| `kill` | 241, 244, 234 | 235, 235, 236 | 104, 102, 101 | 109, 100, 107 | 480, 436, 447 | 529, 474, 495 |
| `pause` | 446, 470, 467 | 453, 437, 455 | 1,019, 1,116, 1,611 | 1,105, 1,112, 1,607 | 422, 430, 404 | **469, 472, 469** |
| `wipe` | 242, 246, 240 | 233, 254, 240 | 140, 111, 122 | 104, 120, 108 | 468, 466, 474 | **517, 543, 487** |
| `restart-all` | 1,179, 654, 677 | 672, 717, 1,151 | 1,010, 507, 601 | 510, 606, 1,012 | 914, 723, 734 | 780, 810, 907 |

## One core for each node

Eight nodes, started as in `benchmarks/cores.py`, with their data on tmpfs and `--warmup 1`. Both profiles ran at once, on separate cores.

| Measure | Old | New |
|-|-|-|
| `random`, CPU ns a vote | 558, 544, 499 | 545, 501, 540 |
| Its p99 in ms | 40, 36, 29 | 35, 31, 30 |
| `lock-step`, CPU ns a vote | 443, 416, 345 | 421, 391, 403 |
| Its million votes a second | 14.1, 15.1, 17.1 | 13.8, 16.0, 15.3 |

## Python actors

`python/benchmarks/lab_density.py --seconds 2`, with five nodes of one core. Neither build kept the 10 Hz on this guest. The rates vary by 20%, so they exclude only a large regression.

| Phase | Steps a second: old | New | CPU µs a step: old | New |
|-|-|-|-|-|
| Steady | 7.6, 8.4, 9.4 | 7.7, 8.2, 7.8 | 69, 65, 61 | 72, 64, 69 |
| Crash | 8.2, 7.4, 7.2 | 6.0, 7.7, 8.0 | 60, 63, 65 | 78, 63, 61 |
| Survivors | 6.1, 8.3, 7.4 | 5.9, 7.1, 8.4 | 71, 59, 64 | 77, 64, 59 |

## Other cases

Four ran at once, each on eight cores of its own, with their data on tmpfs and `--warmup 1`. So their costs are not comparable with those above. A dash marks a run for which the round had no time left.

| Case | CPU ns a vote: old | New | p99 in ms: old | New |
|-|-|-|-|-|
| `rewired` | 1,002, 851, 732 | 802, 782, 720 | 79, 53, 56 | 47, 46, 40 |
| `drifting` | 944, 720, 653 | 717, 637, 712 | 72, 52, 50 | 43, 36, 38 |
| `skipping` | 851, 658, 576 | 594, 625, 612 | 68, 46, 44 | 33, 38, 37 |
| `mixed-sizes` | 695, 565, 517 | 518, 551, 494 | 68, 46, 41 | 32, 34, 33 |
| `typed` | 675, 616, 626 | -, 786, 604 | 51, 46, 45 | -, 39, 31 |
| `unaligned` | 845, 796, 780 | -, 898, 819 | 52, 49, 49 | -, 51, 48 |
| `fan-out-1` | 6,810, 6,211, 6,218 | -, 8,579, 6,074 | 28, 24, 18 | -, 28, 21 |
| `skewed` | 1,608, 1,506, 1,488 | -, 1,706, 1,508 | 83, 70, 67 | -, 67, 67 |

The new build changed the placement table 14, 8 and 9 times in `rewired`, and the old one never. That was not traced.
`churn`, `small-state`, `large-state`, `cold-start` and the cases with 200 nodes were not run.

## The probable cause of the CPU cost

[parallel-rounds](parallel-rounds.md) lends the turns of timers and messages to idle cores. Nodes with one core never lend, and their cost did not rise.
In three pairs of runs of `random` on a busy Xeon, with three nodes on four cores, only the new build lent:

| For each node and round | Old | New |
|-|-|-|
| Loans | 0, 0, 0 | 12.4, 8.6, 4.0 |
| Flushes | 20.1, 21.2, 19.9 | 23.9, 23.1, 21.6 |
| Records | 8.9, 8.7, 8.9 | 8.9, 8.9, 8.9 |
| Journal writes | 5.2, 5.0, 5.1 | 5.0, 5.1, 5.0 |
| CPU ns a vote | 337, 368, 293 | 421, 343, 313 |

Among these counts, only loans and flushes rose, but those timings are too noisy to price them. The new build was not run with loans disabled, which would decide it.
