"""The finish of a run whose votes were sent under format version 2."""

import subprocess
import time
from pathlib import Path

import pytest

import seqmail
from finishing_support import run_launch
from seqmail import Address, Batch, Context, Run

app = seqmail.App("finishing-upgrade")
STEP_COUNT = 30


@app.actor(group=1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: int) -> None:
        context.send_vote(Cell, [0], frame)


@app.actor(group=2, voter_groups=[1])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Sensor: [0, 1]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        time.sleep(0.1)


@app.on_start
def supply_input(run: Run) -> None:
    run.send(Address(Cell, 0), None)
    for key in range(2):
        for frame in range(STEP_COUNT + key):
            run.send(Address(Sensor, key), frame)


@app.finish_when
def is_finished(run: Run) -> bool:
    cell = run.client.read(Address(Cell, 0))
    return bool(cell and cell.count >= STEP_COUNT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 2 has no causes of votes")
def test_surplus_frame_fails_the_launch_after_an_upgrade(tmp_path: Path) -> None:
    # The run directory of a launch of this file under format version 2.
    archive = Path(__file__).parent / "fixtures/surplus-frame-2.tar.gz"
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=tmp_path, check=True)
    arguments = ["--from=old", "--upgrade-from=aa6067e2521064d9"]
    status, log = run_launch(__file__, tmp_path, "", "launch.client_timeout = 5", *arguments)
    if status != 0 and "unhandled" not in log:
        pytest.fail(log)
    assert status == 1, log


if __name__ == "__main__":
    app.main()
