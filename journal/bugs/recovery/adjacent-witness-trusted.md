# A witness next to its replica was trusted

**Found by** a tester (a model) of racks, on real processes. [An earlier change](old-disks-in-one-rack.md) had only narrowed the promise.

**Symptom.** On six machines without labels, one of them down, `status` listed two adjacent ones as survived. Their last writes were damaged in a power loss, the shard's primary
booted late, and an accepted message was lost under a `healthy` verdict.

**Cause.** They were the shard's backup and its witness, and a confirmation distrusted only witnesses with the replica's label. Witnesses also kept only a fifth rounded down from the replicas,
while `survives` rounded up.

**Fix.** `FailureDomains::may_fail_together` is the one predicate for labels and names. A witness is chosen outside it wherever a fast machine is. Otherwise the replica is recorded as
unconfirmable, and waits for its peer. `survives` counts any witness that is near and still trusted, as in an earlier release's table.

**Cost.** A shard without a distant witness needs `declare-lost` if power is lost everywhere and one of its replicas never returns. That takes a machine that was already down, drained or
slow, or a displaced pair, in a small cluster. No rule can avoid it: two damaged disks beside a late peer look the same as two intact ones beside a destroyed peer.
The same shard waits if its replica restarts while the other is away. The earlier attempt was reverted for this cost.

**Wrong first version.** It also distrusted witnesses on four remaining machines of six, where `survives` lists only one machine. One of 400 rack seeds then waited for nothing.

**Tests.** `old_disks_of_a_replica_and_an_adjacent_witness_are_not_confirmed`, `witness_that_is_adjacent_to_the_replica_by_name_is_no_evidence`,
`witness_is_distrusted_exactly_if_no_machine_is_a_fifth_from_the_replicas`.
