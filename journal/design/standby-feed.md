# Standby feed: coalesced deltas or the ordinary log

## Problem

A standby must stay close enough to its primary that a takeover regains two copies quickly. It gets
one coalesced delta a second. Sending it every record after its commit looked simpler, and would keep
it closer, at the price of a third copy of every payload.

## The alternative

Commit `8c3e136`, reverted by the next commit. The baseline is `d1a84e1`. Each record is queued for the
standby and sent once it has committed. A standby that lags by `uncommitted_bytes` gets no more
records until a delta has brought it to the end of the log. Only full copies obey the repair rate,
since the log of `distinct` alone exceeds it.

## Method

`seqmail bench --nodes 4 --duration 6` on a 32-vCPU virtual machine that other jobs kept at a load
average of 24-72, and whose disk they shared. Cells list the runs in order, or give their range.
Every listed run was verified and had no refusals.

Alternating runs came first, and could not resolve the differences: the baseline alone gave 0.45-0.69 M
votes per CPU-second on `skewed`, since a cluster that falls behind also writes more bytes for each
vote. Moving the data to tmpfs did not help. What worked was to run three clusters (the baseline
and two variants) at the same time, so that they see the same interference, with a quarter of the
actors for the two heavy profiles. Their p99 figures are coupled through the shared disk and cores.

A first series was abandoned after 13 runs, when the shared disk filled up and a node stopped with
`ENOSPC`. Its worst run was the three-replica variant on `distinct`: 0.20 M votes per CPU-second, p99 10.9 s.

## Results

### At the same time

`random` has 6,000 actors, and the others 1,500. The ratio is to the baseline run of the same round.

| Profile | Design | M votes per CPU-second | Ratio | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Deltas | 1.93 / 1.91 / 1.53 / 1.67 | | 166 / 82 / 852 / 77 | 76-79 | 89-94 | 96-198 |
| `random` | Log | 1.66 / 1.70 / 1.32 / 1.46 | 0.86 / 0.89 / 0.86 / 0.88 | 154 / 83 / 877 / 72 | 109-114 | 123-130 | 92-135 |
| `distinct` | Deltas | 0.61 / 0.65 / 0.63 / 0.62 | | 64 / 78 / 81 / 56 | 426-436 | 528-539 | 88-142 |
| `distinct` | Log | 0.49 / 0.53 / 0.47 / 0.51 | 0.80 / 0.82 / 0.75 / 0.83 | 72 / 53 / 90 / 59 | 637-639 | 754-756 | 76-143 |
| `skewed` | Deltas | 0.70 / 0.59 / 0.60 / 0.67 | | 50 / 188 / 67 / 36 | 414-432 | 510-534 | 95-172 |
| `skewed` | Log | 0.55 / 0.45 / 0.48 / 0.51 | 0.79 / 0.76 / 0.79 / 0.76 | 51 / 233 / 61 / 49 | 618-628 | 744-747 | 100-170 |

### Alternately, 6,000 actors

The offered load is 1.50 M votes/s, and 1.75 M for `skewed`. A run above it was draining a backlog.

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Deltas | 1.71 / 1.93 / 2.01 | 1.59 / 1.50 / 1.50 | 344 / 49 / 31 | 77-78 | 90-92 | 82-126 |
| `random` | Log | 1.77 / 1.75 / 1.76 | 1.50 / 1.50 / 1.50 | 95 / 145 / 45 | 113-114 | 129-130 | 93-103 |
| `distinct` | Deltas | 0.89 / 0.67 / 0.78 | 1.50 / 1.73 / 1.50 | 180 / 1,475 / 71 | 426-457 | 594-764 | 152-452 |
| `distinct` | Log | 0.56 / 0.60 / 0.62 | 1.50 / 1.53 / 1.50 | 1,114 / 93 / 85 | 633-640 | 871-959 | 170-423 |
| `skewed` | Deltas | 0.69 / 0.45 / 0.58 | 1.75 / 1.24 / 1.92 | 217 / 3,211 / 942 | 436-486 | 667-796 | 280-718 |
| `skewed` | Log | 0.45 / 0.54 / 0.50 | 1.28 / 1.87 / 1.71 | 3,604 / 737 / 2,195 | 606-620 | 970-1,028 | 458-828 |

The same with the data directories on tmpfs:

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Deltas | 1.82 / 1.43 / 1.79 | 1.50 / 1.51 / 1.50 | 58 / 174 / 82 | 78 | 92-93 | 93-122 |
| `random` | Log | 1.43 / 1.55 / 1.51 | 1.50 / 1.50 / 1.50 | 58 / 46 / 100 | 114 | 130 | 89-169 |
| `distinct` | Deltas | 0.67 / 0.55 / 0.51 | 1.62 / 1.09 / 1.53 | 352 / 3,670 / 2,589 | 444-511 | 675-881 | 472-544 |
| `distinct` | Log | 0.51 / 0.51 / 0.52 | 1.50 / 1.35 / 1.60 | 442 / 2,163 / 1,278 | 625-638 | 1,019-1,026 | 364-426 |
| `skewed` | Deltas | 0.59 / 0.52 / 0.44 | 1.72 / 1.96 / 1.08 | 2,949 / 1,475 / 5,308 | 451-523 | 770-905 | 442-576 |
| `skewed` | Log | 0.59 / 0.27 / 0.49 | 1.89 / 0.58 / 1.75 | 713 / 7,078 / 195 | 616-694 | 924-1,192 | 330-726 |

### With a kill

One run each of `random` with `--fault kill@2:1`:

| Design | `max_stall_ms` | `redundancy_recovery_ms` |
|-|-:|-:|
| Deltas | 249 | 102 |
| Log | 186 | 124 |

The three-replica variant, whose standby is at least as current, stalled for 254 ms, so the 186 ms is
not evidence of a gain. The log variant also passed `distinct` with a kill followed by `restart-all`.

## Decision

Keep the deltas. The log handles 11-14% fewer votes per CPU-second on `random` and 17-25% fewer on
`distinct` and `skewed`. It sends about 47% more network bytes, which is the scarcest resource at
scale, and writes about 42% more to disk.

The guess that it is simpler was wrong. A new or lagging standby still needs a delta, so the log adds
a lag limit and removes only a timer: 44 lines added and 20 removed.

Not measured: large actor states, where a standby that is a second behind has more to catch up on.
