"""Cells whose gain `on_continue` changes, for `test_forks.py`."""

import dataclasses
import json
import os
import signal
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run

app = seqmail.App("forks")
CELL_KEYS, FIRST_FRAME_COUNT = range(8), 10
OUTPUT_STEP = 30


@dataclasses.dataclass
class Parameters:
    step_count: int
    padding_bytes: int


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: bytes) -> None:
        # After a restore, the cells need some time to pause the sensor again.
        time.sleep(0.003 * bool(frame) if sender.is_client else 0.05)
        context.send_vote(Cell, CELL_KEYS, frame)


@app.actor(2)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: int | bytes | None) -> None:
        if isinstance(message, bytes):
            context.send(Address(Sensor, 0), message)
        elif message is not None:
            time.sleep(0.3)
            context.send(Address(Cell, context.key), message)

    def handle_request(self, context: Context, reply_to: seqmail.ReplyTo, message: None) -> None:
        context.reply(reply_to, None)


@app.actor(3, voter_groups=[1])
class Cell:
    def __init__(self, key: int) -> None:
        self.count, self.change_steps = 0, list[int]()

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        context.set_voters({Sensor: [0]})
        context.set_step_rate(10 if gain == 1 else 200)
        self.change_steps.append(self.count)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        if self.count == OUTPUT_STEP and context.key == 0:
            context.emit(Run.INPUT_NAME, None)


def has_option(name: str) -> bool:
    """Only hooks call it, so that the options are no part of the code's version."""
    return name in Path("options").read_text().split()


def has_run_steps(run: Run, step_count: int) -> bool:
    return all(cell and cell.count >= step_count for cell in run.client.read_many(Cell, CELL_KEYS))


def send_frames(run: Run, count: int, is_paced: bool = False) -> None:
    for index in range(count):
        time.sleep(0.05 * is_paced)
        is_relayed = is_paced and has_option("relayed")
        recipient = Address(Dispatcher, index) if is_relayed else Address(Sensor, 0)
        run.send(recipient, bytes(run.parse_parameters(Parameters).padding_bytes))


def interrupt_once(signal_number: int, process_id: int) -> None:
    """Signals the process in the first driver that gets here, which does not return."""
    if not (marker := Path("interrupted")).exists():
        marker.touch()
        os.kill(process_id, signal_number)
        signal.pause()


@app.on_start
def supply_input(run: Run) -> None:
    for key in CELL_KEYS:
        run.send(Address(Cell, key), 1)
    step_count = run.parse_parameters(Parameters).step_count
    first_count = FIRST_FRAME_COUNT if has_option("incomplete") else step_count
    send_frames(run, first_count)
    run.request(Address(Dispatcher, 0), None)
    run.wait_until(lambda: has_run_steps(run, 2))
    if has_option("base"):
        if has_option("deferred"):
            run.send(Address(Dispatcher, 1), None)
            run.wait_until(lambda: True)
        os.kill(os.getppid(), signal.SIGTERM)
        signal.pause()
    send_frames(run, step_count - first_count)
    if has_option("deferred"):
        # The frames are deferred until this accepted message is repeated.
        run.send(Address(Dispatcher, 1), None)
        if has_option("killed"):
            time.sleep(1)
            interrupt_once(signal.SIGKILL, os.getpid())
    if has_option("receive"):
        run.receive()


@app.on_continue
def change_gain(run: Run) -> None:
    for key in CELL_KEYS:
        if key == len(CELL_KEYS) // 2 and any(map(has_option, ["killed", "terminated", "slow"])):
            # Steps that were not held would pass meanwhile.
            time.sleep(0.5)
            if has_option("killed"):
                interrupt_once(signal.SIGKILL, os.getpid())
            elif has_option("terminated"):
                interrupt_once(signal.SIGTERM, os.getppid())
        run.send(Address(Dispatcher if key % 2 else Cell, key), 2)
    step_count = run.parse_previous_parameters(Parameters).step_count
    if has_option("release"):
        run.release_steps()
    elif has_option("wait"):
        run.wait_until(lambda: has_run_steps(run, step_count))
    elif has_option("request"):
        run.request(Address(Dispatcher, 0), None)
    send_frames(run, run.parse_parameters(Parameters).step_count - step_count, has_option("paced"))


@app.finish_when
def is_finished(run: Run) -> bool:
    return has_run_steps(run, run.parse_parameters(Parameters).step_count)


@app.on_finish
def write_change_steps(run: Run) -> None:
    steps = [cell.change_steps[1:] for cell in run.client.read_many(Cell, CELL_KEYS) if cell]
    (run.results_directory / "steps.json").write_text(json.dumps(steps))


if __name__ == "__main__":
    app.main()
