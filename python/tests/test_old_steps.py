"""Step actors and voter groups in the real data of earlier releases.

`write_step_fixture.py` writes the archives. The digits of a name are the format versions that have
run the cluster, in order.
"""

import contextlib
import json
import os
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

import fixture_application as fixture
import old_steps_application as model
from fixture_application import wait_until
from old_steps_application import Cell, Readout, Selector, Sensor, app
from process_support import list_children
from seqmail import Address, Client
from seqmail.testing import LocalCluster

CHANGED_ENVIRONMENT = {**os.environ, model.VOTER_VARIABLE: "1"}


def extract_archive(name: str, directory: Path) -> None:
    archive = Path(__file__).parent / f"fixtures/steps-{name}.tar.gz"
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=directory, check=True)


@contextlib.contextmanager
def run_nodes(
    directory: Path, environment: dict[str, str] | None = None
) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Starts nodes on the archive's data directories."""
    cluster_file = directory / "cluster.toml"
    cluster_file.unlink(missing_ok=True)
    with fixture.reserve_addresses("127.0.0.1") as addresses:
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        text, cluster_id = cluster_file.read_text(), (directory / "cluster-id").read_text()
        cluster_file.write_text(text.replace(tomllib.loads(text)["cluster_id"], cluster_id))
        arguments = directory, cluster_file, addresses, environment
        with fixture.run_nodes(*arguments, script=model.__file__) as processes:
            yield processes


@contextlib.contextmanager
def open_archive(name: str, source: str, directory: Path) -> Iterator[tuple[Path, Client]]:
    """Yields the cluster file and a client."""
    extract_archive(name, directory)
    with contextlib.ExitStack() as stack:
        if source == "journals":
            stack.enter_context(run_nodes(directory))
            cluster_file = directory / "cluster.toml"
        else:
            cluster = LocalCluster(app, 2, checkpoint=directory / "checkpoints")
            cluster_file = stack.enter_context(cluster).cluster_file
        with Client(cluster_file, app, "test", timeout=fixture.TIMEOUT) as client:
            yield cluster_file, client


def list_unknown_steps(client: Client) -> list[int]:
    statuses = [node["status"] for node in client.get_node_reports() if node["status"]]
    faults = [fault for it in statuses for shard in it["shards"] for fault in shard["faults"]]
    return sorted(fault["UnknownStep"]["actor"]["key"] for fault in faults)


def read_steps(client: Client, key: int) -> list[list[int]]:
    cell: Cell = client.read(Address(Cell, key))
    return cell.steps


def run_command(
    *arguments: str | Path, environment: dict[str, str] | None = None, directory: Path | None = None
) -> str:
    """Returns the exit status and the output."""
    result = subprocess.run(
        [sys.executable, model.__file__, *arguments],
        cwd=directory,
        env=environment,
        capture_output=True,
        text=True,
        timeout=120,
    )
    return f"exit {result.returncode}\n{result.stdout}{result.stderr}"


def format_upgrade_flag(launch_directory: Path) -> str:
    return f"--upgrade-from={json.loads((launch_directory / 'code.json').read_text())['id']}"


@pytest.mark.parametrize("source", ["journals", "checkpoint"])
@pytest.mark.parametrize("name", ["paused-1", "paused-12"])
def test_paused_actors_continue_after_skip_to_step(name: str, source: str, tmp_path: Path) -> None:
    with open_archive(name, source, tmp_path) as (cluster_file, client):
        wait_until(lambda: list_unknown_steps(client) == [0, 1])
        status = run_command("status", "--cluster", cluster_file)
        assert "actor Cell/0 has an unknown step" in status and "skip_to_step" in status, status
        for key in 0, 1:
            client.send(Address(Cell, key), ("skip", None))
            client.send(Address(Cell, key), ("start", (8, False)))
        expected = [[step] for step in range(8)]
        wait_until(lambda: [read_steps(client, key) for key in (0, 1)] == [expected] * 2)
        assert list_unknown_steps(client) == []
        client.audit()


@pytest.mark.parametrize("source", ["journals", "checkpoint"])
@pytest.mark.parametrize(("name", "next_step"), [("rewired-1", 3), ("rewired-13", 5)])
def test_rewired_actor_continues_with_its_declared_step_and_lead(
    name: str, next_step: int, source: str, tmp_path: Path
) -> None:
    with open_archive(name, source, tmp_path) as (_, client):
        wait_until(lambda: list_unknown_steps(client) == [0])
        for step in range(next_step, 9):
            client.send(Address(Sensor, 0), ("vote for step", step))
        client.send(Address(Cell, 0), ("skip", None))
        wait_until(lambda: len(read_steps(client, 1)) == 10)
        assert read_steps(client, 0) == [[0], *([step, step] for step in range(1, 9))]
        assert read_steps(client, 1) == [[step] for step in range(10)]
        client.audit()


