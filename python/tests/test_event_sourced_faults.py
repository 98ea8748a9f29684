"""Event-sourced values on clusters: failures, checkpoints, exceptions and impure functions."""

import collections
import decimal
import itertools
import json
import os
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from numpy.typing import NDArray

import learn_seqmail
import learning_model as model
import seqmail
from seqmail import Address, Context, EventSourced, ReplyTo, StackContext, StackedVotes
from seqmail._node_process import build_command
from seqmail.testing import LocalCluster
from test_event_sourced import write_through_alias

MODULE_COUNT, WEIGHT_BYTES = 80, 16_000
KEYS, LENGTH = range(60), 2000
CHANGED_GLOBAL: list[int] = []

app = seqmail.App("event-sourced-faults")


def add_number(value: NDArray[Any], number: Any, should_raise: bool = False) -> None:
    value += number
    if should_raise:
        raise ArithmeticError("a failure inside the event")


def add_process_id(value: NDArray[Any]) -> None:
    value += os.getpid()


def add_input(value: NDArray[Any], source: str) -> None:
    """Only "constant" is pure, and a file is reproducible until it changes."""
    sources: dict[str, Callable[[], float]] = {
        "constant": lambda: 1,
        "process": os.getpid,
        "numpy": np.random.random,
        "random": random.random,
        "entropy": lambda: np.random.default_rng().random(),
        "settings": lambda: decimal.getcontext().prec + len(np.geterr()["over"]),
    }
    value += sources[source]() if source in sources else int(Path(source).read_text())


@app.actor(3)
class InputAccumulator:
    def __init__(self, key: int) -> None:
        decimal.getcontext().prec = 5
        np.seterr(over="ignore")
        self.total = EventSourced(np.zeros(LENGTH), add_input)

    def handle_request(self, context: Context, reply_to: ReplyTo, source: str | None) -> None:
        if source:
            self.total.apply(source)
        assert (decimal.getcontext().prec, np.geterr()["over"]) == (5, "ignore")
        context.reply(reply_to, self.total.value[0])


@app.actor(4, vote=seqmail.Array(np.int8, ()), stacked=["total"])
class StackedInputAccumulator:
    def __init__(self, key: int) -> None:
        self.total = EventSourced(np.zeros(LENGTH), add_input)

    def handle_request(self, context: Context, reply_to: ReplyTo, source: str | None) -> None:
        if source:
            self.total.apply(source)
        context.reply(reply_to, self.total.value[0])

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        raise AssertionError("the actors get no votes")


@app.actor(1)
class Accumulator:
    def __init__(self, key: int) -> None:
        self.total = EventSourced(np.zeros(LENGTH, np.float32), add_number)
        self.impure_total = EventSourced(np.zeros(LENGTH), add_process_id)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: str) -> None:
        if message == "impure":
            self.impure_total.apply()
        else:
            self.total.apply(1)
        context.reply(reply_to, self.impure_total.value[0])

    def handle(self, context: Context, sender: Address, failure: str) -> None:
        self.total.apply(1, failure == "in the event")
        if failure == "alias":
            write_through_alias(self.total.value)
        elif failure == "global":
            CHANGED_GLOBAL.append(1)
        elif failure == "after the event":
            raise ArithmeticError("a failure after the event")


@app.actor(2, vote=seqmail.Array(np.int8, ()), stacked=["total", "should_write"])
class StackedAccumulator:
    def __init__(self, key: int) -> None:
        self.total = EventSourced(np.zeros(LENGTH, np.float32), add_number)
        self.should_write = False

    def handle(self, context: Context, sender: Address, should_write: bool) -> None:
        self.should_write = should_write
        context.set_voters({StackedAccumulator: [context.key]})
        context.send_vote(StackedAccumulator, [context.key], 0)

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.total.apply(context.keys[:, None].astype(np.float32))
        for row in np.flatnonzero(state.should_write & (context.step == 20)):
            write_through_alias(state.total.value[row])
        if context.step < 29:
            keys = context.keys[:, None]
            context.send_vote(StackedAccumulator, keys, np.zeros(len(context), np.int8))


