# Two running copies of one data directory evicted each other

**Found by** a model tester, as a lead.

**Symptom.** A node on a copy of a running node's data directory replaced it in the table, and the two then replaced each other without end.

**Cause.** A known node id with a new incarnation always counted as a restart, even at another address.

**Fix.** A peer rejects a member's id at another address, and probes the recorded one. It accepts the newcomer once that address refuses, is silent or is evicted.

**Cost.** A node that moves from a silent address joins up to three failure timeouts later. `status` still does not list the rejected copy.

**Test.** `copy_of_a_data_directory_joins_only_after_its_original_stops` in `crates/seqmail-cli/tests/health/recovery.rs`.
