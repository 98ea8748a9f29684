# A clock that jumped back stopped its machine's relative timers

**Found by** a tester of the area `core`, which was a model.

**Symptom.** After a clock was set back by an hour, 23 actors with 100 ms timers did not run, and the verdict was `healthy`.

**Cause.** Due times are wall times. The fix in `clock-step-fires-timer-early.md` followed only jumps ahead, because a preemption between
the readings of the two clocks looks like a jump.

**Fix.** A reading is repeated if it took a millisecond, and the node follows jumps in both directions. A timer of a turn that ran during a jump is
due no later than its delay after the turn's end.

**Cost.** One more reading of the monotonic clock for each reading of the wall clock.

**Test.** `relative_timer_keeps_its_delay_when_the_clock_of_its_machine_jumps_back`.
