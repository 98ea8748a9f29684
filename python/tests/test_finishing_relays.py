"""The finish of sensors whose messages come from several of input, timers and steps."""

import os
import subprocess
import time
from pathlib import Path

import pytest

import seqmail
from finishing_support import read_counts, run_launch
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("finishing-relays")
OPTIONS = os.environ.get("FINISHING_MODE", "").split()
SHORT_FRAME_COUNT, VOTE_DELAY = 3, 5
FRAME_COUNT = SHORT_FRAME_COUNT + 1 if "single" in OPTIONS else 12
# Sensor 0 gets the frames, and sensor 1 the short input. This one never votes.
UNUSED_SENSOR_KEY = 7


@app.actor(group=1)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "start":
            context.set_timer(0, 0.05)
            if "first-tick" in OPTIONS:
                context.send(Address(Sensor, 0), "frame")
            elif "log" in OPTIONS:
                context.send(Address(Dispatcher, 9), "log")
        elif message == "action":
            context.set_timer(1, 0.02)
        elif message != "log":
            context.send(Address(Sensor, 0), message)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        recipient = Address(Dispatcher if context.key else Sensor, 0)
        context.send(recipient, "gain" if "timer-gain" in OPTIONS else "frame")
        if timer.id == 0:
            context.set_timer(0, 0.05)


@app.actor(group=2)
class Sensor:
    def __init__(self, key: int) -> None:
        self.has_gain = False

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            context.send_empty_vote(Cell, [0])
        elif message == "gain":
            self.has_gain = True
        elif message == "sleep":
            time.sleep(1)


@app.actor(group=3, voter_groups=[2, 3])
class Cell:
    """Cell 0 takes the sensors' votes, and votes for cell 1."""

    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "frame":
            return context.send(Address(Sensor, 0), message)
        if context.key == 0:
            sensor_keys = [0, 1] if "short" in OPTIONS else [0]
            context.set_voters({Sensor: sensor_keys, Cell: [1] * ("ring" in OPTIONS)})
        else:
            context.set_voters({Cell: [0]})
        if "delay" in OPTIONS and context.key == 0:
            context.set_vote_delay(Cell, 50 if "routers" in OPTIONS else VOTE_DELAY)
        elif "delay" in OPTIONS:
            context.set_step_rate(10)
        if "cell-clock" in OPTIONS and context.key == 1:
            context.set_timer(0, 0.05)
        self.send_votes(context)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        self.send_votes(context)
        if context.key == 0:
            if "loop" in OPTIONS:
                context.send(Address(Sensor, 0), "frame")
        elif "step-gain" in OPTIONS:
            context.send(Address(Sensor, UNUSED_SENSOR_KEY), "gain")
        elif "routers" in OPTIONS:
            context.send(Address(Dispatcher, 2), "gain")
        elif "step-timer" in OPTIONS:
            context.set_timer(0, 0.02)
        elif "relay-timer" in OPTIONS:
            context.send(Address(Dispatcher, 0), "action")

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send(Address(Sensor, 0), "frame")
        if "cell-clock" in OPTIONS:
            context.set_timer(0, 0.05)

    def send_votes(self, context: Context) -> None:
        if context.key == 0 or "ring" in OPTIONS:
            context.send_empty_vote(Cell, [1 - context.key])


