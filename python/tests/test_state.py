"""What a failover restores, and how many bytes a commit records."""

import array
import collections
import dataclasses
import datetime
import gc
import threading
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import seqmail
from seqmail.testing import StateRecorder

app = seqmail.App("state")


class Idle:
    def __init__(self, key: int) -> None:
        self.key = key

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: None) -> None:
        pass


@app.actor(1)
class Holder(Idle):
    value: Any = None


@app.actor(2)
class Slotted:
    __slots__ = ("first", "unset")

    def __init__(self, key: int) -> None:
        self.first = np.arange(key)

    handle = Idle.handle


@app.actor(3)
class Cached(Idle):
    def __init__(self, key: int) -> None:
        self.key, self.lock = key, threading.Lock()

    def __getstate__(self) -> int:
        return self.key

    def __setstate__(self, key: int) -> None:
        self.key, self.lock = key, threading.Lock()


@app.actor(4, verify_every_save=True)
class Verified(Idle):
    value: Any = None


@dataclasses.dataclass
class Child:
    parent: Any
    weights: NDArray[Any]


class Labelled(np.ndarray[Any, Any]):
    label = ""


class Unloadable:
    def __reduce__(self) -> Any:
        return int, ("not a number",)


def record(value: Any) -> StateRecorder[Holder]:
    recorder = StateRecorder(app, Holder(0))
    recorder.actor.value = value
    recorder.save()
    return recorder


def round_trip(value: Any) -> Any:
    recorder = record(value)
    recorder.reload()
    # The second round starts from restored arrays, whose bases differ from the original ones.
    recorder.save()
    return recorder.reload().value


def assert_same_array(actual: NDArray[Any], expected: NDArray[Any]) -> None:
    assert (type(actual), actual.dtype, actual.shape) == (
        type(expected),
        expected.dtype,
        expected.shape,
    )
    assert actual.flags.writeable == expected.flags.writeable
    assert actual.flags.aligned == expected.flags.aligned
    assert actual.size == 0 or actual.strides == expected.strides
    assert actual.tolist() == expected.tolist()


def make_read_only(value: NDArray[Any]) -> NDArray[Any]:
    value.flags.writeable = False
    return value


GRID = np.arange(2400.0).reshape(40, 60)
ARRAYS: dict[str, Callable[[], NDArray[Any]]] = {
    "contiguous": GRID.copy,
    "fortran": lambda: np.asfortranarray(GRID),
    "permuted": lambda: GRID.reshape(4, 10, 60).transpose(1, 2, 0).copy("K"),
    "strided": lambda: GRID.copy()[::3, 5:50:7],
    "reversed": lambda: GRID.copy()[::-1, ::-2],
    "broadcast": lambda: np.broadcast_to(np.arange(3), (1 << 10, 3)),
    "windows": lambda: np.lib.stride_tricks.sliding_window_view(np.arange(9), 3),
    "read_only": lambda: make_read_only(GRID.copy()),
    "from_bytes": lambda: np.frombuffer(bytes(range(256)) * 8, np.uint16),
    "unaligned": lambda: np.frombuffer(bytearray(range(33)), np.int64, offset=1),
    "empty": lambda: np.zeros((0, 3)),
    "empty_view": lambda: GRID[5:5],
    "zero_dimensions": lambda: np.array(2.5, np.float16),
    "big_endian": lambda: np.arange(5, dtype=">i4"),
    "long_long": lambda: np.arange(5, dtype=np.longlong),
    "structured": lambda: np.ones(7, [("id", "u1"), ("mass", "f8")]),
    "dates": lambda: np.arange(4).astype("M8[D]"),
    "text": lambda: np.array(["a", "bcd"]),
    "objects": lambda: np.array([[1], "x", None, (2, 3)], object).reshape(2, 2).T,
    "read_only_objects": lambda: make_read_only(np.array([{1: 2}, None])),
    "structured_objects": lambda: np.array([(1, "a"), (2, [3])], [("id", "u1"), ("item", "O")]),
    "variable_text": lambda: np.array(["a" * 40, "b", "c" * 400], np.dtypes.StringDType())[::2],
    "record_array": lambda: np.ones(3, [("id", "u1")]).view(np.recarray),
    "masked": lambda: np.ma.masked_greater(np.arange(6.0), 3),
}


