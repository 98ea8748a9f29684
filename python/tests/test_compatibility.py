"""Data that a release has stored must open, whole, in every later release.

`write_fixture.py` writes the archives. Add one for each new version of a stored format, and never
replace one.
"""

import pickle
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import fixture_application as fixture
from fixture_application import CELL_KEYS, Cell, Gate, Label, Model, app, wait_until
from seqmail import Address, Client, SeqmailError
from seqmail.testing import LocalCluster


@pytest.fixture(params=[f"version-{version}.tar.gz" for version in range(1, 6)])
def directory(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    archive = Path(__file__).parent / "fixtures" / request.param
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=tmp_path, check=True)
    return tmp_path


def test_data_directories_continue(directory: Path) -> None:
    cluster_file = directory / "cluster.toml"
    with fixture.reserve_addresses("127.0.0.1") as addresses:
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        text, cluster_id = cluster_file.read_text(), (directory / "cluster-id").read_text()
        cluster_file.write_text(text.replace(tomllib.loads(text)["cluster_id"], cluster_id))
        with fixture.run_nodes(directory, cluster_file, addresses):
            check_run(cluster_file)
    assert len(list(directory.glob("node-*/journal-*"))) == 3, "a journal was set aside"


def test_checkpoint_continues(directory: Path) -> None:
    with LocalCluster(app, 2, checkpoint=directory / "checkpoints") as cluster:
        check_run(cluster.cluster_file)


@pytest.mark.parametrize("directory", ["version-1.tar.gz"], indirect=True)
def test_state_and_message_of_a_later_version_are_refused_by_name(directory: Path) -> None:
    (path,) = (directory / "checkpoints").iterdir()
    # A cell's step count of 1, and its four empty lists.
    state, message = (1).to_bytes(12, "little"), pickle.dumps("last", 5)
    content = path.read_bytes().replace(b"\0" + state, b"\7" + state)
    path.write_bytes(update_checksums(content.replace(b"\0" + message, b"\6" + message)))
    with LocalCluster(app, 2, checkpoint=path) as cluster:
        client = cluster.connect(None)
        with pytest.raises(SeqmailError, match="has Python format version 7"):
            client.read(Address(Cell, 0))
        wait_until(lambda: "has header kind 6" in client.get_failures().get(Address(Gate, 0), ""))


def update_checksums(checkpoint: bytes) -> bytes:
    """Recomputes the CRC-64/NVME after each block, as in `docs/internals/checkpoint-format.md`."""
    content, mask = bytearray(checkpoint), (1 << 64) - 1
    remainder, covered_end, block_start = mask, 0, 12
    while block_start < len(content):
        end = block_start + 5 + int.from_bytes(content[block_start + 1 : block_start + 5], "little")
        for byte in content[covered_end:end]:
            remainder ^= byte
            for _ in range(8):
                remainder = remainder >> 1 ^ (remainder & 1) * 0x9A6C9329AC4BC9B5
        content[end : end + 8] = (remainder ^ mask).to_bytes(8, "little")
        covered_end = block_start = end + 8
    return bytes(content)


def check_run(cluster_file: Path) -> None:
    with (
        Client(cluster_file, app, "source", timeout=fixture.TIMEOUT) as client,
        Client(cluster_file, app, "sink", timeout=fixture.TIMEOUT) as sink,
    ):
        model = Address(Model, 0)
        assert client.get_accepted_count(model) == 8
        for message in ("set", (5, 500.0)), ("draw", None), ("emit", np.full(2, 4)):
            client.send(model, message)
        for number in 2, 3, 4:
            received = sink.receive()
            assert (received.number, received.value.tolist()) == (number, [number, number])
        check_model(client.read(model))

        events = client.request(Address(Gate, 0), "new")
        assert events == [Label("waiting", model), "request", "last", "new"]
        wait_until(lambda: client.read(Address(Gate, 1)).events)
        assert client.request(Address(Gate, 1), "new") == [(5, 1.0), "new"]
        check_steps(client)
        client.audit()


def check_model(model: Model) -> None:
    expected = (np.arange(4096, dtype=np.float32) % 7).reshape(64, 64)
    expected[[61, 58], 3] = 200, 500
    np.testing.assert_array_equal(model.weights, expected, strict=True)
    np.testing.assert_array_equal(model.column, expected[::-1, 3], strict=True)
    assert (model.fortran.tolist(), model.fortran.dtype.str) == ([[0, 1, 2], [3, 4, 5]], ">i2")
    assert (model.fortran.strides, model.fortran.flags.writeable) == ((2, 4), False)
    assert (model.records.tolist(), model.records.dtype.names) == ([(1, 0.5)], ("id", "score"))
    assert model.masked.tolist() == [1, None, 3]
    assert model.blob == b"seqmail" * 1000
    assert model.label == Label("model", Address(Model, 0))
    # The stream of Model/0 continues after its stored first number.
    stream = np.random.PCG64(np.random.SeedSequence(7, spawn_key=(1, 0, 0)))
    assert model.draws == (stream.random_raw(2) >> 2).tolist()


def check_steps(client: Client) -> None:
    def read_steps() -> list[Any]:
        return [cell.steps for cell in client.read_many(Cell, CELL_KEYS) if cell]

    client.send(Address(Model, 0), ("vote", [4, 4.5]))
    for vote in 20, 30, 40:
        client.send(Address(Model, 1), ("vote", [vote, vote]))
    wait_until(lambda: all(len(steps) >= 4 for steps in read_steps()))
    votes = [[[1, 1.5], [10, 10]], [[20, 20]], [[3, 3.5], [30, 30]], [[4, 4.5], [40, 40]]]
    assert read_steps() == [list(enumerate(votes))] * len(CELL_KEYS)
