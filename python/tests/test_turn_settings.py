"""A library's settings for a thread follow the script and the actor, and so do stored draws."""

import contextvars
import dataclasses
import decimal
import functools
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail
from node_support import Evaluator, Node
from seqmail.testing import LocalCluster

app = seqmail.App("turn-settings")

MODE = contextvars.ContextVar("mode", default="default")
if "TURN_SETTINGS_TEST" in os.environ:
    import sklearn

    decimal.getcontext().prec = 50
    np.seterr(over="raise")
    np.set_printoptions(precision=3)
    sklearn.set_config(transform_output="pandas")
    MODE.set("script")


@app.actor(1)
class Account(Evaluator):
    def __init__(self, key: int) -> None:
        if key >= 1000:
            decimal.getcontext().prec = 9
            np.seterr(over="ignore")
            __import__("sklearn").set_config(transform_output="polars")
            MODE.set("actor")


def read_settings() -> tuple[Any, ...]:
    output = __import__("sklearn").get_config()["transform_output"]
    return decimal.getcontext().prec, np.geterr()["over"], output, MODE.get()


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


def read_late_setting() -> Any:
    import lazy_settings  # noqa: F401

    return np.get_printoptions()["linewidth"]


def test_setting_of_a_late_import_holds_for_every_actor(cluster: LocalCluster) -> None:
    expression = "read_late_setting()"
    assert [Node(cluster, 0).evaluate_expression(Account, expression, key) for key in (0, 100)] == [
        61,
        61,
    ]


@dataclasses.dataclass(slots=True)
class Config:
    initializer: Any = np.random.randn


CONFIG, DRAWS = Config(random.random), (random.random, np.random.rand)
draw_noise, draw_gene = functools.partial(np.random.normal, 0, 1), functools.partial(random.random)
draw_jitter, draw_bits = np.frompyfunc(random.gauss, 2, 1), np.frompyfunc(random.getrandbits, 1, 1)


def draw_through_references(draw: Any = random.random) -> list[Any]:
    random.seed(5)
    np.random.seed(5)
    functions = draw, Config().initializer, CONFIG.initializer, *DRAWS, draw_noise, draw_gene
    return [*(function() for function in functions), draw_jitter(0, 1)]


def test_stored_function_draws_from_the_stream_or_is_refused(cluster: LocalCluster) -> None:
    node = Node(cluster, 0)
    assert (
        node.evaluate_expression(Account, "draw_through_references()") == draw_through_references()
    )
    assert "the process's generator of random" in node.wait_for_error(Account, "draw_bits(8)")


def draw_without_seed() -> tuple[float, ...]:
    import scipy.sparse.linalg

    _, vectors = scipy.sparse.linalg.eigsh(np.diag(np.arange(30.0)), 2)
    return np.random.default_rng().random(), *vectors[0]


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
