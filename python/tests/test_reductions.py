"""Reductions of Python objects, with delayed votes and a step rate."""

import dataclasses
import functools
import operator
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context
from seqmail.testing import LocalCluster, Simulation

app = seqmail.App("reductions")
KEYS, STEP_COUNT, VOTE_DELAY = [1, 2, 300, 301, 2**64 - 1], 12, 3


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        with pytest.raises(ValueError, match="rate must be a positive number or None, not 0"):
            context.set_step_rate(0)
        with pytest.raises(ValueError, match="group 2 is not in vote_formats of Module"):
            context.get_votes(Monitor)
        context.set_step_rate(100)
        context.set_vote_delay(Module, VOTE_DELAY)
        context.set_voters({Module: [context.key]})
        context.send_vote(Module, [context.key], -1)

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.contribute(VOTES, [(context.key, *votes.values)] if context.step else None)
        if context.step + VOTE_DELAY < STEP_COUNT:
            context.send_vote(Module, [context.key], context.step)


@app.actor(2)
class Monitor:
    def __init__(self, key: int) -> None:
        self.results: list[object] = []

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({}, reductions=[VOTES])

    def handle_step(self, context: Context, votes: Batch) -> None:
        assert not votes
        self.results.append(context.get_result(VOTES))


@app.actor(4, placement="graph")
class Column:
    def __init__(self, key: int) -> None:
        self.results: list[object] = []

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({}, reductions=[COUNT])

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.results.append(context.get_result(COUNT))
        if context.step == 0:
            context.contribute(COUNT, 7)


@app.actor(6)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, spike_count: int) -> None:
        context.contribute(SPIKES, spike_count)


SPIKES = app.add_reduction(7, Sensor, Monitor, combine=np.add, value=seqmail.Array(np.int8))
COUNT = app.add_reduction(5, Column, combine=operator.add)
VOTES = app.add_reduction(3, Module, Monitor, combine=operator.add)


def test_monitor_gets_the_values_of_each_step_in_key_order() -> None:
    with LocalCluster(app, 2) as cluster:
        client, monitor = cluster.connect(), Address(Monitor, 0)
        for address in [monitor, *(Address(Module, key) for key in KEYS)]:
            client.send(address, None)
        with pytest.raises(ValueError, match="at least one contributor"):
            client.start_reduction(VOTES, [], delay=0)
        client.start_reduction(VOTES, KEYS[::-1], [0], delay=0)

        def read_results() -> list[object]:
            return getattr(client.read(monitor), "results", [])

        cluster.wait_until(lambda: len(read_results()) == STEP_COUNT)
        votes = [max(step - VOTE_DELAY, -1) for step in range(1, STEP_COUNT)]
        assert read_results() == [None, *([(key, vote) for key in KEYS] for vote in votes)]


def test_invalid_declaration_is_rejected() -> None:
    other = seqmail.App("other")
    other.actor(1)(Module)
    with pytest.raises(ValueError, match="Module and Broadcast1 both have group 1"):
        other.add_broadcast(1, Module, Module)
    with pytest.raises(ValueError, match="value must have a fixed shape"):
        other.add_reduction(2, Module, combine=np.add, value=seqmail.Array(np.int8, (None,)))


@pytest.mark.parametrize(
    ("combine", "values"),
    [
        (np.add, np.full((3, 2), 2**30, np.uint32)),
        (np.multiply, np.array([[True, True], [True, False]])),
        (np.matmul, np.arange(12.0).reshape(3, 2, 2)),
        (np.logical_or, np.array([[0.0, 0.5], [0.0, 0.0]])),
    ],
)
def test_ufunc_combines_like_any_other_function(combine: np.ufunc, values: np.ndarray) -> None:
    result = dataclasses.replace(VOTES, combine=combine)._combine_all(values)
    np.testing.assert_array_equal(result, functools.reduce(combine, values), strict=True)


@pytest.mark.parametrize(
    "combine",
    [np.add, np.multiply, operator.add, operator.iadd, lambda left, right: (left + right) // 1],
)
@pytest.mark.parametrize("shape", [(), (2,)])
@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.int64, np.uint64, np.float16])
def test_overflow_is_an_error(combine: Any, shape: tuple[int, ...], dtype: Any) -> None:
    reduction = dataclasses.replace(VOTES, combine=combine)
    limit = (np.finfo if dtype is np.float16 else np.iinfo)(dtype).max
    neutral = int(combine is np.multiply)
    for convert in (np.asarray, list):
        values = np.array([np.full(shape, value, dtype) for value in (limit, neutral)])
        result = reduction._combine_all(convert(values))
        assert type(result) is type(values[0])
        np.testing.assert_array_equal(result, np.full(shape, limit, dtype), strict=True)
        values = np.array([np.full(shape, value, dtype) for value in (limit, 100)])
        with pytest.raises((OverflowError, FloatingPointError)):
            reduction._combine_all(convert(values))