def count_logging_actors(client: seqmail.Client, cls: type, keys: range, function: Any) -> int:
    """Counts the actors whose loads call `function`."""
    count = 0
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(f"{function.__module__}.{function.__name__}", spy := Mock(wraps=function))
        for key in keys:
            spy.reset_mock()
            client.read(Address(cls, key))
            count += spy.called
    return count


def compute_weights(step_count: int) -> bytes:
    """The computation of `learn_mpi.py`."""
    keys = np.arange(MODULE_COUNT)
    weights = np.stack([model.create_weights(int(key), WEIGHT_BYTES) for key in keys])
    votes = np.zeros((MODULE_COUNT, model.VOTE_LENGTH), np.float32)
    errors: collections.deque[int | None] = collections.deque([None] * model.REDUCTION_DELAY)
    for step, frame in enumerate(model.generate_frames(step_count)):
        rate = model.compute_rate(0.2, errors.popleft(), MODULE_COUNT)
        voters, frames = model.list_voters(keys, MODULE_COUNT, step), frame[keys % len(frame)]
        votes, error = model.update_block(weights, votes, voters, frames, rate)
        errors.append(error)
    return weights.tobytes()


class LearningRun:
    """Runs one step of the learning benchmark for each frame that it sends."""

    def __init__(self, handler: Any) -> None:
        self.parameters = learn_seqmail.Parameters(
            MODULE_COUNT, WEIGHT_BYTES, handler, True, step_count=0, step_rate=1e3
        )
        self.cls, self.keys = learn_seqmail.list_actors(self.parameters)
        self.frames, self.step_count = model.generate_frames(10**6), 0

    def connect(self, cluster: LocalCluster) -> None:
        self.cluster, self.client = cluster, cluster.connect()

    def parse_parameters(self, _: type) -> learn_seqmail.Parameters:
        return self.parameters

    def __getattr__(self, name: str) -> Any:
        """Stands for the `Run` of `on_start`."""
        return getattr(self.client, name)

    def start_steps(self, count: int) -> None:
        for frame in itertools.islice(self.frames, count):
            for key, row in enumerate(frame):
                self.client.start_send(Address(learn_seqmail.Sensor, key), row)
        self.step_count += count

    def read_modules(self) -> list[Any]:
        def read_if_done() -> list[Any] | None:
            modules = self.client.read_many(self.cls, self.keys)
            is_done = all(module and module.done_count == self.step_count for module in modules)
            return modules if is_done else None

        return self.cluster.wait_until(read_if_done)

    def run_until_most_log(self) -> None:
        def run_steps() -> bool:
            self.start_steps(3)
            self.read_modules()
            keys = self.keys[::10]
            count = count_logging_actors(self.client, self.cls, keys, model.add_outer_product)
            return count > len(keys) // 2

        self.cluster.wait_until(run_steps)


@pytest.mark.parametrize("handler", ["actor", "batch"])
def test_learned_weights_survive_a_kill_a_wipe_a_restart_and_a_restore(
    handler: str, tmp_path: Path
) -> None:
    run = LearningRun(handler)
    with LocalCluster(learn_seqmail.app, 3) as cluster:
        run.connect(cluster)
        learn_seqmail.supply_input(run)  # type: ignore[arg-type]
        for inject_fault in cluster.kill, cluster.wipe:
            run.run_until_most_log()
            run.start_steps(5)
            inject_fault(1)
            run.read_modules()
            cluster.restart(1)
            run.client.wait_until_redundant()
        run.run_until_most_log()
        run.start_steps(5)
        cluster.restart_all()
        run.run_until_most_log()
        checkpoint = run.client.write_checkpoint(tmp_path, stop=True)
    with LocalCluster(learn_seqmail.app, 4, checkpoint=checkpoint) as cluster:
        run.connect(cluster)
        run.read_modules()
        assert not count_logging_actors(run.client, run.cls, run.keys, model.add_outer_product)
        run.run_until_most_log()
        weights = np.stack([module.weights.value for module in run.read_modules()])
    assert weights.tobytes() == compute_weights(run.step_count)


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app) as cluster:
        yield cluster


