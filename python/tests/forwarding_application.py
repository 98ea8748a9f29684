"""A dispatcher that is still forwarding a parameter at a checkpoint, for `test_held_senders.py`."""

import os
import signal
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("forwarding")


@app.actor(1)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.wake_when_room(0, Address(Relay, 0))

    def handle_timer(self, context: Context, timer: Timer) -> None:
        time.sleep(0.5)
        if Path("has-room").exists():
            context.send(Address(Relay, 0), "gain")
        else:
            context.wake_when_room(0, Address(Relay, 0))


@app.actor(3)
class Relay:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        context.send(Address(Cell, 0), message)


@app.actor(4)
class Sensor:
    """With a voter that has no steps, any retry to `Relay` might lead to votes."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


@app.actor(2, voter_groups=[2, 4])
class Cell:
    def __init__(self, key: int) -> None:
        self.step_count, self.gain_steps = 0, list[int]()

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "gain":
            self.gain_steps.append(self.step_count)
        else:
            context.set_voters({Cell: [0]})
            context.send_vote(Cell, [0], 1)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.step_count += 1
        context.send_vote(Cell, [0], 1)


@app.on_start
def start_model(run: Run) -> None:
    run.send(Address(Dispatcher, 0), None)
    run.send(Address(Cell, 0), "start")
    run.wait_until(lambda: getattr(run.client.read(Address(Cell, 0)), "step_count", 0) >= 50)
    if not Path("has-room").exists():
        stop_launch()


@app.on_continue
def wait_for_gain(run: Run) -> None:
    mode = Path("mode").read_text()
    if mode == "pause":
        run.pause_steps()
        run.release_steps()
    elif mode == "run_to_step":
        run.run_to_step(run.read(Address(Cell, 0)).step_count + 20)
    run.wait_until(lambda: getattr(run.client.read(Address(Cell, 0)), "gain_steps", None))
    stop_launch()


def stop_launch() -> None:
    os.kill(os.getppid(), signal.SIGTERM)
    signal.pause()


if __name__ == "__main__":
    app.main()
