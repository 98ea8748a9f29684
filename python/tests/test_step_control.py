"""A run that is paused, single-stepped, forked or killed meanwhile equals a serial computation."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import seqmail
from launch_support import Workspace, build_launch_arguments
from process_support import kill_children, list_children, wait_until
from step_control_application import (
    FIRST_PAUSE_STEP,
    KEYS,
    LAST_FRAME_COUNT,
    REDUCTION_DELAY,
    SECOND_PAUSE_STEP,
    Cell,
    app,
    list_neighbors,
    mix_inputs,
)

CONFIG = """[limits]
journal_segment_bytes = "1MiB"
client_backlog_bytes = "32KiB"
actor_backlog_bytes = "16KiB"
shard_outbox_bytes = "256KiB"
"""


def compute_values(
    step_count: int = 80, fork_gains: dict[int, int] | None = None
) -> list[list[int]]:
    """Returns the cells' values before each step, and after the last."""
    history, gain = [list(KEYS)], 3
    for step in range(step_count):
        gain = (fork_gains or {}).get(step, gain)
        if step == FIRST_PAUSE_STEP + 2:
            gain = 1 + sum(values[0] for values in history[-3:]) % 1000
        elif step == SECOND_PAUSE_STEP:
            gain = 7
        total = sum(history[step - REDUCTION_DELAY + 1]) if step >= REDUCTION_DELAY else 0
        old = history[-1]
        votes = [[old[neighbor] for neighbor in list_neighbors(key)] for key in KEYS]
        history.append([mix_inputs(old[key], gain, [*votes[key], step, total]) for key in KEYS])
    return history


def create_workspace(directory: Path, **faults: str) -> Workspace:
    workspace = Workspace(directory)
    name = "step_control_application.py"
    shutil.copy(Path(__file__).with_name(name), directory / name)
    workspace.command[1] = name
    (directory / "config.toml").write_text(CONFIG)
    (directory / "faults").mkdir()
    for point, actions in faults.items():
        (directory / "faults" / point).write_text(actions)
    return workspace


def check_results(workspace: Workspace, name: str, history: list[list[int]]) -> None:
    results = workspace.directory / name / "results"
    assert json.loads((results / "values.json").read_text()) == history[-1]
    outputs = seqmail.read_table(results / "export/outputs/launch-results.parquet")
    assert list(outputs["digits"]) == [values[0] % 1000 for values in history[1:]]
    assert not any(path.read_text() for path in (workspace.directory / "faults").iterdir())


def check_snapshots(run_directory: Path, steps: list[int], history: list[list[int]]) -> None:
    paths = [run_directory / f"snapshots/step-{step}.seqmail" for step in steps]
    assert set((run_directory / "snapshots").iterdir()) == set(paths)
    for step, path in zip(steps, paths, strict=True):
        cells = seqmail.Checkpoint(path, app).read_all(Cell)
        assert [cell.value for cell in cells.values()] == history[step]


@pytest.fixture(scope="module")
def base(tmp_path_factory: pytest.TempPathFactory) -> Path:
    workspace = create_workspace(tmp_path_factory.mktemp("base"))
    workspace.launch_run("run", 0, "--snapshot-every=10")
    check_results(workspace, "run", compute_values())
    check_snapshots(workspace.directory / "run", list(range(10, 81, 10)), compute_values())
    return workspace.directory / "run"


@pytest.mark.parametrize(
    "faults",
    [
        {"start": "node", "advanced": "driver", "paused": "all", "second": "node"},
        {"start": "driver", "released": "all", "advanced": "node"},
    ],
)
def test_hook_changes_the_gain_at_its_steps_through_kills(
    tmp_path: Path, faults: dict[str, str]
) -> None:
    workspace = create_workspace(tmp_path, **faults)
    arguments = ["--snapshot-every=20", "--keep-snapshots=3", "--set=padding_bytes=4000"]
    workspace.launch_run("run", 0, *arguments)
    check_results(workspace, "run", compute_values())
    check_snapshots(tmp_path / "run", [40, 60, 80], compute_values())


def test_pause_of_the_hook_outlasts_a_restore(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, advanced="terminate", paused="terminate")
    for expected_status in (75, 75, 0):
        workspace.launch_run("run", expected_status)
    check_results(workspace, "run", compute_values())


def test_stopped_run_resumes_and_refuses_a_passed_step(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, paused="all")
    assert "is at step 33" in workspace.launch_run("run", 0, "--stop-at-step=33")
    output = workspace.launch_run("run", 1, "--stop-at-step=32")
    assert "cannot limit Cell to 32 steps, because it has run 33" in output
    assert "without --stop-at-step" in workspace.launch_run("run", 0, "--stop-at-step=80")
    check_snapshots(tmp_path / "run", [33, 80], compute_values())
    workspace.launch_run("run", 0)
    check_results(workspace, "run", compute_values())


@pytest.mark.parametrize(
    ("step", "gain", "fault"),
    [(20, 3, ""), (10, 5, "all"), (50, 5, "terminate"), (60, 5, "node")],
)
def test_fork_changes_the_gain_at_its_step(
    tmp_path: Path, base: Path, step: int, gain: int, fault: str
) -> None:
    workspace = create_workspace(tmp_path, fork=fault)
    arguments = ["launch", "--run-dir=run", f"--from={base}", f"--from-step={step}"]
    for expected_status in [75] * (fault == "terminate") + [0]:
        status, output = workspace.run_command(*arguments, f"--set=gain={gain}")
        assert status == expected_status, output
    check_results(workspace, "run", compute_values(80, {step: gain} if gain != 3 else {}))


