# Frames that a decoder sent one per acknowledgment counted as feedback

**Found by** a model tester of the area `relays`.

**Symptom.** A step actor forwarded a clip of 40 frames to a decoder, to which its steps sent gains. The decoder sent the sensor one frame
for each acknowledgment. The launch exited with 0 and 20 frames unhandled.

**Cause.** [The test for a loop](clips-count-as-feedback.md) bounds the votes of forwarded input by the product of the fan-outs on
one path. That is no bound if the path has a cycle, or if another path joins it. Only an actor's messages to itself were recognized,
and even then the votes were excused if they equaled the forwarded messages plus the steps, as 10 clips of 2 frames and 10 steps do.

**Fix.** A lead is excused only on a linear path: each actor on it has one source for its sends to the next, and is not that source
itself. A cycle has an actor at which it is entered, and that actor has two sources, so no search for cycles is needed.

**Cost.** A lead of 2 or more on any other path fails the launch, as in release `606d2c2`. The error says to let the last steps send nothing.

**Test.** `test_forwarded_input_is_no_lead[clips router acknowledged]` and `[pairs router self-message]` in
`python/tests/test_finishing_leads.py`.
