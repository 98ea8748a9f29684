"""A load equals what was saved, or the save fails and names the attribute."""

import collections
import dataclasses
import datetime
import fractions
import io
import operator
import pickle
import random
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import scipy.special
import scipy.stats

import seqmail
from seqmail._global_references import reduce_global, restore_global
from seqmail._global_scan import scan
from seqmail._native import decode_state
from test_state import Holder, record, round_trip


def create_sparse_matrix(matrix_format: str = "csr") -> Any:
    return scipy.sparse.random_array((50, 50), density=0.2, rng=0, format=matrix_format)


@pytest.mark.parametrize("matrix_format", ["csr", "csc"])
def test_transpose_of_a_sparse_matrix_stays_a_view(matrix_format: str) -> None:
    matrix = round_trip(create_sparse_matrix(matrix_format))
    transpose = matrix.T
    transpose *= 0
    assert matrix.sum() == 0


@pytest.mark.parametrize("matrix_format", ["bsr", "coo", "dia", "dok", "lil"])
def test_sparse_matrix_of_any_format_loads(matrix_format: str) -> None:
    matrix = create_sparse_matrix(matrix_format)
    assert (round_trip(matrix).toarray() == matrix.toarray()).all()


@pytest.mark.parametrize("length", [12, 20, 26, 27, 28, 100_000])
def test_scipy_copies_a_short_view_exactly_if_it_did(length: int) -> None:
    def is_shared(data: Any) -> bool:
        matrix = scipy.sparse.csr_array((data, np.arange(12), [0, 12]))
        return np.shares_memory(matrix.data, data)

    view = np.ones(length)[-12:]
    assert is_shared(round_trip(view)) == is_shared(view)


def test_view_keeps_the_shape_and_dtype_of_its_base() -> None:
    views: Any = [np.ones(12).reshape(3, 4), np.ones((3, 4), np.float32).ravel().view(np.int16)]
    for loaded, view in zip(round_trip(views), views, strict=True):
        assert view.base is not None
        assert (loaded.base.shape, loaded.base.dtype) == (view.base.shape, view.base.dtype)


class Position(NamedTuple):
    row: int


@dataclasses.dataclass(frozen=True)
class Label:
    value: Any


class Cell:
    name: Any = None

    def __init__(self, name: Any) -> None:
        self.activity = 0.5
        self.neighbors: Any = None
        self.name = name

    def __hash__(self) -> int:
        return hash(self.name)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Cell) and self.name == other.name


class CellWithState(Cell):
    def __getstate__(self) -> Any:
        return dict(vars(self))


class Histogram(collections.Counter[Any]):
    sample_count = 0


NAMES: dict[str, Callable[[int], Any]] = {
    "named_tuple": Position,
    "numpy_tuple": lambda index: (np.int64(index),),
    "dataclass": Label,
    "uuid": lambda index: uuid.UUID(int=index),
    "frozenset": lambda index: frozenset([index]),
    "parent": lambda index: (Cell(Position(0)), index),
}
KEY_CONTAINERS: dict[str, Callable[[list[Cell]], Any]] = {
    "dict": dict.fromkeys,
    "set": set,
    "frozenset": frozenset,
    "ordered": collections.OrderedDict.fromkeys,
    "counter": collections.Counter,
    "subclass": Histogram,
    "tuples": lambda cells: {(cell, 1): 1 for cell in cells},
    "frozensets": lambda cells: {frozenset([cell]) for cell in cells},
}


def create_ring(cell_type: type[Cell], name: str, container: str) -> list[Cell]:
    cells = [cell_type(NAMES[name](index)) for index in range(6)]
    for index, cell in enumerate(cells):
        cell.neighbors = KEY_CONTAINERS[container]([cells[index - 1], cells[index - 2], cell])
    return cells


def assert_same_ring(actual: list[Cell], expected: list[Cell]) -> None:
    for loaded, cell in zip(actual, expected, strict=True):
        assert list(loaded.neighbors) == list(cell.neighbors)
        assert all(key in loaded.neighbors for key in cell.neighbors)
        assert list(vars(loaded)) == list(vars(cell))


@pytest.mark.parametrize("container", KEY_CONTAINERS)
@pytest.mark.parametrize("cell_type", [Cell, CellWithState])
def test_keys_that_refer_to_each_other_keep_their_entries(
    cell_type: type[Cell], container: str
) -> None:
    for name in NAMES:
        cells = create_ring(cell_type, name, container)
        assert_same_ring(round_trip(cells), cells)


class CopyingCell(Cell):
    def __setstate__(self, state: Any) -> None:
        vars(self).update(state, neighbors=dict(state["neighbors"]))


def test_copy_of_a_container_with_incomplete_keys_is_refused() -> None:
    with pytest.raises(seqmail.StateError, match="keys that are still incomplete"):
        record(create_ring(CopyingCell, "named_tuple", "dict"))


class BoundedMemory(collections.OrderedDict[int, int]):
    def __init__(self, capacity: int = 2) -> None:
        super().__init__()
        self.capacity = capacity

    def __setitem__(self, key: int, value: int) -> None:
        super().__setitem__(key, value)
        if len(self) > self.capacity:
            self.popitem(last=False)