def test_fork_of_a_fork_has_both_changes_and_further_input(tmp_path: Path, base: Path) -> None:
    workspace = create_workspace(tmp_path)
    arguments = [f"--from={base}", "--from-step=30", "--set=gain=5", "--stop-at-step=45"]
    workspace.launch_run("first", 0, *arguments)
    # The origin has written this file at its finish, after the snapshot.
    assert not (tmp_path / "first/results/values.json").exists()
    arguments = ["--from=first", "--from-step=45", "--set=gain=9", "--set=step_count=90"]
    workspace.launch_run("second", 0, *arguments)
    check_results(workspace, "second", compute_values(90, {30: 5, 45: 9}))
    output = workspace.launch_run("third", 1, "--from=first", "--from-step=30")
    assert "no snapshot of step 30, only of the steps [45]" in output
    # The first run's configuration has the gain of the hook's first messages.
    output = workspace.launch_run("fourth", 1, "--from=second")
    assert "application.gain differs from that of --from" in output


def test_changed_parameter_that_no_hook_sends_is_refused(tmp_path: Path, base: Path) -> None:
    output = create_workspace(tmp_path).launch_run("run", 1, f"--from={base}", "--set=gain=5")
    assert "application.gain differs from that of --from, and no hook sends" in output


def test_source_whose_change_was_refused_is_refused(tmp_path: Path, base: Path) -> None:
    workspace = create_workspace(tmp_path)
    workspace.launch_run("refused", 1, f"--from={base}", "--set=gain=5")
    output = workspace.launch_run("run", 1, "--from=refused", "--set=gain=5")
    assert "has not accepted its change of application.gain" in output


def test_stop_at_the_fork_step_waits_for_the_input_check(tmp_path: Path, base: Path) -> None:
    arguments = [f"--from={base}", "--from-step=30", "--stop-at-step=30"]
    workspace = create_workspace(tmp_path)
    # The delay lets a stop that does not wait precede the first differing message.
    (tmp_path / "delay-input").touch()
    output = workspace.launch_run("run", 1, *arguments, "--set=padding_bytes=8")
    assert "from those that it has accepted" in output, output
    assert "is at step 30" in workspace.launch_run("unchanged", 0, *arguments)


def test_pause_of_a_client_outlasts_the_driver_and_the_nodes(tmp_path: Path) -> None:
    workspace, step_count = create_workspace(tmp_path, second="terminate"), 600
    arguments = [f"--set=step_count={step_count}", "--snapshot-every=200"]
    workspace.launch_run("run", 75, *arguments)

    def run_command(*arguments: str, expected_status: int = 0) -> str:
        status, output = workspace.run_command(*arguments, "--cluster=run/cluster.toml")
        assert status == expected_status, output
        return output

    (tmp_path / "hold").touch()
    # The steps cannot end before the pause.
    (tmp_path / "hold-last-frames").touch()
    command = [*workspace.command, *build_launch_arguments("run"), *arguments]
    with (tmp_path / "launcher.log").open("w") as log:
        launcher = subprocess.Popen(command, cwd=tmp_path, stdout=log, stderr=log)
    try:
        wait_until(lambda: "launch-2" in str((tmp_path / "run/cluster.toml").readlink()))
        with seqmail.Client(tmp_path / "run/cluster.toml", app) as client:
            step = client.pause_steps()
            assert step <= step_count - LAST_FRAME_COUNT
            (tmp_path / "hold-last-frames").unlink()
            kill_children(launcher)
            assert f"paused at step {step + 1}," in run_command("advance")
            os.kill(list_children(launcher, "node")[0], signal.SIGKILL)
            assert f"paused at step {step + 9}," in run_command("run-to-step", str(step + 9))
            assert "because it has run" in run_command("run-to-step", "1", expected_status=1)
            status_command = ["status", "--cluster=run/cluster.toml"]
            expected = f"paused at step {step + 9}"
            wait_until(lambda: expected in workspace.run_command(*status_command)[1])
            values = [cell.value for cell in client.read_many(Cell, KEYS) if cell]
            assert values == compute_values(step + 9)[-1]
        run_command("continue")
        (tmp_path / "hold").unlink()
        assert launcher.wait(300) == 0, workspace.read_log()
    finally:
        launcher.kill()
    check_results(workspace, "run", compute_values(step_count))


@pytest.mark.parametrize(
    ("mistake", "expected"),
    [
        ("input in pause", "to actor Sensor/0 that was sent or caused in the pause waits for room"),
        ("input beyond limit", "input for actor Sensor/0 waits for room"),
        ("missing input", "has not run step 0: it lacks the vote of Sensor/0"),
        ("input for missing cells", "votes of Sensor/0 for steps before the limit, and no voters"),
        ("passed", "cannot limit Cell to 20 steps, because it has run"),
        ("no release", "step limit keeps actor Cell/"),
    ],
)
def test_mistake_of_a_hook_fails_with_its_cause(
    tmp_path: Path, mistake: str, expected: str
) -> None:
    padding_bytes, timeout = 8000 * mistake.startswith("input"), 10 if "missing" in mistake else 60
    settings = [f"mistake={mistake}", f"{padding_bytes=}", f"launch.client_timeout={timeout}s"]
    settings += ["limits.shard_inbox_bytes=512KiB"] * mistake.endswith("cells")
    output = create_workspace(tmp_path).launch_run("run", 1, *(f"--set={it}" for it in settings))
    assert expected in output
