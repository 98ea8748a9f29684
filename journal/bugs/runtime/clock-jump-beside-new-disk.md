# A clock that jumped beside a replaced disk fired all timers

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** On two machines, 240 timers of 1,800 s fired within seconds of a power loss.
- **Cause.** An earlier fix ignores the clocks of replicas that a shard has never measured, which left no clock to compare with.
- **Fix.** With two machines, the new replica counts. A timer can then be late, and not early. With two jumped clocks beside a new disk, timers still fire early.
- **Still open.** Counting the new node on more machines would not close it: a shard with both complete replicas intact takes over before that node
  is its standby, and need not wait until it boots. `relative_timer_keeps_its_delay_when_two_clocks_jump_ahead_beside_a_new_disk` is expected to fail.
- **Test.** `relative_timer_is_not_early_when_a_clock_jumps_beside_the_new_disk_of_two_machines`.
