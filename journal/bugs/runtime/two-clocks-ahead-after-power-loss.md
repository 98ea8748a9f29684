# Two clocks that jumped in a power loss fired timers early

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** Two of five machines restarted an hour ahead, and 40 of 240 timers of 1,800 s fired.

**Cause.** A new primary corrected its offset only if every other replica showed the jump, so one that had jumped with it vetoed that.

**Fix.** One replica's evidence suffices.

**Cost.** If a replica's clock has jumped back since it was last recorded, a takeover makes timers late, by at most their delay.

**Test.** `relative_timer_keeps_its_delay_when_two_clocks_jump_ahead_during_a_power_loss`.
