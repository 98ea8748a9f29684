# A survey let the old table say which silent machines did not matter

**Found by** a tester (a model) of racks, on real processes, in three ways.

**Symptom.** Two adjacent old disks and two machines that had long been off elected a leader, while four or five machines with the newer table were silent. Accepted messages were lost, once under a `healthy` verdict.

**Cause.** One fifth by name could stay silent, and the old table decided what a fifth is. Machines that it had as down or [drained](removed-machines-count-as-distance.md) had no rank, so many passed for one fifth.
The addresses of its lost members were skipped too, although new nodes ran there.

| Option | Verdict |
|-|-|
| Rank every silent machine | Rejected: a cluster can shrink into one former fifth. The model finds that with six machines. |
| One machine may stay silent | Chosen. Once the cluster is redundant, at least two machines outside a survived fault have the newer table. |
| A labeled rack may too | Kept while no restarted voter has another label. The faults that are then promised are racks, which the quorum covers without a survey. |

A lost member's address now counts while the cluster file lists it.

**Cost.** A restart whose quorum needs a survey waits for `declare-lost` if two unlabeled machines are away, even adjacent or declared ones that are still listed.

**Tests.** `every_silent_machine_without_a_label_counts`, `rack_may_stay_silent_while_the_labels_are_unchanged` and the model `adjacent_machines_may_have_become_the_majority`.
The simulator's unattended recovery and `conflict_that_no_table_records_stops_a_generation_that_restarts_alone` now remove an earlier declared machine from the cluster file, as the manual says.

**Seed 30001270 of `--racks`** had no leader after a rolling change to two racks, beside a destroyed machine that nobody had declared. The manual states that wait, so the operator now stays until the rack fails.
