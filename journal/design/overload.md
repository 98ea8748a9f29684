# Overload

Elapsed time alone starts only bounded work. `../bugs/overload/` has each mechanism, its cost and the failed attempts.

## Results

`bench --profile lock-step --nodes-per-machine 5 --warmup 5 --data-dir /dev/shm`, with 300 actors for each node, on 32 cores of an AMD EPYC. Three alternating runs of each commit.

| Case | `b49ea67` | `2627b677` | Target |
|-|-|-|-|
| 150 nodes on 8 cores, 15 s: steps a second | 0.21, 0.46, 1.27 | 2.47, 1.09, 1.64 | At least `b49ea67`'s |
| Its evictions of running nodes | 8, 0, 0 | 0, 0, 0 | 0 |
| Its records for each node and step | Not counted | 8.2, 9.0, 8.6 | 12 |
| 250 nodes on 32 cores, 15 s: steps a second | 1.48, 1.54, 1.68 | 2.53, 3.07, 4.47 | |
| Their longest stall | 1.3, 1.4, 1.2 s | 1.05, 0.66, 0.37 s | 1 s |
| The same for 25 s, with `--fault restart-all@3` | 7.4, 6.9, 6.3 s | 7.0, 8.0, 7.6 s | 5 s |

No run of `2627b677` changed its table without a fault. In an earlier session `0bea083a` ran 0.01 to 0.16 steps a second in the first case.

## What each change gained

Single runs of the first case on a busy host, each with the changes above it:

| Change | Steps a second | Records | Evictions | Table changes |
|-|-:|-:|-:|-:|
| `0bea083a` | 0.04 | 1,775 | 21 | 108 |
| Timeouts that follow the median delay, the backoff of redials, and parking | 0.08 | 166 | 0 | 64 |
| Persistent verdicts, and rounds that wait for arriving votes | 0.20, 0.40 | 38, 22 | 0 | 46, 0 |

## Still missed

- **`restart-all`.** It is 0 to 1.4 s slower than in `b49ea67`, and was not profiled at that size. With 60 nodes on 8 cores it stalls for 2.7 s, without a relief: 1.7 s until a leader, and 0.7 s for the takeovers.
- **Four times the actors on 150 nodes.** No eviction and no move, but the first step had not ended after 45 s. The client's start messages arrive at 27 a second on each node, in about 1,900 small records.
  Step 1 then had 24 rounds. The rule for later rounds of a split step came after that run, which was not repeated.
- **120,000 Python actors on three nodes.** A step took 1.66 and 1.36 times as long as without parking, in single runs on a busy host, against 5 to 6 before and a target of 1.2.
