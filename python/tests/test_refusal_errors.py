"""Only an exception that a refusal has caused makes a turn wait for room."""

from pathlib import Path
from typing import Any

import seqmail
from seqmail import Address, Context
from seqmail._errors import is_caused_by_refusal
from seqmail.testing import LocalCluster

app = seqmail.App("refusal-errors")


@app.actor(1)
class Reporter:
    def __init__(self, key: int) -> None:
        self.drop_counts: dict[str, int] = {}

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        context.set_timer(0, 0)

    def handle_timer(self, context: Context, timer: seqmail.Timer) -> None:
        try:
            context.emit("absent", bytes(1 << 20))
        except seqmail.BackloggedError:
            self.drop_counts["absent"] += 1
        context.set_timer(0, 0.1)


@app.actor(2)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, marker: Path) -> None:
        try:
            context.send_vote(Cell, [0], bytes(20_000))
        except seqmail.RefusedError as error:
            marker.touch()
            raise RuntimeError(f"cannot vote: {error}") from None


@app.actor(3, voter_groups=[2])
class Cell:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        context.set_voters({Sensor: [0]})

    def handle_step(self, context: Context, votes: Any) -> None:
        self.step_count += 1


def test_relay_that_replaces_a_refusal_waits_for_room(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client, sensor, marker = cluster.connect(), Address(Sensor, 0), tmp_path / "refused"

        def send_until_blocked() -> bool:
            client.send(sensor, marker)
            return marker.exists()

        cluster.wait_until(send_until_blocked)
        client.send(cell := Address(Cell, 0), None)
        frame_count = client.get_accepted_count(sensor)
        cluster.wait_until(lambda: getattr(client.read(cell), "step_count", 0) == frame_count)


def test_error_in_an_except_clause_suspends_the_actor() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.send(address := Address(Reporter, 0), None)
        failures = cluster.wait_until(client.get_failures, allow_failures=True)
        assert "KeyError: 'absent'" in failures[address]


def test_explicit_causes_and_groups_are_followed() -> None:
    refusal, error = seqmail.BackloggedError({Address(Reporter, 0): "full"}), ValueError()
    error.__context__, error.__cause__ = refusal, error
    assert not is_caused_by_refusal(error)
    error.__cause__ = refusal
    assert all(map(is_caused_by_refusal, [refusal, error, ExceptionGroup("sends", [error])]))
