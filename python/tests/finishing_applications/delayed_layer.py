"""Two layers with a vote delay, whose sensors may be step actors and may get other messages."""

import time

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing-causes")
FRAME_COUNT, SHORT_FRAME_COUNT, VOTE_DELAY = 12, 3, 5
# Cell 0 takes the sensors' votes, and votes for the slower cell 1. The other keys pass on input.
SENSOR_KEY, SECOND_SENSOR_KEY, GATEWAY_KEY = 10, 11, 12


def get_sensor_address(key: int) -> Address:
    return Address(Cell if "empty-voters" in OPTIONS or "pruned" in OPTIONS else Sensor, key)


@app.actor(group=1)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "start":
            context.set_timer(0, 0.1)
        else:
            context.send(get_sensor_address(SENSOR_KEY), message)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send(get_sensor_address(SECOND_SENSOR_KEY), "frame")
        context.set_timer(0, 0.1)


@app.actor(group=2)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            context.send_empty_vote(Cell, [0])
        elif message == "sleep":
            time.sleep(1)


@app.actor(group=3, voter_groups=[2, 3])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0
        self.is_pruned = False

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if context.key == GATEWAY_KEY:
            recipient = Address(Dispatcher, 0) if "dispatcher" in OPTIONS else None
            context.send(recipient or get_sensor_address(SENSOR_KEY), message)
        elif message == "frame":
            context.send_empty_vote(Cell, [0], step=self.count if "pruned" in OPTIONS else None)
            self.count += 1
        elif context.key == 0:
            keys = [SENSOR_KEY] + [SECOND_SENSOR_KEY] * ("short" in OPTIONS or "ticker" in OPTIONS)
            context.set_voters({Cell if get_sensor_address(0).has_type(Cell) else Sensor: keys})
            context.set_vote_delay(Cell, VOTE_DELAY)
            context.send_empty_vote(Cell, [1])
        elif context.key == 1:
            context.set_voters({Cell: [0]})
            context.set_step_rate(10)
        elif "pruned" in OPTIONS:
            context.set_voters({Cell: [context.key]})
            context.send_empty_vote(Cell, [context.key])
        else:
            context.set_voters({Cell: []})

    def handle_step(self, context: Context, votes: Batch) -> None:
        if context.key >= SENSOR_KEY:
            self.is_pruned = True
            return context.set_voters({})
        self.count += 1
        if context.key == 0:
            context.send_empty_vote(Cell, [1])
        else:
            is_forwarded = "forwarded-gain" in OPTIONS or "closed-loop" in OPTIONS
            key = SENSOR_KEY if "gain" in OPTIONS else 0
            recipient = Address(Dispatcher if is_forwarded else Sensor, key)
            context.send(recipient, "frame" if "closed-loop" in OPTIONS else "gain")


def count_steps(run: Run) -> int:
    return getattr(run.client.read(Address(Cell, 1)), "count", 0)


@app.on_start
def supply_input(run: Run) -> None:
    for key in [SENSOR_KEY, SECOND_SENSOR_KEY, 0, 1]:
        run.send(Address(Cell, key), "start")
    if "pruned" in OPTIONS:
        keys = [SENSOR_KEY, SECOND_SENSOR_KEY]
        run.wait_until(lambda: all(it and it.is_pruned for it in run.client.read_many(Cell, keys)))
    if "ticker" in OPTIONS:
        run.send(Address(Dispatcher, 1), "start")
    recipient = get_sensor_address(SENSOR_KEY)
    if "gateway" in OPTIONS or "dispatcher" in OPTIONS:
        recipient = Address(Cell, GATEWAY_KEY) if "gateway" in OPTIONS else Address(Dispatcher, 0)
    for index in range(FRAME_COUNT):
        if "shared-turn" in OPTIONS and index == FRAME_COUNT - 1:
            # The last frame and a gain arrive during one turn, so they share the next.
            run.wait_until(lambda: count_steps(run) > 0)
            run.send(recipient, "sleep")
            time.sleep(0.3)
        run.send(recipient, "frame")
    for _ in range(SHORT_FRAME_COUNT * ("short" in OPTIONS)):
        run.send(get_sensor_address(SECOND_SENSOR_KEY), "frame")


@declare_finish(app, Cell)
def is_finished(run: Run) -> bool:
    return count_steps(run) > VOTE_DELAY


if __name__ == "__main__":
    app.main()
