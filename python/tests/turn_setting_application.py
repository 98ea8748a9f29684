"""The application of `test_turn_settings.py`."""

import contextvars
import dataclasses
import decimal
import functools
import os
import random
from typing import Any

import numpy as np

import seqmail
from node_support import Evaluator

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


def read_late_setting() -> Any:
    import lazy_settings  # noqa: F401

    return np.get_printoptions()["linewidth"]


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


def draw_without_seed() -> tuple[float, ...]:
    import scipy.sparse.linalg

    _, vectors = scipy.sparse.linalg.eigsh(np.diag(np.arange(30.0)), 2)
    return np.random.default_rng().random(), *vectors[0]
