"""Each thread of an input hook gets its own recorded values, and skips only its own ended waits."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

import replay_threads_application as hooks
from launch_support import Workspace


def prepare_hook(directory: Path, hook: Callable[..., None], *arguments: object) -> Workspace:
    workspace = Workspace(directory)
    shutil.copy(hooks.__file__, directory / "model.py")
    workspace.write_json("hook", [hook.__name__, *arguments])
    return workspace


def interrupt_hook(directory: Path, hook: Callable[..., None], *arguments: object) -> Workspace:
    """The hooks send the values that they get, so a launch that resumes fails on any other."""
    workspace = prepare_hook(directory, hook, *arguments)
    workspace.launch_run("run", 75)
    return workspace


@pytest.mark.parametrize(
    "hook",
    [
        hooks.record_concurrently,
        hooks.record_in_another_thread,
        hooks.record_around_a_timed_wait,
        hooks.wait_early_in_a_pool,
        hooks.wait_beside_an_open_wait,
        hooks.wait_between_pools,
        hooks.catch_errors_of_waits,
        hooks.wait_behind_a_faster_worker,
        hooks.read_beside_a_pool,
    ],
)
def test_hook_resumes_under_another_schedule(tmp_path: Path, hook: Callable[..., None]) -> None:
    interrupt_hook(tmp_path, hook).launch_run("run", 0)


@pytest.mark.parametrize("has_own_message", [False, True])
@pytest.mark.parametrize("waiter", ["main", "worker"])
def test_only_an_ended_wait_is_skipped(tmp_path: Path, waiter: str, has_own_message: bool) -> None:
    workspace = interrupt_hook(tmp_path, hooks.wait_beside_a_sender, waiter, has_own_message)
    workspace.launch_run("run", 0)


def test_score_keeps_its_value_beside_a_live_report(tmp_path: Path) -> None:
    interrupt_hook(tmp_path, hooks.read_score_after_timed_reports, True).launch_run("run", 0)


def test_recorded_report_that_depends_on_the_clock_is_refused(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, hooks.read_score_after_timed_reports, False)
    output = workspace.launch_run("run", 1)
    assert "fewer calls of run.read" in output and "run.live_client" in output
    assert workspace.count_accepted("run") == 5


def test_changed_code_resumes_with_a_progress_thread(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, hooks.read_beside_an_observer)
    workspace.edit_model("self.values.append(message)", "self.values += [message]")
    workspace.launch_run("run", 0, "--upgrade-from", workspace.read_code_id("run"))


def test_smaller_pool_is_refused_and_the_run_stays_resumable(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, hooks.run_jobs_in_a_pool)
    workspace.write_config('launch.client_timeout = "10s"')
    (tmp_path / "one-thread").touch()
    assert "the number of threads" in workspace.launch_run("run", 1)
    assert workspace.count_accepted("run") == 2
    (tmp_path / "one-thread").unlink()
    workspace.write_config()
    workspace.launch_run("run", 0)
    assert workspace.count_accepted("run") == 4


@pytest.mark.parametrize("waiter", ["main", "worker"])
@pytest.mark.parametrize("sender", ["main", "worker"])
def test_input_that_has_grown_before_an_ended_wait_is_refused(
    tmp_path: Path, sender: str, waiter: str
) -> None:
    workspace = interrupt_hook(tmp_path, hooks.wait_after_samples, sender, waiter)
    workspace.write_config('launch.client_timeout = "5s"')
    (tmp_path / "grown").touch()
    assert "the new message 3 to actor" in workspace.launch_run("run", 1)
    assert workspace.count_accepted("run") == 3
    (tmp_path / "grown").unlink()
    workspace.write_config()
    workspace.launch_run("run", 0)


@pytest.mark.parametrize("uses_lambdas", [False, True])
def test_exchanged_records_are_refused(tmp_path: Path, uses_lambdas: bool) -> None:
    workspace = interrupt_hook(tmp_path, hooks.record_two_values, uses_lambdas)
    (tmp_path / "exchanged").touch()
    assert "run.record of another function" in workspace.launch_run("run", 1)
    (tmp_path / "exchanged").unlink()
    workspace.launch_run("run", 0)


def test_records_that_look_alike_need_a_key(tmp_path: Path) -> None:
    workspace = prepare_hook(tmp_path, hooks.record_methods_of_two_objects)
    output = workspace.launch_run("run", 1)
    assert "one function needs no key" in output and "Give one a key" in output


def test_key_with_a_timestamp_fails_the_resumed_run(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, hooks.record_under_a_timestamp)
    assert "has not used the key" in workspace.launch_run("run", 1)


def test_unrepeatable_calls_fail_without_a_fault(tmp_path: Path) -> None:
    (tmp_path / "resumed").touch()
    output = prepare_hook(tmp_path, hooks.make_invalid_calls).launch_run("run", 0)
    errors = [line for line in output.splitlines() if line.startswith("refused:")]
    expected = [
        *["Use run.read"] * 2,
        *[f"run.{name} needs a key" for name in ["read", "record", "wait_until"]],
        *["Use run.request", "the key 1 twice", "key must be a string", "use run.send"],
    ]
    assert all(text in error for text, error in zip(expected, errors, strict=True)), errors
