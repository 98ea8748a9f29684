# A step actor ran twice in one period after a failover

**Found by** a model tester of the area `steps`.

**Symptom.** With a period of 5 s, 3 of 12 cells ran two steps in the period in which their node was killed.

**Cause.** Only the primary's memory held that an actor had stepped in the current period.

**Fix.** A starting primary defers each actor with a step rate that is past step 0 until the next period. Recording each step's
time would cost every step, and depend on the two clocks.

**Cost.** A failover, a move or a restart can cost one step's period.

**Test.** `failover_adds_no_step_to_a_period` in `crates/seqmail-sim/tests/scenarios/steps.rs`.
