"""A generator without a seed gets one from the actor's stream, which nothing else advances."""

import copy  # noqa: F401
import random  # noqa: F401
import tempfile  # noqa: F401
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
from scipy.sparse.linalg import eigsh  # noqa: F401
from scipy.stats.sampling import DiscreteAliasUrn

import seqmail
from node_support import Evaluator, Node
from seqmail._native import StreamScope
from seqmail._streams import Streams
from seqmail.testing import LocalCluster

app = seqmail.App("entropy")
SAMPLER = DiscreteAliasUrn(np.ones(1000), random_state=1)


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        pass


@pytest.fixture(scope="module")
def node() -> Iterator[Node]:
    with LocalCluster(app, 2) as cluster:
        yield Node(cluster, 0)


def draw_after_expression(expression: str) -> float:
    with StreamScope(Streams(0, ())):
        eval(expression)
        return np.random.default_rng().random()


def draw_after_seed(seed: int | None) -> Any:
    np.random.seed(seed)
    return np.random.rand()


@pytest.mark.parametrize(
    "expression",
    [
        "np.random.RandomState(0)",
        "np.random.RandomState([1, 2])",
        "copy.deepcopy([np.random.default_rng(0), np.random.RandomState(0), random.Random(0)])",
        "tempfile._RandomNameSequence().rng",
        "np.random.PCG64(0).jumped()",
        "np.random.Philox(key=5), np.random.RandomState().seed(3), random.Random().seed(3)",
        "eigsh(np.diag([1.0, 2, 3, 4]), 1, v0=np.ones(4))",
    ],
)
def test_seeded_generator_does_not_advance_the_stream(node: Node, expression: str) -> None:
    calls = f"list(map(draw_after_expression, ['0', {expression!r}]))"
    expected, actual = node.evaluate_expression(Module, calls)
    assert actual == expected


@pytest.mark.parametrize(
    "draw",
    ["np.random.RandomState(seed).rand()", "draw_after_seed(seed)", "random.Random(seed).random()"],
)
def test_unseeded_generators_differ(node: Node, draw: str) -> None:
    expression = f"{{{draw} for seed in (None, 0, None, 0, None)}}"
    assert len(node.evaluate_expression(Module, expression)) == 4


def test_unseeded_random_instance_continues_after_a_restart(node: Node) -> None:
    address = seqmail.Address(Module, 1000)
    expression = "random.Random().random(), random.seed(), random.random()"
    expected = [node.cluster.connect().request(address, expression) for _ in range(2)]
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        first = client.request(address, expression)
        cluster.restart_all()
        assert [first, client.request(address, expression)] == expected


def test_scipy_sampler_continues_after_a_restart() -> None:
    samplers = "[DiscreteAliasUrn(np.ones(1000), random_state=seed) for seed in (None, 1)]"
    expression = "[sampler.rvs(3).tolist() for sampler in self.samplers], np.random.rand()"
    results = []
    for should_restart in False, True:
        with LocalCluster(app, 2) as cluster:
            client, address = cluster.connect(), seqmail.Address(Module, 0)
            client.request(address, f"setattr(self, 'samplers', {samplers}), {expression}")
            if should_restart:
                cluster.restart_all()
            results.append(client.request(address, expression))
            assert (
                "SAMPLER"
                in Node(cluster, 0)
                .wait_for_error(Module, "SAMPLER.rvs()")
                .partition("StateError")[2]
            )
    assert results[0] == results[1]
