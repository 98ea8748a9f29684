"""Small graphs of cells with sensors, clocks and environments, which also do unrelated work."""

import time

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing-sources")
FRAME_COUNT = 2 if "short" in OPTIONS else 8
VOTE_DELAY = 10 if "delay" in OPTIONS else 1
# Pairs of a voter's key and a recipient's key.
GRAPHS = {"ring": [(0, 1), (1, 2), (2, 0)], "skip": [(0, 1), (1, 2), (2, 3), (0, 3)]}
EDGES = [edge for option in OPTIONS for edge in GRAPHS.get(option, [])]
CELL_KEYS = range(max((key for _, key in EDGES), default=int("loops" in OPTIONS)) + 1)
# For each cell that acts, the environment that answers. It votes for the cell with its own key.
ENVIRONMENT_KEYS = {CELL_KEYS[-1]: 0} if "feedback" in OPTIONS else {}
if "loops" in OPTIONS:
    ENVIRONMENT_KEYS = {key: key for key in CELL_KEYS}


@app.actor(group=1)
class Dispatcher:
    """Dispatcher 0 passes on frames and sends statistics. 1 sends ticks, and 3 actions."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            context.send(Address(Sensor, context.key), message)
            context.set_timer(0, 0.05)
        elif message == "action":
            context.send(Address(Environment, 0), message)
        elif "idle" in OPTIONS:
            time.sleep(0.06)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if context.key:
            context.send(Address(Sensor, 1), "frame")
        else:
            context.send(Address(Dispatcher, 2), "statistics")
        context.set_timer(0, 0.7 if context.key else 0.05)


@app.actor(group=2)
class Sensor:
    """Sensor 1 is a clock. With `idle` it stops, and sensor 0 has a timer that never votes."""

    def __init__(self, key: int) -> None:
        self.tick_count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        context.send_empty_vote(Cell, [CELL_KEYS[-context.key]])
        if message == "tick":
            context.set_timer(0, 3, paced=True)
        elif "idle" in OPTIONS:
            context.set_timer(0, 0.05)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if context.key:
            context.send_empty_vote(Cell, [CELL_KEYS[-context.key]])
            self.tick_count += 1
        else:
            context.send(Address(Dispatcher, 2), "statistics")
        if "idle" not in OPTIONS or self.tick_count < FRAME_COUNT:
            context.set_timer(0, 0.05, paced=True)


@app.actor(group=3)
class Environment:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        time.sleep(1 if message == "sleep" else 0.02)
        if message == "action":
            context.send_empty_vote(Cell, [context.key])


@app.actor(group=4, voter_groups=[2, 3, 4])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "report":
            return context.send(Address(Dispatcher, 2), "statistics")
        key = context.key
        if key and "loops" in OPTIONS:
            context.set_step_rate(20)
        sensors = [0] * (key == 0 and "loops" not in OPTIONS)
        sensors += [1] * (key == CELL_KEYS[-1] and ("clock" in OPTIONS or "ticker" in OPTIONS))
        context.set_voters(
            {
                Sensor: sensors,
                Environment: [key] * (key in ENVIRONMENT_KEYS.values()),
                Cell: [voter for voter, recipient in EDGES if recipient == key],
            }
        )
        for _ in range(VOTE_DELAY):
            self.send_votes(context)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        self.send_votes(context)
        if context.key in ENVIRONMENT_KEYS and "motor" in OPTIONS:
            context.send(Address(Dispatcher, 3), "action")
        elif context.key in ENVIRONMENT_KEYS:
            context.send(Address(Environment, ENVIRONMENT_KEYS[context.key]), "action")
        if "stopped" in OPTIONS and context.key == CELL_KEYS[-1]:
            context.set_voters({Cell: [99]})

    def send_votes(self, context: Context) -> None:
        context.send_empty_vote(Cell, [key for voter, key in EDGES if voter == context.key])


def count_steps(run: Run) -> int:
    cell = run.client.read(Address(Cell, 0))
    return cell.count if cell else 0


@app.on_start
def supply_input(run: Run) -> None:
    for key in CELL_KEYS:
        run.send(Address(Cell, key), "start")
        if key in ENVIRONMENT_KEYS.values():
            run.send(Address(Environment, key), "action")
    if "clock" in OPTIONS:
        run.send(Address(Sensor, 1), "tick")
    if "ticker" in OPTIONS:
        run.send(Address(Dispatcher, 1), "frame")
    for index in range(0 if "loops" in OPTIONS else FRAME_COUNT):
        if "query" in OPTIONS and index == FRAME_COUNT - 1:
            # The query and the last action arrive during one turn, so they share the next.
            run.wait_until(lambda: count_steps(run) == FRAME_COUNT - 1)
            for message in ["sleep", "query"]:
                time.sleep(0.3)
                run.send(Address(Environment, 0), message)
        run.send(Address(Dispatcher if "dispatcher" in OPTIONS else Sensor, 0), "frame")
    if "report" in OPTIONS:
        run.wait_until(lambda: count_steps(run) == FRAME_COUNT)
        run.send(Address(Cell, 0), "report")
    if "idle" in OPTIONS:
        clock = Address(Sensor, 1)
        run.wait_until(lambda: getattr(run.client.read(clock), "tick_count", 0) == FRAME_COUNT)
    time.sleep(0.5)


@declare_finish(app, Cell)
def is_finished(run: Run) -> bool:
    return "loops" not in OPTIONS or count_steps(run) >= 40


if __name__ == "__main__":
    app.main()
