"""Real nodes lose every journal write that no fsync has covered, as with a volatile disk cache."""

import os
import subprocess
from pathlib import Path

import pytest

import fixture_application as fixture
from fixture_application import Gate, app, wait_until
from seqmail import Address, Client, ClientError

MESSAGE_COUNT = 50
SYNCED_SUFFIX = ".synced.tmp"


def test_send_is_accepted_only_once_it_survives_a_power_loss(tmp_path: Path) -> None:
    library, block_file = tmp_path / "volatile_cache.so", tmp_path / "block"
    source = Path(__file__).with_name("volatile_cache.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    environment = {**os.environ, "LD_PRELOAD": str(library), "SYNC_BLOCK_FILE": str(block_file)}
    cluster_file, gate = tmp_path / "cluster.toml", Address(Gate, 0)
    with fixture.reserve_addresses("127.0.0.1") as addresses:
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        with fixture.run_nodes(tmp_path, cluster_file, addresses, environment) as nodes:
            fixture.run_command("create", "--cluster", cluster_file)
            with Client(cluster_file, app, "source", timeout=fixture.TIMEOUT) as client:
                try:
                    for number in range(MESSAGE_COUNT):
                        client.send(gate, number)
                    block_file.touch()
                    with pytest.raises(ClientError):
                        client.start_send(gate, "unsynced").wait(timeout=2)
                    wait_until(lambda: list_unsynced_segments(tmp_path))
                finally:
                    for node in nodes:
                        node.kill()

        for segment in list_unsynced_segments(tmp_path):
            segment.with_suffix(SYNCED_SUFFIX).replace(segment)
        with (
            fixture.run_nodes(tmp_path, cluster_file, addresses),
            Client(cluster_file, app, "source", timeout=fixture.TIMEOUT) as client,
        ):
            assert client.request(gate, "last") == [*range(MESSAGE_COUNT), "last"]
    assert len(list(tmp_path.glob("node-*/journal-*"))) == 3, "a journal was set aside"


def list_unsynced_segments(directory: Path) -> list[Path]:
    return [
        segment
        for segment in directory.glob("node-*/journal-*/segment-??????")
        if segment.read_bytes() != segment.with_suffix(SYNCED_SUFFIX).read_bytes()
    ]
