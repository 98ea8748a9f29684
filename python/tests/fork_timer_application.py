"""A model with a paced timer and no step actor, for `test_forks.py`."""

import os
import signal
import time
from pathlib import Path

import seqmail
from seqmail import Address, Context, Run

app = seqmail.App("fork-timer")


@app.actor(1)
class Clock:
    def __init__(self, key: int) -> None:
        self.tick_count, self.change_tick = 0, 0

    def handle(self, context: Context, sender: Address, should_start: bool) -> None:
        self.change_tick = self.tick_count
        if should_start:
            context.set_timer(0, 0.01, paced=True)

    def handle_timer(self, context: Context, timer: int) -> None:
        self.tick_count += 1
        context.set_timer(0, 0.01, paced=True)


@app.on_start
def start_clock(run: Run) -> None:
    run.send(Address(Clock, 0), True)
    run.wait_until(lambda: (run.client.read(Address(Clock, 0)) or Clock(0)).tick_count > 0)
    if not (marker := Path("interrupted")).exists():
        marker.touch()
        os.kill(os.getppid(), signal.SIGTERM)
        signal.pause()


@app.on_continue
def send_change(run: Run) -> None:
    # Timers that were not held would run meanwhile.
    time.sleep(0.5)
    run.send(Address(Clock, 0), False)


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


@app.on_finish
def write_change_tick(run: Run) -> None:
    clock = run.client.read(Address(Clock, 0))
    (run.results_directory / "tick.txt").write_text(str(clock and clock.change_tick))


if __name__ == "__main__":
    app.main()
