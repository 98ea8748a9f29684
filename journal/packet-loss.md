# A machine with packet loss stays a member

A model tester listed as a lead that a node with 30% packet loss is never evicted. Five local nodes ran the vote mesh while `nft` dropped
packets of one of them, in both directions, for 32 s. Each row is one run, and all were verified.

| Loss | Evictions, all of that node | Longest stall |
|-|-|-|
| 10% | 0 | 3.4 s |
| 20% | 0 | 15.5 s |
| 30% | 4, the first after 12 s | 9.3 s |

It is not fixed. Over TCP, loss looks like the overflowing queue of a slow link, which must evict nobody (`bug-slow-link-evicts-nodes.md`).
An evicted node also rejoins within seconds, because its heartbeats alone get through. A fix needs a measure of a link's throughput against
its demand, and a longer exclusion. `node_with_lasting_packet_loss_is_evicted` is expected to fail.
