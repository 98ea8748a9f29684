# Equal forks reached a retrying sensor at different frames

**Found by** a model that tested run control.

**Symptom.** Three equal forks applied a gain at frames 13,947, 13,376 and 12,515, with status 0.

**Cause.** A restore resets flow control, and the freeze let `wake_when_room` timers run. The driver waited until the sensor blocked again, which depends on the host.

**Fix.** A pause holds the senders that wait for room, and a snapshot stores them. See [the design](../../design/pauses.md).

**Test.** `test_fork_reaches_a_retrying_sensor_at_its_frame_of_the_snapshot` in `python/tests/test_pauses.py`.
