# Redundant before the racks are separated

**Found by** a tester (a model) of racks, on real processes, and by reading.

**Symptom.** `wait_until_redundant` returned and `status` was `healthy`, and the loss of a rack in the next second destroyed 29 of 200 actors, or the controller's quorum.

**Cause.** Both compared only machines. With two racks, a failover promotes a standby in the other replica's rack. While one of three racks is away, another gets three
controller members. Both repairs waited for `rebalance_delay`. The call also returned while a returning rack or a replaced disk answered and had not joined, and never asked the witnesses.

**Fix.** `compute_failure_tolerance` compares each shard and the controller with their planned placement, and the call and the verdict wait for that difference. Those repairs
no longer wait for a stable membership. The call's rule is now in the core (`status/redundancy.rs`), so that the simulator runs it. See [the design](../../design/failure-tolerance.md).

**Cost.** A rolling restart in two racks fills more standbys, and the call waits for them. It also waits for each new process that answers and has not joined, and for an evicted one while a rack is critical.

**Tests.** `small_rack_can_fail_once_redundancy_is_reported_after_a_failover`, `rack_with_the_controller_majority_can_fail_once_redundancy_is_reported_after_a_return`,
`copies_and_controller_members_leave_a_shared_rack_while_the_members_change`, `redundancy_is_reported_only_once_a_started_replacement_has_joined`, and half of the seeds of `simulate --racks`.