class ValueTable(collections.defaultdict[int, float]):
    def __init__(self, rate: float) -> None:
        super().__init__(float, {1: rate})


class ActiveCells(set[int]):
    def __init__(self, count: int) -> None:
        super().__init__(range(count))


class Window(collections.deque[int]):
    def __init__(self, length: int) -> None:
        super().__init__(range(9), length)


class Doubled(list[int]):
    def extend(self, items: Any) -> None:
        super().extend(2 * item for item in items)


class Millivolts(float):
    def __new__(cls, volts: float) -> "Millivolts":
        return super().__new__(cls, 1000 * volts)


class Ratio(fractions.Fraction):
    pass


class Day(datetime.date):
    pass


class Noise(random.Random):
    def __init__(self, seed: int, scale: float) -> None:
        super().__init__(seed)


class RangeError(ValueError):
    def __init__(self, value: int) -> None:
        super().__init__(f"{value} is out of range")


class Signal(np.ndarray[Any, Any]):
    __slots__ = ("label",)


class Readings(np.ma.MaskedArray[Any, Any]):
    pass


def create_memory() -> BoundedMemory:
    memory = BoundedMemory(100)
    memory.update({index: -index for index in range(7)})
    memory.move_to_end(2)
    return memory


LABELLED_VALUES: dict[str, Callable[[], Any]] = {
    "ordered": create_memory,
    "counter": lambda: collections.Counter("aab"),
    "counter_subclass": lambda: Histogram("aab"),
    "default": lambda: ValueTable(0.5),
    "set": lambda: ActiveCells(7),
    "deque": lambda: Window(3),
    "list": lambda: Doubled([1, 2]),
    "float": lambda: Millivolts(2),
    "fraction": lambda: Ratio(1, 3),
    "date": lambda: Day(2020, 1, 2),
    "exception": lambda: RangeError(5),
    "array_slot": lambda: np.ones(3).view(Signal),
    "masked": lambda: Readings([1, 2], [False, True], hard_mask=True),
    "table": lambda: pd.DataFrame({"mass": [1.0]}),
}


@pytest.mark.parametrize("name", LABELLED_VALUES)
def test_subclass_keeps_its_content_and_attributes(name: str) -> None:
    value = LABELLED_VALUES[name]()
    value.label = "label"
    loaded = round_trip(value)
    assert (type(loaded), repr(loaded), loaded.label) == (type(value), repr(value), "label")
    for attribute in "capacity", "hardmask":
        assert getattr(loaded, attribute, None) == getattr(value, attribute, None)


def test_generator_subclass_keeps_its_position_and_attributes() -> None:
    generator: Any = Noise(1, 0.5)
    generator.count = 3
    loaded = round_trip(generator)
    assert (loaded.count, loaded.random()) == (3, generator.random())


def test_subclass_that_owned_its_memory_can_be_resized() -> None:
    table = round_trip(np.recarray(2, [("id", "u1")]))
    table.resize(5, refcheck=False)
    assert len(table) == 5


def test_memory_that_is_shared_with_a_stream_is_refused() -> None:
    stream = io.BytesIO(bytes(8))
    with pytest.raises(seqmail.StateError, match=r"self.value\[0\] .* shares memory"):
        record([stream, np.frombuffer(stream.getbuffer(), np.uint8)])


class Truncated(collections.OrderedDict[int, int]):
    """Its `__getstate__` makes the load depend on its constructor."""

    def __getstate__(self) -> None:
        return None

    def __setitem__(self, key: int, value: int) -> None:
        if key < getattr(self, "limit", 1):
            super().__setitem__(key, value)


class Rate(np.float32):
    pass


def create_truncated() -> Truncated:
    value: Any = Truncated()
    value.limit = 9
    value.update({0: 0, 5: 5})
    return value  # type: ignore[no-any-return]


@pytest.mark.parametrize(
    ("create", "expected"),
    [
        (create_truncated, "has the length 2, and would have 1 after a load"),
        (lambda: Rate(0.5), "has the type .* and would have"),
    ],
)
def test_difference_after_a_load_is_refused_and_named(create: Any, expected: str) -> None:
    with pytest.raises(seqmail.StateError, match=rf"^self.value\['inner'\]\[0\] {expected}"):
        record({"inner": [create()]})


class Positive:
    value = 1

    def __setstate__(self, state: dict[str, int]) -> None:
        assert state["value"] > 0
        vars(self).update(state)


def test_every_save_whose_load_runs_own_code_is_loaded() -> None:
    recorder = record([Positive(), [[index] for index in range(5000)]])
    # These use up the time of the sampled loads.
    for _ in range(30):
        recorder.save()
    recorder.actor.value[0].value = -1
    with pytest.raises(seqmail.StateError, match="Positive, would not load"):
        recorder.save()


class Layer:
    pass


class LateCell(Cell):
    """A process checks a class in its first set, so no other test may use this one."""


