"""An actor that is loaded again behaves as the original would have."""

import argparse
import dataclasses
import io
import math
import pickle
import random
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address
from seqmail._global_references import restore_global
from seqmail._native import apply_set_layout, encode_set_layout
from seqmail._state import restore_actor
from seqmail.testing import StateRecorder

app = seqmail.App("reloaded-behavior")

MISSING = object()
NO_READING = float("nan")


@app.actor(1)
class Holder:
    UNSET = object()
    value: Any = None

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: seqmail.Context, sender: Address, message: None) -> None:
        pass


class Tags(set[Any]):
    label = ""


@dataclasses.dataclass(unsafe_hash=True)
class Vertex:
    key: int
    neighbors: Any = dataclasses.field(default=None, compare=False)


def reload_value(value: Any) -> Any:
    actor = Holder(0)
    actor.value = value
    recorder = StateRecorder(app, actor)
    recorder.save()
    return recorder.reload().value


def draw_element(generator: random.Random) -> Any:
    # -1 and -2 have the same hash.
    key = generator.randrange(-2, 300)
    return generator.choice([key, key << 6, key / 7, str(key), (key, 1), Address(Holder, key + 2)])


def apply_random_operation(elements: set[Any], seed: float) -> Any:
    generator = random.Random(seed)
    others = [draw_element(generator) for _ in range(generator.choice([1, 1, 3, 100]))]
    match generator.randrange(5):
        case 0:
            return [elements.pop() for _ in range(min(len(others), len(elements)))]
        case 1:
            elements.difference_update(list(elements)[:: generator.randint(1, 3)])
        case 2:
            elements ^= set(others)
        case _:
            elements.update(others)
    return list(elements), list(elements | set(others)), list(elements.copy())


@pytest.mark.parametrize("set_type", [set, Tags])
def test_set_keeps_its_order_now_and_after_later_changes(set_type: type[set[Any]]) -> None:
    generator = random.Random(0)
    for _ in range(30):
        original, reloaded = set_type(), set_type()
        for _ in range(30):
            seed = generator.random()
            assert apply_random_operation(reloaded, seed) == apply_random_operation(original, seed)
            reloaded = reload_value(reloaded)
            assert type(reloaded) is set_type
            assert list(reloaded) == list(original)


def test_frozenset_keeps_its_order() -> None:
    generator = random.Random(0)
    for count in range(200):
        original = frozenset(draw_element(generator) for _ in range(count))
        [reloaded] = reload_value({original: None})
        assert (list(reloaded), hash(reloaded)) == (list(original), hash(original))


def test_sets_keep_repeated_references_cycles_and_attributes() -> None:
    vertex, tags = Vertex(1), Tags([8, 0])
    vertex.neighbors, tags.label = {vertex}, "label"
    first, second, loaded_tags = reload_value([vertex.neighbors, vertex.neighbors, tags])
    assert first is second is next(iter(first)).neighbors
    assert (list(loaded_tags), loaded_tags.label) == ([8, 0], "label")


def test_set_of_a_library_whose_hashes_change_in_a_load_finds_its_elements() -> None:
    elements = {Holder(key) for key in range(100)} | {1, 2}
    elements = reload_value(argparse.Action([], "", default=elements)).default
    assert len(elements) == 102
    assert all(element in elements for element in list(elements))


@dataclasses.dataclass(frozen=True)
class Edge:
    target: Any


@pytest.mark.parametrize("set_type", [set, frozenset, Tags])
@pytest.mark.parametrize(
    "element", [Holder(0), (1, Holder(0)), frozenset([Holder(0)]), Edge(Holder(0))]
)
def test_set_that_is_ordered_by_addresses_is_refused(set_type: Any, element: Any) -> None:
    expected = r"the set self.value\[0\] holds an instance of Holder.* give Holder a __hash__"
    with pytest.raises(seqmail.StateError, match=expected):
        reload_value([set_type([element, 1])])
    assert len(reload_value(set_type([element]))) == 1


def test_set_that_is_ordered_by_values_is_accepted() -> None:
    elements = {Edge(1), Vertex(1, Holder(0)), (1, "a"), np.int64(5), 0.5, signal.SIGINT, Path("a")}
    assert list(reload_value(elements)) == list(elements)


def test_damaged_set_layout_is_an_error_or_leaves_the_same_elements() -> None:
    generator, original = random.Random(0), set(range(0, 400, 16))
    original -= {0, 32}
    error_count = 0
    for _ in range(2000):
        layout, elements = bytearray(encode_set_layout(original)), set(original)
        for _ in range(generator.randint(1, 3)):
            layout[generator.randrange(len(layout))] = generator.randrange(4)
        length = generator.choice([len(layout)] * 9 + [generator.randrange(len(layout))])
        try:
            apply_set_layout(elements, tuple(original), bytes(layout[:length]))
        except seqmail.StateError:
            error_count += 1
        assert original <= elements <= original and -1 not in elements
    assert 0 < error_count < 2000


def test_global_nan_and_sentinel_stay_the_same_object() -> None:
    keys = [math.nan, np.nan, NO_READING, MISSING, Holder.UNSET]
    counts = reload_value({key: index for index, key in enumerate(keys)})
    assert [counts.get(key) for key in keys] == list(range(len(keys)))


