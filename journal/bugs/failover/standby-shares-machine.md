# A shard counted as redundant with its standby beside a replica

**Found by** a model tester, as a lead.

**Symptom.** `status` and `wait_until_redundant` reported redundancy while a shard's three copies were on two machines. No commit was at risk,
because the witness is always on a third.

**Cause.** A move makes the incoming node the standby, whatever its machine.

**Fix.** Reports count such a shard as repairing.

**Cost.** `wait_until_redundant` also waits for those moves.

**Test.** `standby_on_the_machine_of_a_replica_is_no_redundancy`.