def test_set_whose_hashes_depend_on_an_address_is_refused_in_a_later_save() -> None:
    layer = Layer()
    recorder = record([LateCell((layer, 0)), set()])
    recorder.actor.value[1].update(LateCell((layer, index)) for index in range(2))
    with pytest.raises(seqmail.StateError, match=r"the set self.value\[1\] holds .* LateCell"):
        recorder.save()


def test_set_of_addresses_in_an_array_and_a_tuple_of_ids_are_refused() -> None:
    with pytest.raises(seqmail.StateError, match=r"the set self.value.flat\[0\] holds"):
        record(np.array([{Layer(), Layer()}]))
    layer = Layer()
    with pytest.raises(seqmail.StateError, match=r"has the key id\(self.value\[0\]\)"):
        record([layer, {(id(layer), 1): 0.5}])


class CellType:
    def __init__(self, activation: Any) -> None:
        self.weights, self.activation = [0.5], activation


CELL_TYPES = [
    CellType(activation)
    for activation in (
        *(np.tanh, np.mean, np.linalg.norm, scipy.special.expit, operator.itemgetter(0)),
        *(scipy.stats.norm(), lambda value: value),
    )
]


def test_global_instance_with_a_library_object_stays_the_same_object() -> None:
    np.random.rand()
    assert list(map(id, round_trip(list(CELL_TYPES)))) == list(map(id, CELL_TYPES))


def test_global_with_a_lambda_keeps_its_saved_value_where_it_differs() -> None:
    _, (path, pickled) = reduce_global(CELL_TYPES[-1])
    assert path == scan.find_path(CELL_TYPES[-1])
    other = pickled.replace(pickle.dumps(0.5, 2)[2:-1], pickle.dumps(0.25, 2)[2:-1])
    loaded = round_trip(restore_global(path, other))
    assert (loaded.weights, loaded.activation) == ([0.25], CELL_TYPES[-1].activation)


def create_table(row_count: int = 150) -> pd.DataFrame:
    return pd.DataFrame(np.random.default_rng(0).random((row_count, 20)), columns=list(range(20)))


TABLES: dict[str, Callable[[pd.DataFrame], Any]] = {
    "drop": lambda table: table.drop(columns=2),
    "concat": lambda table: pd.concat([table, create_table()], axis=1, ignore_index=True),
    "reversed": lambda table: table.iloc[::-1],
    "strided": lambda table: table.iloc[::2, ::3],
}


def assert_same_sums(actual: pd.DataFrame, expected: pd.DataFrame) -> None:
    for axis in 0, 1:
        for name in "sum", "std":
            results = [getattr(table, name)(axis=axis) for table in (actual, expected)]
            assert results[0].tolist() == results[1].tolist()


@pytest.mark.parametrize("is_source_saved", [False, True])
@pytest.mark.parametrize("name", TABLES)
def test_table_keeps_its_layout_also_after_a_write(name: str, is_source_saved: bool) -> None:
    source = create_table()
    table = TABLES[name](source)
    loaded, _ = round_trip((table, source if is_source_saved else None))
    assert_same_sums(loaded, table)
    loaded.iloc[0, 3] = table.iloc[0, 3] = 0.7
    assert_same_sums(loaded, table)


def test_table_with_a_replaced_column_shares_memory_with_its_array() -> None:
    weights = np.ones((9, 4))
    table = pd.DataFrame(weights, columns=list("abcd"), copy=False)
    table["b"] = 0.0
    weights, table, index = round_trip((weights, table, table.index))
    weights *= 0.5
    assert table["a"].tolist() == [0.5] * 9
    assert index is table.index


def test_lazy_slice_of_a_large_table_is_saved_without_the_rest() -> None:
    source = create_table(100_000)
    rows = source.iloc[:150]
    recorder = record(None)
    recorder.actor.value = rows
    assert recorder.save() < 50_000
    assert_same_sums(recorder.reload().value, rows)


def build_stored_values() -> dict[str, Any]:
    """`fixtures/state-*.bin` are the results of `encode_state` for a `Holder` of these."""
    source = create_table(3)
    return {
        "ring": create_ring(Cell, "named_tuple", "dict"),
        "set_ring": create_ring(Cell, "dataclass", "set"),
        "set": ActiveCells(7),
        "matrix": create_sparse_matrix(),
        "view": np.arange(12.0)[2:].reshape(2, 5),
        "signal": np.arange(3).view(Signal),
        "tables": (source, source[1]),
    }


@pytest.mark.parametrize("version", [0, 2])
def test_stored_state_loads_whole(version: int) -> None:
    path = Path(__file__).parent / "fixtures" / f"state-{version}.bin"
    actual, expected = decode_state(Holder, path.read_bytes())[0].value, build_stored_values()
    for name in "ring", "set_ring":
        assert_same_ring(actual[name], expected[name])
    for name in "set", "view", "signal", "tables":
        assert repr(actual[name]) == repr(expected[name])
    assert (actual["matrix"] != expected["matrix"]).nnz == 0
    assert np.shares_memory(actual["matrix"].T.data, actual["matrix"].data)