def add_until_logged(cluster: LocalCluster, client: seqmail.Client, key: int) -> int:
    """Returns the number of events."""
    counter = itertools.count(1)

    def add_one() -> int | None:
        client.request(Address(Accumulator, key), "pure")
        count = next(counter)
        is_logging = count_logging_actors(client, Accumulator, range(key, key + 1), add_number)
        return count if is_logging else None

    return cluster.wait_until(add_one, allow_failures=True)


@pytest.mark.parametrize(
    ("key", "failure", "message"),
    [
        (100, "in the event", "a failure inside the event"),
        (101, "after the event", "a failure after the event"),
        (102, "alias", "add_number was changed outside an event"),
    ],
)
def test_a_failed_turn_leaves_the_committed_value(
    cluster: LocalCluster, key: int, failure: str, message: str
) -> None:
    client, address = cluster.connect(), Address(Accumulator, key)
    count = add_until_logged(cluster, client, key)
    client.send(address, failure)
    error = cluster.wait_until(lambda: client.get_failures().get(address), allow_failures=True)
    assert message in error
    assert client.read(address).total.value.tolist() == [count] * LENGTH


def test_a_change_outside_an_event_suspends_only_its_row_of_a_stack(cluster: LocalCluster) -> None:
    client, address = cluster.connect(), Address(StackedAccumulator, 7)
    for key in KEYS:
        client.start_send(Address(StackedAccumulator, key), key == address.key)
    error = cluster.wait_until(lambda: client.get_failures().get(address), allow_failures=True)
    assert "add_number was changed outside an event" in error
    expected = [[key * (20 if key == address.key else 30)] * LENGTH for key in KEYS]

    def read_totals() -> list[Any]:
        actors: list[Any] = client.read_many(StackedAccumulator, KEYS)
        return [actor and actor.total.value.tolist() for actor in actors]

    cluster.wait_until(lambda: read_totals() == expected, allow_failures=True)


def test_inspect_and_export_show_the_value(cluster: LocalCluster, tmp_path: Path) -> None:
    client = cluster.connect()
    count = add_until_logged(cluster, client, 103)
    output = cluster.run_command("inspect", "Accumulator/103", "--json").stdout
    assert json.loads(output)["state"]["total"] == [count] * LENGTH
    path = next(path for path in client.export_results(tmp_path) if path.stem == "Accumulator")
    assert pd.read_parquet(path).set_index("actor_key").total[103].tolist() == [count] * LENGTH


def apply_until_logged(
    cluster: LocalCluster, client: seqmail.Client, cls: type, key: int, source: str
) -> float:
    """Returns the total."""

    def apply_source() -> float | None:
        total: float = client.request(Address(cls, key), source)
        return total if count_logging_actors(client, cls, range(key, key + 1), add_input) else None

    return cluster.wait_until(apply_source, allow_failures=True)


def test_the_settings_of_an_actor_do_not_reach_its_events(cluster: LocalCluster) -> None:
    client = cluster.connect()
    total = apply_until_logged(cluster, client, InputAccumulator, 1, "settings")
    assert total % (decimal.DefaultContext.prec + len("warn")) == 0
    assert client.read(Address(InputAccumulator, 1)).total.value[0] == total


@pytest.mark.parametrize("source", ["numpy", "random", "entropy"])
def test_an_event_that_draws_gets_its_bytes_recorded(cluster: LocalCluster, source: str) -> None:
    client, address = cluster.connect(), Address(InputAccumulator, 2)
    apply_until_logged(cluster, client, InputAccumulator, address.key, "constant")
    total = client.request(address, source)
    assert client.read(address).total.value[0] == total


