# The release against `b49ea67`, on one host

**`lock-step`, silent failures and memory improved. Open-loop votes did not, and `sheet`, `distinct`, `drifting` and `restart-all` were worse in all three rounds.**

## Method

New is `80c8c613` and old is `b49ea67`, both with the release profile, on an otherwise idle 32-vCPU AMD EPYC guest without AVX-512 (Linux 6.18, ext4, `bbr`). Its host had other tenants.
Each case had the flags of `benchmarks/compare.py --duration 5`. In each of three rounds, both builds and the new commit's reference ran it in a random order with a new seed.
Cells list the rounds in order. No run was discarded, every run was verified, and none refused a vote.

## CPU ns for a vote

| Case | Reference | Old | New | New over old | New over the reference |
|-|-|-|-|-|-|
| `random` | 144, 141, 158 | 471, 480, 483 | 440, 408, 931 | 0.93, 0.85, **1.93** | 3.06, 2.89, 5.89 |
| `lock-step` | 106, 103, 127 | 442, 463, 527 | 437, 431, 490 | 0.99, 0.93, 0.93 | 4.12, 4.18, 3.86 |
| `sheet` | 89, 92, 114 | 310, 329, 391 | 327, 346, 534 | **1.05, 1.05, 1.37** | 3.67, 3.76, 4.68 |
| `distinct` | 512, 577, 558 | 956, 1,101, 1,115 | 1,028, 1,115, 1,394 | **1.08, 1.01, 1.25** | 2.01, 1.93, 2.50 |
| `random-32` | 289, 296, 319 | 725, 772, 931 | 775, 756, 1,107 | **1.07**, 0.98, **1.19** | 2.68, 2.55, 3.47 |
| `lock-step-32` | 292, 328, 334 | 880, 837, 960 | 790, 788, 823 | 0.90, 0.94, 0.86 | 2.71, 2.40, 2.46 |
| `drifting` | | 521, 563, 577 | 562, 603, 682 | **1.08, 1.07, 1.18** | |
| `rewired` | | 703, 778, 720 | 682, 749, 750 | 0.97, 0.96, **1.04** | |

The third round was slower for the reference too, by up to a quarter. That does not explain `random`'s 931, whose cause is not traced. The manual's costs of rewiring are over the first two rounds' `random`,
because the third would make rewiring look free. The regressions were not profiled.

## Rates, latency and memory

| Case | p99 in ms: old | New | A node's peak MiB: old | New |
|-|-|-|-|-|
| `random` | 44, 47, 44 | 41, 35, 229 | 255, 239, 257 | 147, 153, 133 |
| `lock-step` | 33, 32, 38 | 22, 22, 27 | 273, 279, 285 | 143, 132, 143 |
| `sheet` | 39, 40, 47 | 38, 40, 65 | 177, 197, 177 | 107, 107, 112 |
| `distinct` | 45, 51, 52 | 46, 54, 71 | 249, 273, 271 | 155, 159, 117 |
| `random-32` | 1,049, 1,008, 5,046 | 73, 1,819, 3,637 | 225, 227, 257 | 123, 150, 315 |
| `lock-step-32` | 99, 262, 348 | 101, 219, 299 | 217, 263, 271 | 120, 142, 127 |
| `drifting` | 46, 49, 51 | 45, 45, 51 | 257, 262, 263 | 149, 159, 163 |
| `rewired` | 55, 58, 57 | 55, 53, 56 | 259, 267, 275 | 157, 158, 164 |

| Rate | Reference | Old | New |
|-|-|-|-|
| `lock-step`, steps a second | 158.6, 156.8, 123.0 | 41.2, 41.5, 35.6 | 67.5, 69.0, 58.0 |
| `lock-step-32` | 30.4, 33.9, 29.8 | 14.6, 13.6, 9.2 | 16.7, 18.8, 12.2 |
| `random-32`, million votes a second of 12 offered | 12.0, 12.0, 12.0 | 11.1, 11.0, 7.0 | 12.0, 10.8, 7.5 |

## Failover

`seqmail bench --warmup 1 --duration 5 --fault KIND@1`, in ms.

| Fault | Stall: old | New | Redundant after: old | New |
|-|-|-|-|-|
| `kill` | 239, 242, 241 | 227, 237, 245 | 103, 106, 106 | 106, 99, 104 |
| `pause` | 1,053, 952, 1,055 | 449, 470, 468 | 1,616, 1,706, 2,110 | 1,607, 1,615, 1,616 |
| `wipe` | 249, 265, 243 | 251, 251, 233 | 104, 110, 159 | 208, 107, 162 |
| `restart-all` | 585, 613, 654 | **1,168, 663, 732** | 503, 506, 509 | 1,018, 606, 608 |

## Peers

`benchmarks/peers/run.py --duration 5 --repeats 1` after each round, on 16 CPUs, with the new build only.

| Name | Thousand votes per CPU-second | Million votes a second | p99, ms |
|-|-|-|-|
| `seqmail-random` | 2,204, 2,351, 2,370 | 3.0 | 39, 37, 36 |
| `seqmail-distinct-half` | 906, 918, 937 | 1.5 | 53, 54, 51 |
| `flink-100ms` | 1,352, 1,559, 1,534 | 17.2, 24.1, 23.6 | 47, 33, 35 |
| `mpi` | 3,468, 3,353, 2,767 | 27.6, 26.7, 22.0 | 14, 18, 23 |
| `jetstream` | 250, 209, 221 | 3.3, 1.6, 3.2 | 209, 331, 240 |

The manual had said that `distinct` equals Flink's cost, from a host where Flink handled 733 thousand. Here a distinct vote costs 1.5 to 1.7 times Flink's, so that claim does not hold across hosts.

## Further cases

These ran afterwards on a second guest of the same kind. Only the quiet round trip has a run of the old build beside it.

| Measure | Rounds | Target |
|-|-|-|
| Quiet round trip, p50 in ms: old; new | 1.02, 1.03, 1.11; 1.00, 0.96, 1.13 | No worse |
| `random`, CPU ns; p99 in ms; peak MiB | 440, 427, 524; 40, 37, 44; 157, 149, 140 | |
| `unaligned`, CPU ns and over that `random` | 774, 729, 807: +76%, +71%, +54% | +60%, missed |
| `skipping` | 512, 464, 584: +16%, +9%, +11% | +35% |
| `mixed-sizes` | 426, 405, 520: -3%, -5%, -1% | +35% |
| `lock-step --nodes 24 --actors 2400 --warmup 1 --duration 3`, steps a second: reference; new | 402, 343, 310; 127, 124, 105 | A ratio of 0.6, missed |
| `--nodes 32 --warmup 0 --duration 3`, longest stall in ms | 152, 151, 194 | 300 |

The cases with 200 nodes on one host, the other cases of `compare.py`, and the learning model were not run. The manual has the figures of [learning-costs](learning-costs.md) and [python-stacks](python-stacks.md).
