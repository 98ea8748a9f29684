"""A streamed model whose hook changes a gain at two steps, for `test_step_control.py`."""

import dataclasses
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("step-control")
KEYS, MODULUS, REDUCTION_DELAY = range(6), 2**61 - 1, 2
FIRST_PAUSE_STEP, SECOND_PAUSE_STEP = 20, 60
LAST_FRAME_COUNT = 20


@dataclasses.dataclass
class Parameters:
    step_count: int = 80
    gain: int = 3
    padding_bytes: int = 0
    mistake: str = ""


def mix_inputs(value: int, gain: int, inputs: list[int]) -> int:
    return (value * 31 + gain * sum(inputs) + 1) % MODULUS


def list_neighbors(key: int) -> list[int]:
    return [(key - 1) % len(KEYS), (key + 1) % len(KEYS)]


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.frame_count = 0

    def handle(self, context: Context, sender: Address, frame: tuple[int, bytes]) -> None:
        context.send_vote(Cell, KEYS, frame)
        self.frame_count += 1


@app.actor(2)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        context.send(Address(Cell, context.key), gain)


@app.actor(3, vote_formats={Sensor: None})
class Cell:
    def __init__(self, key: int) -> None:
        self.value, self.gain, self.step_count = key, 0, 0

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        if not self.gain:
            context.set_timer(0, 0, paced=True)
        self.gain = gain

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.set_voters({Cell: list_neighbors(context.key), Sensor: [0]}, reductions=[TOTAL])
        context.send_vote(Cell, list_neighbors(context.key), self.value)

    def handle_step(self, context: Context, votes: Batch) -> None:
        frame, total = context.get_votes(Sensor).values[0][0], context.get_result(TOTAL) or 0
        self.value = mix_inputs(self.value, self.gain, [*votes.values, frame, total])
        self.step_count += 1
        context.contribute(TOTAL, self.value)
        context.send_vote(Cell, list_neighbors(context.key), self.value)
        if context.key == 0:
            context.emit(Run.RESULTS_NAME, {"step": context.step, "digits": self.value % 1000})


TOTAL = app.add_reduction(4, Cell, combine=int.__add__)


def inject_fault(point: str) -> None:
    """Performs the next action in the file `faults/POINT`. Only hooks read those files."""
    path = Path("faults", point)
    if not path.exists() or not (actions := path.read_text().split()):
        return
    path.write_text(" ".join(actions[1:]))
    if actions[0] == "terminate":
        os.kill(os.getppid(), signal.SIGTERM)
    else:
        children = Path(f"/proc/{os.getppid()}/task").glob("*/children")
        ids = [int(word) for child in children for word in child.read_text().split()]
        node_ids = [id for id in ids if id != os.getpid()]
        for process_id in {"driver": [], "node": node_ids[:1], "all": node_ids}[actions[0]]:
            os.kill(process_id, signal.SIGKILL)
        if actions[0] == "node":
            return
        os.kill(os.getpid(), signal.SIGKILL)
    signal.pause()


def send_gain(run: Run, gain: int | None, point: str) -> None:
    """Without `gain`, it sends the parameter."""
    for key in KEYS:
        if key == len(KEYS) // 2:
            run.wait_until(lambda: True)
            inject_fault(point)
        address = Address(Dispatcher if key % 2 else Cell, key)
        run.send_with_parameters(address, Parameters, lambda it: gain or it.gain)


def send_frames(run: Run, start: int, end: int) -> None:
    for step in range(start, end):
        run.send(Address(Sensor, 0), (step, bytes(run.parse_parameters(Parameters).padding_bytes)))


def send_frames_until_blocked(run: Run, step: int) -> None:
    """Sends each once the sensor has handled the last, so that the hook itself never waits."""
    command = [sys.executable, __file__, "inspect", "Sensor/0", "--cluster=run/cluster.toml"]
    send_time = time.monotonic()
    while True:
        time.sleep(0.05)
        if run.live_client.read(Address(Sensor, 0)).frame_count == step:
            send_frames(run, step, step + 1)
            step, send_time = step + 1, time.monotonic()
        # A full outbox is a shorter wait, which ends after `timeouts.park_delay`.
        elif time.monotonic() > send_time + 4 and b"for room" in subprocess.check_output(command):
            return


@app.on_start
def supply_input(run: Run) -> None:
    if Path("delay-input").exists():
        time.sleep(1)
    parameters = run.parse_parameters(Parameters)
    run.pause_steps()
    run.start_reduction(TOTAL, KEYS, delay=REDUCTION_DELAY)
    if parameters.mistake != "input for missing cells":
        send_gain(run, None, "start")
    run.set_step_limit(FIRST_PAUSE_STEP)
    if parameters.mistake != "missing input":
        # How much of a burst the queues take depends on timing, so this input has no end.
        is_endless = parameters.mistake in ("input beyond limit", "input for missing cells")
        send_frames(run, 0, sys.maxsize if is_endless else 40)
    run.run_to_step(FIRST_PAUSE_STEP)
    # No message follows these reads until the last one.
    values = [run.read(Address(Cell, 0)).value]
    for _ in range(2):
        run.advance_steps()
        values.append(run.read(Address(Cell, 0)).value)
    inject_fault("advanced")
    send_gain(run, 1 + sum(values) % 1000, "paused")
    run.release_steps()
    inject_fault("released")
    send_frames(run, 40, SECOND_PAUSE_STEP)
    run.run_to_step(FIRST_PAUSE_STEP if parameters.mistake == "passed" else SECOND_PAUSE_STEP)
    send_gain(run, 7, "second")
    if parameters.mistake == "input in pause":
        send_frames_until_blocked(run, SECOND_PAUSE_STEP)
    if parameters.mistake != "no release":
        run.release_steps()
    send_frames(run, SECOND_PAUSE_STEP, parameters.step_count - LAST_FRAME_COUNT)
    while Path("hold-last-frames").exists():
        time.sleep(0.05)
    send_frames(run, parameters.step_count - LAST_FRAME_COUNT, parameters.step_count)


@app.on_fork("gain")
def send_changes(run: Run) -> None:
    gain = run.parse_parameters(Parameters).gain
    if gain != run.parse_previous_parameters(Parameters).gain:
        send_gain(run, gain, "fork")


@app.finish_when
def is_finished(run: Run) -> bool:
    return not Path("hold").exists()


@app.on_finish
def write_values(run: Run) -> None:
    values = [cell.value for cell in run.client.read_many(Cell, KEYS) if cell]
    (run.results_directory / "values.json").write_text(json.dumps(values))


if __name__ == "__main__":
    app.main()
