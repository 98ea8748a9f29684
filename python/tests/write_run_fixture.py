"""Writes `fixtures/run-VERSION.tar.gz` for `test_replay.py`: a run that is interrupted halfway.

Its arguments are the version of the input log, and an interpreter with the release that has it.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from launch_support import Workspace
from replay_application import CELL_COUNT


def write_archive(version: int, interpreter: str) -> None:
    names = ["query", "send", "broadcast", "send_objects"]
    if version > 1:
        names += ["request", "receive", "record", "send", "retry_record", "send", "read"]
    if version > 2:
        names += ["catch_exception"]
    if version > 3:
        names += ["run_threads"]
    operations = [(name, index % CELL_COUNT) for index, name in enumerate([*names, "run_job"] * 4)]
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        workspace = Workspace(Path(name), operations)
        workspace.command[0] = interpreter
        if version == 1:
            workspace.edit_model("run.request(", "run.client.request(")
        if version < 4:
            workspace.edit_model("run.live_client.read(", "run.client.read(")
            workspace.edit_model("run.read(", "run.client.read(")
            workspace.edit_model(", key=call_key)", ")")
        if version == 2:
            # It cannot tell a progress report from the read that follows it.
            workspace.edit_model("self.driver_number % 2 == 0", "False")
        workspace.write_json("faults", [(len(operations) // 2 - 1, 0, "interrupt")])
        workspace.launch_run("run", 75)
        options = ["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
        options += ["--exclude=cluster.toml", "--exclude=logs", "--exclude=code"]
        with (Path(__file__).parent / f"fixtures/run-{version}.tar.gz").open("xb") as archive:
            command = ["tar", *options, "run", "operations.json"]
            subprocess.run(command, cwd=name, stdout=archive, check=True)


if __name__ == "__main__":
    write_archive(int(sys.argv[1]), sys.argv[2])
