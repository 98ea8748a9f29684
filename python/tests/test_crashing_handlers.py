"""A handler that ends its node's process fails the launch by name, and the run resumes."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

# Each actor has a timer too, whose turns commit between the attempts at the fatal message.
SCRIPT = """
import ctypes, functools, json, os, pathlib, resource, signal, time
import seqmail

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
app = seqmail.App("script")

def block_until_fixed():
    time.sleep(3)
    pathlib.Path(f"pid-{{os.getpid()}}").touch()
    while pathlib.Path("bug").exists():
        time.sleep(0.05)

@app.actor(1)
class Cell:
    def __init__(self, key):
        self.values = []

    def handle(self, context, sender, value):
        if value == 0:
            context.set_timer(0, 0)
        if value == 40 and {condition} and pathlib.Path("bug").exists():
            {statement}
        self.values.append(value)

    def handle_timer(self, context, timer):
        context.set_timer(0, 0.05)

@app.on_start
def supply_input(run):
    for value in range(50):
        for key in range(24):
            run.send(seqmail.Address(Cell, key), value)

@app.finish_when
def is_finished(run):
    return all(cell and 49 in cell.values for cell in run.client.read_many(Cell, range(24)))

@app.on_finish
def write_results(run):
    values = [cell.values for cell in run.client.read_many(Cell, range(24))]
    (run.results_directory / "values.json").write_text(json.dumps(values))

app.main()
"""


@pytest.mark.parametrize(
    ("condition", "statement", "expected"),
    [
        ("context.key == 17", "ctypes.string_at(0)", "Cell/17 is suspended: its handler crashed"),
        (
            "context.key == 17",
            "os.kill(os.getpid(), signal.SIGKILL)",
            "Cell/17 is suspended: nodes ended",
        ),
        ("True", "os.abort()", "SIGABRT"),
        (
            "context.key == 17",
            "next(functools.reduce(lambda inner, _: map(abs, inner), range(500_000), [1]))",
            "Cell/17 is suspended: its handler crashed",
        ),
    ],
    ids=["segfault", "kill", "abort_in_every_actor", "stack_overflow"],
)
def test_launch_names_the_actor_and_resumes_after_a_fix(
    tmp_path: Path, condition: str, statement: str, expected: str
) -> None:
    (tmp_path / "model.py").write_text(SCRIPT.format(condition=condition, statement=statement))
    (tmp_path / "config.toml").write_text("[launch]\nsuspension_timeout = '2s'")
    (tmp_path / "bug").touch()
    command = [sys.executable, "model.py", "launch", "--run-dir", "run", "--config", "config.toml"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 1, result.stderr
    message = result.stderr.rpartition("launch 1 failed")[2]
    assert expected in message and "resumes the run from" in message, result.stderr

    (tmp_path / "bug").unlink()
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    values = json.loads((tmp_path / "run/results/values.json").read_text())
    assert values == [list(range(50))] * 24


def test_launch_outlasts_outside_kills_during_one_long_turn(tmp_path: Path) -> None:
    script = SCRIPT.format(condition="context.key == 17", statement="block_until_fixed()")
    (tmp_path / "model.py").write_text(script)
    (tmp_path / "config.toml").write_text("[launch]\nsuspension_timeout = '0.1s'")
    (tmp_path / "bug").touch()
    command = [sys.executable, "model.py", "launch", "--run-dir", "run", "--config", "config.toml"]
    log_path = tmp_path / "log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=tmp_path, stderr=log) as launcher:
        try:
            for _ in range(8):
                # After a move, the discarded turn and its repetition both report their processes.
                while not (path := next(tmp_path.glob("pid-*"), None)):
                    assert launcher.poll() is None, log_path.read_text()
                    time.sleep(0.05)
                path.unlink()
                os.kill(int(path.name.removeprefix("pid-")), signal.SIGKILL)
            (tmp_path / "bug").unlink()
            assert launcher.wait(300) == 0, log_path.read_text()
        finally:
            launcher.kill()
