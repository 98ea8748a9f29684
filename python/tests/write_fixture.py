"""Writes an archive for `test_compatibility.py`: the data directories of a stopped cluster, its id
and a checkpoint. Its argument is the archive's path, which must not exist."""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import numpy as np

import fixture_application as fixture
from fixture_application import CELL_KEYS, Cell, Gate, Label, Model, app, wait_until
from seqmail import Address, Client


def write_archive(archive_path: Path) -> None:
    os.environ[fixture.CLOSED_VARIABLE] = "1"
    # No test listens on this host, which the nodes that open the archive dial.
    with (
        tempfile.TemporaryDirectory() as name,
        fixture.reserve_addresses("127.63.0.2") as addresses,
    ):
        directory = Path(name)
        cluster_file = directory / "cluster.toml"
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        with fixture.run_nodes(directory, cluster_file, addresses):
            fixture.run_command("create", "--cluster", cluster_file)
            with Client(cluster_file, app, "source") as client:
                write_actors(client)
                with Client(cluster_file, app, "sink") as sink:
                    sink.acknowledge(sink.receive().number)
                client.write_checkpoint(directory / "checkpoints")
                client.wait_until_redundant()
        (directory / "cluster-id").write_text(tomllib.loads(cluster_file.read_text())["cluster_id"])
        cluster_file.unlink()
        options = ["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
        with archive_path.open("xb") as archive:
            subprocess.run(["tar", *options, "."], cwd=directory, stdout=archive, check=True)


def write_actors(client: Client) -> None:
    model = Address(Model, 0)
    client.send(model, ("draw", None))
    wait_until(lambda: client.read(model))
    client.send(model, ("set", (2, 200.0)))
    for number in 1, 2, 3:
        client.send(model, ("emit", np.full(2, number)))

    client.send(Address(Gate, 0), Label("waiting", model))
    client.start_request(Address(Gate, 0), "request")
    client.send(Address(Gate, 0), "last")
    client.send(Address(Gate, 1), "set timer")
    wait_until(lambda: len(client.get_failures()) == 2)

    client.place_graph(Cell, [(0, 1), (2, 3)])
    for key in CELL_KEYS:
        client.send(Address(Cell, key), bytes([0, 1]))
    for vote in [1, 1.5], None, [3, 3.5]:
        client.send(model, ("vote", vote))
    client.send(Address(Model, 1), ("vote", [10, 10]))
    wait_until(lambda: all(cell and cell.steps for cell in client.read_many(Cell, CELL_KEYS)))
    wait_until(lambda: client.audit()["accepted"] == 36)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