@pytest.mark.parametrize("cls", [InputAccumulator, StackedInputAccumulator])
def test_a_checkpoint_recovers_live_actors_whose_events_do_not_reproduce(
    cls: type, tmp_path: Path
) -> None:
    (path := tmp_path / "increment").write_text("1")
    with LocalCluster(app) as cluster:
        client, keys = cluster.connect(), range(4)
        expected = [apply_until_logged(cluster, client, cls, key, str(path)) for key in keys]
        path.write_text("2")
        checkpoint = client.write_checkpoint(tmp_path / "checkpoints")
        cluster.restart_all()
        assert [client.request(Address(cls, key), None) for key in keys] == expected
    with LocalCluster(app, checkpoint=checkpoint) as cluster:
        client = cluster.connect()
        assert [client.request(Address(cls, key), None) for key in keys] == expected


@pytest.mark.parametrize("cls", [InputAccumulator, StackedInputAccumulator])
def test_a_final_checkpoint_has_the_live_values(cls: type, tmp_path: Path) -> None:
    (path := tmp_path / "increment").write_text("1")
    with LocalCluster(app) as cluster:
        client, keys = cluster.connect(), range(4)
        expected = [apply_until_logged(cluster, client, cls, key, str(path)) for key in keys]
        path.write_text("2")
        checkpoint = client.write_checkpoint(tmp_path / "checkpoints", stop=True)
    actors: dict[int, Any] = seqmail.Checkpoint(checkpoint, app).read_all(cls)
    assert [actor.total.value[0] for actor in actors.values()] == expected


def test_a_failed_sample_replaces_the_events_of_idle_actors() -> None:
    with LocalCluster(app) as cluster:
        client, address = cluster.connect(), Address(InputAccumulator, 0)
        expected = apply_until_logged(cluster, client, InputAccumulator, address.key, "constant")

        def is_replaced() -> bool:
            for key in range(1, 10):
                client.request(Address(InputAccumulator, key), "process")
            return not count_logging_actors(client, InputAccumulator, range(1), add_input)

        cluster.wait_until(is_replaced)
        assert client.read(address).total.value[0] == expected


def test_an_impure_function_gets_a_warning_and_survives_a_failover() -> None:
    with LocalCluster(app) as cluster:
        client, address = cluster.connect(), Address(Accumulator, 0)

        def is_reported() -> bool:
            client.request(address, "impure")
            assert not count_logging_actors(client, Accumulator, range(1), add_process_id)
            return "does not reproduce the events of" in cluster.format_logs()

        cluster.wait_until(is_reported)
        expected = client.request(address, "impure")
        cluster.kill(cluster.find_machine(address))
        assert client.request(address, "pure") == expected


def test_a_client_with_another_result_reads_the_value_of_the_nodes(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = cluster.connect()
    count = add_until_logged(cluster, client, 104)
    monkeypatch.setattr(f"{__name__}.add_number", lambda *_: None)
    assert client.read(Address(Accumulator, 104)).total.value.tolist() == [count] * LENGTH


def test_a_checkpoint_has_plain_values_after_a_global_has_changed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with LocalCluster(app) as cluster:
        client, address = cluster.connect(), Address(Accumulator, 0)
        count = add_until_logged(cluster, client, address.key)
        client.send(address, "global")
        cluster.wait_until(client.get_failures, allow_failures=True)
        checkpoint = client.write_checkpoint(tmp_path, stop=True)
    monkeypatch.delattr(f"{__name__}.add_number")
    actors: dict[int, Any] = seqmail.Checkpoint(checkpoint, app).read_all(Accumulator)
    assert actors[address.key].total.value.tolist() == [count] * LENGTH


def test_no_sample_counts_on_a_replica_that_selects_other_kernels() -> None:
    command = ["sh", "-c", 'MKL_CBWR=$$ exec "$@"', "sh", *build_command(app)]
    with LocalCluster(app, command=command) as cluster:
        client = cluster.connect()

        def add_one() -> bool:
            client.request(Address(Accumulator, 0), "pure")
            assert not count_logging_actors(client, Accumulator, range(1), add_number)
            return "has another CPU or other libraries" in cluster.format_logs()

        cluster.wait_until(add_one)
        assert all(add_one() for _ in range(20))
