"""A snapshot of a run whose input hook waits for room."""

import subprocess
import sys
from pathlib import Path

SCRIPT = """
import seqmail
from seqmail import Address

app = seqmail.App("frames")
KEYS, FRAME_COUNT = range(40), 16

@app.actor(1)
class Sensor:
    def __init__(self, key):
        pass

    def handle(self, context, sender, frame):
        context.send_vote(Cell, [context.key], frame)

@app.actor(2, voter_groups=[1])
class Cell:
    def __init__(self, key):
        self.step_count = 0

    def handle(self, context, sender, message):
        context.set_voters({Sensor: [context.key]})

    def handle_step(self, context, votes):
        self.step_count += 1

@app.on_start
def send_frames(run):
    for key in KEYS:
        run.send(Address(Cell, key), None)
    for key in [*KEYS] * FRAME_COUNT:
        run.send(Address(Sensor, key), bytes(1 << 20))

app.main()
"""


def test_snapshot_does_not_wait_for_a_hook_that_waits_for_room(tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT)
    flags = "--run-dir=run", "--stop-at-step=1", "--set=launch.client_timeout=15s"
    command = [sys.executable, "model.py", "launch", *flags]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    assert "the steps have waited" not in result.stderr