@app.on_start
def supply_input(run: Run) -> None:
    for key in range(2):
        run.send(Address(Cell, key), "start")
    if "configured" in OPTIONS:
        run.send(Address(Dispatcher, 0), "gain")
    if "clock" in OPTIONS or "timer-gain" in OPTIONS:
        run.send(Address(Dispatcher, int("configured" in OPTIONS)), "start")
    for _ in range(SHORT_FRAME_COUNT * ("short" in OPTIONS)):
        run.send(Address(Sensor, 1), "frame")
    for index in range(FRAME_COUNT):
        if "direct" in OPTIONS and index < FRAME_COUNT - 1:
            run.send(Address(Sensor, 0), "frame")
            time.sleep(0.05)
        elif "step-gain" in OPTIONS or "loop" in OPTIONS:
            run.send(Address(Cell, int("step-gain" in OPTIONS)), "frame")
        elif "timer-gain" in OPTIONS:
            run.send(Address(Dispatcher, 0), "frame")
        elif "routers" in OPTIONS:
            if index == FRAME_COUNT - 1:
                # The last frame and a later gain arrive during one turn, so they share the next.
                run.send(Address(Sensor, 0), "sleep")
                time.sleep(0.3)
            run.send(Address(Dispatcher, index % 2), "frame")
            time.sleep(0.1)


@app.finish_when
def is_finished(run: Run) -> bool:
    # The finish holds timers, and could start before this one has first fired.
    if "timer-gain" in OPTIONS and not getattr(run.client.read(Address(Sensor, 0)), "has_gain", 0):
        return False
    return getattr(run.client.read(Address(Cell, 1)), "count", 0) >= SHORT_FRAME_COUNT


@pytest.mark.parametrize(
    "options",
    [
        "clock configured",
        "clock first-tick",
        "clock log",
        "cell-clock",
        "step-timer",
        "relay-timer",
    ],
)
def test_ring_that_a_timer_drives_is_stopped(tmp_path: Path, options: str) -> None:
    # A finish that follows the endless model runs for this timeout, which exceeds `run_launch`'s.
    status, log = run_launch(__file__, tmp_path, f"ring {options}", "launch.client_timeout = 600")
    assert status == 0, log


@pytest.mark.parametrize("options", ["step-gain", "timer-gain"])
def test_last_layer_takes_every_frame(tmp_path: Path, options: str) -> None:
    status, log = run_launch(__file__, tmp_path, f"delay {options}", "launch.client_timeout = 30")
    assert status == 0, log
    assert sorted(read_counts(tmp_path, "Cell")) == [FRAME_COUNT, FRAME_COUNT + VOTE_DELAY]


@pytest.mark.parametrize(
    "options",
    [
        "step-gain",
        "step-gain direct",
        "routers delay",
        "timer-gain",
        pytest.param(
            "timer-gain single",
            marks=pytest.mark.xfail(strict=True, reason="the frame counts as a clock's tick"),
        ),
    ],
)
def test_frames_for_steps_that_cannot_run_fail_the_launch(tmp_path: Path, options: str) -> None:
    status, log = run_launch(__file__, tmp_path, f"short {options}", "launch.client_timeout = 5")
    assert status == 1, log
    assert "accepted messages are unhandled" in log


@pytest.mark.parametrize(
    "options",
    [
        "loop",
        pytest.param(
            "loop direct",
            marks=pytest.mark.xfail(strict=True, reason="a lead from two sources counts as input"),
        ),
    ],
)
def test_lead_of_a_closed_loop_may_stay(tmp_path: Path, options: str) -> None:
    status, log = run_launch(__file__, tmp_path, f"short {options}", "launch.client_timeout = 10")
    assert status == 0, log
    assert sorted(read_counts(tmp_path, "Cell")) == [SHORT_FRAME_COUNT, SHORT_FRAME_COUNT + 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 2 has no causes of votes")
def test_lead_of_a_closed_loop_may_stay_after_an_upgrade(tmp_path: Path) -> None:
    # The run directory of a launch with the options "short loop" under format version 2.
    archive = Path(__file__).parent / "fixtures/closed-loop-2.tar.gz"
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=tmp_path, check=True)
    arguments = ["--from=old", "--upgrade-from=c2f5a944cfd55b70"]
    status, log = run_launch(
        __file__, tmp_path, "short loop", "launch.client_timeout = 5", *arguments
    )
    if status != 0 and "accepted messages are unhandled" not in log:
        pytest.fail(log)
    assert status == 0, log


if __name__ == "__main__":
    app.main()
