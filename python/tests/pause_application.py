"""A ring whose hooks run the calls in `program.json`, for the tests of interrupted pauses.

The timers and the sensor run at the host's speed, and do not affect the cells' values. A *mark* is
a message on which an actor notes its counter, so that a test can tell whether that has changed.
"""

import contextlib
import dataclasses
import json
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import seqmail
from seqmail import Address, Batch, Context, ReplyTo, Run, Timer

app = seqmail.App("pauses")
KEYS, MODULUS, FRAME_BYTES = range(3), 2**61 - 1, 4000
Call = list[Any]
# In the driver. Its parent changes once a fault has killed the launcher.
LAUNCHER_ID = os.getppid()


@dataclasses.dataclass
class Parameters:
    gain: int = 1
    # "none", or how the sensor gets its turns: "paced", "retrying" or "chained".
    sensor: str = "none"
    has_operator: bool = False


def mix_inputs(value: int, gain: int, inputs: list[int]) -> int:
    return (value * 31 + gain * sum(inputs) + 1) % MODULUS


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.mode, self.counter, self.marks = "", 0, list[tuple[int, int]]()

    def handle(self, context: Context, sender: Address, message: str | int | None) -> None:
        if isinstance(message, int):
            self.marks.append((message, self.counter))
            return
        elif message is None:
            self.send_frame(context)
        else:
            self.mode = message
        self.schedule_frame(context)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: None) -> None:
        context.reply(reply_to, self.counter)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        with contextlib.suppress(seqmail.BackloggedError):
            self.send_frame(context)
        self.schedule_frame(context)

    def send_frame(self, context: Context) -> None:
        context.send_vote(Cell, [0], (self.counter, bytes(FRAME_BYTES)))
        self.counter += 1

    def schedule_frame(self, context: Context) -> None:
        if self.mode == "paced":
            context.set_timer(0, 0.005, paced=True)
        elif self.mode == "retrying":
            context.wake_when_room(0, Address(Cell, 0))
        else:
            context.send(context.address, None)


@app.actor(2)
class Dispatcher:
    """Forwards a gain from `wake_when_room` timers, which a pause must not hold."""

    def __init__(self, key: int) -> None:
        self.gain = 0

    def handle(self, context: Context, sender: Address, gain: int) -> None:
        self.gain = gain
        for key in KEYS:
            context.wake_when_room(key, Address(Cell, key))

    def handle_timer(self, context: Context, timer: Timer) -> None:
        with contextlib.suppress(seqmail.BackloggedError):
            if not Path("stall-dispatcher").exists():
                context.send(Address(Cell, timer.id), ("gain", self.gain))
                return
        time.sleep(0.01)
        context.wake_when_room(timer.id, Address(Cell, timer.id))


@app.actor(3, vote_formats={Sensor: None})
class Cell:
    def __init__(self, key: int) -> None:
        self.value, self.gain, self.step_count = key, 1, 0
        self.counter, self.marks = 0, list[tuple[int, int]]()

    def handle(self, context: Context, sender: Address, message: tuple[str, int]) -> None:
        kind, value = message
        if kind == "gain":
            self.gain = value
        elif kind == "mark":
            self.marks.append((self.step_count, self.counter))
        else:
            context.set_voters({Cell: [(context.key - 1) % len(KEYS)], Sensor: range(value)})
            context.set_timer(0, 0.01)
            self.send_value(context)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: None) -> None:
        context.reply(reply_to, self.step_count)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.counter += 1
        context.set_timer(0, 0.01)

    def handle_step(self, context: Context, votes: Batch) -> None:
        frames = [frame for frame, _ in context.get_votes(Sensor).values]
        self.value = mix_inputs(self.value, self.gain, [*votes.values, *frames])
        self.step_count += 1
        self.send_value(context)

    def send_value(self, context: Context) -> None:
        context.send_vote(Cell, [(context.key + 1) % len(KEYS)], self.value)


def inject_fault(point: str) -> None:
    """Performs the action in the file `faults/POINT` once: its name, and a delay in seconds."""
    path = Path("faults", point)
    if not path.exists():
        return
    action, delay = path.read_text().split()
    path.unlink()
    if float(delay):
        # It interrupts a later call.
        threading.Timer(float(delay), send_signals, [action]).start()
        return
    send_signals(action)
    if action != "node":
        signal.pause()


def send_signals(action: str) -> None:
    paths = Path(f"/proc/{LAUNCHER_ID}/task").glob("*/children")
    ids = [int(word) for path in paths for word in path.read_text().split()]
    # Another fault may end this process at any time.
    with Path("process-ids").open("a") as file:
        file.write("".join(f"{id}\n" for id in ids))
    node_ids = [id for id in ids if id != os.getpid()]
    if action == "terminate":
        os.kill(LAUNCHER_ID, signal.SIGTERM)
    for process_id in {
        "terminate": [],
        "node": random.sample(node_ids, min(1, len(node_ids))),
        "driver": [os.getpid()],
        "launcher": [LAUNCHER_ID, *node_ids, os.getpid()],
    }[action]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)


