# One send from a step made all forwarded input count as feedback

**Found by** a model tester of the area `ending`.

**Symptom.** A step actor forwarded 12 frames to a sensor, and one of its steps sent to another actor of the sensor's type. The launch
exited with 0 and 9 frames unhandled.

**Cause.** The trace of causes ignored all other turns of an actor whose steps send to the same type, as if they only started a loop.

**Fix.** A step actor counts the messages that it sends to each type outside its steps. They are the lead of a loop only if the
relay's votes exceed that count by at least its queued votes, or by exactly the sender's steps. Without any such exception, a closed
loop with a lead of 2 fails. A loop that steps continue may thus keep its lead, even if a client's messages have started it.

**Cost.** A journal operation for each turn outside a step in which a step actor sends ordinary messages. Speed is not measured.
The counts prove nothing for a relay that has also voted for another kind of message, so two or more of its votes then fail the
launch even if they are a lead. `test_lead_of_a_closed_loop_may_stay[loop direct]` is an expected failure.

**Test.** The `step-gain` cases and `test_lead_of_a_closed_loop_may_stay` in `python/tests/test_finishing_relays.py`.
