# After a power loss with one replaced disk, the cluster waited for a drained machine

- **Found by** a model that tested the area `restores`.
- **Symptom.** A drained and unlisted machine stopped together with the others, and was removed. They restarted, one with an empty disk,
  and no shard served until `declare-lost`.
- **Cause.** The version survey covered every member that the table shows as up. No leader had had the time to evict the drained one.
- **Fix.** The survey omits a draining member that has no replica and no controller role, unless a cluster file lists it.
- **Why that is as safe as before.** Such a member has no copy and no vote, and the survey already omitted it once it was evicted. An old disk
  can date from either side of that eviction. In both cases, only the cluster file tells it of a machine that was put back into service.
- **Test.** `disk_replacement_after_a_power_loss_does_not_wait_for_a_drained_machine` among the simulator's scenarios.
