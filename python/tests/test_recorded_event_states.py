"""A hook's recorded read of an event-sourced value loads without its events."""

import os
import subprocess
import sys
from pathlib import Path

SCRIPT = """
import os
import numpy as np
import seqmail
from seqmail import Address

app = seqmail.App("recorded-events")
applied_events = []
seqmail.declare_cache("applied_events")

def add_number(weights, number):
    applied_events.append(number)
    # Stands for another CPU.
    weights += number + os.path.exists(os.environ["CPU_MARKER"])

@app.actor(1)
class Cell:
    def __init__(self, key):
        self.weights = seqmail.EventSourced(np.zeros(20_000), add_number)

    def handle_request(self, context, reply_to, number):
        self.weights.apply(number)
        context.reply(reply_to, None)

@app.on_start
def train(run):
    def has_events():
        applied_events.clear()
        run.live_client.read(Address(Cell, 0))
        return bool(applied_events)

    count = 0
    while not run.record(has_events):
        run.request(Address(Cell, 0), 1)
        count += 1
    assert run.read(Address(Cell, 0)).weights.value[0] == count
    run.request(Address(Cell, 1), 1)

@app.finish_when
def is_finished(run):
    return True

app.main()
"""


def test_continuation_with_another_cpu_repeats_a_read(tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT)
    environment = os.environ | {"CPU_MARKER": str(marker := tmp_path / ".other-cpu")}
    for flags in ["--run-dir=first"], ["--run-dir=second", "--from=first"]:
        command = [sys.executable, "model.py", "launch", *flags]
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=300
        )
        assert result.returncode == 0, result.stderr
        marker.touch()
