# Replication: two replicas and a standby, or three replicas

## Problem

A commit needs the primary and one particular backup, so a paused backup stalls its shards until it is
evicted, and a slow one delays them. With three replicas and a commit on the primary and either
follower, neither should be visible. Is that worth sending every record twice?

## The alternative

Commit `ad6d01a`, reverted by the next commit. The baseline is `d1a84e1`.

- **Joining.** The standby gets the log. Once it is ready and on another machine than the primary, the
  table records it as `third_voter`. Only then does it get uncommitted records and count for commits.
- **Leaving.** Some commits may be on the primary and the third voter only. Removing or restarting
  that voter therefore starts an epoch, whose completion brings the backup up to date.
- **Takeover.** The new primary must hear from the old primary or from *both* followers, and continues
  from the highest position. A probe reply says whether that replica has restarted. A quorum that
  relies on one that has waits `cold_start` for the missing replica, as a lone replica does today.
- **Lag.** A follower that lags by `uncommitted_bytes` gets no records until a delta has caught it up.

### Simulation

4,999 of seeds 0..5000 passed (78,000 simulated seconds, 84,500 faults), and none violated a safety
check. In seed 3510 an anonymous client never finishes an operation. All shards are redundant by then,
but all four original nodes are down, so the likely cause is that the client knows no live address.
That was not confirmed.

The seeds do test the takeover rule, but thinly. With the rule weakened to the baseline's (either of
the primary and the backup suffices), 2 of seeds 0..1000 failed the exactly-once check.

### Known gaps

- A shard stops while its primary and its third voter are both down. The baseline continues on the backup.
- The third voter is never promoted directly. It becomes the backup first.
- A restarted replica with a recent old disk is trusted after `cold_start` if the only other copy of a
  commit stays down, as in the baseline.
- The scripted scenarios and the real-process fault tests were not run on the variant, and
  `seqmail status` does not show the third voter.

## Cost

The method and its noise are described in [standby-feed.md](standby-feed.md).

### At the same time

`random` has 6,000 actors, and the others 1,500. The ratio is to the baseline run of the same round.

| Profile | Design | M votes per CPU-second | Ratio | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Two and a standby | 1.93 / 1.91 / 1.53 / 1.67 | | 166 / 82 / 852 / 77 | 76-79 | 89-94 | 96-198 |
| `random` | Three | 1.72 / 1.75 / 1.29 / 1.51 | 0.89 / 0.92 / 0.84 / 0.90 | 130 / 87 / 983 / 75 | 108-114 | 121-130 | 94-181 |
| `distinct` | Two and a standby | 0.61 / 0.65 / 0.63 / 0.62 | | 64 / 78 / 81 / 56 | 426-436 | 528-539 | 88-142 |
| `distinct` | Three | 0.50 / 0.55 / 0.51 / 0.49 | 0.82 / 0.85 / 0.82 / 0.80 | 68 / 78 / 101 / 65 | 636-638 | 754-756 | 87-167 |
| `skewed` | Two and a standby | 0.70 / 0.59 / 0.60 / 0.67 | | 50 / 188 / 67 / 36 | 414-432 | 510-534 | 95-172 |
| `skewed` | Three | 0.56 / 0.45 / 0.48 / 0.51 | 0.80 / 0.77 / 0.80 / 0.76 | 54 / 266 / 63 / 77 | 625-628 | 745-748 | 107-168 |

### Alternately, 6,000 actors

The offered load is 1.50 M votes/s, and 1.75 M for `skewed`. A run above it was draining a backlog.

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Two and a standby | 1.71 / 1.93 / 2.01 | 1.59 / 1.50 / 1.50 | 344 / 49 / 31 | 77-78 | 90-92 | 82-126 |
| `random` | Three | 2.00 / 1.68 / 1.75 | 1.50 / 1.50 / 1.50 | 86 / 94 / 83 | 113-114 | 130 | 94-205 |
| `distinct` | Two and a standby | 0.89 / 0.67 / 0.78 | 1.50 / 1.73 / 1.50 | 180 / 1,475 / 71 | 426-457 | 594-764 | 152-452 |
| `distinct` | Three | 0.64 / 0.44 / 0.64 | 1.50 / 1.41 / 1.50 | 170 / 1,655 / 80 | 638-645 | 868-1,024 | 172-526 |
| `skewed` | Two and a standby | 0.69 / 0.45 / 0.58 | 1.75 / 1.24 / 1.92 | 217 / 3,211 / 942 | 436-486 | 667-796 | 280-718 |
| `skewed` | Three | 0.56 / 0.54 / 0.52 | 1.46 / 1.42 / 1.75 | 2,785 / 2,392 / 1,851 | 619-629 | 1,029-1,039 | 334-633 |

