# Throughput seemed to collapse in an overload (not reproduced)

- **Found by** a model that measured shard loans (`../../design/shard-loans.md`), and by a model tester who saw 11 GB and 133,000 votes/s in
  `bench --profile skewed --actors 60000 --nodes 4` with 20 slow actors and a restart.
- **That command,** with `--duration 60 --fault restart@10` on four cores, offers 15 million votes/s. It was stopped after 8 minutes. It handled about
  1 million a second throughout, while its timers fell 8 minutes behind. No node exceeded 1.8 GiB, and all
  together had at most 5.9 GiB, and 4.5 at the end. Outboxes held 143 to 176 MiB a node at the end. No function had over 11% of the profile.
- **A likely cause of the low figure.** The benchmark counts only the votes of its window's ticks. It showed 0 votes/s for 31 s, while
  the nodes worked off the ticks of the warm-up.
- **`random` with 24,000 actors** on 3 nodes and two cores took 1.25 million votes per CPU-second at 2 Hz, and 1.12 million at 40 Hz. The peaks
  were 295 and 375 MiB. On 2 nodes beside other tests it was 1.09 and 0.85 million, and with 6,000 actors 1.49 and 0.62 million. In both, the handler's own share of
  the profile rose in the overload, which suggests a slower host and not more work for each vote.
- **Not examined.** The fall from 20 to 5.9 million votes/s with eight idle cores a node, which this host did not have. Those two runs also differ in their number of actors.
- **Test.** `longer_overload_costs_neither_throughput_nor_memory` in the simulator's scenarios. It needed no fix.
