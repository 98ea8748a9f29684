# A clock that jumped beside a replaced disk fired all timers

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** On two machines, 240 timers of 1,800 s fired within seconds of a power loss.
- **Cause.** An earlier fix ignores the clocks of replicas that a shard has never measured, which left no clock to compare with.
- **Fix.** With two machines, the new replica counts. A timer can then be late, and not early. With two jumped clocks beside a new disk, timers still fire early.
- **Test.** `relative_timer_is_not_early_when_a_clock_jumps_beside_the_new_disk_of_two_machines`.
