# A slow clock on a new backup restarted the delays of timers

**Found by** a tester of the area `fencing`, which was a model.

**Symptom.** With one of five clocks 300 s behind, 9 of 240 timers of 25 s fired after 37 s when two other machines failed.

**Cause.** A backup that the shard had never measured had the offset 0, like an equal clock. The new primary took that backup's lag for a jump
of its own clock.

**Fix.** A new primary compares its clock only with the replicas that the shard had before the takeover.

**Cost.** A list of up to three node ids in memory for each local shard.

**Test.** `relative_timer_keeps_its_delay_when_a_new_backup_has_a_slow_clock`.
