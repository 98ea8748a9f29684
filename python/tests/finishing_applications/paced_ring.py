"""A ring of cells with a step rate, and optional clocks, oscillators, joiners and readouts."""

import time

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing-steps")
FRAME_COUNT = 400 if "flood" in OPTIONS else 250 if "long" in OPTIONS else 12
CELL_KEYS = range(20 if "fan-out" in OPTIONS else 3)
JOINER_KEY, READOUT_KEYS = 99, range(3)
RETRY_SECONDS = 0.02


@app.actor(group=1)
class Encoder:
    """Passes on the input, or with `ticker` the ticks of a timer."""

    def __init__(self, key: int) -> None:
        self.count = 0
        self.queue: list[str] = []

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "start":
            context.set_timer(0, 0)
        elif message == "frame" and "retry" in OPTIONS:
            self.count += 50 if "copies" in OPTIONS else 1
            self.queue = [message] * self.count if "queue" in OPTIONS else []
            context.wake_when_room(1, Address(Relay, 0))
        elif message == "frame":
            context.send(Address(Relay, 0), message)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if "retry" in OPTIONS:
            time.sleep(RETRY_SECONDS)
            context.send(Address(Relay, 0), "frame")
            self.count -= 1
            del self.queue[:1]
            if self.count or "endless" in OPTIONS:
                context.wake_when_room(1, Address(Relay, 0))
            return
        context.send(Address(Relay, 1), "frame")
        context.set_timer(0, 0.1)


@app.actor(group=2)
class Relay:
    """Relay 0 is the sensor. Relay 1 is a clock, or the environment of a closed loop."""

    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "start":
            context.set_timer(0, 0, paced=True)
        elif message == "sleep":
            time.sleep(1)
        elif message == "frame":
            context.send_empty_vote(Cell, CELL_KEYS)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if "in-turn" in OPTIONS:
            step, key = divmod(self.count, len(CELL_KEYS))
            context.send_empty_vote(Cell, [key], step=step)
        else:
            context.send_empty_vote(Cell, CELL_KEYS)
        self.count += 1
        context.set_timer(0, 0.002 if "fast" in OPTIONS else 0.1, paced=True)


@app.actor(group=3)
class Oscillator:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        context.set_step_rate(10)
        context.set_voters({Oscillator: [0]})
        context.send_empty_vote(Oscillator, [0])

    def handle_step(self, context: Context, votes: Batch) -> None:
        assert context.step is not None
        context.send_empty_vote(Oscillator, [0])
        step, phase = divmod(context.step, 2 if "two-rates" in OPTIONS else 1)
        if phase == 0:
            context.send_empty_vote(Cell, CELL_KEYS, step=step)


@app.actor(group=4, voter_groups=[2, 3, 4])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "sleep":
            return time.sleep(2)
        if message == "join":
            context.skip_to_step(1_000_000)
            return context.set_voters({Cell: [0]})
        relays = [0] * ("input" in OPTIONS)
        relays += [1] * any(name in OPTIONS for name in ["clock", "ticker", "closed-loop"])
        oscillators = [0] * ("oscillator" in OPTIONS)
        neighbors = [(context.key - 1) % len(CELL_KEYS)]
        context.set_voters({Relay: relays, Oscillator: oscillators, Cell: neighbors})
        context.set_step_rate(100 if FRAME_COUNT > 12 or "retry" in OPTIONS else 25)
        for step in range(1 + ("lead" in OPTIONS)):
            self.send_votes(context, step)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        self.send_votes(context, self.count + ("lead" in OPTIONS))

    def send_votes(self, context: Context, step: int) -> None:
        if "finite" not in OPTIONS or step < FRAME_COUNT - 1:
            keys = [(context.key + 1) % len(CELL_KEYS)] + [JOINER_KEY] * ("joiner" in OPTIONS)
            context.send_empty_vote(Cell, keys, step=step if "explicit" in OPTIONS else None)
        if context.key == 0 and "readout" in OPTIONS:
            context.send_empty_vote(Readout, [0])
        if context.key == 0 and "closed-loop" in OPTIONS:
            context.send(Address(Relay, 1), "frame")
        if context.key == 0 and "commands" in OPTIONS:
            context.send(Address(Encoder, 0), "command")


@app.actor(group=5, voter_groups=[4, 5])
class Readout:
    """A chain of slow, recurrent layers, each of which is one vote ahead of the next."""

    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        key = context.key
        context.set_voters({Readout: [key - 1, key]} if key else {Cell: [0], Readout: [0]})
        context.send_empty_vote(Readout, READOUT_KEYS[key : key + 2])

    def handle_step(self, context: Context, votes: Batch) -> None:
        time.sleep(0.1)
        self.count += 1
        context.send_empty_vote(Readout, READOUT_KEYS[context.key : context.key + 2])


@app.on_start
def supply_input(run: Run) -> None:
    messages = {
        "joiner": [(Address(Cell, JOINER_KEY), name) for name in ["join", "sleep"]],
        "readout": [(Address(Readout, key), "start") for key in READOUT_KEYS],
        "clock": [(Address(Relay, 1), "start")],
        "ticker": [(Address(Encoder, 1), "start")],
        "oscillator": [(Address(Oscillator, 0), "start")],
        "fan-out": [(Address(Relay, 0), "sleep")],
        "input": [(Address(Encoder if "chain" in OPTIONS else Relay, 0), "frame")] * FRAME_COUNT,
    }
    for option in filter(OPTIONS.__contains__, messages):
        for address, message in messages[option]:
            run.send(address, message)
            if message == "join":
                run.wait_until(lambda: run.client.read(Address(Cell, JOINER_KEY)) is not None)
    for key in CELL_KEYS:
        run.send(Address(Cell, key), "start")


@declare_finish(app, Cell)
def is_finished(run: Run) -> bool:
    if "input" in OPTIONS:
        return True
    cell = run.client.read(Address(Cell, 0))
    return bool(cell and cell.count >= FRAME_COUNT - 1)


@app.on_finish
def write_counts(run: Run) -> None:
    # Steps that were running would have advanced by then.
    time.sleep(0.3 * ("slow-results" in OPTIONS))
    counts = [cell.count for cell in run.client.read_many(Cell, CELL_KEYS) if cell]
    (run.results_directory / "counts.json").write_text(str(counts))


if __name__ == "__main__":
    app.main()
