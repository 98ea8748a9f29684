# A failover fired 30-minute timers at once

**Found by** a tester of the area `core`, which was a model.

**Symptom.** A backup's clock was an hour behind, and was corrected just before a failover. The timers that moved to it fired at once. So did those of a
machine that booted with its clock an hour ahead after a total power loss.

**Cause.** A new primary trusted the offset that its predecessor had recorded for it, up to 5 s or a reboot earlier. A second report has the
same symptom without any jump: a node that had just rejoined took over before its clock was measured, and an unknown offset counted as 0.

**Fix.** It compares its samples of the other replicas' clocks with their recorded offsets. If all show that it has jumped ahead, it
corrects its own offset first.

**Rejected.** A replica could remember its own jumps since the last sample, but that does not survive a reboot. The correction is one-sided, because
a peer that has jumped ahead would otherwise fire timers early. A jump back stays bounded by the timer's delay.

**Limit.** If the clocks of all replicas jump ahead while none runs the shard, that looks exactly like elapsed time.

**Test.** `relative_timer_keeps_its_delay_when_the_backup_clock_jumps_just_before_a_failover`.
