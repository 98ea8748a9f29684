# Removed machines still separated copies by name

**Found by** a tester (a model) of scaling, on real processes.

**Symptom.** Two of 15 unlabeled machines were drained or declared lost. `status` said that any 3 adjacent machines are survived, and the loss of the three around the gaps destroyed a shard.

**Cause.** Members stay in the table, and each kept its position in the name order. That suits a failure, which should move only its own shards, but it never ended.

**Fix.** A machine whose nodes are all lost or draining has no position, for the placement, the witnesses and `survives`. A run of adjacent names that includes such machines is part of a run without them, so both readings hold.
A drain counts from its start. Otherwise stopping the drained node would lower the tolerance again.

**Cost.** A drain or a declaration also moves the few copies that only that machine had kept apart.

**Tests.** `removed_machines_separate_no_copies`. The `--racks` seeds now fail a fifth of the machines that are not declared lost.

**What the fix exposed.** With six machines, one of them lost, a fifth is one machine. Replicas that had been recorded as unconfirmable stayed so, because only a new floor clears that, and their shard waited
after a power loss (seed 144, once the simulator no longer took the table's word for it). The controller now asks for that floor: `replica_becomes_confirmable_once_a_loss_has_ended_its_adjacency`.
The same tester then found that wait on real processes, after 16 machines were drained to 10: the distance of the larger cluster had kept the replicas unconfirmable.
