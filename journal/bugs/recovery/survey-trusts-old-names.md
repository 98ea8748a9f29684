# A survey let the old table say which silent machines did not matter

**Found by** a tester (a model) of racks, on real processes, in three ways.

**Symptom.** Two adjacent old disks and two machines that had long been off elected a leader, while four or five machines with the newer table were silent. Accepted messages were lost, once under a `healthy` verdict.

**Cause.** One fifth by name could stay silent, and the old table decided what a fifth is. Machines that it had as down or [drained](removed-machines-count-as-distance.md) had no rank, so many passed for one fifth.
The addresses of its lost members were skipped too, although new nodes ran there.

| Option | Verdict |
|-|-|
| Rank every silent machine | Rejected: a cluster can shrink into one former fifth. The model finds that with six machines. |
| One machine may stay silent | Chosen. Once the cluster is redundant, at least two machines outside a survived fault have the newer table. |
| A labeled rack may too, while no label has changed | Built and removed. Another tester lost commits with one label beside unlabeled machines, and with two successive old disks. |

A lost member's address now counts while the cluster file lists it.

**Cost.** A restart whose quorum needs a survey waits for `declare-lost` if two machines are away, even those of one rack, or declared ones that are still listed.

**Open.** That tester also gave three of four voters old disks, one after each repair, and kept each off until a power loss. All of four or five voters need no survey, so they elected an old table while the newer machines were silent.
A survey there would make every restart of 200 machines with two dead ones wait for an operator. `quorum_of_all_restarted_voters_needs_a_survey` is expected to fail.

**Tests.** `every_silent_machine_without_a_label_counts`, `silent_machines_of_one_rack_count_separately` and the model `adjacent_machines_may_have_become_the_majority`.
The simulator's unattended recovery, the forked halves in `crates/seqmail/tests/recovery.rs` and `conflict_that_no_table_records_stops_a_generation_that_restarts_alone` now remove an earlier declared machine from the cluster file, as the manual says.

**Seed 30001270 of `--racks`** had no leader after a rolling change to two racks, beside a destroyed machine that nobody had declared. The manual states that wait, so the operator now stays until the rack fails.

The survey now covers the old case of `machines_that_have_entered_a_rack_count_as_one_fault`, so that model has four voters, which need none.
