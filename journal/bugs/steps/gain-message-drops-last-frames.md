# The finish dropped the last frames if a cell sent messages to the sensor

**Found by** a model tester of the area `resume`.

**Symptom.** The last layer sent the sensor a gain in each step. The launch exited with 0 when that layer had seen 15 of 20 frames.
A run that had been upgraded from format version 2 lost steps in the same way.

**Cause.** The gain's pair made the sensor part of a cycle, although a gain never caused a vote. The finish stopped that cycle at a
common step, as for an endless model.

**Fix.** Only the [recorded causes](reclaimed-pair-excuses-input.md) of a vote form a cycle, and a voter without a record is in
none. If one dispatcher forwards both frames and gains, the records cannot tell which cause the votes. Its model then counts as
finite, until such a sensor votes again after all ordinary messages were handled.

**Cost.** A closed loop through such a dispatcher can run a few more steps at the finish.

**Test.** `test_last_layer_takes_every_frame` and `test_closed_loop_through_the_dispatcher_of_its_input_is_stopped` in
`python/tests/test_finishing_causes.py`.
