# First runs on 40 and 200 machines

The goal is 300,000 actors and 75 million votes a second on two-core machines. It is not reached.
This entry records how far the first attempt got, and what stopped it.

The machines are shared two-vCPU virtual machines (AMD EPYC), with a 60,000-byte MTU and an fsync under
1 ms. Their traffic crosses user-space tunnels that run on the same two cores. Single runs, all verified.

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

## What to try next

- Count frames per link and tick. The design needs one; it was not counted.
- Evictions under overload. A node that is heard from, but whose echo is late, is slow and not dead,
  and evicting it adds load to its successors.
- Table changes continued without evictions, probably from load rebalancing, which cannot help when
  every machine is near its limit and sees no network saturation.
- The start-up backlog: the first seconds touch fresh memory and open 320,000 lanes at once.
- Resident memory stays at its peak after a backlog (`control-plane-scaling.md`).
- The receiver's journal as the second copy (`receiver-copy.md`) and relays (`relays.md`) were measured on one machine only.
