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
