# Fault tests that excused too much

**Found by** a model that reviewed the tests that had been loosened with the fixes for racks.

| Check | It accepted | Now | What failed then |
|-|-|-|-|
| The simulator's unattended recovery | Any wait for a replica that the table itself called unconfirmable | Only if no fast machine is apart from both replicas, by the simulator's own names and labels | [A record that outlived its cause](../recovery/removed-machines-count-as-distance.md) |
| | An operator whenever a destroyed node was no member, or two voters shared a rack | That node leaves the cluster file. The pair counts only if the absent machine is a voter. | Nothing |
| The simulator's restart beside an outage | It was skipped for every machine if one had such a replica | Only for that machine | Nothing |
| `may_need_declaration` in the fault harness | Any wait, once machines had labels | Only the manual's cases, derived from where the roles are | Nothing |
| Its check of replies | Numbers that start again in each session | They rise across sessions | Nothing |
| The simulator's clients | They had no replies | Order, numbers and delivery, in two fifths of the seeds | Nothing |
| A healed partition after a restart | Four late nodes | None | [A stalled pull](../overload/stalled-pull-delays-heal.md) |

Seeds with a restore still have no replies, and a mailbox may lose replies once its total has reached the limit, which only tiny limits allow.

The harness now also changes addresses. In one of six runs of 24 faults, repeated kills delayed a slow worker for 1.2 s, as the manual's limits allow, and the harness failed on that suspension.
