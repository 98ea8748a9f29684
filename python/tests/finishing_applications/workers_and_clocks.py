"""Workers that exchange messages, or a ring of cells that each have a clock."""

import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing")
MODE = OPTIONS[0]
INPUT_COUNT, CELL_COUNT = 200, 8
CELL_MODES = ["endless-steps", "endless-clocks", "input-votes", "surplus-votes"]


@app.actor(group=1)
class Worker:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, hop_count: int) -> None:
        time.sleep(0.002)
        self.count += 1
        if MODE == "endless-timers" and hop_count:
            context.set_timer(0, 0.001)
        elif hop_count or MODE == "endless-messages":
            context.send(Address(Worker, context.key ^ 1), 0)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send(Address(Worker, 1), 0)
        context.set_timer(0, 0.003, paced=True)


@app.actor(group=2, voter_groups=[2, 3])
class Cell:
    """Votes for the next cell of a ring, so one can be several steps ahead of another."""

    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        clocks = [] if MODE == "endless-steps" else [context.key]
        context.set_voters({Cell: [(context.key - 1) % CELL_COUNT], Clock: clocks})
        context.send_empty_vote(Cell, [(context.key + 1) % CELL_COUNT])

    def handle_step(self, context: Context, votes: Batch) -> None:
        time.sleep(0.005 if context.key == 0 else 0)
        self.count += 1
        if MODE != "surplus-votes" or self.count < 5:
            context.send_empty_vote(Cell, [(context.key + 1) % CELL_COUNT])


@app.actor(group=3)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        if MODE == "endless-clocks":
            return context.set_timer(0, 0, paced=True)
        for _ in range(INPUT_COUNT):
            context.send_empty_vote(Cell, [context.key])

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send_empty_vote(Cell, [context.key])
        context.set_timer(0, 0.005 + 0.001 * context.key, paced=True)


@app.on_start
def supply_input(run: Run) -> None:
    if MODE not in CELL_MODES:
        for _ in range(INPUT_COUNT if MODE == "messages" else 1):
            run.send(Address(Worker, 0), 1)
        return
    for key in range(CELL_COUNT):
        run.send(Address(Cell, key), None)
        if MODE != "endless-steps":
            run.send(Address(Clock, key), None)


@declare_finish(app, Cell)
def is_finished(run: Run) -> bool:
    if MODE == "messages":
        return True
    actor = run.client.read(Address(Cell if MODE in CELL_MODES else Worker, 1))
    return bool(actor and actor.count >= 3)


@app.on_finish
def write_count(run: Run) -> None:
    worker = run.client.read(Address(Worker, 1))
    Path("count").write_text(str(worker and worker.count))


if __name__ == "__main__":
    app.main()