@pytest.mark.parametrize("source", ["journals", "checkpoint"])
def test_rewired_actor_with_equal_vote_counts_has_an_unknown_step(
    source: str, tmp_path: Path
) -> None:
    with open_archive("alternating-1", source, tmp_path) as (_, client):
        wait_until(lambda: list_unknown_steps(client) == [0])
        client.send(Address(Selector, 0), "skip")
        for key in 0, 1:
            client.send(Address(Sensor, key), ("vote for selector's step", 2))
        wait_until(lambda: client.read(Address(Selector, 0)).steps == [0, 1, 2])


def test_vote_of_an_actor_with_an_unknown_step_is_an_error(tmp_path: Path) -> None:
    with open_archive("paused-1", "checkpoint", tmp_path) as (_, client):
        client.send(Address(Cell, 0), ("start", (8, False)))
        wait_until(client.get_failures)
        assert "Call skip_to_step" in client.get_failures()[Address(Cell, 0)]


def test_launch_fails_for_an_unknown_step_and_resumes_with_skip_to_step(tmp_path: Path) -> None:
    extract_archive("run-1", tmp_path)
    (tmp_path / "config.toml").write_text("launch.suspension_timeout = 1")
    arguments = ["launch", "--run-dir=run", "--from=old"]
    output = run_command(*arguments, "--config=config.toml", directory=tmp_path)
    assert output.startswith("exit 1") and "has an unknown step" in output, output
    environment = {**os.environ, model.RESUMING_VARIABLE: "1"}
    output = run_command(*arguments, environment=environment, directory=tmp_path)
    assert output.startswith("exit 0") and "22 messages were accepted" in output, output


def test_killed_launch_refuses_other_voter_groups_and_keeps_its_data(tmp_path: Path) -> None:
    (tmp_path / "hold").touch()
    arguments = ["launch", "--run-dir=run"]
    launcher = subprocess.Popen([sys.executable, model.__file__, *arguments], cwd=tmp_path)
    try:
        wait_until((tmp_path / "held").exists)
        process_ids = list_children(launcher, "node") + list_children(launcher, "drive")
    finally:
        launcher.kill()
        launcher.wait()
    wait_until(lambda: not any(Path(f"/proc/{id}/cwd").exists() for id in process_ids))
    (tmp_path / "hold").unlink()
    flag = format_upgrade_flag(tmp_path / "run/launch-1")
    output = run_command(*arguments, flag, environment=CHANGED_ENVIRONMENT, directory=tmp_path)
    assert output.startswith("exit 1") and "group 3 with the voter groups []" in output, output
    flag = format_upgrade_flag(tmp_path / "run/launch-2")
    output = run_command(*arguments, flag, directory=tmp_path)
    assert output.startswith("exit 0") and "8 messages were accepted" in output, output


def test_journals_of_version_3_refuse_other_voter_groups(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    extract_archive("queued-3", tmp_path)
    with run_nodes(tmp_path, CHANGED_ENVIRONMENT) as processes:
        # The standby's copy lacks the sensor, so that node starts, and must accept the way back.
        wait_until(lambda: sum(process.poll() == 1 for process in processes) == 2)
        wait_until(lambda: not (tmp_path / "node-1/identity").read_bytes().startswith(b"SQMI\3"))
    assert "group 3 with the voter groups [], and this program has [1]" in capfd.readouterr().err
    with run_nodes(tmp_path), Client(tmp_path / "cluster.toml", app, "test") as client:
        wait_until(lambda: client.read(Address(Readout, 0)))
        assert client.read(Address(Readout, 0)).messages == [7]


def test_checkpoint_of_version_3_keeps_the_kind_of_a_queued_message(tmp_path: Path) -> None:
    extract_archive("queued-3", tmp_path)
    cluster_file = tmp_path / "cluster.toml"
    with fixture.reserve_addresses("127.0.0.1") as addresses:
        fixture.run_command("init", "--cluster", cluster_file, "--nodes", ",".join(addresses))
        arguments = ["restore", str(tmp_path / "checkpoints"), f"--cluster={cluster_file}"]
        output = run_command(*arguments, environment=CHANGED_ENVIRONMENT)
    assert "changes whether group 1 is a voter group of group 3" in output, output
