"""Step actors and failed handlers, through crashes of real processes."""

import ctypes
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context, Timer
from seqmail.testing import LocalCluster

app = seqmail.App("faults", seed=3)

CELL_COUNT = 24
STEPS_PER_ROUND = 40


@app.actor(1, vote=seqmail.Array(np.float64, 4), voter_groups=[1, 2])
class Cell:
    """Its result depends on every vote, on their order, and on its random stream and views."""

    def __init__(self, key: int) -> None:
        self.history = np.zeros((300, 4))
        self.value = self.history[0]
        self.value[:] = key
        self.neighbors = (key + np.array([-1, 1, 5, -5])) % CELL_COUNT
        self.step_count = self.empty_count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.random = context.random
        context.set_voters({Cell: self.neighbors, Clock: [0]})
        context.send_vote(Cell, self.neighbors, self.value)

    def handle_step(self, context: Context, votes: Batch) -> None:
        assert context.step == self.step_count
        assert context.random is self.random
        self.step_count += 1
        self.empty_count += len(votes.empty_senders)
        weights = np.arange(1, len(votes) + 1) * (votes.keys + 1.0)
        self.value += np.sin(weights @ votes.values) + self.random.random()
        self.history[self.step_count] = self.history[0]
        if context.random.random() < 0.2:
            context.send_empty_vote(Cell, self.neighbors)
        else:
            context.send_vote(Cell, self.neighbors, self.value)


@app.actor(2)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, step_count: int) -> None:
        for _ in range(step_count):
            context.send_empty_vote(Cell, range(CELL_COUNT))


@app.actor(3)
class Fragile:
    """Fails on a path until a file exists there."""

    def __init__(self, key: int) -> None:
        self.weights = np.zeros(1000)
        self.handled: list[str] = []

    def handle(self, context: Context, sender: Address, path: Path) -> None:
        self.weights += 1
        self.handled.append(path.name)
        path.read_text()


@app.actor(4)
class Divider:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Divider: [context.key]})
        context.send_vote(Divider, [context.key], {"divisor": 2})

    def handle_step(self, context: Context, votes: Batch) -> None:
        (vote,) = votes.values
        context.send_vote(Divider, [context.key], {"divisor": vote["divisor"] - 1})
        self.quotient = 1 / vote["divisor"]


@app.actor(5)
class Hog:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, started_path: Path) -> None:
        started_path.touch()
        # Unlike CDLL, PyDLL keeps the interpreter's lock during the call.
        ctypes.PyDLL(None).sleep(3600)


def start_cells(client: seqmail.Client) -> None:
    for key in range(CELL_COUNT):
        client.send(Address(Cell, key), None)


def start_round(client: seqmail.Client) -> None:
    client.send(Address(Clock, 0), STEPS_PER_ROUND)


def wait_for_rounds(cluster: LocalCluster, client: seqmail.Client, round_count: int) -> list[Any]:
    def read_finished_cells() -> list[Any] | None:
        cells = client.read_many(Cell, range(CELL_COUNT))
        step_counts = {cell and cell.step_count for cell in cells}
        return cells if step_counts == {round_count * STEPS_PER_ROUND} else None

    cells = cluster.wait_until(read_finished_cells)
    return [(cell.history.tobytes(), cell.empty_count) for cell in cells]


@pytest.fixture(scope="module")
def expected_result() -> list[Any]:
    with LocalCluster(app, 2) as cluster:
        start_cells(client := cluster.connect())
        for _ in range(4):
            start_round(client)
        return wait_for_rounds(cluster, client, 4)


def test_result_is_bit_identical_through_faults(expected_result: list[Any]) -> None:
    with LocalCluster(app, 4) as cluster:
        start_cells(client := cluster.connect())
        start_round(client)
        cluster.wipe(machine := cluster.find_machine(Address(Cell, 0)))
        start_round(client)
        cluster.restart(machine)
        client.wait_until_redundant()
        start_round(client)
        cluster.restart_all()
        client.wait_until_redundant()
        start_round(client)
        cluster.pause(machine := cluster.find_machine(Address(Cell, 1)))
        assert wait_for_rounds(cluster, client, 4) == expected_result
        cluster.unpause(machine)
        counts = client.audit()
        assert counts["accepted"] == counts["handled"] + counts["queued"]
    assert len(set(expected_result)) == CELL_COUNT
    assert all(empty_count > 4 * STEPS_PER_ROUND for _, empty_count in expected_result)


