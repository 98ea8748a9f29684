# Wrong racks from Slurm's topology

**Found by** a review of the design (a model), by reading. No real Slurm cluster has shown it or the fix.

| Topology | Label before | Now |
|-|-|-|
| A node on two leaf switches | `s[0-1]`, independent of `s0` and `s1` | All nodes that share a switch, also through other nodes, have one label |
| A node outside `topology.conf` | None, beside labeled nodes whose rack it may share | No node has a label, with a warning, so names decide |
| Periods in switch names | A fragment, such as `dc` for every node | The whole path of switches |

**Cause.** Each launcher took the last component of its own `SLURM_TOPOLOGY_ADDR`.

**Fix.** A host's registration has its leaf switches, and each launcher computes its label from all of them. The field is optional, so earlier run directories keep their labels.

**Tests.** Those of `launch/slurm_topology.rs`, and `racks_come_from_the_host_list_or_else_the_topology`.
