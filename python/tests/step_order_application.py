"""A cell with a scheduled gain, and a readout that it starts late, for `test_step_order.py`."""

import dataclasses
import json
import os
import signal
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Start

app = seqmail.App("step-order")
READOUT_FIRST_STEP, EPOCH_STEP_COUNT = 7, 10


@dataclasses.dataclass
class Parameters:
    gain: int = 1
    # `on_fork` does not send it.
    first_vote: int = 0
    # The messages of the epochs from this one on have a gain that the hook has read at its start.
    first_cached_epoch: int = 3
    is_last_gain_relayed: bool = False


@app.actor(1)
class Cell:
    def __init__(self, key: int) -> None:
        self.gain, self.gains = 0, list[int]()

    def handle_start(self, context: Context, start: Start) -> int:
        return int(start.parameters)

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        self.gain = gain

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.gains.append(self.gain)
        context.send_vote(Cell, [0], 0)
        if context.step == READOUT_FIRST_STEP:
            context.send(Address(Factory, 0), None)
        if context.step >= READOUT_FIRST_STEP:
            context.send_vote(Readout, [0], 0, step=context.step)


@app.actor(2)
class Factory:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        # The cell reaches the next snapshot meanwhile.
        time.sleep(2)
        context.send(Address(Readout, 0), None)


@app.actor(3, voter_groups=[1])
class Readout:
    def __init__(self, key: int) -> None:
        self.steps = list[int]()

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.skip_to_step(READOUT_FIRST_STEP)
        context.set_voters({Cell: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.steps.append(context.step)


@app.actor(4)
class Relay:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        context.send(Address(Cell, 0), gain)


def terminate_if_requested() -> bool:
    if Path("terminate").exists():
        Path("terminate").unlink()
        os.kill(os.getppid(), signal.SIGTERM)
        signal.pause()
    return True


def send_scaled_gain(run: Run, address: Address, factor: int) -> None:
    run.send_with_parameters(address, Parameters, lambda it: it.gain * factor)


@app.on_start
def supply_input(run: Run) -> None:
    parameters = run.parse_parameters(Parameters)
    run.pause_steps()
    run.start_model(Cell, [(0, 0)], parameters.first_vote)
    for epoch in (1, 2):
        address = Address(Relay if epoch == 2 and parameters.is_last_gain_relayed else Cell, 0)
        if epoch >= parameters.first_cached_epoch:
            run.send(address, parameters.gain * epoch)
        else:
            send_scaled_gain(run, address, epoch)
        if epoch == 2:
            run.wait_until(terminate_if_requested)
        run.run_to_step(epoch * EPOCH_STEP_COUNT)


@app.on_continue
def continue_run(run: Run) -> None:
    """Its presence gives `on_start` the first run's parameters."""


@app.on_fork("gain")
def send_gain(run: Run) -> None:
    send_scaled_gain(run, Address(Cell, 0), 1)


@app.finish_when(stop_steps=True)
def is_finished(run: Run) -> bool:
    return True


@app.on_finish
def write_gains(run: Run) -> None:
    gains = run.client.read(Address(Cell, 0)).gains
    (run.results_directory / "gains.json").write_text(json.dumps(gains))


if __name__ == "__main__":
    app.main()
