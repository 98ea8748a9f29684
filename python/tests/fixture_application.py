"""The application of the archives in `fixtures/`, which name this module and its classes.

`python fixture_application.py` has the subcommands of any application.
"""

import contextlib
import dataclasses
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from seqmail import Address, App, Array, Batch, Context, ReplyTo, Timer

# Set by the generator, so that the gate is suspended with its messages and its timer.
CLOSED_VARIABLE = "FIXTURE_IS_GATE_CLOSED"
CELL_KEYS = range(4)
TIMEOUT = 60.0

app = App("python fixture", seed=7)


@dataclasses.dataclass
class Label:
    text: str
    owner: Address


@app.actor(1)
class Model:
    def __init__(self, key: int) -> None:
        self.weights = (np.arange(4096, dtype=np.float32) % 7).reshape(64, 64)
        self.column = self.weights[::-1, 3]
        self.fortran = np.asfortranarray(np.arange(6, dtype=">i2").reshape(2, 3))
        self.fortran.flags.writeable = False
        self.records = np.array([(1, 0.5)], dtype=[("id", "u1"), ("score", "f8")])
        self.masked = np.ma.MaskedArray([1, 2, 3], [False, True, False])
        self.blob = b"seqmail" * 1000
        self.label = Label("model", Address(Model, key))
        self.draws: list[int] = []

    def handle(self, context: Context, sender: Address, message: tuple[str, Any]) -> None:
        match message:
            case "set", (row, weight):
                self.column[row] = weight
            case "draw", None:
                self.draws.append(int(context.random.integers(1 << 62)))
            case "emit", output:
                context.emit("sink", output)
            case "vote", None:
                context.send_empty_vote(Cell, CELL_KEYS)
            case "vote", vote:
                context.send_vote(Cell, CELL_KEYS, vote)


@app.actor(2)
class Gate:
    def __init__(self, key: int) -> None:
        self.events: list[Any] = []

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        if message == "set timer":
            context.set_timer_at(5, 1.0)
        else:
            self._add_event(message)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: Any) -> None:
        self._add_event(message)
        context.reply(reply_to, self.events)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self._add_event((timer.id, timer.due))

    def _add_event(self, event: Any) -> None:
        if CLOSED_VARIABLE in os.environ:
            raise RuntimeError("the gate is closed")
        self.events.append(event)


@app.actor(3, message=bytes, vote=Array(np.float32, 2), voter_groups=[1], placement="graph")
class Cell:
    def __init__(self, key: int) -> None:
        self.steps: list[tuple[int, Any]] = []

    def handle(self, context: Context, sender: Address, message: bytes) -> None:
        context.set_voters({Model: list(message)})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.steps.append((context.step, votes.values.tolist()))


def run_command(*arguments: str | Path, script: str = __file__) -> None:
    subprocess.run([sys.executable, script, *arguments], check=True, timeout=TIMEOUT)


@contextlib.contextmanager
def reserve_addresses(host: str) -> Iterator[list[str]]:
    """A socket that does not listen keeps its port for a node, which also sets SO_REUSEADDR."""
    with socket.socket() as first, socket.socket() as second, socket.socket() as third:
        for reservation in first, second, third:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((host, 0))
        yield [f"{host}:{reservation.getsockname()[1]}" for reservation in (first, second, third)]


@contextlib.contextmanager
def run_nodes(
    directory: Path,
    cluster_file: Path,
    addresses: Sequence[str],
    environment: dict[str, str] | None = None,
    script: str = __file__,
) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Each node exits when its standard input is closed."""
    with contextlib.ExitStack() as stack:
        processes = []
        for index, address in enumerate(addresses):
            command = [sys.executable, script, "node", f"--cluster={cluster_file}"]
            command += [f"--data-dir={directory}/node-{index}", f"--address={address}"]
            command += [f"--machine=machine-{index}", "--limit=journal_segment_bytes=64KiB"]
            # The generator's environment, and perhaps its copy of this file, count as other code.
            if (code_path := directory / f"node-{index}/code.json").exists():
                code_id = json.loads(code_path.read_text())["versions"][-1]["id"]
                command.append(f"--upgrade-from={code_id}")
            process = subprocess.Popen(
                [*command, "--exit-with-stdin"], stdin=subprocess.PIPE, env=environment
            )
            processes.append(stack.enter_context(process))
        yield processes


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {TIMEOUT} s")
        time.sleep(0.02)


if __name__ == "__main__":
    app.main()
