"""The application of the archives `fixtures/steps-*.tar.gz`. It also runs under earlier releases.

Each vote's value is the step that it is meant for.
"""

import os
from pathlib import Path
from typing import Any

from seqmail import Address, App, Batch, Context, Run

# Set by the generator, so that the readout is suspended with its message.
FAILING_VARIABLE = "FIXTURE_IS_READOUT_FAILING"
# Makes the sensor a voter group of the readout.
VOTER_VARIABLE = "FIXTURE_HAS_READOUT_STEPS"
# Adds the hook that resumes the paused cells of an earlier run.
RESUMING_VARIABLE = "FIXTURE_IS_RESUMING"

app = App("step fixture")


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: tuple[str, int]) -> None:
        name, value = message
        if name == "send":
            context.send(Address(Readout, 0), value)
        elif name == "vote":
            context.send_vote(Cell, [0], value)
        elif name == "vote for selector":
            context.send_vote(Selector, [0], value)
        elif name == "vote for selector's step":
            context.send_vote(Selector, [0], value, step=value)
        else:
            context.send_vote(Cell, [0], value, step=value)


@app.actor(2, voter_groups=[1, 2])
class Cell:
    """Cells 0 and 1 vote for each other. With `is_rewired`, cell 0 adds the sensor in step 0."""

    def __init__(self, key: int) -> None:
        self.key, self.pause_step, self.is_rewired = key, 0, False
        self.steps: list[list[int]] = []

    def handle(self, context: Context, sender: Address, message: tuple[str, Any]) -> None:
        name, value = message
        if name == "skip":
            context.skip_to_step(len(self.steps))
            context.set_vote_delay(Cell, 1)
        else:
            self.pause_step, self.is_rewired = value
            context.set_voters({Cell: [1 - self.key]})
            context.send_vote(Cell, [1 - self.key], len(self.steps))

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.steps.append(list(votes.values))
        if self.is_rewired and (self.key, len(self.steps)) == (0, 1):
            context.set_voters({Cell: [1], Sensor: [0]})
        if len(self.steps) == self.pause_step:
            context.set_voters({})
        else:
            context.send_vote(Cell, [1 - self.key], len(self.steps))


@app.actor(4, voter_groups=[1])
class Selector:
    """Its voter is sensor 0 in step 0, sensor 1 in step 1, and then both."""

    def __init__(self, key: int) -> None:
        self.steps: list[int] = []

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "skip":
            context.skip_to_step(len(self.steps))
        else:
            context.set_voters({Sensor: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.steps.append(context.step)
        context.set_voters({Sensor: [1] if len(self.steps) == 1 else [0, 1]})


class ReadoutBase:
    def __init__(self, key: int) -> None:
        self.messages: list[int] = []

    def handle(self, context: Context, sender: Address, message: int) -> None:
        if FAILING_VARIABLE in os.environ:
            raise RuntimeError("the injected failure")
        self.messages.append(message)


if VOTER_VARIABLE in os.environ:

    @app.actor(3, voter_groups=[1])
    class Readout(ReadoutBase):
        def handle_step(self, context: Context, votes: Batch) -> None:
            pass

else:

    @app.actor(3)
    class Readout(ReadoutBase):  # type: ignore[no-redef]
        pass


@app.on_start
def start_cells(run: Run) -> None:
    for key in 0, 1:
        run.send(Address(Cell, key), ("start", (3, False)))


if RESUMING_VARIABLE in os.environ:

    @app.on_continue
    def resume_cells(run: Run) -> None:
        for key in 0, 1:
            run.send(Address(Cell, key), ("skip", None))
            run.send(Address(Cell, key), ("start", (8, False)))


@app.finish_when
def are_cells_paused(run: Run) -> bool:
    """While the file `hold` exists, it only creates the file `held`."""
    cells = run.client.read_many(Cell, [0, 1])
    is_paused = all(cell and len(cell.steps) == cell.pause_step for cell in cells)
    if is_paused and Path("hold").exists():
        Path("held").touch()
        return False
    return is_paused


if __name__ == "__main__":
    app.main()
