# Targets and results since `b49ea67`

Figures are from `80c8c613` unless marked †, which means an earlier development build on a loaded host. [final-figures](final-figures.md) and [step-time](step-time.md) have every run.

## Losses and wrong results

| Target | Result |
|-|-|
| No known loss or silent wrong result | The reported ones are fixed, or are limits. **One new loss is open,** after a change of rack labels, and three wrong results, in commented edge lists and the result files of forks: see the [known issues](../../docs/known-issues.md) |
| An independent check after the last fix finds nothing | **Missed.** The last model tester found no lost, duplicated or reordered message, but two misread edge lists. Each of the seven before found a loss or wrong result |
| 20,000 unused seeds pass in each of eight modes | **Missed.** Development builds ran about 60,000 in all and found no loss, and one still stalls. The final controller ran 400. A seed costs about 0.5 CPU-seconds |
| Data of earlier releases opens | Met by the fixtures, and by a model tester who interrupted runs of `b49ea67` |

## Slow machines

| Target | Result |
|-|-|
| 200 machines, `lock-step` at 1.25 of the reference | 1.14, 1.63, 1.35 |
| 10 steps a second with a delay of 2 | **6.4;** 9.4† on quieter hosts |
| `random` there: p99 200 ms, and a stall of 1 s | **852 ms, 3.0 s** |
| 20 noisy local nodes at 1.0 of the reference | **0.37 to 0.63†** |
| One slow machine of 12: 85% within 5 s | In the third to fifth second†; a slow link was missed once in 16 runs |
| It is named in 19 of 20 readings | In all readings after 2.5 s†, apart from that run |
| A silent failure stalls 8 local nodes for 0.5 s | 449 to 470 ms |

## The dense path

| Target, as CPU over the reference | Result |
|-|-|
| `random` 1.7, `lock-step` 2.0, `sheet` 2.6 and `distinct` 1.4 on 8 nodes | **3.1, 4.1, 3.8, 2.0** |
| `random` 1.5 and `lock-step` 1.6 on 32 | **2.7, 2.5** |
| `lock-step` 1.6 on 200 | **3.3** on separate machines. The harness on one host was not rerun |
| Rewired 1%: +10%; 10%: +35%; unaligned: +60% | **+28 to 48%, +55 to 84%, +71%** |
| Skipped or mixed sizes: +35% | +11%, -3% |
| Small rounds at 0.6 of the reference | **0.34** |
| 128 MiB; fresh nodes stall for 0.3 s | **147 MiB;** 0.15 s |
| No case is worse than `b49ea67` | **`sheet`, `distinct`, `drifting` and `restart-all` are** |

The layer removed the work that grows with the number of peers, but not the work of each turn. The prototype's 1.2 to 1.45 had no rollback, timers or flow control: see [cost-accounting](cost-accounting.md).

## Racks and large state

| Target | Result |
|-|-|
| An adjacent fifth is lost with a stall of 2 s | 0.5 to 1.4 s† on 20 local machines; **5.8 s** for 20 of 200 separate ones |
| 1 MiB states: a failover in 2 s, and standbys within 2 s | 1.6 to 1.8 s†, and 0.2 to 0.4 s† |
| Memory of 4.5 times a node's share | **5.7†** |
| A checkpoint of 2 GiB at half of the disk's rate | About the disk's rate†, with the journals on tmpfs |
| `--copies 3` | Built: see [three-copies](three-copies.md) |

## Learning models and step control

| Target | Result† |
|-|-|
| The batch handler over MPI: 2.5 at 4 KB, and 2 at 64 KB and 1 MB | **7.7 to 9.2, 2.6 to 3.2, 2.1 to 2.4** |
| A call for each actor: 3.5 | 2.9 to 3.2 |
| 1,500 modules of 64 KB at 10 steps a second on four cores; a kill in 3 s | 1.8 cores; 0.5 s |
| Recording costs 15% | 9 to 11%; **15 to 28%** with the batch handler |

## Scale

| Target | Result |
|-|-|
| Ten minutes of faults on 200 machines: verified, no refusal, 90% of the rate | Verified, none, 93% |
| 216,000 steps with flat memory, journals and table | Flat over **204,721** steps |
| 500 machines | Not tried, because the targets at 200 do not hold |

The long run was `bench --profile lock-step --nodes 5 --actors 300 --duration 1620 --fault restart@30 --fault slow-disk@80+10 --fault-period 120`. A busy host slowed it to 126 steps a second, so it
ended 5% short. It verified through 27 faults and 512 table changes, with a longest stall of 470 ms. The largest node had 68 MiB at the start, 71 from a third of the way on, and 72 at the end. Journals stayed
at 256 MiB, and the table at 4.3 to 4.7 kB.