RECORD = np.dtype([("counts", np.int16, 2), ("rate", float)])


@pytest.mark.parametrize(
    ("combine", "create_value"),
    [
        (lambda left, right: np.add(left, right), np.int16),
        (lambda left, right: np.add(left, right), lambda count: np.int64(count << 48)),
        (np.lcm, np.int16),
        (np.dot, lambda count: np.full((2, 2), count, np.int16)),
        (lambda left, right: np.where(left > 0, left, 0) + np.where(right > 0, right, 0), np.int16),
        (operator.add, lambda count: np.ma.masked_array([count], dtype=np.int16)),
        (lambda left, right: left * right % 251, lambda count: np.full(2, count, np.int16)),
        (
            lambda left, right: (left["counts"] + right["counts"], left["rate"]),
            lambda count: np.array((count, 0.5), RECORD)[()],
        ),
    ],
)
def test_overflow_in_any_function_is_an_error(combine: Any, create_value: Any) -> None:
    reduction = dataclasses.replace(VOTES, combine=combine)
    values = [create_value(3), create_value(4)]
    np.testing.assert_equal(reduction._combine_all(values), combine(*values))
    with pytest.raises(OverflowError, match="does not fit int"):
        reduction._combine_all([create_value(30_000), create_value(30_001)])


@dataclasses.dataclass
class Histogram:
    counts: Any

    def __iadd__(self, other: "Histogram") -> "Histogram":
        self.counts += other.counts
        return self


@pytest.mark.parametrize(
    ("combine", "wrap"),
    [
        (lambda left, right: (left[0] + right[0], "text"), lambda counts: (counts, "text")),
        (lambda left, right: [np.add(left[0], right[0])], lambda counts: [counts[0]]),
        (lambda left, right: {"a": np.dot(left["a"], right["a"])}, lambda counts: {"a": counts}),
        (lambda left, right: [left[0] * right[0] % 251], lambda counts: [counts]),
        (operator.iadd, Histogram),
    ],
)
def test_overflow_in_a_container_is_an_error(combine: Any, wrap: Any) -> None:
    def build_values(*counts: int) -> list[Any]:
        return [wrap(np.full(1, count, np.int16)) for count in counts]

    reduction = dataclasses.replace(VOTES, combine=combine)
    assert repr(reduction._combine_all(build_values(3, 4))) == repr(combine(*build_values(3, 4)))
    with pytest.raises(OverflowError, match="does not fit int16"):
        reduction._combine_all(build_values(30_000, 30_001))


@pytest.mark.parametrize(
    "combine",
    [
        np.bitwise_xor,
        lambda left, right: left | (right & ~left),
        lambda left, right: np.packbits(np.unpackbits(left) | np.unpackbits(right)),
        lambda left, right: left + np.minimum(right, np.iinfo(left.dtype).max - left),
    ],
)
def test_function_that_depends_on_the_dtype_is_no_overflow(combine: Any) -> None:
    values = np.array([[255, 3], [255, 200], [129, 9]], np.uint8)
    result = dataclasses.replace(VOTES, combine=combine)._combine_all(values)
    np.testing.assert_array_equal(result, functools.reduce(combine, values), strict=True)


@pytest.mark.parametrize(
    ("members", "expected_error"),
    [([0, 1, 2], "does not fit int8"), ([0], "is not a contributor")],
)
def test_invalid_sum_suspends_its_reducer(members: list[int], expected_error: str) -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        client.start_reduction(SPIKES, members, [0], delay=0)
        for key in range(3):
            client.send(Address(Sensor, key), 100)
        cluster.wait_until(
            lambda: expected_error in str(client.get_failures()), allow_failures=True
        )


def test_reduction_may_start_before_the_graph_of_its_recipients_is_placed() -> None:
    with LocalCluster(app, 2) as cluster:
        client, column = cluster.connect(), Address(Column, 0)
        client.start_reduction(COUNT, [0], delay=2)
        cluster.wait_until(lambda: client.audit()["queued"] == 0)
        client.place_graph(Column, [(0, 1)])
        client.send(column, None)
        cluster.wait_until(lambda: getattr(client.read(column), "results", 0) == [None, None, 7])


def test_audit_finds_a_contribution_from_a_block_without_members() -> None:
    with Simulation(app) as simulation:
        for key in (0, 1000):
            simulation.send(Address(Sensor, key), 1)
        simulation.wait_until_idle()
        simulation.client.audit()
        simulation.client.start_reduction(SPIKES, [0], [0], delay=0)
        simulation.wait_until_idle()
        with pytest.raises(seqmail.SeqmailError, match="Sensor/1000 has contributed"):
            simulation.client.audit()
