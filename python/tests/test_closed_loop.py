"""Input that depends on the model gives one result, however often its driver is replaced."""

import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import seqmail
from seqmail import Address, Client, Context, ReplyTo, Run

app = seqmail.App("closed-loop")
STEP_COUNT = 40
# The outputs to the hook do not fit, so some must be stored and acknowledged.
CONFIG = 'limits = {client_backlog_bytes = "32KiB", journal_segment_bytes = "1MiB"}\n'


def choose_action(observation: int) -> int:
    return (observation * 7 + 3) % 101


@app.actor(group=1)
class Agent:
    def __init__(self, key: int) -> None:
        self.observations: list[int] = []

    def handle(self, context: Context, sender: Address, observation: int) -> None:
        self.observations.append(observation)
        context.emit(Run.INPUT_NAME, (choose_action(observation), bytes(300)))

    def handle_request(self, context: Context, reply_to: ReplyTo, observation: int) -> None:
        self.observations.append(observation)
        context.reply(reply_to, (choose_action(observation), bytes(300)))


def read_observations(reader: Run | Client) -> list[int]:
    agent = reader.read(Address(Agent, 0))
    return agent.observations if agent else []


def get_action(run: Run, method: str, step: int, position: int) -> int:
    address = Address(Agent, 0)
    if method == "request":
        return int(run.request(address, position)[0])
    if method == "client.request":
        return int(run.client.request(address, position)[0])
    run.send(address, position)
    if method == "receive":
        return int(run.receive().value[0])
    if method == "nested":
        return run.record(lambda: get_action(run, "receive", step, position))
    run.wait_until(lambda: len(read_observations(run.client)) > step)
    return choose_action(read_observations(run.client if method == "client.read" else run)[-1])


@app.on_start
def run_environment(run: Run) -> None:
    method, position, total_noise = Path("method").read_text(), 1, 0
    for step in range(STEP_COUNT):
        if step == 12 and remove_marker("crash"):
            os.kill(os.getpid(), signal.SIGKILL)
        if step == 25 and remove_marker("interrupt"):
            os.kill(os.getppid(), signal.SIGTERM)
            signal.pause()
        position += get_action(run, method, step, position)
        if method == "record":
            noise = run.record(lambda: random.SystemRandom().randrange(1000) * 101)
            position, total_noise = position + noise, total_noise + noise
        elif method == "unrecorded":
            position += random.SystemRandom().randrange(10**9)
    (run.results_directory / "position").write_text(str(position - total_noise))


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


@app.on_finish
def write_observations(run: Run) -> None:
    (run.results_directory / "observations").write_text(json.dumps(read_observations(run.client)))


def remove_marker(name: str) -> bool:
    is_present = Path(name).exists()
    Path(name).unlink(missing_ok=True)
    return is_present


def run_launch(directory: Path, method: str, config: str = "") -> subprocess.CompletedProcess[str]:
    (directory / "method").write_text(method)
    (directory / "config.toml").write_text(CONFIG + config)
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)


@pytest.mark.parametrize("method", ["read", "request", "receive", "record"])
def test_result_is_unchanged_by_a_new_driver_and_a_checkpoint(tmp_path: Path, method: str) -> None:
    (tmp_path / "crash").touch()
    (tmp_path / "interrupt").touch()
    for expected_status in (75, 0):
        result = run_launch(tmp_path, method)
        assert result.returncode == expected_status, result.stderr
    positions = [1]
    for _ in range(STEP_COUNT):
        positions.append(positions[-1] + choose_action(positions[-1]))
    assert (tmp_path / "run/results/position").read_text() == str(positions[-1]) == "1910"
    observations = json.loads((tmp_path / "run/results/observations").read_text())
    assert [value % 101 for value in observations] == [value % 101 for value in positions[:-1]]


def test_changed_input_is_refused_whatever_the_configuration(tmp_path: Path) -> None:
    (tmp_path / "crash").touch()
    result = run_launch(tmp_path, "unrecorded", "launch.verify_input = false")
    assert result.returncode == 1, result.stderr
    assert "take any other varying value from run.record" in result.stderr


@pytest.mark.parametrize(
    ("method", "expected"),
    [
        ("client.read", "Use run.read"),
        ("client.request", "use run.request"),
        ("nested", "cannot be called inside run.record"),
    ],
)
def test_unrepeatable_call_fails_without_a_fault(
    tmp_path: Path, method: str, expected: str
) -> None:
    result = run_launch(tmp_path, method)
    assert result.returncode == 1, result.stderr
    assert expected in result.stderr


if __name__ == "__main__":
    app.main()
