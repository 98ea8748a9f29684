"""`scripts/launch.sbatch` with mock commands. `scripts/test-slurm` uses a real Slurm."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

TEMPLATE_PATH = Path(__file__).parents[2] / "scripts/launch.sbatch"
# `srun` runs a standby for each node, and one launcher that gets the number of nodes.
COMMANDS = {
    "srun": """
        while [[ $1 == --* ]]; do [[ $1 == --nodes=* ]] && export COUNT=${1#*=}; shift; done
        [[ $1 == model ]] && exec "$@"
        [[ -v STANDBYS ]] || exit 0
        [[ $STANDBYS == killed ]] && mkdir killed && exit 137
        touch started
        for _ in $(seq "$COUNT"); do echo standby >>calls; "$@" & done; wait""",
    "squeue": "echo 3",
    "scontrol": 'echo "$1" >>calls',
    "scancel": "echo cancel >>calls",
    "sleep": f"exec {shutil.which('sleep')} 0.01",
    # Each launcher takes the next line of `results`: an exit status, and perhaps an outcome.
    "model": """
        [[ $1 == launch ]] || exit 0
        until [[ ! -v STANDBYS || -e started ]]; do sleep; done
        echo launch "$COUNT" "${@:6}" >>calls
        read -r status outcome < <(sed -n "$(grep -c launch calls)p" results)
        mkdir -p run/launch-1; touch run/launch-1/plan.json
        [[ $outcome ]] && echo "\\"status\\": \\"$outcome\\"" >run/launch-1/outcome.json
        exit $status""",
}


def run_job(
    directory: Path, results: list[str], *flags: str, **variables: str
) -> tuple[int, list[str]]:
    """Returns the exit status and the calls of the mocks, once the standbys have ended too."""
    for name, source in COMMANDS.items():
        (directory / name).write_text(f"#!/bin/bash\n{source}\n")
        (directory / name).chmod(0o755)
    (directory / "results").write_text("\n".join(results) + "\n")
    variables |= {"PATH": f"{directory}:{os.environ['PATH']}", "SLURMD_NODENAME": "a"}
    variables |= {"SLURM_JOB_ID": "1", "SLURM_JOB_NUM_NODES": "4"}
    command = ["bash", str(TEMPLATE_PATH), *flags, "run", "config.toml", "model"]
    job = subprocess.run(command, cwd=directory, env=variables, capture_output=True, timeout=60)
    return job.returncode, (directory / "calls").read_text().splitlines()


def test_killed_step_is_retried_on_the_remaining_nodes(tmp_path: Path) -> None:
    expected_calls = ["launch 4", "launch 3", "launch 3"]
    assert run_job(tmp_path, ["137", "1", "0 finished"]) == (0, expected_calls)


def test_retries_are_limited(tmp_path: Path) -> None:
    assert run_job(tmp_path, ["137"] * 50) == (137, ["launch 4"] + ["launch 3"] * 40)


@pytest.mark.parametrize("result", ["1", "137 failed"])
def test_refused_or_failed_launch_is_not_retried(tmp_path: Path, result: str) -> None:
    assert run_job(tmp_path, [result]) == (1, ["launch 4"])


@pytest.mark.parametrize(
    ("outcome", "expected_status", "expected_calls"),
    [("interrupted", 75, ["requeue"] * 2), ("paused", 0, ["cancel"])],
)
def test_every_other_node_has_a_standby_and_one_acts(
    tmp_path: Path, outcome: str, expected_status: int, expected_calls: list[str]
) -> None:
    status, calls = run_job(tmp_path, [f"137 {outcome}"], STANDBYS="1")
    assert status == expected_status
    assert sorted(calls) == sorted(["launch 4", *["standby"] * 3, *expected_calls])


def test_killed_standbys_are_restarted_while_the_launchers_run(tmp_path: Path) -> None:
    status, calls = run_job(tmp_path, ["0 finished"], STANDBYS="killed")
    assert (status, sorted(calls)) == (0, ["cancel", "launch 4", "standby", "standby"])


@pytest.mark.parametrize(("restart_count", "suffix"), [("0", " --declare-lost=b"), ("1", "")])
def test_leading_flags_reach_the_launcher(tmp_path: Path, restart_count: str, suffix: str) -> None:
    flags = ["--abandon=1", "--declare-lost=b"]
    result = run_job(tmp_path, ["0 finished"], *flags, SLURM_RESTART_COUNT=restart_count)
    assert result == (0, ["launch 4 --abandon=1" + suffix])
