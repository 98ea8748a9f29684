# The finish dropped the input of a sensor that had set an empty list of voters

**Found by** a model tester of the area `resume`.

**Symptom.** Every cell of a graph called `set_voters` with its in-neighbors, of which the source cells had none. The launch exited
with 0 after 5 of 20 frames.

**Cause.** Any call of `set_voters` or `skip_to_step` made an actor a step actor for good. The source cell's votes counted as those
before a first step, which may stay.

**Fix.** An actor without voters counts by [what has caused its last vote](reclaimed-pair-excuses-input.md).

**Cost.** A vote that such an actor sends for a client's message must be taken, like that of any sensor.

**Test.** The cases `empty-voters` and `pruned` in `python/tests/test_finishing_causes.py`.
