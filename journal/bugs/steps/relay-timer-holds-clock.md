# A relay's unrelated timer kept the finish from running its clock

**Found by** a model tester of the area `voting`.

**Symptom.** A cell needed a sensor's frames and the votes of a clock's relay, which had a timer for an hour later. The finish held the
clock, and failed with 37 of 40 frames unhandled.

**Cause.** An actor with a timer and no voters counts as one that may yet set voters and step. The finish ran all timers only for an
awaited voter that cannot step.

**Fix.** It runs them for every awaited relay.

**Cost.** None.

**Test.** `test_clock_runs_for_input_although_its_relay_has_a_timer` in `python/tests/test_finishing_leads.py`.
