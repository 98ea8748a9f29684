# A closed loop through a timer fails for a lead of 2

**Found by** a model tester of the area `voting`. It is open.

**Symptom.** An environment answered each action from a timer. The launch failed for the last two answers, as it does under release `606d2c2`.

**Cause.** The trace of a vote's causes ends at a timer. After its last timer, the environment equals a source that has played its
input from a timer, whose queued votes must fail the launch.

**Why it stays.** A fix must record which turns set each timer, and whether a timer renews itself. Even then, a source whose next
frames a step schedules has the same record, so the fix could exit with 0 and input left. It was not attempted. The error and
`docs/launching.md` say how to end such a loop.

**Test.** `test_lead_may_stay[router latency]` in `python/tests/test_finishing_leads.py` is an expected failure.
