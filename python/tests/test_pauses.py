"""A pause or a hold is the same after a fault, a restore, a fork or a change of the command."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import seqmail
from pause_application import Call, Cell, app
from pause_support import PauseWorkspace, check_marks, check_values
from seqmail import Address
from seqmail.testing import LocalCluster

GAIN: Call = ["gain", 0, "direct"]
PROBE = """@app.actor(4)
class Probe:
    def __init__(self, key): pass
    def handle_step(self, context, votes): pass


@app.on_start"""


def build_upgrade_flag(run_directory: Path) -> str:
    return f"--upgrade-from={json.loads((run_directory / 'launch-1/code.json').read_text())['id']}"


def test_fork_reaches_a_retrying_sensor_at_its_frame_of_the_snapshot(tmp_path: Path) -> None:
    fork: list[Call] = [["gain", 0, "dispatcher"], ["mark", 20]]
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 30]], fork=fork)
    workspace.launch_run("base", 0, "--set=sensor=retrying", "--stop-at-step=20")
    workspace.complete_run("fork", "--from=base", "--from-step=20", "--set=gain=5")
    check_values(workspace.open_checkpoint("fork"), 30, {20: 5})
    check_marks(workspace.open_checkpoint("fork"), workspace.open_checkpoint("base", 20), 20)


@pytest.mark.parametrize(
    "first_calls",
    [
        [],
        [["pause_steps"]],
        [["start_waiter", 21], ["sleep", 0.5]],
        [["set_step_limit", 30], ["sleep", 0.5]],
    ],
)
def test_no_timer_fires_before_the_messages_of_on_continue(
    tmp_path: Path, first_calls: list[Call]
) -> None:
    later: list[Call] = [*first_calls, GAIN, ["mark", 20], ["run_to_step", 30]]
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20]], **{"continue": later})
    workspace.launch_run("base", 0, "--set=sensor=paced", "--set=gain=5")
    # It has neither --set nor --config, and so the origin's parameters.
    assert "lacked some earlier input" not in workspace.launch_run("later", 0, "--from=base")
    check_values(workspace.open_checkpoint("later"), 30, {20: 5})
    check_marks(workspace.open_checkpoint("later"), workspace.open_checkpoint("base"), 20)


def test_continuation_outside_a_pause_holds_only_the_retries_of_votes(tmp_path: Path) -> None:
    start: list[Call] = [
        ["set_step_limit", 20],
        ["start_waiter", 20],
        ["join"],
        ["gain", 5, "dispatcher"],
    ]
    later: list[Call] = [["mark", 20], ["run_to_step", 30]]
    workspace = PauseWorkspace(tmp_path, start=[*start, ["sleep", 0.5]], **{"continue": later})
    (tmp_path / "stall-dispatcher").touch()
    workspace.complete_run("base", "--set=sensor=retrying")
    (tmp_path / "stall-dispatcher").unlink()
    workspace.complete_run("later", "--from=base")
    check_values(workspace.open_checkpoint("later"), 30, {20: 5})
    check_marks(workspace.open_checkpoint("later"), workspace.open_checkpoint("base"), 20)


def test_only_the_thread_of_on_continue_ends_its_hold(tmp_path: Path) -> None:
    start: list[Call] = [["run_to_step", 20], ["release_steps"]]
    later: list[Call] = [["start_waiter", 1], ["sleep", 0.5], GAIN, ["mark", 0], ["join"]]
    workspace = PauseWorkspace(tmp_path, start=start, **{"continue": later})
    workspace.launch_run("base", 0)
    workspace.launch_run("later", 0, "--from=base")
    origin = workspace.open_checkpoint("base")
    step = origin.read(Address(Cell, 0)).step_count
    check_marks(workspace.open_checkpoint("later"), origin, step)


def test_joined_thread_that_needs_the_held_steps_fails_with_the_remedy(tmp_path: Path) -> None:
    later: list[Call] = [["start_waiter", 21], ["join"]]
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20]], **{"continue": later})
    workspace.launch_run("base", 0)
    output = workspace.launch_run("later", 1, "--from=base", "--set=launch.client_timeout=10s")
    assert "another thread of on_continue has been in run.wait_until" in output


@pytest.mark.parametrize(
    ("sensor", "action"),
    [("paced", "terminate"), ("retrying", "launcher"), ("chained", "terminate")],
)
def test_nothing_runs_within_a_pause_after_a_fault(
    tmp_path: Path, sensor: str, action: str
) -> None:
    start: list[Call] = [
        ["run_to_step", 20],
        ["read"],
        ["gain", 5, "direct"],
        ["flush"],
        ["sleep", 0.5],
    ]
    workspace = PauseWorkspace(tmp_path, start=[*start, ["compare"], ["run_to_step", 30]])
    workspace.add_fault("start-4", action)
    workspace.complete_run("run", f"--set=sensor={sensor}")
    check_values(workspace.open_checkpoint("run"), 30, {20: 5})


def test_wait_for_a_held_sender_fails_and_names_it(tmp_path: Path) -> None:
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20], ["wait_for_mark"]])
    output = workspace.launch_run("run", 1, "--set=sensor=chained")
    assert "a message to actor Sensor/0 that was sent or caused in the pause" in output


@pytest.mark.parametrize("call", ["request", "request_in_thread"])
def test_request_to_a_held_sender_fails_and_names_it(tmp_path: Path, call: str) -> None:
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20], [call, "Sensor"]])
    for _ in range(2):
        output = workspace.launch_run("run", 1, "--set=sensor=chained")
        assert "a message to actor Sensor/0 that was sent or caused in the pause" in output


@pytest.mark.parametrize("flag", ["--snapshot-every=20", "--stop-at-step=20"])
@pytest.mark.parametrize("hook_name", ["start", "continue"])
def test_no_snapshot_follows_the_messages_of_its_step(
    tmp_path: Path, flag: str, hook_name: str
) -> None:
    program = {"start": [["run_to_step", 20]], "continue": []}
    program[hook_name] += [["gain", 5, "direct"], ["flush"], ["run_to_step", 30]]
    workspace, arguments = PauseWorkspace(tmp_path, **program), list[str]()
    if hook_name == "continue":
        workspace.launch_run("base", 0)
        arguments = ["--from=base"]
    workspace.add_fault(f"{hook_name}-{len(program[hook_name]) - 1}", "terminate")
    workspace.launch_run("run", 75, *arguments)
    assert "no snapshot of step 20 is written" in workspace.launch_run("run", 0, *arguments, flag)
    assert not (tmp_path / "run/snapshots/step-20.seqmail").exists()


@pytest.mark.parametrize("has_request", [True, False])
def test_killed_stop_does_not_end_a_command_without_the_flag(
    tmp_path: Path, has_request: bool
) -> None:
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20], ["run_to_step", 30]])
    workspace.add_fault("start-1", "launcher")
    workspace.launch_run("run", -signal.SIGKILL)
    # As a driver with --stop-at-step=20 does before it writes the checkpoint.
    launch = tmp_path / "run/launch-1"
    record = json.loads((launch / "created.json").read_text())
    (launch / "stop-step.json").write_text(json.dumps({**record, "step": 20}))
    if has_request:
        (launch / "stop.json").write_text(json.dumps({**record, "status": "paused", "reason": ""}))
    else:
        workspace.add_fault("start-2", "terminate")
        workspace.launch_run("run", 75)
    assert "The run has finished" in workspace.launch_run("run", 0)
    check_values(workspace.open_checkpoint("run"), 30, {})
    assert (tmp_path / "run/snapshots/step-20.seqmail").exists() == has_request


def test_killed_launch_refuses_other_parameters(tmp_path: Path) -> None:
    workspace = PauseWorkspace(tmp_path, start=[["run_to_step", 20], GAIN, ["run_to_step", 30]])
    workspace.add_fault("start-1", "launcher")
    workspace.launch_run("run", -signal.SIGKILL, "--set=gain=2")
    assert "application.gain differs" in workspace.launch_run("run", 1, "--set=gain=3")
    workspace.launch_run("run", 0, "--set=gain=2")
    check_values(workspace.open_checkpoint("run"), 30, {20: 2})


def test_hook_repeats_its_limits_with_another_step_type(tmp_path: Path) -> None:
    start: list[Call] = [
        ["run_to_step", 10],
        ["gain", 5, "direct"],
        ["advance_steps", 10],
        ["run_to_step", 30],
    ]
    workspace, path = PauseWorkspace(tmp_path, start=start), tmp_path / "model.py"
    workspace.launch_run("run", 0, "--stop-at-step=25")
    text, flag = path.read_text(), build_upgrade_flag(tmp_path / "run")
    path.write_text(text.replace("@app.on_start", PROBE))
    workspace.launch_run("run", 0, flag, "--stop-at-step=26")
    (tmp_path / "program.json").write_text(json.dumps({"start": [["run_to_step", 11], *start[1:]]}))
    output = workspace.launch_run("run", 1)
    assert "to step 11 differs from an earlier driver's call, which was to step 10" in output
    (tmp_path / "program.json").write_text(json.dumps({"start": start}))
    workspace.launch_run("run", 0)
    check_values(workspace.open_checkpoint("run"), 30, {10: 5})


def test_advance_subcommand_refuses_a_limit_without_a_pause(tmp_path: Path) -> None:
    command = [sys.executable, str(Path(__file__).with_name("pause_application.py"))]
    with LocalCluster(app, command=command) as cluster:
        with seqmail.Client(cluster.cluster_file, app) as client:
            client.set_step_limit(60)
        result = cluster.run_command("advance", "50")
        assert result.returncode == 1 and "not paused at its limit, step 60" in result.stderr


@pytest.mark.parametrize("version", [4, 5])
@pytest.mark.parametrize(
    ("name", "gains", "adds_type"),
    [("base", {}, False), ("base", {}, True), ("fork", {20: 5}, False)],
)
def test_pause_of_an_earlier_release_resumes(
    tmp_path: Path, version: int, name: str, gains: dict[int, int], adds_type: bool
) -> None:
    workspace, path = PauseWorkspace(tmp_path), tmp_path / "model.py"
    if adds_type:
        path.write_text(path.read_text().replace("@app.on_start", PROBE))
    archive = Path(__file__).parent / f"fixtures/pause-{version}.tar.gz"
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=tmp_path, check=True)
    (tmp_path / "config.toml").write_text((tmp_path / name / "launch-1/config.toml").read_text())
    workspace.complete_run(name, build_upgrade_flag(tmp_path / name))
    check_values(workspace.open_checkpoint(name), 40, {10: 2, 30: 3, **gains})
