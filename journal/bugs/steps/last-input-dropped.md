# A launch succeeded without handling its last input

**Found by** a model tester of the area `steps`.

**Symptom.** A column had a sensor and a clock as voters. With 20 frames of input, the launch exited with 0 and exported 19.

**Cause.** The finish excused the last vote of every pair, and so held the clock one step before the one that the frame needed.

**Fix.** The finish decides by step numbers and by what caused each vote. A cut of counters now has each vote's header, and each
voter records whether its last vote came from a step, a timer, a client's message or another actor's. From these,
`checkpoint/backlog/graph.rs` computes which actors relay input, which can still step, and which can do so only finitely often.
Input must be taken, and the voters that it waits for may run.

Counting every vote of a relay as input would never end a closed loop, whose environment answers each step with the next vote.
No cut can tell that from a sensor chain that also gets motor commands. Such votes are therefore taken once: those that exist
when no ordinary message is queued.

The first version found the senders of a relay from its pairs. Those are reclaimed after 5 to 10 s, so the last frame of a
sensor chain stopped being input while the finish waited for it. Each actor therefore also records what has caused its sends.

Input that an actor keeps after a refusal was dropped in the same way, since its `wake_when_room` timer was held. Such timers now
run, but beyond `launch.client_timeout` only while their actors catch up, because an endless producer has one too.
Message counts do not show that for an actor with a fan-out, so a shrinking state counts too. An actor that only counts down in a
state of constant size cannot be distinguished from an endless producer.

**Cost.** A launch whose sensor votes for one step too many now fails. A cut of counters has up to 12 bytes more for each queued
message.

**Test.** `test_last_input_is_taken_although_another_voter_is_behind` and
`test_input_for_a_step_that_never_runs_fails_the_launch` in `python/tests/test_finishing_steps.py`.
