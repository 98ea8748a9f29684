# A healed partition of 110 nodes evicted running nodes: not reproduced

- **Found by** a model, in one run on six contended cores that had not recovered after 14 s. Its logs are gone.
- **Suspected.** The reports that go through a relay above 100 nodes, and reports from before the heal.
- **Real processes.** 110 nodes on six cores, at a host load of 60 to 320 on 32 cores. 44 nodes were cut off in network namespaces (10 times) or stopped (5 times), for 1 to 7 s,
  with 300 to 33,000 step actors. No node was evicted after any heal. Steps or redundancy returned after 2 to 15 s, later with more load. The logs of 200 machines have no such eviction either.
- **Simulator.** 40 seeds of 120 nodes: pauses, cuts and one-way cuts of 40% for 0.5 to 8 s, retransmission backoffs up to 3 s, and CPUs up to 150 times slower. Nine had evictions
  after the heal, all of nodes at an end of the fault: within 260 ms in eight, and after 910 ms in one with the slowest CPUs. All nodes were up within 4.6 s.
- **Not changed.** Those evictions complete a detection that began during the fault. The leader cannot know yet that the node will answer.
- **Test.** `healed_partition_is_admitted_in_one_change_and_gets_its_shards_without_a_delay` already requires that the larger side keeps its admissions.