@pytest.mark.parametrize("name", ARRAYS)
def test_array_keeps_its_content_layout_and_flags(name: str) -> None:
    assert_same_array(round_trip(ARRAYS[name]()), ARRAYS[name]())


def test_array_that_owned_its_memory_does_again() -> None:
    owner, view = round_trip([(owner := np.arange(10)), owner[2:]])
    assert owner.flags.owndata
    assert view.base is owner


@pytest.mark.parametrize("dtype", [np.int64, object, np.dtypes.StringDType()])
@pytest.mark.parametrize("is_base_saved", [True, False])
def test_views_stay_views(dtype: Any, is_base_saved: bool) -> None:
    base = np.arange(12).reshape(3, 4).astype(dtype)
    saved = [base[1], base[::-1, 2], make_read_only(base.T), base if is_base_saved else None]
    row, column, transposed, _ = round_trip(saved)
    row[2] = 99 if dtype is np.int64 else "a value that is too long to be stored inline"
    assert column[1] == transposed[2, 1] == row[2]
    assert not transposed.flags.writeable


def test_fields_scalars_and_subclasses_stay_views() -> None:
    table = np.zeros(3, [("count", "i4"), ("item", "O")])
    plain = np.zeros(3, [("count", "i4")])
    labelled = plain["count"].view(Labelled)
    labelled.label = "counts"
    table, counts, plain, row, labelled = round_trip(
        [table, table["count"], plain, plain[1], labelled]
    )
    counts[2], row["count"] = 5, 7
    assert (table[2]["count"], plain[1]["count"], labelled[1]) == (5, 7, 7)
    assert labelled.label == "counts"


def test_identity_and_cycles_are_kept() -> None:
    actor, weights, cyclic = Holder(0), np.ones(500), np.empty(2, object)
    cyclic[0], cyclic[1] = cyclic, cyclic[1:]
    actor.value = [Child(actor, weights), weights, cyclic]
    recorder = StateRecorder(app, actor)
    recorder.save()
    child, weights, cyclic = recorder.reload().value
    assert child.parent is recorder.actor
    assert child.weights is weights
    assert cyclic[0] is cyclic
    assert cyclic[1][0] is cyclic[1]


def test_scalars_and_other_values_keep_their_types() -> None:
    values = [np.dtype(code).type(1) for code in "?bBhHiIlLqQefdgFDG"]
    values += [np.str_("a"), np.datetime64("2020-01-01"), datetime.date(2020, 1, 1)]
    values += [seqmail.Address(Holder, 2**64 - 1), b"x" * 5000, bytearray(70_000), {1, 2}]
    restored = round_trip(values)
    assert restored == values
    assert list(map(type, restored)) == list(map(type, values))


def test_slots_and_custom_state_are_restored() -> None:
    slotted, cached = StateRecorder(app, Slotted(3)), StateRecorder(app, Cached(4))
    slotted.save()
    cached.save()
    assert slotted.reload().first.tolist() == [0, 1, 2]
    assert not hasattr(slotted.actor, "unset")
    assert cached.reload().key == 4
    assert not cached.actor.lock.locked()


def test_commit_records_only_the_changed_ranges() -> None:
    memories = [Child(None, np.full(10_000, float(index))) for index in range(12)]
    recorder = record({"log": [], "memories": memories, "blob": bytes(100_000)})
    assert recorder.save() < 10
    for _ in range(2):
        state = recorder.actor.value
        state["memories"][5].weights[7000] += 1
        assert recorder.save() < 100
        # Neither a longer pickle, nor a copy, nor a new first array moves the other arrays.
        state["log"].append("entry")
        state["memories"][3].weights = state["memories"][3].weights.copy()
        state["memories"].insert(0, Child(None, np.ones(200)))
        assert recorder.save() < 4000
        recorder.reload()
        assert recorder.save() < 500


