"""A node computes one Python turn at a time, also in native code that releases the interpreter."""

import hashlib
import itertools
import operator
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import seqmail
from node_support import Node
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("turn-lock")

Interval = tuple[float, float]


@app.actor(1)
class Caller:
    def __init__(self, key: int) -> None:
        pass

    def handle_request(self, context: Context, reply_to: ReplyTo, call: Any) -> None:
        context.reply(reply_to, call[0](*call[1:]))


def compute_natively() -> Interval:
    """Like liblinear, it releases the interpreter's lock. One C call also reads both times."""
    calls = [
        (time.monotonic,),
        (hashlib.pbkdf2_hmac, "sha256", b"", b"", 50_000),
        (time.monotonic,),
    ]
    start, _, end = itertools.starmap(operator.call, calls)
    return start, end


def compute_twice() -> list[Interval]:
    """Returns the interval of the whole turn."""
    return [(compute_natively()[0], compute_natively()[1])]


def sleep_and_compute() -> list[Interval]:
    intervals = []
    for _ in range(3):
        time.sleep(0.005)
        intervals.append(compute_natively())
    return intervals


def compute_until_stopped(directory: Path) -> list[Interval]:
    (directory / "started").touch()
    intervals = [compute_natively()]
    while not (directory / "stopped").exists():
        intervals.append(compute_natively())
    return intervals


def loop_on_one_line(directory: Path) -> None:
    (directory / "started").touch()
    while True: pass  # noqa: E701  # fmt: skip


@pytest.fixture
def node() -> Iterator[Node]:
    with LocalCluster(app, 2) as cluster:
        yield Node(cluster, 0)


def run_calls(node: Node, function: Any, min_key: int = 0) -> list[Interval]:
    client, requests = node.cluster.connect(function.__name__), []
    for _ in range(8):
        key = node.find_key(Caller, min_key)
        requests.append(client.start_request(Address(Caller, key), (function,)))
        min_key = key + 1
    return [interval for request in requests for interval in request.wait()]


def assert_disjoint(intervals: list[Interval]) -> None:
    pairs = itertools.pairwise(sorted(intervals))
    assert [(first, second) for first, second in pairs if second[0] < first[1]] == []


def test_computing_turns_do_not_overlap(node: Node) -> None:
    assert_disjoint(run_calls(node, compute_twice))


def test_turn_that_has_slept_computes_only_between_the_others(node: Node) -> None:
    assert_disjoint(run_calls(node, sleep_and_compute))


def test_endless_turn_shares_the_node_only_between_its_native_calls(
    node: Node, tmp_path: Path
) -> None:
    client, key = node.cluster.connect(), node.find_key(Caller)
    request = client.start_request(Address(Caller, key), (compute_until_stopped, tmp_path))
    node.cluster.wait_until((tmp_path / "started").exists)
    intervals = run_calls(node, compute_twice, key + 1)
    (tmp_path / "stopped").touch()
    assert_disjoint(intervals + request.wait())


def test_loop_of_one_instruction_shares_the_node(node: Node, tmp_path: Path) -> None:
    client, key = node.cluster.connect(), node.find_key(Caller)
    client.start_request(Address(Caller, key), (loop_on_one_line, tmp_path))
    node.cluster.wait_until((tmp_path / "started").exists)
    assert client.request(Address(Caller, node.find_key(Caller, key + 1)), (abs, -1)) == 1


@app.actor(2)
class Ticker:
    """Computes for `duration` seconds in one timer's turn after another."""

    def __init__(self, key: int) -> None:
        self.duration = 0.0
        self.start_times: list[float] = []

    def handle(self, context: Context, sender: Any, durations: tuple[float, float]) -> None:
        sleep_duration, self.duration = durations
        time.sleep(sleep_duration)
        context.set_timer(0, 0.01)

    def handle_timer(self, context: Context, timer: int) -> None:
        self.start_times.append(time.monotonic())
        while time.monotonic() < self.start_times[-1] + self.duration:
            pass
        context.set_timer(0, 0.01)


# After a sleep, each slow actor has a thread of its own, on which it waits for the lock.
@pytest.mark.parametrize("sleep_duration", [0.0, 0.5])
def test_wait_for_the_lock_does_not_queue_a_quick_actor_behind_the_slow_ones(
    node: Node, sleep_duration: float
) -> None:
    client, slow_count, slow_duration = node.cluster.connect(), 20, 0.05
    queue_duration, keys = slow_count * slow_duration, [node.find_key(Ticker)]
    while len(keys) <= slow_count:
        keys.append(node.find_key(Ticker, keys[-1] + 1))
    quick_key, *slow_keys = keys
    durations = (sleep_duration, slow_duration)
    for send in [client.start_send(Address(Ticker, key), durations) for key in slow_keys]:
        send.wait()
    node.cluster.wait_until(
        lambda: all(ticker and ticker.start_times for ticker in client.read_many(Ticker, slow_keys))
    )
    client.send(Address(Ticker, quick_key), (0.0, 0.0))

    def has_bypassed_whole_queue() -> bool:
        ticker = client.read(Address(Ticker, quick_key))
        pairs = itertools.pairwise(ticker.start_times if ticker else [])
        gaps = (later - earlier for earlier, later in pairs)
        groups = itertools.groupby(gaps, lambda gap: gap < queue_duration / 2)
        return any(is_short and sum(group) > 1.5 * queue_duration for is_short, group in groups)

    node.cluster.wait_until(has_bypassed_whole_queue)
