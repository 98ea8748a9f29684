# Two generations had one number

**Found by** a model tester of the area `recovery`.

**Symptom.** Each of two voters was declared lost while it was down. With both back and intact, no shard served again.

**Cause.** A generation was its predecessor plus one, so both made version 2^32, with different tables and conflicting Raft logs. Nothing
could tell them apart.

**Fix.** A generation rises by a random step, and its versions and epochs follow from its number. Raft messages carry the generation, and a member
whose log does not lead to its table's generation becomes blank. Each shard's fork records the last epoch with commits, so two tables show which
has commits that the other lacks. A node rejects a later generation that only lacks commits, and its controller starts one above it.

**Limit.** Two generations from one table have the same number with a probability of 2^-20. A version has room for about 4,000 generations.

**Cost.** After the first generation, an encoded epoch or version is about 3 bytes longer.

**Test.** `two_machines_that_were_each_declared_lost_continue_together` in `crates/seqmail-sim/tests/scenarios/generations.rs`. The table checker
no longer skips the step between generations: a table must continue its predecessor, or have forks that show the branch.
