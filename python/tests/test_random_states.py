"""After a save, a load and the same further changes, a random state equals an undisturbed one.

`SEQMAIL_STATE_SEEDS` sets the number of seeds.
"""

import collections
import os
import random
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import pytest
import scipy.sparse

from test_exact_loads import (
    NAMES,
    ActiveCells,
    BoundedMemory,
    Cell,
    CellWithState,
    Doubled,
    Histogram,
    Signal,
    ValueTable,
    Window,
)
from test_state import record

SEED_COUNT = int(os.environ.get("SEQMAIL_STATE_SEEDS", "60"))

CONTAINERS: list[Callable[[], Any]] = [
    *(list, dict, set, collections.deque, collections.OrderedDict, collections.Counter),
    *(Histogram, Doubled, lambda: BoundedMemory(4), lambda: ValueTable(0.5)),
    *(lambda: ActiveCells(3), lambda: Window(4), lambda: collections.defaultdict(list)),
]
VIEWS: list[Callable[[Any], Any]] = [
    *(np.transpose, np.ravel, np.ma.masked_array, np.asfortranarray),
    *(lambda array: array[::-1], lambda array: array[::2], lambda array: array[-1:]),
    lambda array: np.asarray(array).view(Signal),
    lambda array: pd.DataFrame(np.atleast_2d(np.asarray(array)), copy=False),
]
MATRIX_PARTS: list[Callable[[Any], Any]] = [
    *(lambda matrix: matrix.T, lambda matrix: matrix.data, lambda matrix: matrix @ matrix.T),
    *(lambda matrix: matrix.tocoo(copy=False), lambda matrix: matrix.tocsc()),
]
TABLE_PARTS: list[Callable[[Any], Any]] = [
    *(lambda table: table.iloc[::-1], lambda table: table.iloc[::2, ::2], lambda table: table.T),
    lambda table: table.drop(columns=table.columns[1:2]),
    lambda table: table.copy(deep=False),
    lambda table: pd.concat([table, table / 3], axis=1, ignore_index=True),
]


class Model:
    """Its operations depend only on their generator, and on what a program can observe."""

    def __init__(self) -> None:
        self.objects: list[Any] = [[]]

    def run_operations(self, seed: int, count: int) -> None:
        generator = random.Random(seed)
        for _ in range(count):
            target = generator.choice(self.objects)
            match generator.randrange(4):
                case 0:
                    self.objects.append(self._create_object(generator))
                case 1:
                    self.objects.append(self._derive_object(generator, target))
                case _:
                    self._change_object(generator, target)

    def _create_object(self, generator: random.Random) -> Any:
        numbers = np.random.default_rng(generator.getrandbits(32))
        match generator.randrange(6):
            case 0:
                return numbers.random((6, 10)).astype(generator.choice("fd"))
            case 1:
                matrix_format = generator.choice(["csr", "csc", "coo"])
                return scipy.sparse.random_array(
                    (9, 9), density=0.4, rng=numbers, format=matrix_format
                )
            case 2:
                return pd.DataFrame(numbers.random((20, 12)))
            case 3:
                name = generator.choice(list(NAMES.values()))(len(self.objects))
                return generator.choice([Cell, CellWithState])(name)
        return generator.choice(CONTAINERS)()

    def _derive_object(self, generator: random.Random, source: Any) -> Any:
        if isinstance(source, np.ndarray):
            derived = generator.choice(VIEWS)(source)
        elif scipy.sparse.issparse(source):
            derived = generator.choice(MATRIX_PARTS)(source)
        elif isinstance(source, pd.DataFrame):
            derived = generator.choice(TABLE_PARTS)(source)
        elif isinstance(source, Cell):
            source.neighbors = generator.choice(CONTAINERS)()
            return source.neighbors
        else:
            return source, frozenset(self._choose_key(generator) for _ in range(3))
        # The base of a view need not be in the state.
        if generator.random() < 0.3:
            self.objects = [derived if value is source else value for value in self.objects]
        return derived

    def _choose_key(self, generator: random.Random) -> Any:
        cells = [value for value in self.objects if isinstance(value, Cell)]
        key = generator.choice([generator.randrange(40), *cells])
        return generator.choice([key, key, (key, 1), frozenset([key])])

    def _change_object(self, generator: random.Random, target: Any) -> None:
        key, item = self._choose_key(generator), generator.choice(self.objects)
        factor, should_remove = 0.5 + generator.random(), generator.random() < 0.2
        if isinstance(target, np.ndarray):
            target *= factor
        elif scipy.sparse.issparse(target):
            target.T.data *= factor
        elif isinstance(target, pd.DataFrame) and should_remove:
            target[target.columns[-1]] = factor
        elif isinstance(target, pd.DataFrame):
            target.iloc[0, 0] = float(np.float32(factor))
        elif isinstance(target, Cell):
            target.neighbors = item
        elif isinstance(target, dict):
            target.popitem() if target and should_remove else target.__setitem__(key, item)
        elif isinstance(target, set):
            target.pop() if target and should_remove else target.add(key)
        elif not isinstance(target, tuple):
            target.pop() if target and should_remove else target.append(item)
        if isinstance(target, dict | set | list | collections.deque) and hasattr(
            target, "__dict__"
        ):
            vars(target)["last_item"] = item


def describe_object(value: Any, indexes: dict[int, int]) -> Any:
    """It shares no code with the package's own comparisons."""
    if isinstance(value, tuple | frozenset):
        return [type(value), *(describe_object(item, indexes) for item in value)]
    if not isinstance(value, Cell) and type(value).__hash__ is not None:
        return value
    if id(value) in indexes:
        return f"object {indexes[id(value)]}"
    indexes[id(value)] = len(indexes)
    if isinstance(value, np.ndarray):
        return type(value), value.dtype, value.tolist(), float(value.sum())
    if scipy.sparse.issparse(value):
        return value.format, value.toarray().tolist(), (value @ np.arange(9.0)).tolist()
    if isinstance(value, pd.DataFrame):
        return value.to_numpy().tolist(), value.sum().tolist(), value.sum(axis=1).tolist()
    items = () if isinstance(value, Cell) else value.items() if isinstance(value, dict) else value
    children = *items, *getattr(value, "__dict__", {}).items()
    return type(value), describe_object(children, indexes)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_reloaded_state_stays_equal_to_an_undisturbed_one(seed: int) -> None:
    expected, recorder = Model(), record(Model())
    actual = recorder.actor.value
    for round_index in range(4):
        for model in actual, expected:
            model.run_operations(4 * seed + round_index, 50)
        is_equal = describe_object(actual.objects, {}) == describe_object(expected.objects, {})
        assert is_equal, f"after {round_index} loads"
        recorder.save()
        actual = recorder.reload().value
