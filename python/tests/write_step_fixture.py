"""Writes an archive for `test_old_steps.py`, under the release whose data it must have.

Its arguments are a scenario, the archive's path, and optionally a checkpoint to continue. The
scenario `run` archives the directory of a finished launch.
"""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import fixture_application as fixture
import old_steps_application as model
from fixture_application import wait_until
from old_steps_application import Cell, Selector, Sensor, app
from seqmail import Address, Client


def write_archive(scenario: str, archive_path: Path, checkpoint: str | None) -> None:
    os.environ[model.FAILING_VARIABLE] = "1"
    # No test listens on this host, which the nodes that open the archive dial.
    with (
        tempfile.TemporaryDirectory() as name,
        fixture.reserve_addresses("127.63.0.2") as addresses,
    ):
        directory = Path(name)
        cluster_file = directory / "cluster.toml"
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        with fixture.run_nodes(directory, cluster_file, addresses, script=model.__file__):
            command = ["restore", checkpoint] if checkpoint else ["create"]
            fixture.run_command(*command, "--cluster", cluster_file, script=model.__file__)
            with Client(cluster_file, app, "source") as client:
                write_actors(scenario, client, is_continued=checkpoint is not None)
                client.write_checkpoint(directory / "checkpoints")
                client.wait_until_redundant()
        (directory / "cluster-id").write_text(tomllib.loads(cluster_file.read_text())["cluster_id"])
        for path in directory.glob("cluster.toml*"):
            path.unlink()
        create_archive(archive_path, directory)


def write_run_archive(archive_path: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        fixture.run_command("launch", f"--run-dir={name}/old", script=model.__file__)
        create_archive(archive_path, Path(name), "--exclude=cluster.toml", "--exclude=logs")


def create_archive(archive_path: Path, directory: Path, *exclusions: str) -> None:
    options = ["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    with archive_path.open("xb") as archive:
        command = ["tar", *options, *exclusions, "."]
        subprocess.run(command, cwd=directory, stdout=archive, check=True)


def write_actors(scenario: str, client: Client, is_continued: bool) -> None:
    def count_steps() -> list[int]:
        return [len(cell.steps) if cell else 0 for cell in client.read_many(Cell, [0, 1])]

    if scenario == "queued":
        client.send(Address(Sensor, 0), ("send", 7))
        wait_until(client.get_failures)
        return
    if scenario == "alternating":
        client.send(Address(Selector, 0), "start")
        for key in 0, 1:
            client.send(Address(Sensor, key), ("vote for selector", key))
        wait_until(lambda: (it := client.read(Address(Selector, 0))) and it.steps == [0, 1])
        return
    is_rewired = scenario == "rewired"
    if not is_continued:
        for key in 0, 1:
            client.send(Address(Cell, key), ("start", (0 if is_rewired else 3, is_rewired)))
    if is_rewired:
        steps = [3, 4] if is_continued else [1, 2]
        for step in steps:
            client.send(Address(Sensor, 0), ("vote", step))
        wait_until(lambda: count_steps() == [steps[-1] + 1, steps[-1] + 2])
    else:
        wait_until(lambda: count_steps() == [3, 3])


if __name__ == "__main__":
    if sys.argv[1] == "run":
        write_run_archive(Path(sys.argv[2]))
    else:
        write_archive(sys.argv[1], Path(sys.argv[2]), sys.argv[3] if sys.argv[3:] else None)
