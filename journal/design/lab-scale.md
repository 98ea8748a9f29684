# The lab on 200 machines, and 1,000

The goal is 300,000 actors and 75 million votes a second on two-core machines. It is reached on
four-core machines only. This entry records the attempts in order, and what stopped each.

The machines are shared two-vCPU virtual machines (AMD EPYC), with a 60,000-byte MTU and an fsync under
1 ms. Their traffic crosses user-space tunnels that run on the same cores. Single runs. Those of the first two
sections were verified; the comparison runs were cut off before their verification unless a row says so.

## 40 machines

| Run | Votes/s | Per CPU-second | Latency | Refused |
|-|-:|-:|-|-:|
| `random`, 60,000 actors | 15.0 M | 0.93 M | p99 115-125 ms after a 6 s start-up backlog | 0 |
| `sheet`, 300,000 actors, equal lane windows | 16.8 M of 75 | 0.69 M | p99 19 s | 675 million |
| The same, windows by traffic | 58.1 M of 75 | 1.96 M | p99 17 s, growing | 0 |

The receive window was divided equally among all possible lanes. With locality nearly all of a
shard's traffic is on the node's lane to itself, which got 400 KB for 5.6 MB a tick, and each delivery
of a multicast was charged for the whole payload. Half of the window now follows recent traffic, and a
payload is charged once per lane. The two changes were not measured apart.

What remains is CPU: the node's loop thread takes 92% of a core, and the tunnel and the virtual devices
most of the rest. 75 M on 40 machines needs about twice the votes per CPU-second, or two nodes a machine,
which was not tried.

## 200 machines, `random`

| Actors | Votes/s | Per CPU-second | p50 | p99 | Healthy nodes evicted | Refused |
|-:|-:|-:|-:|-:|-:|-:|
| 150,000 | 37.5 M | not kept | 72 ms | 250-600 ms | none seen | not kept |
| 300,000 | 55.3 M of 75 | 0.57 M | 5 s | 33 s | 8 evictions of 6 nodes in 30 s | 1,394 |

Creating the cluster took 0.9 s. At 300,000 actors all 2.4 billion accepted votes were verified, through
586 table changes. The failure timeout was 1 s in these runs; it is 800 ms now.

Even at half density the slowest machine was nearly saturated. Over 4 s, one of the evicted machines
spent 33% of its samples in the node, 29% in the tunnel, 17% in virtual device workers and 14% idle, and
reported a fifth of its time as stolen. A typical machine had 36% idle. The node's own profile was flat:
its largest item, delivery, was 7% of the node's time.

## Where a two-core machine's time goes

Per-machine counters over 5 s, at `732de96` with switches. CPU is in percent of one vCPU, for the median
machine.

| Run | Packets/s, each way | MB/s | Node | Tunnel, devices and kernel | Stolen | Idle |
|-|-:|-:|-:|-:|-:|-:|
| 6 machines, lab density | 1,110 | 36 | 27 | 35 | 6 | 134 |
| 200 machines, half density (verified) | 4,000 | 48 | 33 | 81 | 3 | 81 |
| 200 machines, 70% | 4,040 | 68 | 41 | 91 | 12 | 56 |

That fits about 0.4 points per MB/s and 0.016 per packet each way. Lab density is 95 MB/s and at least
3,400 packets: one frame per link and tick, a TCP ack for every second one, and replication. The network
and disk then take about 100 points before the node does anything, and the node needs about 50. The host
throttles a machine at about 150, which shows as stolen time, and the slowest tenth of the machines has
a quarter less. Those fell behind at 70%.

## Frames

210,000 actors on 200 two-core machines. Each row includes those above it.

| Change | Frames/s | Packets/s | Idle | p50 | Kept |
|-|-:|-:|-:|-:|-|
| None | 3,447 | 5,188 | 34 | 174-252 ms | |
| `TCP_QUICKACK` off after each write; heartbeats to non-partners three times slower | 3,496 | 5,115 | 37 | 176-231 ms | The heartbeats |
| 2,400 data frames a second instead of 8,000 | 2,608 | 4,269 | 53 | 147-152 ms | As an adaptive budget |
| CUBIC instead of BBR | 2,601 | 4,233 | 51 | 143-152 ms | No |
| Gather arrivals three times longer; wait 80 ms instead of 48 for a round's commits | 2,451 | 4,164 | 60 | 137-152 ms | The first, on a saturated node |

Wrong guess: that delayed TCP acks would save a quarter of the packets. They saved 1%.

A node sent 17 rounds of frames a second, not 10, because one late backup costs a second frame on every
link. Worse, a saturated node's lanes became congested, and it then sent 900 to 1,600 urgent acks a
second and ran only 65 loop iterations. A fixed budget of 2,400 would cap a lock-step model on 200 fast
machines at 12 steps a second, so the budget follows the node's median commit latency
(`link/pacer.rs`), and urgent acks share it.

## Evictions under overload

Those runs logged 20 to 81 evictions each, some of them at the shutdown. Most of those sampled had one
accuser out of 16 partners and a suspect that was itself reporting: the rule for a bad link fired on a
congested one. Three changes, not measured apart:

- A minority's report must last 3.2 s from one accuser, so that the link has been redialed. A primary
  whose only fault is the link to its backup now stalls for about 4 s instead of 1.6.
