# A clock step just before a move fired timers early

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** The clock of a machine with three nodes jumped an hour ahead, one of them was drained, and 20 of 720 timers fired.

**Cause.** Primaries recorded offsets from samples of up to 5 s before. A replica on the new primary's own machine then vetoed the correction.

**Fix.** A node tells its partners of a step, and they discard their sample. So does a link reset. `two-clocks-ahead-after-power-loss.md` removes the veto.

**Cost.** One message to each partner after a step.

**Test.** `relative_timers_keep_their_delay_when_shards_move_within_a_machine_whose_clock_has_jumped`.
