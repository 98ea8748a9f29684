"""A library's settings for a thread follow the script and the actor, and so do stored draws."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import seqmail
from node_support import Node
from seqmail.testing import LocalCluster
from turn_setting_application import Account, app, draw_through_references


@pytest.fixture
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app, 2) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "expected", [(28, "warn", "default", "default"), (50, "raise", "pandas", "script")]
)
def test_each_actor_has_the_settings_of_the_script_and_its_own(
    monkeypatch: pytest.MonkeyPatch, expected: tuple[Any, ...]
) -> None:
    if "script" in expected:
        monkeypatch.setenv("TURN_SETTINGS_TEST", "1")
    with LocalCluster(app, 2) as cluster:
        client, node = cluster.connect(), Node(cluster, 0)
        addresses = [seqmail.Address(Account, node.find_key(Account, key)) for key in (1000, 0)]
        for should_restart in False, False, True:
            if should_restart:
                cluster.restart_all()
            actual = [client.request(address, "read_settings()") for address in addresses]
            assert actual == [(9, "ignore", "polars", "actor"), expected]


def test_setting_of_a_late_import_holds_for_every_actor(cluster: LocalCluster) -> None:
    expression = "read_late_setting()"
    assert [Node(cluster, 0).evaluate_expression(Account, expression, key) for key in (0, 100)] == [
        61,
        61,
    ]


def test_stored_function_draws_from_the_stream_or_is_refused(cluster: LocalCluster) -> None:
    node = Node(cluster, 0)
    assert (
        node.evaluate_expression(Account, "draw_through_references()") == draw_through_references()
    )
    assert "the process's generator of random" in node.wait_for_error(Account, "draw_bits(8)")


def test_generators_without_a_seed_repeat_in_each_run() -> None:
    runs = []
    for should_restart in False, True:
        with LocalCluster(app, 2) as cluster:
            client, addresses = cluster.connect(), [seqmail.Address(Account, key) for key in (0, 1)]
            numbers = [client.request(address, "draw_without_seed()") for address in addresses]
            if should_restart:
                cluster.restart_all()
            runs.append([*numbers, client.request(addresses[0], "draw_without_seed()")])
    assert runs[0] == runs[1]
    assert len(set(runs[0])) == 3


@pytest.mark.parametrize(
    ("option", "hash_seed"), [("-I", ""), ("-E", "0"), ("-uR", "5"), ("-u", "random")]
)
def test_launch_with_random_string_hashes_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, option: str, hash_seed: str
) -> None:
    monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
    script = "import seqmail; app = seqmail.App('model'); app.finish_when(bool); app.main()"
    (tmp_path / "model.py").write_text(script)
    command = [sys.executable, option, "model.py", "launch", "--run-dir", "run"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.returncode, "PYTHONHASHSEED" in result.stderr) == (1, True)
