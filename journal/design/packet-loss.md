# A machine with packet loss stays a member

A model tester listed as a lead that a node with 30% packet loss is never evicted. Five local nodes ran the vote mesh while `nft` dropped
packets of one of them, in both directions, for 32 s. Each row is one run, and all were verified.

| Loss | Evictions, all of that node | Longest stall |
|-|-|-|
| 10% | 0 | 3.4 s |
| 20% | 0 | 15.5 s |
| 30% | 4, the first after 12 s | 9.3 s |

With several nodes on a machine, the fix in `../bugs/failover/slow-link-evicts-nodes.md` made it worse. On six machines with three nodes each, 25 s of 30% loss
stalled shards for 3.6 s under release `606d2c2`, which made 12 evictions, one of them on a healthy machine. Now the stall is 17 s, without an eviction.

## Why it is not fixed

A slow link must evict nobody, and its overflowing queue is packet loss too. One run each, on six machines with four nodes, of a loaded host:

| One machine's link | Packets dropped | Traffic that arrives | Connections reported at once | Oldest report |
|-|-|-|-|-|
| 30% loss | 30% | About 11 Mbit/s | Up to 13 | 4.5 s |
| `tbf` at 10 Mbit/s, `latency 100ms` | Not counted | Not counted | Up to 16 | 5.5 s |
| The same with `latency 5ms` | 31% | 10 Mbit/s | Not counted | Not counted |

None evicted a node. No threshold on reports, retransmissions or throughput evicts the first and spares the others.

| Option | Outcome |
|-|-|
| Linear retransmission timeouts (`tcp_thin_linear_timeouts`) | The stall was 18.8 s instead of 17.1 s. |
| Also timeouts between 20 ms and 1 s | 16.7 s |
| Count a link as congested only if its round trips are long | Not built. A short queue or a policer drops packets without delaying them. |
| Evict, and readmit once the idle link loses no packet | Not built. It tells the two apart, but only after it has evicted the slow machine too. |

`node_with_lasting_packet_loss_is_evicted` is expected to fail.

The boundary is inexact in the other direction too. At 2 Mbit/s with `latency 5ms`, the same cluster evicted nodes of the slow machine five times in 20 s.
