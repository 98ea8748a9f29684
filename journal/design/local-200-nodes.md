# 200 nodes on one host

Eight nodes hide the costs that grow with the number of peers: there 99.7% of the votes use an installed route, and on 200 nodes 3.4% do.
Separate machines are too costly to judge each change on, and 200 nodes at the lab's density need several times the cores of one host.

| Option | Result |
|-|-|
| A lower `--rate` | Not run. The protocol's timeouts would be shorter than a tick, so it would batch differently. |
| A dilated clock whose factor changes between set-up and the window | Not built. It needs a shared page, and a signal from the program, so earlier releases would not run. |
| One constant factor, through `LD_PRELOAD` | Chosen. Any build runs. Set-up and verification are slowed too, so a pair of runs takes minutes. |

## The factor

`random-200` on 32 AMD EPYC cores, CPU ns a vote. Each row is one verified run of each program. The data path is that of `b49ea67` in all of them.

| Factor | Build | seqmail | M votes/s | Reference | M votes/s | Ratio |
|-:|-|-:|-:|-:|-:|-:|
| 13 | `b49ea67` | 2,005 | 46 | 555 | 75 | 3.61 |
| 13 | `b49ea67` | 1,900 | 46 | 640 | 75 | 2.97 |
| 13 | `b49ea67` | 1,443 | 60 | 554 | 75 | 2.60 |
| 13 | With counters | 1,511 | 59 | 710 | 63 | 2.13 |
| 13 | With counters | 1,341 | 75 | 637 | 60 | 2.10 |
| 13 | With counters | 1,307 | 75 | 594 | 74 | 2.20 |
| 32 | With counters | 1,928 | 75 | 800 | 75 | 2.41 |

The first guess was that the cores set the factor. At 13 the host averaged under five busy cores, and yet a program fell behind in five of six pairs, which changes the ratio by
more than most optimizations would. The disk is the likely cause, and was not traced. At 32 both kept up, in the one run made, and both cost more. So compare only at one factor.
The rows do not show that the counters gain or cost anything. `lock-step-200` has not been run.

At 32, a node's tick had 230 frames, 1,600 sections and as many acks, 55 kB of floors, 7.6 records and 3.3 journal writes. 1,257 of its 37,500 deliveries used a route.
