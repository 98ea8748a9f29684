> Superseded by [finish](finish.md).

# What the finish cannot distinguish

Model testers found these cases. In each, two programs give the finish the same evidence and need different results.

## A countdown in a `wake_when_room` timer

```python
def handle_timer(self, context, timer):  # A client's message has set `self.count` and the timer.
    context.send(SENSOR, "frame")
    self.count -= 1
    if self.count or IS_ENDLESS:
        context.wake_when_room(1, SENSOR)
```

With `IS_ENDLESS` this is an endless producer, which the finish must stop with status 0. Without it, the finish should wait for all
frames. Until `count` reaches 0, both have equal states, timers, messages and counters, and `count` can have any size. So no bounded
wait serves both, and an error would fail the endless producer. Only `finish_when` can tell them apart.
`test_input_that_waits_for_room_in_a_state_is_handled[copies-600]` stays an expected failure.

## A heartbeat at or before a relay

```python
def handle_timer(self, context, timer):
    context.send(LOGGER, "alive")
    self.count += 1
    if IS_CLOCK and self.count % 100 == 0:
        context.send_empty_vote(Cell, [0])
    context.set_timer(0, 0.2)
```

If a queued vote waits for this actor, the finish runs the timer for `launch.client_timeout`. Without `IS_CLOCK` that wait is useless.
Omitting it for a timer that has only sent elsewhere would, with `IS_CLOCK`, make the last step depend on timing. So the wait stays.

## A single frame behind a dispatcher whose timer or steps send to the sensor's type

The frame's vote equals the last tick of a clock that a client's message has configured, or the last answer of a loop. One such vote
must be allowed to stay, so the launch exits with 0 although the frame's step cannot run. Two or more frames fail it.
`test_frames_for_steps_that_cannot_run_fail_the_launch[timer-gain single]` is an expected failure.

## Frames that a step actor forwards with the sends of its steps

Reading the code suggested this case, and `python/tests/test_finishing_forwarders.py` confirms it with two expected failures. In each,
the launch exits with 0 and 10 of 20 frames unhandled.

| Mode | With input left over | A correct closed loop with the same records |
|-|-|-|
| `step` | A cell holds 20 frames in its state, and each of its 10 steps forwards two to a sensor. | The message to the cell configures it, and a relay answers each step with two votes. |
| `shared-turn` | One turn of the sensor handles 10 gains from steps and a forwarded clip, and votes 20 times. | The relay answers each step with two votes, and the forwarded message only configures it. |

Each pair has the same turns, and the same counts of messages and votes. Answers to steps that the recipient has run too may stay, so
the loops must succeed. The first pair differs only in what its messages mean. Recording each message's own votes would separate the
second, but not from a relay that holds its answers until that message. It would also make every batching relay fail the finish, which
now depends on how its messages share turns. So neither is changed, and `finish_when` must wait for the last input.

## A feedback relay that has not voted since format version 2

That version does not record what has caused a vote. Two queued answers of a relay to a cell's actions look like two frames of a
sensor to which that cell sends gains. If their steps cannot run, the launch fails with an error, as it did under that version's
release. One more vote of the relay after the upgrade ends the doubt.
`test_lead_of_a_closed_loop_may_stay_after_an_upgrade` is an expected failure.
