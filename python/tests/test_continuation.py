"""`launch --from` continues a finished run, whose input is streamed through a relay."""

import dataclasses
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context, Run

app = seqmail.App("continuation")
CELL_COUNT = 4
SMALL_LIMITS = 'limits = {client_backlog_bytes = "256KiB", journal_segment_bytes = "1MiB"}'


@dataclasses.dataclass
class Parameters:
    step_count: int
    gain: int = 1


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.gain = 0

    def handle(self, context: Context, sender: Address, message: int | dict[str, int]) -> None:
        if isinstance(message, dict):
            self.gain = message["gain"]
        else:
            context.send_vote(Cell, range(CELL_COUNT), self.gain * message)


@app.actor(2, vote=seqmail.Array(np.int64, ()), voter_groups=[1])
class Cell:
    def __init__(self, key: int) -> None:
        self.total, self.step_count = 0, 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Sensor: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.total, self.step_count = self.total + int(votes.values[0]), context.step + 1
        context.emit(Run.RESULTS_NAME, {"total": self.total, "padding": "x" * 200})


def send_steps(run: Run, first_step: int) -> None:
    parameters = run.parse_parameters(Parameters)
    run.send(Address(Sensor, 0), {"gain": parameters.gain})
    for step in range(first_step, parameters.step_count):
        run.send(Address(Sensor, 0), step)


@app.on_start
def supply_input(run: Run) -> None:
    for key in range(CELL_COUNT):
        run.send(Address(Cell, key), None)
    send_steps(run, 0)


if os.environ.get("HAS_CONTINUATION_HOOK"):

    @app.on_continue
    def supply_further_input(run: Run) -> None:
        send_steps(run, run.parse_previous_parameters(Parameters).step_count)


@app.finish_when
def is_finished(run: Run) -> bool:
    step_count = run.parse_parameters(Parameters).step_count
    cells = run.client.read_many(Cell, range(CELL_COUNT))
    return all(cell and cell.step_count == step_count for cell in cells)


def launch_run(directory: Path, parameters: Parameters, *arguments: str) -> tuple[int, str]:
    config_path = directory.with_suffix(".toml")
    lines = [f"application.{name} = {value}" for name, value in vars(parameters).items()]
    config_path.write_text("\n".join([SMALL_LIMITS, *lines]))
    command = [sys.executable, __file__, "launch", f"--run-dir={directory}", *arguments]
    command.append(f"--config={config_path}")
    result = subprocess.run(command, cwd=directory.parent, capture_output=True, timeout=300)
    return result.returncode, result.stderr.decode()


def assert_totals(directory: Path, gains: list[int]) -> None:
    outputs = seqmail.read_table(directory / "results/export/outputs/launch-results.parquet")
    expected = np.cumsum(np.arange(len(gains)) * gains).tolist()
    assert outputs.groupby("sender_key")["total"].agg(list).tolist() == [expected] * CELL_COUNT


def test_longer_input_extends_a_finished_run(tmp_path: Path) -> None:
    status, log = launch_run(tmp_path / "first", Parameters(200))
    assert status == 0, log
    assert list(tmp_path.glob("first/outputs/*.outputs"))
    status, log = launch_run(tmp_path / "first", Parameters(300))
    assert status == 1 and f"`--from {tmp_path}/first`" in log
    status, log = launch_run(tmp_path / "longer", Parameters(300), "--from=first", "--local=4")
    assert status == 0, log
    assert_totals(tmp_path / "longer", [1] * 300)
    status, log = launch_run(tmp_path / "changed", Parameters(300, gain=2), "--from=first")
    assert status == 1 and "send changed parameters from on_continue" in log
    status, log = launch_run(tmp_path / "changed", Parameters(300), "--from=longer")
    assert status == 1 and "has not started from" in log
    status, log = launch_run(tmp_path / "other", Parameters(300), "--from=missing")
    assert status == 1 and "missing is not a run directory with a checkpoint" in log


def test_continuation_hook_changes_parameters_of_each_later_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HAS_CONTINUATION_HOOK", "1")
    for name, parameters, arguments, gains in [
        ("first", Parameters(100), [], [1] * 100),
        ("second", Parameters(200, 2), ["--from=first"], [1] * 100 + [2] * 100),
        ("third", Parameters(250, 5), ["--from=second"], [1] * 100 + [2] * 100 + [5] * 50),
        ("sibling", Parameters(200, 3), ["--from=first"], [1] * 100 + [3] * 100),
    ]:
        status, log = launch_run(tmp_path / name, parameters, *arguments)
        assert status == 0, log
        assert_totals(tmp_path / name, gains)


if __name__ == "__main__":
    app.main()