class Operator:
    """A second client, whose limits must not change the result."""

    def __init__(self) -> None:
        self.is_stopped, self.thread = threading.Event(), threading.Thread(target=self.run_calls)
        self.thread.daemon = True

    def run_calls(self) -> None:
        with seqmail.Client(
            Path("run-name").read_text() + "/cluster.toml", app, timeout=3
        ) as client:
            calls: list[Callable[[], object]] = [client.pause_steps, client.advance_steps]
            calls.append(lambda: client.set_step_limit(1))
            while not self.is_stopped.wait(0.2):
                for call in random.choices(calls, k=2):
                    with contextlib.suppress(seqmail.SeqmailError):
                        call()
                while not self.try_release(client):
                    pass

    def try_release(self, client: seqmail.Client) -> bool:
        with contextlib.suppress(seqmail.SeqmailError):
            client.release_steps()
            return True
        return False

    def stop(self) -> None:
        self.is_stopped.set()
        if self.thread.is_alive():
            self.thread.join()


operator = Operator()
seqmail.declare_external("operator")


def read_counters(run: Run) -> list[int]:
    actors = [run.read(Address(Cell, 0)), run.read(Address(Sensor, 0))]
    return [actor.counter for actor in actors if actor]


def send_gain(run: Run, gain: int, route: str) -> None:
    def send_to_cell(key: int) -> None:
        run.send(Address(Cell, key), ("gain", gain))

    if route == "dispatcher":
        run.send(Address(Dispatcher, 0), gain)
        return
    for key in KEYS:
        if route == "threads":
            thread = threading.Thread(target=send_to_cell, args=[key])
            thread.start()
            thread.join()
        else:
            send_to_cell(key)


def send_marks(run: Run, label: int) -> None:
    run.send(Address(Cell, 0), ("mark", 0))
    if run.parse_parameters(Parameters).sensor in ("paced", "retrying"):
        run.send(Address(Sensor, 0), label)


def start_waiter(run: Run, step_count: int) -> threading.Thread:
    def has_steps() -> bool:
        cells = run.client.read_many(Cell, KEYS)
        return all(cell and cell.step_count >= step_count for cell in cells)

    thread = threading.Thread(target=lambda: run.wait_until(has_steps, key=step_count), daemon=True)
    thread.start()
    return thread


def run_calls(run: Run, hook_name: str) -> None:
    parameters, counters, threads = run.parse_parameters(Parameters), list[int](), []
    if parameters.has_operator and operator.thread.ident is None:
        operator.thread.start()
    calls = json.loads(Path("program.json").read_text())[hook_name]
    for index, call in enumerate(calls):
        inject_fault(f"{hook_name}-{index}")
        match call:
            case ["gain", gain, route]:
                send_gain(run, gain or parameters.gain, route)
            case ["mark", label]:
                send_marks(run, label)
            case ["read"]:
                counters = read_counters(run)
            case ["compare"]:
                assert read_counters(run) == counters, "an actor has run within the pause"
            case ["sleep", seconds]:
                time.sleep(seconds)
            case ["flush"]:
                run.wait_until(lambda: True)
            case ["wait_for_mark"]:
                run.send(Address(Sensor, 0), 0)
                run.wait_until(lambda: getattr(run.client.read(Address(Sensor, 0)), "marks", []))
            case ["request", name]:
                run.request(Address(globals()[name], 0), None)
            case ["request_in_thread", name]:
                ThreadPoolExecutor().submit(run.request, Address(globals()[name], 0), None).result()
            case ["start_waiter", step_count]:
                threads.append(start_waiter(run, step_count))
            case ["join"]:
                threads.pop().join()
            case [name, *arguments]:
                getattr(run, name)(*arguments)
    inject_fault(f"{hook_name}-{len(calls)}")


@app.on_start
def start_model(run: Run) -> None:
    sensor = run.parse_parameters(Parameters).sensor
    run.pause_steps()
    for key in KEYS:
        run.send(Address(Cell, key), ("start", int(key == 0 and sensor != "none")))
    if sensor != "none":
        # Its frames would wait for room, which the messages of a pause must not.
        run.set_step_limit(0)
        run.send(Address(Sensor, 0), sensor)
    run_calls(run, "start")


@app.on_fork("gain")
def start_fork(run: Run) -> None:
    run_calls(run, "fork")


@app.on_continue
def continue_run(run: Run) -> None:
    run_calls(run, "continue")


@app.finish_when(stop_steps=True)
def is_finished(run: Run) -> bool:
    operator.stop()
    # A sensor that waits for room lets no run finish.
    if run.parse_parameters(Parameters).sensor in ("retrying", "chained"):
        (run.results_directory / "ended").touch()
        send_signals("terminate")
        signal.pause()
    return True


if __name__ == "__main__":
    app.main()
