"""One of two sensors sends a frame too many. `fixtures/surplus-frame-2.tar.gz` is a run of it."""

import time

import seqmail
from seqmail import Address, Batch, Context, Run

app = seqmail.App("finishing-upgrade")
STEP_COUNT = 30


@app.actor(group=1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: int) -> None:
        context.send_vote(Cell, [0], frame)


@app.actor(group=2, voter_groups=[1])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Sensor: [0, 1]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        time.sleep(0.1)


@app.on_start
def supply_input(run: Run) -> None:
    run.send(Address(Cell, 0), None)
    for key in range(2):
        for frame in range(STEP_COUNT + key):
            run.send(Address(Sensor, key), frame)


@app.finish_when
def is_finished(run: Run) -> bool:
    cell = run.client.read(Address(Cell, 0))
    return bool(cell and cell.count >= STEP_COUNT)


if __name__ == "__main__":
    app.main()
