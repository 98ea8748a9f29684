# Recovering without a storm

At `0bea083a`, 200 machines needed 10 to 13 s to regain their rate after a power loss or a partition, through 142 to 176 table changes.

## Where the time went

The simulator showed the same with 200 machines, a step graph and TCP's backoff of 1 s. It has no CPU time, so its counts matter more than its times.

| Cause | Evidence | Change |
|-|-|-|
| Each report became a change. One admission replaces the witnesses of up to 760 shards. | 62 changes from a heal until all shards were active | `controller/report_window.rs`: joins, takeovers and fills wait for the rest of their kind, and end at once when none is missing |
| A replica that was admitted without its peer got a new backup, which then had to move back | The same | The window for joins |
| Above 100 nodes, a join or a takeover waited for its node's phase of 200 ms | 0.53 s from the last boot to the admission, and 0.25 s more in five changes | A first join and a node's last takeover leave at once |
| Each link returned at its own repetition of the SYN, and a late dial could replace a working connection | The 80 nodes joined over 2.1 s | `link/stalled_dials.rs` |
| Returned nodes waited for `rebalance_delay` while the others were overloaded | On 48 machines the busiest sent ten times the median's segments, for 5 s | A group of over a fifth is not delayed (`rebalance/arrivals.rs`) |
| A node whose relay stayed off waited 2.4 s for it, and the cold start then 4.4 s more | Admission 7.0 s after the last boot | A dial that nobody accepts changes the relay, and the two waits overlap: 3.5 s |
| A restarted leader could not commit its own change of voters | `../bugs/recovery/leader-proposes-unsurveyed-voters.md` | |
| The first step after a restart had the least timeout | 6.3 and 6.7 rounds on each of 80 nodes | It waits up to the failure timeout: 1.0 and 1.1 rounds, and a stall of 4.0 and 4.8 s against 5.2 and 5.4 on a busy host |

In the simulator, all shards were active again 1.28 s after a heal. The windows and the first restart of dials made that 1.17 s in 3 changes. Restarting the dials
that were still young at the heal made it 0.49 s. With moves in one takeover (`handover.md`), every shard is also at home by then, and the table is settled after 4 changes in place of 107.

## Results

Three alternating runs on 32 otherwise idle cores of an AMD EPYC, with 300 actors on each node. The second commit is `70e6e592` with the first step's timeout and the buffered digest. It has the limit on dials of
`overload.md` too, and not yet the moves in one takeover.

| Case | `2330046f` | After | Target |
|-|-|-|-|
| `bench --profile lock-step --nodes 250 --nodes-per-machine 5 --actors 75000 --warmup 5 --duration 25 --fault restart-all@3 --data-dir /dev/shm`: stall | 7.4, 5.7, 5.7 s | 4.6, 3.7, 4.6 s | 5 s |
| 200 nodes in two network namespaces of 80 and 120, cut for 12 s: from the heal to 80% of the rate | 7.9, 8.6, 7.6 s | 4.9, 2.9, 3.8 s | 3 s |
| Its table changes after the heal | 82, 103, 96 | 28, 29, 24 | |

Of that restart, 1.2 to 1.6 s is the start of the processes. A start took 147 ms of CPU: 37 for zeroing pages, 27 for AWS-LC's jitter entropy and 18 for the executable's digest. All cryptography until the second step took 34 ms on each of 80 nodes,
so handshakes were a wrong guess.

On 200 four-core machines, in one run of `490853e2`:

| Fault | Result |
|-|-|
| Power loss | All shards were active 0.5 s after the last process had started, and redundant after 3 changes. The rate then stayed near half for 7 s: one machine had begun to lose 1.7 cores, and the planner waited after the restart. |
| Partition of 80 and 120 | One change admitted all 80, and steps ran 0.9 s after the heal. Most shards went home only after 2.2 s, because a restart 28 s earlier made the nodes count as flapping. One earlier eviction no longer does. |

Neither evicted a running node on the majority's side.

## Tried and dropped

- **Closing a silent connection sooner once a cut has ended,** and taking a node's own eviction for that end. Neither changed any of 12 seeds. The late nodes had new connections, and waited 0.4 s for their first echo.
- **A timeout of 1 s for fills.** No move starts meanwhile, and the moves home waited for it in two of three runs. It is 0.5 s.
- **Not evicting a minority whose shards cannot fail over.** Not built: replicas are a fifth of the cluster apart, so nearly every node of two fifths has a role in a shard that can.

## Costs

- While another takeover is late, a finished one waits for 0.5 ms for each member up to 200, and 0.25 ms for each paused shard. That is about 0.1 s after one loss among 200.
- While some member is down, a returning node waits up to 0.2 s for it.
- A partition that flaps moves the shards home up to twice before the delays begin.

## The question for 200 machines

One run of `f30aca4a` needed over 13 s to regain its rate after a heal, and its logs did not show why. The simulator has no CPU time and no stolen time, and one host has no machines
of different speeds, so neither shows it. Where does that time go, and does the main job verify with racks through a power loss, two partitions, a wiped disk and a lost rack?

One run of `c4ed25ad` with traces, in ten racks of 20, on hosts where a step took 217 ms. It verified, needed no operator, and evicted only the 381 nodes that a fault had hit.

| Fault | From | All shards active | 80% of the rate |
|-|-|-|-|
| Power loss of all | The last process's start | 2.0 s | 4 s |
| Partition of 80 and 120 | The first link's return | 1.6 s | 2.6 s |
| The other 80 | The same | 2.0 s | 4.5 s |
| A power loss and an empty disk on one machine | The loss | | One second at half the rate |
| A rack's loss, and its return with empty disks | The loss | | One second at a third |

The links returned within 0.5 s, and the admission followed 0.7 to 0.8 s after the first. The rest was a slow machine that had its shards back:
`../bugs/overload/plan-during-partition-undoes-reliefs.md`. The run of `f30aca4a` had no plan during its partition, so its 13 s are not explained by that.

The logs of `f30aca4a` also explain two of its three evictions without a fault. Neither machine answered a ping for 0.5 to 0.85 s, and one found all its own partners silent in that time. Their hosts
had taken up to 3.2 of their four cores, on which the network's tunnel runs too. So they were unreachable, and the first was admitted again 0.4 s later.