@pytest.mark.parametrize("nan_type", [float, np.float64, np.float32])
def test_nan_keys_keep_their_identity_within_the_state(nan_type: Any) -> None:
    keys = [nan_type("nan"), -nan_type("nan")]
    loaded_keys, counts = reload_value([keys, {keys[0]: 1, keys[1]: 2}])
    assert [counts.get(key) for key in loaded_keys] == [1, 2]
    assert [type(key) for key in loaded_keys] == [nan_type] * 2
    assert np.array(loaded_keys).tobytes() == np.array(keys).tobytes()


@pytest.mark.parametrize(
    ("content", "strides", "is_owner"),
    [(b"", (2, 1), True), (b"", (2, 1), False), (b"a", (2, 1), True), (b"abcd", (1, 1), True)],
)
def test_array_that_its_segment_does_not_fill_is_an_error(
    content: bytes, strides: tuple[int, int], is_owner: bool
) -> None:
    layout = (0, "B", (2, 2), strides, True, is_owner)
    with pytest.raises(seqmail.StateError, match=f"segment of {len(content)} bytes"):
        restore_actor(Holder, b"N.", [(0, layout)], [(content, 0)], b"", b"")


class Phase:
    DEFAULT: "Phase"


@dataclasses.dataclass(frozen=True)
class Mode:
    name: str


class Wrapper:
    def __init__(self) -> None:
        self.text = io.StringIO()


class Bunch(dict[str, Any]):
    def __init__(self, **values: Any) -> None:
        super().__init__(**values)
        self.__dict__ = self


TRAIN, Phase.DEFAULT, FAST, WRAPPER = Phase(), Phase(), Mode("fast"), Wrapper()
PHASES, RATES = [Phase(), {"test": Phase()}], {Phase(): 0.5}


def test_global_instance_stays_the_same_object() -> None:
    nested: Any = PHASES[1]
    expected = [TRAIN, Phase.DEFAULT, FAST, PHASES[0], nested["test"], *RATES, dataclasses.MISSING]
    assert list(map(id, reload_value(expected))) == list(map(id, expected))
    assert reload_value(Mode("fast")) is not FAST


@pytest.mark.parametrize("name", ["FAST", "RENAMED"])
def test_global_that_another_process_defines_differently_keeps_its_saved_value(name: str) -> None:
    path = __name__, f".{name}"
    assert restore_global(path, pickle.dumps(Mode("slow"))) == Mode("slow")
    assert (restore_global(path, pickle.dumps(Mode("fast"), 4)) is FAST) == (name == "FAST")


def test_global_that_no_watch_covers_keeps_its_identity_and_may_not_change() -> None:
    assert reload_value(WRAPPER) is WRAPPER
    WRAPPER.text.write("changed")
    with pytest.raises(seqmail.StateError, match=r"global .*WRAPPER, which a handler has changed"):
        reload_value(WRAPPER)


def test_attributes_that_are_also_a_dictionary_stay_one_object() -> None:
    phase = Phase()
    bunch, loaded_phase, attributes = reload_value([Bunch(rate=1.0), phase, vars(phase)])
    bunch.rate = loaded_phase.rate = 0.9
    assert bunch["rate"] == attributes["rate"] == 0.9


@pytest.mark.parametrize("container_type", [set, frozenset, dict.fromkeys])
def test_cycle_through_hashed_instances_loads(container_type: Any) -> None:
    left, right = Vertex(1), Vertex(2)
    left.neighbors, right.neighbors = container_type([right]), container_type([left])
    loaded = reload_value(left)
    (neighbor,) = loaded.neighbors
    assert (neighbor.key, loaded in neighbor.neighbors) == (2, True)


def test_array_of_empty_strings_loads() -> None:
    loaded = reload_value(np.zeros(3, [("name", "S0")])["name"])
    assert (loaded.shape, loaded.itemsize) == ((3,), 0)


def test_id_as_a_key_is_refused() -> None:
    layer = np.zeros(2)
    with pytest.raises(seqmail.StateError, match=r"value\[1\] has the key id\(self.value\[0\]\)"):
        reload_value([layer, {id(layer): 0.9}])
    assert reload_value({1 << 40: layer}).keys() == {1 << 40}


class ShapeError(Exception):
    def __init__(self, expected: int, actual: int) -> None:
        super().__init__(f"{actual} is not {expected}")

    def __reduce__(self) -> Any:
        return ShapeError, self.args


def test_later_save_that_would_not_load_is_refused_also_when_it_is_repeated() -> None:
    recorder = StateRecorder(app, Holder(0))
    recorder.save()
    recorder.actor.value = {"errors": [ShapeError(1, 2)]}
    for _ in range(3):
        with pytest.raises(seqmail.StateError) as raised:
            recorder.save()
        assert str(raised.value).startswith(
            "self.value['errors'][0], of the class ShapeError, would"
        )


def test_chain_that_is_too_deep_is_refused_with_a_remedy() -> None:
    chain = None
    # From Python 3.14 the limit is the size of the stack.
    for _ in range(5000 if sys.version_info < (3, 14) else 200_000):
        chain = Vertex(0, chain)
    with pytest.raises(seqmail.StateError, match=r"^self\.value\.neighbors.{,400} in a list$"):
        reload_value(chain)
