# The finish took input for feedback once an idle pair was reclaimed

**Found by** a model tester of the area `resume`.

**Symptom.** Frames reached a sensor through an actor of the step actors' class. The launch exited with 0 after 5 of 20 frames.

**Cause.** The finish guessed who causes a relay's votes, in five places and from three kinds of evidence: the relay's pairs, one
kind of turn for all of a sender's recipients, and the sender's whole type. A pair is reclaimed when idle, and its messages need not
cause any vote. The guesses therefore disagreed with each other, and changed during the wait.

**Fix.** Each actor records, for each recipient type, the kinds of turn that have sent to it, and for each kind of message the last
sender. `checkpoint/backlog/graph/causes.rs` follows these records from a vote back to clients, timers and steps, once, and every
rule uses that result. No rule reads a pair of ordinary messages. If a turn has messages of several types, those that have caused
such a send before count as its cause. If a forwarder has had several senders of one type, its messages count as feedback only if no
actor of that type passes on input or ticks.

That also ends the loss of a single frame behind a [dispatcher with a timer](dispatcher-timer-drops-input.md), unless the timer
sends to the sensor's type too. Then the frame equals the first tick of a clock that a client's message has started.

The first version took the message with which a step actor starts its loop for input, and failed a closed loop with a lead of 2.

**Cost.** About 32 bytes for each sending actor and more with several recipient types, and a journal operation of about 10 bytes
whenever a sending turn has another sender than the last. Speed is not measured.

**Test.** `test_frames_for_steps_that_cannot_run_fail_the_launch` in `python/tests/test_finishing_causes.py`, and
`test_input_for_a_stopped_cell_fails_the_launch[dispatcher short]` in `python/tests/test_finishing_sources.py`.
