"""Writes `fixtures/pause-VERSION.tar.gz` for `test_pauses.py`, under a release of that format.

It has a run that is interrupted within a pause, and a fork of it that is interrupted in `on_fork`.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from pause_application import Call
from pause_support import PauseWorkspace


def write_archive(version: int) -> None:
    start: list[Call] = [
        ["run_to_step", 10],
        ["gain", 2, "direct"],
        ["run_to_step", 30],
        ["gain", 3, "direct"],
    ]
    start += [["flush"], ["run_to_step", 40]]
    fork: list[Call] = [["gain", 0, "direct"], ["flush"]]
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        workspace = PauseWorkspace(Path(name), start=start, fork=fork)
        workspace.add_fault("start-5", "terminate")
        workspace.launch_run("base", 75, "--set=sensor=chained", "--snapshot-every=20")
        workspace.add_fault("fork-2", "terminate")
        workspace.launch_run("fork", 75, "--from=base", "--from-step=20", "--set=gain=5")
        options = ["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
        options += ["--exclude=cluster.toml", "--exclude=logs", "--exclude=code"]
        with (Path(__file__).parent / f"fixtures/pause-{version}.tar.gz").open("xb") as archive:
            command = ["tar", *options, "base", "fork", "program.json"]
            subprocess.run(command, cwd=name, stdout=archive, check=True)


if __name__ == "__main__":
    write_archive(int(sys.argv[1]))
