"""An input hook that interprets `operations.json`, and injects the faults in `faults.json`.

Each value that the hook sees goes into its later input. Random values differ by multiples of
`MODULUS`, so the remainders are the same in every run.
"""

import dataclasses
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import seqmail
from seqmail import Address, Context, ReplyTo, Run, Timer

# The name of a method of `Interpreter`, and a cell's key
Operation = tuple[str, int]

MODULUS = 10_007
CELL_COUNT = 5
FAULTS_PATH = Path("faults.json")
app = seqmail.App("replay", seed=1)


@dataclasses.dataclass
class Parameters:
    gain: int = 1


class SensorError(Exception):
    def __init__(self, name: str, last_value: int) -> None:
        super().__init__(f"{name} has failed")
        self.last_value = last_value


def compute_digest(values: list[int]) -> int:
    return sum(value * (index + 1) for index, value in enumerate(values)) % (MODULUS << 32)


@app.actor(group=1)
class Cell:
    def __init__(self, key: int) -> None:
        self.values: list[int] = []
        self.handled_count, self.is_busy = 0, False

    def handle(self, context: Context, sender: Address, message: tuple[object, int]) -> None:
        kind, value = message
        self.values.append(value)
        self.handled_count += 1
        if kind == "job":
            self.is_busy = True
            context.set_timer(0, 0.05)
        elif kind == "emit":
            context.emit("launch-input", compute_digest(self.values))

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.values.append(1)
        self.is_busy = False

    def handle_request(self, context: Context, reply_to: ReplyTo, value: int | None) -> None:
        if value is not None:
            self.values.append(value)
        context.reply(reply_to, 0 if value is None else compute_digest(self.values))


class Interpreter:
    def __init__(self, run: Run, driver_number: int) -> None:
        self.run, self.driver_number = run, driver_number
        self.values = [run.parse_parameters(Parameters).gain]
        self.sent_counts, self.pool_count = [0] * CELL_COUNT, 0

    def send(self, key: int, kind: str = "value") -> None:
        self.run.send(Address(Cell, key), (kind, compute_digest(self.values)))
        self.sent_counts[key] += 1

    def send_objects(self, key: int) -> None:
        objects = [{"a": 0.5}, {1, 2}, None, True, b"a", np.arange(3), Parameters()]
        self.run.send(Address(Cell, key), (objects, 0))
        self.sent_counts[key] += 1

    def broadcast(self, key: int) -> None:
        """Each driver visits the cells in another order."""
        for other_key in random.Random(self.driver_number).sample(range(CELL_COUNT), CELL_COUNT):
            self.send(other_key)

    def request(self, key: int) -> None:
        self.values.append(self.run.request(Address(Cell, key), compute_digest(self.values)))

    def query(self, key: int) -> None:
        self.values.append(self.run.request(Address(Cell, key), None))

    def receive(self, key: int) -> None:
        self.send(key, "emit")
        self.values.append(self.run.receive().value)

    def run_job(self, key: int) -> None:
        """Without the wait, the cell's next message would precede the end of its job."""
        self.send(key, "job")
        self.wait_for_cell(key)

    def run_threads(self, key: int) -> None:
        """One thread for each cell, which waits, reads, records and requests at its own pace."""
        self.pool_count += 1

        def run_cell(own_key: int) -> int:
            generator, value = random.Random(self.driver_number * CELL_COUNT + own_key), own_key
            for step in range(3):
                time.sleep(generator.random() / 20)
                if (own_key, step) == (key, 2):
                    inject_due_fault("thread")
                call_key = self.pool_count, own_key, step
                self.send(own_key, "job")
                self.wait_for_cell(own_key, (*call_key, "wait"))
                cell = self.run.read(Address(Cell, own_key), key=(*call_key, "read"))
                value += compute_digest(cell.values)
                value += self.run.record(lambda: self.read_sensor(own_key), key=call_key)
                value = self.run.request(Address(Cell, own_key), value)
            return value

        with ThreadPoolExecutor(CELL_COUNT - 2) as pool:
            self.values += list(pool.map(run_cell, range(CELL_COUNT)))

    def read(self, key: int) -> None:
        self.send(key, "job")
        # A progress report, which only some drivers make.
        if self.driver_number % 2 == 0:
            self.run.live_client.read(Address(Cell, key))
        self.wait_for_cell(key)
        cell = self.run.read(Address(Cell, key))
        self.values.append(compute_digest(cell.values if cell else []))

    def record(self, key: int) -> None:
        self.values.append(self.run.record(lambda: self.read_sensor(key)))

    def retry_record(self, key: int) -> None:
        """Only the first driver's sensor fails."""
        try:
            value = self.run.record(lambda: self.read_sensor(key, self.driver_number == 0))
        except SensorError:
            value = self.run.record(lambda: self.read_sensor(key))
        self.values.append(value)

    def catch_exception(self, key: int) -> None:
        try:
            self.run.record(lambda: self.read_sensor(key, should_fail=True))
        except SensorError as error:
            self.values.append(error.last_value)

    def read_sensor(self, key: int, should_fail: bool = False) -> int:
        value = len(self.values) * 10 + key + random.SystemRandom().randrange(1 << 30) * MODULUS
        if should_fail:
            raise SensorError("sensor", value)
        return value

    def wait_for_cell(self, key: int, call_key: tuple[int | str, ...] | None = None) -> None:
        def is_idle() -> bool:
            cell = self.run.client.read(Address(Cell, key))
            return bool(cell and cell.handled_count >= self.sent_counts[key] and not cell.is_busy)

        self.run.wait_until(is_idle, key=call_key)


def read_faults() -> list[Any]:
    """Returns each driver's fault: a position, a delay in seconds and a kind. `None` once used."""
    return list(json.loads(FAULTS_PATH.read_text())) if FAULTS_PATH.exists() else []


def inject_due_fault(position: int | str) -> None:
    """`position` is the index of the operation that has ended, or `"thread"`."""
    faults = read_faults()
    number = faults.count(None)
    if number == len(faults) or faults[number][0] != position:
        return
    (_, delay, kind), faults[number] = faults[number], None
    FAULTS_PATH.write_text(json.dumps(faults))
    time.sleep(delay)
    if kind == "kill-driver":
        os.kill(os.getpid(), signal.SIGKILL)
    os.kill(os.getppid(), signal.SIGTERM if kind == "interrupt" else signal.SIGKILL)
    signal.pause()


@app.on_start
def supply_input(run: Run) -> None:
    interpreter = Interpreter(run, read_faults().count(None))
    for index, (name, key) in enumerate(json.loads(Path("operations.json").read_text())):
        getattr(interpreter, name)(key)
        inject_due_fault(index)
    (run.results_directory / "values.json").write_text(json.dumps(interpreter.values))


@app.finish_when
def is_finished(run: Run) -> bool:
    is_held = Path(f"hold-{run.results_directory.parents[1].name}").exists()
    if is_held:
        Path("held").touch()
    cells = run.client.read_many(Cell, range(CELL_COUNT))
    return not is_held and not any(cell and cell.is_busy for cell in cells)


@app.on_finish
def write_result(run: Run) -> None:
    lists = [cell.values if cell else [] for cell in run.client.read_many(Cell, range(CELL_COUNT))]
    lists.append(json.loads((run.results_directory / "values.json").read_text()))
    (run.results_directory / "result.json").write_text(json.dumps(lists))


if __name__ == "__main__":
    app.main()
