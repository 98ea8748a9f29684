# A failover fired timers early after two clocks had been corrected

**Found by** a tester of the area `consensus`, which was a model, in the fix of `stale-clock-offset-fires-timers.md`.

**Symptom.** Both other replicas' clocks jumped ahead by an hour just before a failover, and all 23 timers of 1,800 s fired.

**Cause.** The new primary inferred its own jump from its peers' clocks, which had jumped too. Rejecting a memory of its own jumps
because it does not survive a reboot was wrong: each method covers what the other misses.

**Fix.** A replica remembers its jumps until the shard records another offset for it, and applies them at a takeover.

**Test.** `relative_timer_keeps_its_delay_when_all_other_clocks_jump_just_before_a_failover`.
