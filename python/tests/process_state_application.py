"""The application of `test_unchecked_state.py`, whose expressions use its imports."""

import csv  # noqa: F401
import functools
import hashlib
import importlib
import os
import sys  # noqa: F401
import threading  # noqa: F401
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from decimal import Decimal, getcontext
from pathlib import Path
from typing import Any

import numpy as np
import scipy.sparse

import seqmail
from node_support import Evaluator

app = seqmail.App("unchecked-state")

RATES, DIGEST = [0.5], hashlib.sha256()
CONFIG: dict[str, Any] = {
    "layers": [3, 4],
    "scales": [np.sqrt(2)],
    "offset": (0, 1),
    "input": [Path("/data"), np.dtype("f4"), slice(1, None), timedelta(1), Decimal("0.1")],
    "labels": {"mug", "cup"},
    "rates": RATES,
}
CYCLE: list[Any] = []
CYCLE.append(CYCLE)
UNSORTED, SORTED = (scipy.sparse.csr_array(([1.0, 2.0], [1, 0], [0, 2])) for _ in range(2))
SORTED.sum_duplicates()
UNSORTED_ENTRIES = scipy.sparse.coo_array(([1.0, 2.0], ([0, 0], [1, 0])))
os.environ["SEQMAIL_TEST_MODE"] = "script"


class Parameters:
    @functools.cached_property
    def get_settings(self) -> Any:
        settings = getcontext().prec, np.geterr()["over"]
        return lambda: settings


PARAMETERS = Parameters()


@functools.cache
def configure_process() -> None:
    os.environ["RATE"] = "2"


def import_pandas() -> Any:
    return importlib.import_module("pandas")


def import_settings() -> None:
    import lazy_settings  # noqa: F401


def call_in_thread(function: Any, *arguments: Any) -> Any:
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


def set_rate() -> None:
    os.environ["RATE"] = "2"


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.rates = RATES
        self.values: list[Any] = [CYCLE, CONFIG, *CONFIG.values()]
