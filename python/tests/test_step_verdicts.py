"""The verdict for step models with several types, changing voters or a stop."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import seqmail
from seqmail import Address, Batch, Context
from seqmail.testing import LocalCluster

app = seqmail.App("step verdicts")

ACTOR_COUNT = 12


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame_count: int) -> None:
        for frame in range(frame_count):
            context.send_vote(Encoder, [context.key], frame)


@app.actor(2, voter_groups=[1])
class Encoder:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, has_timer: bool) -> None:
        context.set_voters({Sensor: [context.key]})
        if has_timer:
            context.set_timer(0, 0.5)

    def handle_timer(self, context: Context, timer: seqmail.Timer) -> None:
        context.set_voters({Sensor: [context.key]})
        context.set_timer(0, 0.5)

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.send_vote(Readout, [0], 0, step=self.step_count)
        self.step_count += 1


@app.actor(3, voter_groups=[2])
class Readout:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: tuple[float, int]) -> None:
        rate, voter_count = message
        context.set_step_rate(rate)
        if voter_count:
            context.set_voters({Encoder: range(voter_count)})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.step_count += 1


@app.actor(4, voter_groups=[5])
class SlowReader:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Generator: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        time.sleep(0.4)
        self.step_count += 1


@app.actor(5)
class Generator:
    """Takes its own votes, and runs ahead of its reader until it has no room."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Generator: [0]})
        self.handle_step(context, None)

    def handle_step(self, context: Context, votes: Batch | None) -> None:
        context.send_vote(Generator, [0], 0)
        context.send_vote(SlowReader, [0], bytes(1000))


def read_report(cluster: LocalCluster, command: str) -> Any:
    return json.loads(
        cluster.wait_until(
            lambda: cluster.run_command(command, "--json").stdout, allow_failures=True
        )
    )


def is_stalled_on_sensor(cluster: LocalCluster) -> bool:
    verdict = read_report(cluster, "status")["verdict"]
    return verdict["state"] == "stalled" and "Sensor" in verdict["headline"]


def start_model(
    client: seqmail.Client, rate: float, frame_count: int, voter_count: int = ACTOR_COUNT
) -> None:
    for key in range(ACTOR_COUNT):
        client.send(Address(Encoder, key), False)
        client.send(Address(Sensor, key), frame_count)
    client.send(Address(Readout, 0), (rate, voter_count))


def count_steps(client: seqmail.Client) -> int:
    readout = client.read(Address(Readout, 0))
    return 0 if readout is None else int(readout.step_count)


def assert_false_until_step(
    cluster: LocalCluster, client: seqmail.Client, step_count: int, condition: Callable[[], bool]
) -> None:
    """Polls `condition` until the readout has run `step_count` steps."""

    def check_condition() -> bool:
        assert not condition()
        return count_steps(client) >= step_count

    cluster.wait_until(check_condition)


def format_verdict(cluster: LocalCluster) -> str:
    return json.dumps(read_report(cluster, "status")["verdict"])


@pytest.mark.parametrize("has_timer", [True, False], ids=["timer", "voterless recipients"])
def test_missing_vote_is_a_stall(has_timer: bool) -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for key in range(0 if has_timer else 4 * ACTOR_COUNT):
            client.send(Address(Readout, key), (0.001, 0))
        for key in range(ACTOR_COUNT):
            client.send(Address(Encoder, key), has_timer)
        cluster.wait_until(lambda: is_stalled_on_sensor(cluster), allow_failures=True)


def test_unconnected_readout_does_not_hide_a_stall() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        # The readout's only voter is encoder 0, the only one that keeps getting frames.
        start_model(client, 0.2, 200, voter_count=1)

        def send_frame_and_check_stall() -> bool:
            client.send(Address(Sensor, 0), 1)
            return is_stalled_on_sensor(cluster)

        cluster.wait_until(send_frame_and_check_stall, allow_failures=True)


def test_layer_that_is_ahead_of_a_remote_recipient_is_not_stalled() -> None:
    with LocalCluster(app) as cluster:
        start_model(client := cluster.connect(), 0.2, 60)
        # Six steps take 25 s, and a stall is reported after 10 s.
        assert_false_until_step(cluster, client, 6, lambda: is_stalled_on_sensor(cluster))


def test_layer_is_stalled_once_its_remote_recipient_has_caught_up() -> None:
    with LocalCluster(app) as cluster:
        start_model(cluster.connect(), 1, 6)
        cluster.wait_until(lambda: is_stalled_on_sensor(cluster), allow_failures=True)


def test_stopped_time_is_not_lost_against_the_step_rate(tmp_path: Path) -> None:
    period = 6
    with LocalCluster(app) as cluster:
        start_model(client := cluster.connect(), 1 / period, 60)
        cluster.wait_until(lambda: count_steps(client) > 0)
        cluster.run_command("checkpoint", "--stop", str(tmp_path)).check_returncode()
        stop_seconds = 2 * period
        time.sleep(stop_seconds)
        cluster.run_command("continue").check_returncode()
        step_count = count_steps(client := cluster.connect()) + 2
        assert_false_until_step(
            cluster, client, step_count, lambda: "step rate" in format_verdict(cluster)
        )


def test_layer_that_is_ahead_of_a_remote_recipient_is_never_behind() -> None:
    with LocalCluster(app) as cluster:
        start_model(client := cluster.connect(), 0.2, 60)
        assert_false_until_step(cluster, client, 6, lambda: "Sensor" in format_verdict(cluster))


def test_layer_that_waits_for_room_at_slow_steps_is_not_behind() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.send(Address(SlowReader, 0), None)
        client.send(Address(Generator, 0), None)

        def count_reader_steps() -> int:
            assert "no room" not in format_verdict(cluster)
            reader = client.read(Address(SlowReader, 0))
            return 0 if reader is None else int(reader.step_count)

        cluster.wait_until(
            lambda: "waiting for room" in cluster.run_command("inspect", "Generator/0").stdout
        )
        # The generator waits for half of its 130 queued votes, and 10 s are a stall.
        step_count = count_reader_steps() + 40
        cluster.wait_until(lambda: count_reader_steps() >= step_count)
