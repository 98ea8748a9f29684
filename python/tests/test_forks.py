"""The messages of `on_continue` precede the first step after the checkpoint, in every fork."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import seqmail
from fork_application import OUTPUT_STEP
from launch_support import Workspace

PROGRAM = Path(__file__).with_name("fork_application.py")
BASE_STEP_COUNT, CELL_COUNT = 40, 8
LIMITS = """[limits]
journal_segment_bytes = "1MiB"
actor_backlog_bytes = "16KiB"
shard_outbox_bytes = "256KiB"
"""


def run_program(directory: Path, options: str, *arguments: str) -> tuple[int, str]:
    (directory / "options").write_text(options)
    result = subprocess.run(
        [sys.executable, str(PROGRAM), *arguments],
        cwd=directory,
        capture_output=True,
        timeout=180,
    )
    return result.returncode, (result.stdout + result.stderr).decode()


def launch_run(
    directory: Path, options: str, source: Path | None, step_count: int = BASE_STEP_COUNT
) -> tuple[int, str]:
    padding_bytes = 4000 * (step_count > 100)
    parameters = f"[application]\nstep_count = {step_count}\npadding_bytes = {padding_bytes}\n"
    (directory / "config.toml").write_text(LIMITS + parameters)
    arguments = [f"--from={source}/run"] * (source is not None)
    return run_program(
        directory, options, "launch", "--run-dir=run", "--config=config.toml", *arguments
    )


def interrupt_base_run(
    directory: Path, options: str, step_count: int = BASE_STEP_COUNT
) -> list[list[int]]:
    """Returns each cell's step count in the checkpoint, as a list of one."""
    status, log = launch_run(directory, f"base {options}", None, step_count)
    assert status == 75, log
    status, log = run_program(directory, "", "export", "--run-dir=run", "export")
    assert status == 0, log
    cells = seqmail.read_table(directory / "export/states/Cell.parquet").sort_values("actor_key")
    assert 0 < cells["count"].max() < step_count
    return [[count] for count in cells["count"]]


def finish_fork(
    directory: Path, options: str, source: Path, step_count: int = BASE_STEP_COUNT
) -> list[list[int]]:
    """Returns, for each cell, the steps before which it has handled a gain of `on_continue`."""
    status, log = launch_run(directory, options, source, step_count)
    assert status == 0, log
    return list(json.loads((directory / "run/results/steps.json").read_text()))


@pytest.fixture(scope="module")
def base(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, list[list[int]]]:
    directory = tmp_path_factory.mktemp("base")
    return directory, interrupt_base_run(directory, "")


@pytest.mark.parametrize(
    ("options", "step_count"),
    [("slow", 40), ("killed", 50), ("slow release", 300), ("slow wait", 300), ("request", 300)],
)
def test_gain_applies_from_the_step_of_the_checkpoint(
    tmp_path: Path, base: tuple[Path, list[list[int]]], options: str, step_count: int
) -> None:
    source, expected = base
    assert finish_fork(tmp_path, options, source, step_count) == expected
    assert (tmp_path / "interrupted").exists() == (options == "killed")


def test_steps_stay_held_through_a_checkpoint(
    tmp_path: Path, base: tuple[Path, list[list[int]]]
) -> None:
    source, expected = base
    status, log = launch_run(tmp_path, "terminated", source)
    assert status == 75, log
    assert finish_fork(tmp_path, "terminated", source) == expected


# The first input is all accepted, but the cells pause the sensor meanwhile. The second fills the
# outbox of the hook.
@pytest.mark.parametrize(("options", "step_count"), [("paced", 110), ("", 1000)])
def test_input_that_waits_for_held_steps_fails_until_they_are_released(
    tmp_path: Path, base: tuple[Path, list[list[int]]], options: str, step_count: int
) -> None:
    source, expected = base
    status, log = launch_run(tmp_path, options, source, step_count)
    assert status == 1 and "to actor Sensor/0" in log and "Call run.release_steps()" in log, log
    assert finish_fork(tmp_path, "release", source, step_count) == expected


def test_caused_message_that_waits_for_held_steps_fails_each_launch(
    tmp_path: Path, base: tuple[Path, list[list[int]]]
) -> None:
    source, expected = base
    # Each restore makes room for more frames, so there are enough to block both launches.
    for _ in range(2):
        status, log = launch_run(tmp_path, "paced relayed", source, 190)
        assert status == 1 and "to actor Sensor/0" in log and "run.release_steps()" in log, log
    assert finish_fork(tmp_path, "paced relayed release", source, 190) == expected


def test_earlier_messages_may_wait_for_the_held_steps(tmp_path: Path) -> None:
    (source := tmp_path / "base").mkdir()
    expected = interrupt_base_run(source, "", 101)
    assert finish_fork(tmp_path, "killed", source, 101) == expected


def test_interrupted_hook_of_an_earlier_run_keeps_its_hold(
    tmp_path: Path, base: tuple[Path, list[list[int]]]
) -> None:
    (source, steps), first = base, tmp_path / "first"
    first.mkdir()
    status, log = launch_run(first, "terminated", source)
    assert status == 75, log
    assert finish_fork(tmp_path, "slow", first) == [[step, step] for (step,) in steps]


def test_timers_are_held_in_a_program_without_step_actors(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    shutil.copy(PROGRAM.with_name("fork_timer_application.py"), tmp_path / "model.py")
    workspace.launch_run("base", 75)
    status, log = workspace.run_command("export", "--run-dir=base", "export")
    assert status == 0, log
    (tick_count,) = seqmail.read_table(tmp_path / "export/states/Clock.parquet")["tick_count"]
    workspace.launch_run("fork", 0, "--from=base")
    assert (tmp_path / "fork/results/tick.txt").read_text() == str(tick_count)


def test_earlier_hook_that_lacks_an_output_gets_its_steps(
    tmp_path: Path, base: tuple[Path, list[list[int]]]
) -> None:
    source, steps = base
    assert steps[0][0] < OUTPUT_STEP
    assert finish_fork(tmp_path, "receive", source) == [[BASE_STEP_COUNT]] * CELL_COUNT


# The second input fills the outbox of the hook.
@pytest.mark.parametrize(("options", "step_count"), [("killed", 40), ("", 150)])
def test_gain_follows_deferred_earlier_input(tmp_path: Path, options: str, step_count: int) -> None:
    (source := tmp_path / "base").mkdir()
    interrupt_base_run(source, "incomplete deferred", step_count)
    steps = finish_fork(tmp_path, f"incomplete deferred {options}", source, step_count)
    assert steps == [[step_count]] * CELL_COUNT


def test_release_in_the_hook_of_an_earlier_run_has_no_effect(
    tmp_path: Path, base: tuple[Path, list[list[int]]]
) -> None:
    (source, first_steps), first, second = base, tmp_path / "first", tmp_path / "second"
    for directory in (first, second):
        directory.mkdir()
    finish_fork(first, "slow release", source)
    expected = [[*steps, BASE_STEP_COUNT] for steps in first_steps]
    assert finish_fork(second, "slow release", first, 60) == expected


@pytest.mark.parametrize("options", ["slow", "killed"])
def test_gain_follows_the_earlier_input_that_the_checkpoint_lacks(
    tmp_path: Path, options: str
) -> None:
    (source := tmp_path / "base").mkdir()
    interrupt_base_run(source, "incomplete")
    expected = [[BASE_STEP_COUNT]] * CELL_COUNT
    assert finish_fork(tmp_path, f"incomplete {options}", source, 50) == expected