@pytest.mark.parametrize("seed", range(20))
def test_restored_state_behaves_like_one_that_was_never_saved(seed: int) -> None:
    def change_arrays(arrays: list[NDArray[Any]], random: np.random.Generator) -> None:
        index, length = random.integers(len(arrays)), int(random.choice([3, 200, 5000]))
        chosen = arrays[index]
        match random.integers(7):
            case 0:
                arrays.insert(index, random.integers(100, size=length))
            case 1:
                start = random.integers(len(chosen) + 1)
                arrays.append(chosen[start :: random.choice([1, 3, -1, -2])])
            case 2 if len(arrays) > 1:
                del arrays[index]
            case 3:
                arrays[index] = chosen + 1
            case 4:
                arrays.reverse()
            case _:
                chosen[:: random.integers(1, 900)] += 1

    recorder, expected = record([np.arange(3000)]), [np.arange(3000)]
    randoms = [np.random.default_rng(seed) for _ in range(3)]
    for _ in range(150):
        change_arrays(recorder.actor.value, randoms[0])
        change_arrays(expected, randoms[1])
        recorder.save()
        if randoms[2].random() < 0.2:
            recorder.reload()
    for actual_array, expected_array in zip(recorder.reload().value, expected, strict=True):
        assert_same_array(actual_array, expected_array)


@pytest.mark.parametrize("exporter", [bytearray(64), array.array("d", [1.0, 2.0])])
def test_memory_that_is_shared_with_another_type_is_refused(exporter: Any) -> None:
    with pytest.raises(seqmail.StateError, match=f"shares memory with .*{type(exporter).__name__}"):
        record([exporter, np.frombuffer(exporter, np.uint8)[8:]])


def test_oversized_state_is_refused() -> None:
    with pytest.raises(seqmail.StateError, match="copy a slice of a large array"):
        record(np.empty(1 << 28, np.uint8)[:: 1 << 20])


def test_error_names_the_attribute_that_cannot_be_pickled() -> None:
    recorder = record(None)
    counts: dict[str, int] = collections.defaultdict(lambda: 0)
    recorder.actor.value = {"child": Child([recorder.actor, counts], np.ones(3))}
    with pytest.raises(seqmail.StateError) as raised:
        recorder.save()
    assert str(raised.value).startswith("self.value['child'].parent[1].default_factory cannot be")


def test_state_that_cannot_be_pickled_or_loaded_is_refused() -> None:
    with pytest.raises(seqmail.StateError, match=r"^self.value\[1\] cannot be saved: .*lock"):
        record([np.ones(3), threading.Lock()])
    with pytest.raises(seqmail.StateError, match=r"would not load again.*not a number"):
        record(Unloadable())
    recorder = StateRecorder(app, Verified(0))
    recorder.save()
    recorder.actor.value = Unloadable()
    with pytest.raises(seqmail.StateError, match="would not load again"):
        recorder.save()
    assert round_trip([np.ones(2)])[0].tolist() == [1, 1]


def test_row_of_a_record_array_stays_a_view() -> None:
    original = np.rec.array([(1, 2.0)], dtype=[("id", "u1"), ("mass", "f8")])
    table, row = round_trip((original, original[0]))
    row.mass = 9.0
    assert table.mass.tolist() == [9.0]


class Temporary:
    """Exists only during a save. Like a tensor's, its finalizer lets the garbage collector run."""

    tracked_pickler_count = 0

    def __reduce__(self) -> Any:
        return list, ()

    def __del__(self) -> None:
        gc.collect()
        picklers = [item for item in gc.get_objects() if type(item).__name__ == "StatePickler"]
        Temporary.tracked_pickler_count += len(picklers)


class TemporaryFactory:
    def __reduce__(self) -> Any:
        return list, ([(Temporary(), [index]) for index in range(3)],)


def test_garbage_collector_does_not_visit_the_memo_while_it_is_cleared() -> None:
    assert round_trip(TemporaryFactory()) == [([], [index]) for index in range(3)]
    assert Temporary.tracked_pickler_count == 0
