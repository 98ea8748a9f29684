"""A retrying sensor that feeds a cell through relays, for `test_held_senders.py`."""

import contextlib
import os
import signal
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("held-senders")
STEP_LIMIT = 10


@app.actor(1)
class Sensor:
    """Its frames reach the cell through two relays."""

    def __init__(self, key: int) -> None:
        self.frame_count, self.interval, self.marks = 0, 0.0, list[int]()

    def handle(self, context: Context, sender: Address, message: float | str) -> None:
        if message == "mark":
            self.marks.append(self.frame_count)
        elif message == "report":
            context.wake_when_room(1, Address(Controller, 0))
        else:
            self.interval = float(message)
            context.wake_when_room(0, Address(Relay, 1))

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if timer.id == 1:
            context.send(Address(Controller, 0), "report")
            return
        time.sleep(self.interval * (self.frame_count < 5 * STEP_LIMIT))
        with contextlib.suppress(seqmail.BackloggedError):
            context.send(Address(Relay, 1), bytes(100_000))
            self.frame_count += 1
        context.wake_when_room(0, Address(Relay, 1))


@app.actor(2)
class Relay:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: bytes | None) -> None:
        if message and context.key:
            context.send(Address(Encoder, 0), message)


@app.actor(3)
class Encoder:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: bytes | None) -> None:
        if message:
            context.send_vote(Cell, [0], message)


@app.actor(4, voter_groups=[3])
class Cell:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Encoder: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.step_count += 1


@app.actor(5)
class Controller:
    def __init__(self, key: int) -> None:
        self.report_count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "report":
            self.report_count += 1
        else:
            context.send(Address(Encoder, 0), None)


def wait_for_steps(run: Run, step_count: int) -> None:
    run.wait_until(
        lambda: getattr(run.client.read(Address(Cell, 0)), "step_count", 0) >= step_count
    )


@app.on_start
def start_model(run: Run) -> None:
    run.send(Address(Cell, 0), None)
    run.send(Address(Sensor, 0), 0.1)
    wait_for_steps(run, STEP_LIMIT)
    if Path("interrupt").exists():
        Path("interrupt").unlink()
        stop_launch()


@app.on_continue
def send_mark(run: Run) -> None:
    run.send(Address(Sensor, 0), "mark")
    wait_for_steps(run, 0)
    stop_launch()


def stop_launch() -> None:
    os.kill(os.getppid(), signal.SIGTERM)
    signal.pause()


if __name__ == "__main__":
    app.main()
