# An unrelated timer before a sensor made the finish drop input

**Found by** a model tester of the area `launch`.

**Symptom.** A dispatcher passed frames to a sensor, and sent statistics from a timer. The launch exited with 0 after 1 of 6 frames.

**Cause.** The finish took every relay behind a timer for an endless clock, whose votes may stay. It also assumed that a real
clock would never vote again, because its only vote so far had come from the message that started it.

**Fix.** Neither is assumed. A relay is a clock only if it votes again after all messages are handled, and the finish lets the
timers run to find out. Votes that may be input wait for any voter that has a timer. An actor whose sends have other causes than
its timer does not make the model behind it endless.

The first version failed a launch if such a timer had a message in flight when the wait timed out. Those messages now have a timeout
of their own, in which timers are held. Such messages also kept the finish from running the timer behind a real relay clock, since
it waited for a cut without any. It now waits only for those of one cut.

**Cost.** Such a vote can delay the finish by `launch.client_timeout`, if a timer at or before a sensor never causes a vote.
A single frame behind such a dispatcher first stayed without an error if its step could never run, because the sender recorded the
kinds of its turns for all recipients together. It now [records them for each recipient type](reclaimed-pair-excuses-input.md).

**Test.** `test_unrelated_turns_do_not_change_what_is_input` and `test_input_for_a_stopped_cell_fails_the_launch`
in `python/tests/test_finishing_sources.py`.
