"""The application of `test_globals.py`, whose statements use its imports."""

import atexit
import collections
import contextlib
import dataclasses
import enum
import functools
import importlib
import io
import itertools
import logging
import multiprocessing  # noqa: F401
import queue
import random
import re  # noqa: F401
import string
import threading
import time
import types
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
import pandas as pd
import scipy.interpolate
import scipy.sparse
import scipy.spatial
import scipy.stats
from sklearn.feature_extraction.text import HashingVectorizer

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail._native import ChangeDetector

app = seqmail.App("globals")


@dataclasses.dataclass(slots=True)
class Settings:
    rate: float = 0.1


class Shape:
    count = 0
    history: ClassVar[list[int]] = []
    memo: ClassVar[dict[int, int]] = {}

    @functools.cached_property
    def area(self) -> list[int]:
        return [4]

    @functools.cache  # noqa: B019
    def get_side(self, index: int) -> int:
        return 2 * index

    @functools.cache  # noqa: B019
    def get_noise(self, generator: np.random.Generator) -> float:
        return generator.random()


class Access(enum.Flag):
    READ = 1
    WRITE = 2


class Stage(enum.Enum):
    WARMUP = {"rate": 0.1}  # noqa: RUF012


@functools.cache
def get_history() -> list[int]:
    return []


class Stimuli(string.Formatter):
    position = 0


class Signal(np.ndarray[Any, Any]):
    gain = 1


class Noise(random.Random):
    count = 0


@contextlib.contextmanager
def count_uses(uses: list[int] = []) -> Iterator[None]:  # noqa: B006
    uses.append(1)
    yield


def iterate_batches() -> Iterator[int]:
    positions = [0]
    while True:
        positions[0] += 1
        yield positions[0]


def iterate_phases() -> Iterator[str]:
    while True:
        yield "encode"
        yield "recall"


def create_counter() -> Callable[[], int]:
    count = 0

    def increment() -> int:
        nonlocal count
        count += 1
        return count

    return increment


def add_number(value: Any, number: float) -> None:
    value += number


def remember(value: int, values: list[int] = []) -> None:  # noqa: B006
    values.append(value)


def change_weights_later(marker: Path) -> None:
    while not marker.exists():
        time.sleep(0.01)
    LARGE_WEIGHTS[5] += 1
    marker.unlink()


def fill_dataset() -> None:
    DATASET.fill(1)


def read_into_unwatched_array() -> None:
    array = np.ones(100_000)
    detector = ChangeDetector([], [array[50_000:]])
    ChangeDetector([], [array])
    with Path("/dev/zero").open("rb", buffering=0) as file:
        assert file.readinto(array[:50_000].data) == 400_000
    array[75_000] = 2
    assert detector.has_changed()


def import_plugin() -> Any:
    return importlib.import_module("lazy_plugin")


@functools.cache
def get_pool() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(1)


@functools.singledispatch
def describe(value: object) -> str:
    return "object"


COUNT, LIMIT = 0, 1000.0
CONFIG = {"layers": [{"rate": 0.1}]}
REGISTRY: dict[str, float] = {}
SEEN: set[int] = set()
RECENT: collections.deque[int] = collections.deque()
WEIGHTS, LARGE_WEIGHTS, BUFFER = np.zeros((3, 3)).T, np.zeros(100_000), bytearray(4)
EVENT_SOURCED = seqmail.EventSourced(np.zeros(100), add_number)
TABLE = pd.DataFrame({"score": [0.0]})
SETTINGS, OPTIONS, SHAPE = Settings(), types.SimpleNamespace(rate=0.1), Shape()
GENERATOR, PYTHON_GENERATOR = np.random.default_rng(0), random.Random(0)
IDS, LABELS, SQUARES = itertools.count(), iter("abc"), (index**2 for index in range(9))
increment_counter = create_counter()
LOGGER, QUEUE = logging.getLogger(__name__), queue.Queue[int]()
GROUPS: collections.defaultdict[int, list[int]] = collections.defaultdict(list)
CACHE: dict[int, int] = {}
ALIASES = [CACHE]
MODEL = None
THREAD_VALUES, SEEDS, OBJECTS = threading.local(), np.random.SeedSequence(0), np.array([{}])
SPARSE = scipy.sparse.csr_array(([1.0, 2.0, 3.0], [1, 0, 1], [0, 3, 3]))
SPARSE.sum_duplicates()
DISTRIBUTION, SAMPLER = scipy.stats.norm(), scipy.stats.qmc.Halton(1)
DISTRIBUTION.random_state = np.random.default_rng(0)
_total_ = __count = 0
STIMULI, SIGNAL, NOISE = Stimuli(), np.ones(3).view(Signal), Noise(0)
LABELLED_TABLE = pd.DataFrame({"score": [0.0], "labels": [["a"]]})
MASKED, READ_ONLY = np.ma.masked_array(np.ones(3), False), pd.Series([1.0]).to_numpy()
ORDER, RANKS, FLAGS = dict.fromkeys("ab"), collections.OrderedDict(a=1, b=2), {"waiting": True}
CYCLE, PHASES = itertools.cycle("ab"), iterate_phases()
list(itertools.islice(zip(CYCLE, PHASES, strict=False), 3))
LAYERS, BATCHES = pd.DataFrame({"name": pd.Categorical(["L2", "L4"])}), iterate_batches()
next(BATCHES)
SPLINE = scipy.interpolate.CubicSpline([0, 1, 2], [0, 1, 4])
TREE, MESH = scipy.spatial.KDTree(np.eye(3)), scipy.spatial.Delaunay([[0, 0], [0, 1], [1, 0]])
TEXT, SOURCE = io.StringIO("a\nb"), Path(__file__).open()  # noqa: SIM115
atexit.register(SOURCE.close)
DATES = pd.date_range("2020", periods=3)
VECTORIZER, round_all = HashingVectorizer(), np.vectorize(round, otypes=[int])
DATASET, NEIGHBORS = np.zeros((2000, 2000)), {key: list(range(25)) for key in range(4000)}
LARGE_TABLE = pd.DataFrame({"score": np.zeros(50_000), "count": pd.array([0] * 50_000, "Int64")})
LARGE_SPARSE, LARGE_BUFFER = scipy.sparse.eye_array(50_000, format="csr"), bytearray(100_000)
RECORDING = seqmail.Recording(np.arange(1), np.zeros(1, np.uint64), {"loss": np.zeros((1, 1))})
seqmail.declare_cache("CACHE", "MODEL", "Shape.memo")
seqmail.declare_external("QUEUE", "get_pool")


@app.actor(1)
class Interpreter:
    def __init__(self, key: int) -> None:
        self.last_statement = ""
        if key >= 10_000:
            OPTIONS.key = key

    def handle_request(self, context: Context, reply_to: ReplyTo, statement: str) -> None:
        exec(statement, globals(), {"context": context, "self": self})
        self.last_statement = statement
        context.reply(reply_to, True)


@app.actor(2)
class Contributor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({}, reductions=[TOTAL])

    def handle_step(self, context: Context, votes: seqmail.Batch) -> None:
        if context.step == 0:
            context.contribute(TOTAL, 1)


TOTAL = app.add_reduction(3, Contributor, combine=lambda *values: sum(values) + next(IDS))


@app.actor(4)
class Reporter:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    @property
    def seen_count(self) -> int:
        SEEN.add(self.step_count)
        return len(SEEN)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Reporter: [context.key]})
        context.send_vote(Reporter, [context.key], 0)

    def handle_step(self, context: Context, votes: seqmail.Batch) -> None:
        self.step_count += 1


app.add_recorder("seen", Reporter, ["seen_count"])
