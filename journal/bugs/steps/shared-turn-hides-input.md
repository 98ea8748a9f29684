# A message in the last frame's turn made all frames count as feedback

**Found by** a model tester of the area `ending`.

**Symptom.** Two routers forwarded frames to a sensor, and a third forwarded gains from steps. If a gain followed the last frame in
one turn, the launch exited with 0 and 9 of 12 frames unhandled.

**Cause.** Only the last sender of a type is recorded, and the trace ignored the mark for other senders at the voter itself. A first
turn with several senders did not set that mark.

**Fix.** Both now apply. A voter with several senders of one type is feedback only if no actor of that type passes on input or ticks.

**Cost.** A feedback relay with several senders counts as possible input if their type also carries input to its type.

**Test.** `test_frames_for_steps_that_cannot_run_fail_the_launch[routers delay]` in `python/tests/test_finishing_relays.py`.