The same with the data directories on tmpfs:

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Two and a standby | 1.82 / 1.43 / 1.79 | 1.50 / 1.51 / 1.50 | 58 / 174 / 82 | 78 | 92-93 | 93-122 |
| `random` | Three | 1.54 / 1.64 / 1.60 | 1.50 / 1.50 / 1.50 | 53 / 46 / 47 | 114 | 130 | 84-94 |
| `distinct` | Two and a standby | 0.67 / 0.55 / 0.51 | 1.62 / 1.09 / 1.53 | 352 / 3,670 / 2,589 | 444-511 | 675-881 | 472-544 |
| `distinct` | Three | 0.14 / 0.49 / 0.26 | 0.30 / 1.04 / 0.71 | 13,238 / 3,408 / 6,357 | 612-655 | 989-1,045 | 426-801 |
| `skewed` | Two and a standby | 0.59 / 0.52 / 0.44 | 1.72 / 1.96 / 1.08 | 2,949 / 1,475 / 5,308 | 451-523 | 770-905 | 442-576 |
| `skewed` | Three | 0.55 / 0.51 / 0.46 | 2.00 / 1.75 / 1.85 | 1,262 / 188 / 1,294 | 603-628 | 919-1,040 | 329-489 |

All three tmpfs runs of `distinct` collapsed further than the baseline's. The cause was not found.

With `--fault kill@2:1` on `random`, one run each, the longest stall was 254 ms against the baseline's
249 ms. The variant also passed `distinct` with a kill followed by `restart-all`.

## What it buys

`random`, 4 nodes, 4,500 actors, tmpfs, alternately. *Paused* is `--fault pause@1:3`. *Slow* is SIGSTOP
for 200 ms of every 500 ms, for 4 s, which is too short for an eviction. Without a fault,
`max_stall_ms` is at least about 125, since it includes the 100 ms tick.

In a real cluster every node is also a primary. To isolate the follower, both designs were also built
with `build_assignment` choosing homes from all nodes but the last, and without `balance_homes`.

| The faulty node is | Fault | Design | p99, ms | `max_stall_ms` |
|-|-|-|-:|-:|
| Only a follower | Paused | Two and a standby | 2,228 / 1,229 / 967 | 1,854 / 1,533 / 1,174 |
| Only a follower | Paused | Three | 258 / 319 / 53 | 344 / 512 / 147 |
| Only a follower | Slow | Two and a standby | 188 / 158 / 150 | 312 / 249 / 242 |
| Only a follower | Slow | Three | 365 / 98 / 93 | 521 / 250 / 191 |
| Also a primary | Paused | Two and a standby | 1,081 / 1,180 / 1,753 | 1,351 / 1,509 / 2,070 |
| Also a primary | Paused | Three | 1,147 / 991 / 1,245 | 1,454 / 1,236 / 1,571 |
| Also a primary | Slow | Two and a standby | 176 / 430 / 188 | 318 / 813 / 294 |
| Also a primary | Slow | Three | 195 / 274 / 172 | 303 / 417 / 349 |

The mechanism works: a paused follower costs a stall of 0.15-0.5 s, not 1.2-1.9 s. But the same node's
own shards wait for the failure detector in either design, and they set both the longest stall and the
p99. Three replicas should halve the number of shards that stall. Neither figure shows that.

## Decision

Keep two replicas and a standby. Three replicas handle 8-16% fewer votes per CPU-second on `random` and
15-24% fewer on `distinct` and `skewed`, with about 47% more network bytes and 42% more disk bytes. In
exchange they gave no measurable gain when a node with the usual roles was killed, paused or slow, and
they make takeover depend on one more machine.

Reconsider it for a deployment with nodes that only store replicas.
