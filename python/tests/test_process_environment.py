"""A run does not depend on its terminal, an edit during a job, or what a forked child does."""

import contextlib
import os
import pty
import shutil
import signal
import subprocess
import termios
import time
from pathlib import Path

import pytest

from launch_support import Workspace, build_launch_arguments
from process_support import wait_until

HANDLER_LINE = "        kind, value = message\n"
HOOK_LINE = "        self.sent_counts, self.pool_count = [0] * CELL_COUNT, 0\n"
CHILD_CODE = """
        assert os.readlink("/proc/self/fd/0") == "/dev/null"
        if (child_id := os.fork()) == 0:
            raise SystemExit(3)
        assert os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]) == 3
"""
SLURM_COMMANDS = {
    "srun": 'while [[ $1 == --* ]]; do shift; done; unset SLURM_JOB_ID; exec "$@"',
    "scancel": "touch cancelled",
    "scontrol": "touch requeued",
    "sleep": f"echo >>polls; exec {shutil.which('sleep')} 0.05",
}


def test_forked_child_exits_with_its_status_and_shares_no_input(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    for line in (HANDLER_LINE, HOOK_LINE):
        workspace.edit_model(line, line + CHILD_CODE)
    workspace.launch_run("run", 0)


def test_terminal_does_not_stop_the_driver_for_its_output(tmp_path: Path) -> None:
    workspace, (controller, terminal) = Workspace(tmp_path), pty.openpty()
    attributes = termios.tcgetattr(terminal)
    attributes[3] |= termios.TOSTOP
    termios.tcsetattr(terminal, termios.TCSANOW, attributes)
    command = ["setsid", "--ctty", *workspace.command, *build_launch_arguments("run")]
    with os.fdopen(controller), os.fdopen(terminal):
        subprocess.run(command, cwd=tmp_path, stdin=terminal, stderr=terminal, timeout=120)
    assert workspace.read_result("run")[0] == [1]


@pytest.mark.parametrize("line_count", [1_000, 12_000])
def test_stalled_reader_does_not_stop_a_hook(tmp_path: Path, line_count: int) -> None:
    workspace = Workspace(tmp_path)
    code = f"        for index in range({line_count}): os.write(1 + index % 2, b'%999d|' % index)\n"
    workspace.edit_model(HOOK_LINE, HOOK_LINE + code)
    command = [*workspace.command, *build_launch_arguments("run")]
    launcher = subprocess.Popen(
        command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    try:
        wait_until((tmp_path / "run/launch-1/outcome.json").exists)
        output = launcher.communicate(timeout=120)[0]
    finally:
        launcher.kill()
    assert launcher.returncode == 0
    # The launcher keeps 8 MiB for a stalled reader.
    if line_count == 1_000:
        assert output.count(b"|") == line_count
    else:
        assert b"bytes were dropped" in output


def test_reader_that_never_continues_does_not_keep_the_launcher(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.edit_model(HOOK_LINE, HOOK_LINE + "        print('.' * 200_000, flush=True)\n")
    command = [*workspace.command, *build_launch_arguments("run")]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as launcher:
        try:
            assert launcher.wait(240) == 0
        finally:
            launcher.kill()


def test_closed_pipe_does_not_fail_a_hook_that_prints(tmp_path: Path) -> None:
    workspace, (reader, writer) = Workspace(tmp_path), os.pipe()
    workspace.edit_model(HOOK_LINE, HOOK_LINE + "        print('progress')\n")
    os.close(reader)
    command = [*workspace.command, *build_launch_arguments("run")]
    with os.fdopen(writer, "w") as pipe:
        subprocess.run(command, cwd=tmp_path, stdout=pipe, timeout=120, check=True)


def test_new_driver_does_not_restart_the_checkpoint_interval(tmp_path: Path) -> None:
    workspace, start_time = Workspace(tmp_path), time.time() - 3600
    workspace.kill_run("run")
    os.utime(tmp_path / "run/launch-1/config.toml", (start_time, start_time))
    with workspace.start_run("run"):
        wait_until((tmp_path / "run/launch-1/periodic-checkpoint").exists)


def test_slurm_template_requeues_and_cancels_only_its_own_array_task(tmp_path: Path) -> None:
    # The launch has an outcome at once. The standby finds it, and its own requeue fails.
    commands = SLURM_COMMANDS | {
        "scontrol": 'echo "$*" >>calls; false',
        "scancel": 'echo "cancel $*" >>calls',
        "model": '[[ $1 == launch ]] || exit 0; echo "$*" >>calls; mkdir -p "$3/launch-1"; '
        """cd "$3/launch-1"; touch plan.json; echo '"status": "interrupted"' >outcome.json""",
    }
    for name, source in commands.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{source}\n")
        (tmp_path / name).chmod(0o755)
    template = Path(__file__).parents[2] / "scripts/launch.sbatch"
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURMD_NODENAME": "a"}
    variables |= {"SLURM_JOB_NUM_NODES": "4"}
    variables |= {"SLURM_JOB_ID": "36", "SLURM_ARRAY_JOB_ID": "36", "SLURM_ARRAY_TASK_ID": "3"}
    command = ["bash", str(template), "run-%a", "%a.toml", "model"]
    # The standby shares the output, so this waits for it too.
    job = subprocess.run(
        command, cwd=tmp_path, env=os.environ | variables, capture_output=True, timeout=120
    )
    assert job.returncode == 75, job.stderr
    assert sorted((tmp_path / "calls").read_text().splitlines()) == [
        "cancel 36_3",
        "launch --run-dir run-3 --config 3.toml",
        *["requeue 36_3"] * 2,
    ]


def test_slurm_template_does_not_depend_on_the_program_after_its_start(tmp_path: Path) -> None:
    def count_polls() -> int:
        return (tmp_path / "polls").stat().st_size

    workspace = Workspace(tmp_path)
    for name, source in SLURM_COMMANDS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{source}\n")
        (tmp_path / name).chmod(0o755)
    for name in ("hold-run", "polls"):
        (tmp_path / name).touch()
    template = Path(__file__).parents[2] / "scripts/launch.sbatch"
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURMD_NODENAME": "a"}
    job = subprocess.Popen(
        ["bash", template, "run", "config.toml", *workspace.command],
        cwd=tmp_path,
        env=os.environ | variables | {"SLURM_JOB_ID": "1", "SLURM_JOB_NUM_NODES": "4"},
        start_new_session=True,
    )
    try:
        wait_until((tmp_path / "held").exists)
        workspace.edit_model("import seqmail", "import")
        min_count = count_polls() + 4
        wait_until(lambda: count_polls() >= min_count or (tmp_path / "cancelled").exists())
        assert not (tmp_path / "cancelled").exists()
        (tmp_path / "hold-run").unlink()
        assert job.wait(120) == 0
        # The standby ends a job that has outlasted its run.
        wait_until((tmp_path / "cancelled").exists)
        assert not (tmp_path / "requeued").exists()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(job.pid, signal.SIGKILL)
        job.wait()
