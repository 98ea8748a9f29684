"""A step actor that forwards input to a sensor in, or together with, the sends of its steps."""

import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run

# isort: split
from finishing_options import OPTIONS

app = seqmail.App("finishing-forwarders")
MODE = OPTIONS[0]
STIMULUS_COUNT, FRAME_COUNT = 10, 20


@app.actor(group=1)
class Sensor:
    """Sensor 0 gets the stimuli and votes for both cells. Sensor 1 gets the frames."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: int | str) -> None:
        if isinstance(message, int):
            for _ in range(message):
                context.send_empty_vote(Cell, [0] if context.key else [0, 1])
            return
        # The turn lasts until the hook removes this file.
        Path(message).touch()
        while Path(message).exists():
            time.sleep(0.01)


@app.actor(group=2, voter_groups=[1])
class Cell:
    """Cell 1 forwards the frames. Cell 0 takes both sensors' votes, so half of the frames stay."""

    def __init__(self, key: int) -> None:
        self.count, self.frame_count = 0, 0

    def handle(self, context: Context, sender: Address, message: int | str | None) -> None:
        if message is None:
            return context.set_voters({Sensor: [0] if context.key else [0, 1]})
        if isinstance(message, int):
            self.frame_count = message
        if MODE != "step":
            context.send(Address(Sensor, 1), message)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        if context.key == 1:
            frame_count = self.frame_count // STIMULUS_COUNT if MODE == "step" else 0
            context.send(Address(Sensor, 1), frame_count)


def wait_for_cell(run: Run, key: int, name: str, expected: int) -> None:
    run.wait_until(lambda: getattr(run.client.read(Address(Cell, key)), name, 0) == expected)


@app.on_start
def supply_input(run: Run) -> None:
    marker = Path("blocked").absolute()
    for key in range(2):
        run.send(Address(Cell, key), None)
    if MODE == "step":
        run.send(Address(Cell, 1), FRAME_COUNT)
        wait_for_cell(run, 1, "frame_count", FRAME_COUNT)
    elif MODE == "shared-turn":
        # The messages of the steps and the frames arrive during this turn, so they share the next.
        run.send(Address(Cell, 1), str(marker))
        run.wait_until(marker.exists)
    run.send(Address(Sensor, 0), STIMULUS_COUNT)
    wait_for_cell(run, 1, "count", STIMULUS_COUNT)
    if MODE != "step":
        run.send(Address(Cell, 1), FRAME_COUNT)
        wait_for_cell(run, 1, "frame_count", FRAME_COUNT)
    marker.unlink(missing_ok=True)


@app.finish_when
def is_finished(run: Run) -> bool:
    return getattr(run.client.read(Address(Cell, 0)), "count", 0) == STIMULUS_COUNT


if __name__ == "__main__":
    app.main()
