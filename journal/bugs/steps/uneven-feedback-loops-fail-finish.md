# Feedback loops of different speeds could not finish

**Found by** a model tester of the area `launch`.

**Symptom.** Two agents each had their own environment, of which one was slow. The launch failed after about 80 s.

**Cause.** The votes of clocks and relays were demanded up to one step for the whole model, so the slow loop had to reach the fast
one, at one step for each cut.

**Fix.** Each pair has its own target step.

**Cost.** The driver keeps one number for each such pair.

**Test.** `test_slow_feedback_loop_need_not_reach_the_step_of_a_fast_one` in `python/tests/test_finishing_sources.py`.
