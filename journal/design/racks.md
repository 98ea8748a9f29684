# Racks

Host names follow racks, and the ring put each backup among the next eight names. At 200 machines, 78% of the shards then had both copies in one rack of 20.

| Option | Verdict |
|-|-|
| Labels only | Rejected: the default would stay worse than random placement. |
| Random replicas | Rejected: 10% of the pairs share a rack of 20, and every node has many partners. |
| One predicate for labels and for the distance by name, over a ring that interleaves the domains | Chosen. A node keeps a short window of partners, and any planner can ask `FailureDomains::get_separation`. |

Labels only rank placements. Safety still depends on machine names alone.

In the simulator, on 20 to 60 machines and at an earlier revision, the loss of a rack stalled actors for 0.38 to 0.43 s after kills, and 0.82 to 0.86 s after silence,
also if it had the controller's leader. Eviction needed no change. With uneven racks the property test measured an imbalance of 4.08, and its bound is 4.5.

On real processes, on a loaded host, one run each: losing four adjacent machines of 20 without labels stalled actors for 0.54 to 0.68 s, and verified. A cluster of `b49ea67` with 15 machines
reached the new placement in 4 s. Pausing four of 20 stalled actors for 1.34 and 1.43 s. Silence by packet loss has not been timed on real processes.

`ReplicaSet` has the quorum rules, also those of [three copies](three-copies.md).