def test_checkpoint_resumes_on_more_machines(expected_result: list[Any], tmp_path: Path) -> None:
    with LocalCluster(app, 3) as cluster:
        start_cells(client := cluster.connect())
        start_round(client)
        start_round(client)
        checkpoint = client.write_checkpoint(tmp_path)
    with LocalCluster(app, 4, checkpoint=checkpoint) as cluster:
        start_round(client := cluster.connect())
        start_round(client)
        assert wait_for_rounds(cluster, client, 4) == expected_result


def test_send_with_an_unknown_outcome_is_accepted_once(tmp_path: Path) -> None:
    address, path = Address(Fragile, 1), tmp_path / "input"
    path.touch()
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        cluster.kill(0)
        client.set_timeout(0.2)
        with pytest.raises(seqmail.UnknownOutcomeError) as error:
            client.send(address, path)
        client.set_timeout(60)
        cluster.restart(0)
        error.value.pending.wait()
        assert client.get_accepted_count(address) == 1
        assert cluster.wait_until(lambda: client.read(address)).handled == ["input"]


def poll_complete_status(cluster: LocalCluster) -> subprocess.CompletedProcess[str] | None:
    """Returns `None` if a node has not answered within its second, as on a busy host."""
    status = cluster.run_command("status")
    return None if "no response" in status.stdout else status


def test_failed_handler_is_shown_and_resumes_after_a_fix(tmp_path: Path) -> None:
    address, paths = Address(Fragile, 7), [tmp_path / name for name in ("a", "missing", "c")]
    paths[0].touch()
    paths[2].touch()
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for path in paths:
            client.send(address, path)
        with pytest.raises(seqmail.SeqmailError, match="Fragile/7 failed in handle"):
            cluster.wait_until(lambda: False)
        status = cluster.wait_until(lambda: poll_complete_status(cluster), allow_failures=True)
        assert status.returncode == 1
        for text in ("Fragile/7", str(paths[1]), "path.read_text()", "FileNotFoundError"):
            assert text in status.stdout
        inspection = cluster.run_command("inspect", "Fragile/7").stdout
        for text in ("suspended", 'handled: ["a"]', "path.read_text()", "FileNotFoundError"):
            assert text in inspection
        paths[1].touch()
        client.resume(address)
        cluster.wait_until(lambda: len(client.read(address).handled) == 3, allow_failures=True)
        actor = client.read(address)
        assert actor.handled == ["a", "missing", "c"]
        assert set(actor.weights) == {3}


def test_failed_step_names_its_index_voters_and_votes() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.send(address := Address(Divider, 1), None)
        failures = cluster.wait_until(client.get_failures, allow_failures=True)
    lines = failures[address].splitlines()
    assert lines[:3] == [
        "Divider/1 failed in handle_step at step 2",
        "From: Divider/1",
        "Input: [{'divisor': 0}]",
    ]
    assert lines[-1] == "ZeroDivisionError: division by zero"


def test_node_commits_while_a_handler_holds_the_interpreter_lock(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client, started_path = cluster.connect(), tmp_path / "started"
        machine = cluster.find_machine(Address(Hog, 0))
        client.send(Address(Hog, 0), started_path)
        cluster.wait_until(started_path.exists)
        # These commit on every node, and each answer needs the hog's node as primary or backup.
        assert client.read_many(Fragile, range(200)) == [None] * 200
        for key in range(50):
            client.send(Address(Fragile, key), started_path)
        cluster.wait_until(lambda: all(report["status"] for report in client.get_node_reports()))
        assert cluster.find_machine(Address(Hog, 0)) == machine
