"""A sensor whose messages come from several of input, timers and steps."""

import time

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing-relays")
SHORT_FRAME_COUNT, VOTE_DELAY = 3, 5
FRAME_COUNT = SHORT_FRAME_COUNT + 1 if "single" in OPTIONS else 12
# Sensor 0 gets the frames, and sensor 1 the short input. This one never votes.
UNUSED_SENSOR_KEY = 7


@app.actor(group=1)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "start":
            context.set_timer(0, 0.05)
            if "first-tick" in OPTIONS:
                context.send(Address(Sensor, 0), "frame")
            elif "log" in OPTIONS:
                context.send(Address(Dispatcher, 9), "log")
        elif message == "action":
            context.set_timer(1, 0.02)
        elif message != "log":
            context.send(Address(Sensor, 0), message)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        recipient = Address(Dispatcher if context.key else Sensor, 0)
        context.send(recipient, "gain" if "timer-gain" in OPTIONS else "frame")
        if timer.id == 0:
            context.set_timer(0, 0.05)


@app.actor(group=2)
class Sensor:
    def __init__(self, key: int) -> None:
        self.has_gain = False

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            context.send_empty_vote(Cell, [0])
        elif message == "gain":
            self.has_gain = True
        elif message == "sleep":
            time.sleep(1)


@app.actor(group=3, voter_groups=[2, 3])
class Cell:
    """Cell 0 takes the sensors' votes, and votes for cell 1."""

    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            return context.send(Address(Sensor, 0), message)
        if context.key == 0:
            sensor_keys = [0, 1] if "short" in OPTIONS else [0]
            context.set_voters({Sensor: sensor_keys, Cell: [1] * ("ring" in OPTIONS)})
        else:
            context.set_voters({Cell: [0]})
        if "delay" in OPTIONS and context.key == 0:
            context.set_vote_delay(Cell, 50 if "routers" in OPTIONS else VOTE_DELAY)
        elif "delay" in OPTIONS:
            context.set_step_rate(10)
        if "cell-clock" in OPTIONS and context.key == 1:
            context.set_timer(0, 0.05)
        self.send_votes(context)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        self.send_votes(context)
        if context.key == 0:
            if "loop" in OPTIONS:
                context.send(Address(Sensor, 0), "frame")
        elif "step-gain" in OPTIONS:
            context.send(Address(Sensor, UNUSED_SENSOR_KEY), "gain")
        elif "routers" in OPTIONS:
            context.send(Address(Dispatcher, 2), "gain")
        elif "step-timer" in OPTIONS:
            context.set_timer(0, 0.02)
        elif "relay-timer" in OPTIONS:
            context.send(Address(Dispatcher, 0), "action")

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send(Address(Sensor, 0), "frame")
        if "cell-clock" in OPTIONS:
            context.set_timer(0, 0.05)

    def send_votes(self, context: Context) -> None:
        if context.key == 0 or "ring" in OPTIONS:
            context.send_empty_vote(Cell, [1 - context.key])


@app.on_start
def supply_input(run: Run) -> None:
    for key in range(2):
        run.send(Address(Cell, key), "start")
    if "configured" in OPTIONS:
        run.send(Address(Dispatcher, 0), "gain")
    if "clock" in OPTIONS or "timer-gain" in OPTIONS:
        run.send(Address(Dispatcher, int("configured" in OPTIONS)), "start")
    for _ in range(SHORT_FRAME_COUNT * ("short" in OPTIONS)):
        run.send(Address(Sensor, 1), "frame")
    for index in range(FRAME_COUNT):
        if "direct" in OPTIONS and index < FRAME_COUNT - 1:
            run.send(Address(Sensor, 0), "frame")
            time.sleep(0.05)
        elif "step-gain" in OPTIONS or "loop" in OPTIONS:
            run.send(Address(Cell, int("step-gain" in OPTIONS)), "frame")
        elif "timer-gain" in OPTIONS:
            run.send(Address(Dispatcher, 0), "frame")
        elif "routers" in OPTIONS:
            if index == FRAME_COUNT - 1:
                # The last frame and a later gain arrive during one turn, so they share the next.
                run.send(Address(Sensor, 0), "sleep")
                time.sleep(0.3)
            run.send(Address(Dispatcher, index % 2), "frame")
            time.sleep(0.1)


@declare_finish(app, Cell)
def is_finished(run: Run) -> bool:
    # The finish holds timers, and could start before this one has first fired.
    if "timer-gain" in OPTIONS and not getattr(run.client.read(Address(Sensor, 0)), "has_gain", 0):
        return False
    return getattr(run.client.read(Address(Cell, 1)), "count", 0) >= SHORT_FRAME_COUNT


if __name__ == "__main__":
    app.main()