- A partner's timeout grows to twice its longest recent echo delay, up to 2.4 s.
- Only partners count toward the majority of partners. Before, 9 slow strangers outvoted 16 partners.

## Failover: pacing late timers did not help

On 20 one-core machines, a silent node was evicted after 0.84 s and all its shards were active after
1.03 s. Each affected node then fired eight late ticks within 3 ms, and commits took 120 to 175 ms. Commit
`2b845a9` paces late timers at twice their own rate, and its successor removes that again. All verified.

| Machines | Longest stall without, ms | With | Late votes between unaffected actors, without | With |
|-|-|-|-|-|
| 20, one core, 700 actors each | 1,597-1,826 (7 runs) | 1,504, 1,615, 1,916 | 6.5-12% | 5.2-10.7% |
| 50, four cores, lab density | 1,289, 1,599 | 1,219, 1,271, 1,287 | 0.9%, 2.1% | 1.0-1.6% |

A failure is one table change for the eviction, and then 10 to 40 small ones that record each new pair
and standby.

## 1,000 machines

A rehearsal with 2,000 real nodes on 20 eight-core machines passed, so the control plane was thought
ready. On 999 one-core machines no shard ever started. After the creation every node dialed all five
controller members. A member accepted about 650 connections a second, lost its leadership within 2 s,
and each handshake timed out after 2.4 s and was retried: 131,621 accepted connections in 200 s. The
rehearsal had missed it because a member could use eight cores, and the simulator because it has no CPU
time.

| Attempt | Result |
|-|-|
| Default settings, `193dea7` | No shard served after 200 s |
| `failure = "8s"` | 375 M votes/s and 1.68 M per CPU-second, verified. A destroyed machine stalled actors for 13 s. An earlier stall of 21 s, whose cause is unknown, began when the network was reconfigured. 14,992 votes were refused |
| Default settings, with bulk reports sent to one member that forwards them | Redundant within 19 s of the creation. The run in `docs/failover-and-scale.md` |

Every node reads the whole table after a change, so shard moves by choice now wait until the table has
been unchanged for 0.5 ms per member. That is from arithmetic, and its gain was not measured.

A review then found that after a restart of the whole cluster a node kept a dead member as its relay
(`3f72e9e`). That fix has run only in the simulator, at 120 nodes.

## The result on two cores

With all of the above and that day's cheaper data path, 200 two-core machines handled 73.8 M of 75 M votes/s,
against 55.3 M before, with no eviction. The median machine keeps up at a p50 of 300 ms. The slowest do not.

`distinct` on 50 machines is set by the slowest one whatever the size. On four cores p99 was 2.3 s. With two
nodes a machine, and on six cores, one machine had about 1.8 vCPUs stolen and fell 18 to 29 s behind; those
two runs were cut off before their verification. No shard moved in any of them, because a node counts as
overloaded only while turns wait. Counting a slow commit as load is the next thing to try.

The prototype of `receiver-copy.md` was tried on 50 two-core machines, beside its own baseline. Both predate
the changes above, and only the two runs with a p99 reached their verification.

| `distinct` | Copy at the receiver, `06a1ddf` | Its baseline, `9a4106f` | `2190332` |
|-|-|-|-|
| 18.75 M offered | About 4.5 M | 5-9 M | Not run |
| 9.4 M offered | About 4 M | 8.0 M, p99 10.7 s | 9.4 M, p99 182 ms |

So the saving in bytes did not make it fit. Its second round of frames to every peer is the likely cost,
where packets are scarcer than bytes.

## Placement by speed and pings on 60 machines

The question, which one host cannot answer because its nodes share cores and its noise is a guess: on machines with real stolen time, do placement by speed and two witnesses
raise `lock-step` relative to the reference, does a vote delay pipeline steps, and does the 200 ms tolerance of pings evict healthy machines?
Sixty machines should include several slow ones, and allow 12 reliefs.

Two sets of 60 four-core machines ran 90,000 actors at `aad35818`, for about 29 core-hours. Each row is one verified run, in the order shown, with no refusal.

| Set | Run | Steps a second | p50, p99 in ms | Table changes |
|-|-|-:|-|-:|
| 1 | Reference | 11.1 | 86, 205 | |
| 1 | `lock-step` | 10.0 (0.90) | 83, 332 | 341 |
| 2 | Reference | 7.4 | 128, 260 | |
| 2 | `lock-step` | 5.3 (0.71) | 178, 434 | 299 |
| 2 | The same, `overload = "never"` | 4.4 (0.59) | 225, 344 | 0 |
| 2 | `--vote-delay 2` | 6.1 | 117, 762 | 350 |
| 2 | `random --exact`, with one machine cut off for 8 s | 22.5 M votes | 73, 479 | 450 |

- Pings evicted no healthy machine. The cut stalled actors for 1.18 s.
- Placement gained 20% in the one pair, which is within what these hosts vary. It never settles: its budget was full, and it changed the table about nine times a second.
  In set 1, seconds without a change ran 9 to 13 steps, and those with many ran 5 to 8. So moves are not cheap yet, and they make the tail.
- The vote delay does not pipeline beside moves: a step took 27 records, 8 rounds and 19 journal writes.
- A step of 86 ms on the mean node of set 1 was 12 ms of turns, 9 of disk, 4 of backup, 10 of witness, 13 of sending and 39 of waiting for others.
- Only 7% of the deliveries used rows, because the frames of 60 nodes mostly exceed 128 KiB once a fifth are relieved.
