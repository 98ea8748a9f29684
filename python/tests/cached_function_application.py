"""The application of `test_cached_functions.py`, whose expressions use its imports."""

import cmath  # noqa: F401
import dataclasses
import functools
import importlib
import math  # noqa: F401
import sys  # noqa: F401
import time
import weakref
from decimal import Decimal  # noqa: F401
from fractions import Fraction  # noqa: F401
from types import MappingProxyType  # noqa: F401
from typing import Any

import numpy as np

import seqmail
from node_support import Evaluator

app = seqmail.App("cached-functions")


@dataclasses.dataclass(frozen=True)
class Config:
    size: int = 3


class Encoder:
    @functools.cached_property
    def activation(self) -> Any:
        return lambda value: 2 * value

    @functools.cached_property
    def decoder(self) -> "Encoder":
        return Encoder()

    @functools.cached_property
    def images(self) -> Any:
        time.sleep(0.5)
        return np.ones(3)

    @functools.cached_property
    def weight(self) -> float:
        return np.random.rand()

    @functools.cached_property
    def sign(self) -> bool:
        return np.random.default_rng().random() < 2

    @functools.cached_property
    def seeded_weight(self) -> float:
        return np.random.default_rng(5).random()


@functools.cache
def permutation(size: int) -> Any:
    return np.random.permutation(size).tolist()


@functools.cache
def get_code(key: Any) -> float:
    return np.random.rand()


@functools.cache
def sum_draws(count: int) -> float:
    return np.random.rand() + sum_draws(count - 1) if count else 0


@functools.cache
def get_prior(key: Any) -> Any:
    return np.ones(3)


@functools.lru_cache(4)
def get_kernel(key: Any) -> Any:
    return np.ones(3)


def create_codebook() -> Any:
    return functools.cache(lambda key: np.random.rand())


@dataclasses.dataclass(frozen=True)
class Tree:
    key: int
    children: tuple["Tree", ...] = ()
    value: int = dataclasses.field(default=0, compare=False)

    def __hash__(self) -> int:
        return self.key


@functools.cache
def double_tree(tree: Tree) -> Tree:
    return Tree(tree.key + 1, (tree, tree))


@dataclasses.dataclass
class Neuron:
    potential: float = 0.0

    def __hash__(self) -> int:
        return 0


class Sampler:
    def __call__(self, key: int) -> float:
        return np.random.rand()


@functools.cache
def get_encoders(key: int) -> list[Encoder]:
    return [Encoder(), Encoder()]


class Adapter(Encoder):
    def __init__(self, parent: Any) -> None:
        self.parent = parent

    def __reduce__(self) -> Any:
        return Adapter, (self.parent,)

    @functools.cached_property
    def parts(self) -> Any:
        return self.parent.parts


@functools.cache
def build_adapter_chain(length: int) -> Any:
    return functools.reduce(lambda parent, _: Adapter(parent), range(length), None)


@functools.cache
def build_population(size: int) -> list[Encoder]:
    return [Encoder() for _ in range(size)]


@functools.cache
def build_ring(size: int, actor: Any) -> list[Any]:
    ring: list[Any] = [Encoder() for _ in range(size)]
    for index, encoder in enumerate(ring):
        encoder.neighbor = ring[index - 1]
    return ring


@functools.lru_cache(1)
def build_evicted_encoder(key: int) -> Encoder:
    return Encoder()


@functools.cache
def build_unordered_population() -> frozenset[Encoder]:
    return frozenset([Encoder()])


SAMPLERS = [functools.cache(Sampler().__call__) for _ in range(2)]
get_second_code = functools.cache(get_code.__wrapped__)
get_sample = functools.cache(Sampler())
get_dispatched_code = functools.singledispatch(lambda key: 0.0)
get_dispatched_code.register(int, create_codebook())
UNORDERED_ENCODERS = frozenset([Encoder()])
CODEBOOKS = [create_codebook(), create_codebook()]
ENCODER = Encoder()
for function in get_code, get_prior, get_kernel:
    function("first")
    function("second")
get_encoders(0)
REFERENCES: list[weakref.ref[Any]] = []
seqmail.declare_cache("REFERENCES")


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.weights, self.generator = np.ones(3), np.random.default_rng(0)

    @functools.cache  # noqa: B019
    def get_trace(self) -> Any:
        return {"trace": np.ones(4).reshape(2, 2)}

    @functools.cache  # noqa: B019
    def get_views(self) -> Any:
        return [self.weights, self.weights[1:], np.poly1d(self.weights)]

    @functools.cache  # noqa: B019
    def get_weights(self) -> Any:
        return self.weights

    @functools.cache  # noqa: B019
    def get_noise(self, index: int) -> float:
        return self.generator.random() if index > 20 else 0

    @functools.cache  # noqa: B019
    def get_draw(self, create_generator: Any, seed: int | None) -> Any:
        return create_generator(seed).random()

    @functools.cache  # noqa: B019
    def get_value(self, expression: str, key: Any = None) -> Any:
        return eval(f"lambda self: {expression}")(self)

    @functools.cache  # noqa: B019
    def get_chain(self, container_type: type) -> Any:
        return functools.reduce(lambda tail, _: container_type([tail]), range(3000), None)


clear_values = Module.get_value.cache_clear
# No replacement reaches the item of a set, which must not count as a changed global.
CLEAR_METHODS = {get_kernel.cache_clear}
CLEAR_REGISTRY: list[Any] = []


def get_late_code() -> Any:
    return importlib.import_module("lazy_settings").get_code(1)


def import_solvers() -> Any:
    return importlib.import_module("scipy.sparse.linalg")
