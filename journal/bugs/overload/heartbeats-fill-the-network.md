# Heartbeats on every link kept slow steps slow

- **Found by** models that ran 1,000 nodes on 200 machines, and 480 on 48, which have as many links on a machine.
- **Symptom.** 480 nodes ran 0.28 steps a second, and received 4,740 frames for each node and step. Only 654 had data. Sixteen running nodes were evicted.
- **Cause.** A link that awaited an echo or an ack sent a heartbeat after 0.4 s, and so did its peer. With steps longer than that, 4,700 links asked a machine for 12,000 frames
  a second, which is more than its tunnel carries. At the start, every node also dialed all others at once.
- **Fix.** `link/load.rs` and `link/dial_queue.rs`. A link with only data and acks owes an echo after 5 ms for each such link beyond 32, so the next step's frame usually answers.
  Sixteen of them dial at a time, in the order of a sweep, which also spares most of the dials from both ends. The same case then ran 1.83 steps a second with 554 frames.
- **Then.** On 1,000 nodes, the partners' heartbeats and probes were still 230 frames a second, and the first sweeps kept two slow machines silent for 1.5 s, which evicted their ten nodes.
  So each 1,500 links of a machine add the configured time to its ticks, heartbeats and failure timeout. A header names that factor, because an emptied node has a lower one.
- **Wrong guess.** That floors and retransmissions were the main costs. `../../design/overload.md` has their shares.
- **Rejected, untested.** A factor from the number of members: it would also delay the failover of a graph with locality. A budget of heartbeats: it spends its whole rate in every step.
- **Cost.** A silent machine among those 1,000 nodes is noticed after 3 s in place of 0.5, and a cut link between nodes that are no partners after 14 s in place of 2.4. The last acks of a run wait 5 s.
- **Tests.** `data_on_many_links_causes_no_heartbeat_within_a_slow_step`, `dials_for_data_are_limited_and_wait_for_no_unreachable_peer` and `heartbeats_are_rarer_only_between_machines_with_thousands_of_links`.

## A crash that this caused

The same change let a large cluster wait longer between two returns of shards. `get_held_cost` subtracted that interval from a constant, and all five controller members of 480 nodes
panicked. No test had over 250 nodes with a costly batch. It now saturates, and `large_cluster_with_costly_moves_returns_shards_later` has 520.

## Emptied nodes

- **Symptom.** In the next run of 1,000 nodes, the machines of the controller's members had the slowest networks. Two nodes of a starved machine were evicted on one report, 0.7 s after a plan had emptied them.
- **Cause.** Reliefs had emptied 440 nodes, and each member monitored all of them, at about 3,000 frames a second. A node also judged a partner by its own load factor, which may be 1.
  The logs do not show whether that caused the two evictions.
- **Fix.** Beyond 16 nodes without a role, each is monitored by its five successors by id that have one. A partner's timeout follows the higher load factor of the two.
- **Tests.** `many_nodes_without_a_role_are_not_monitored_by_the_controller_members` and `timeout_follows_the_load_factor_of_the_partner`. The simulator's tests of reliefs, drains and joins passed once with that limit at 0.
