"""States and messages with a library's object whose own pickling copies or changes a value."""

import pickle
from collections import OrderedDict
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import scipy.spatial
import scipy.stats

import seqmail
from seqmail._message_pickling import dump_message
from seqmail.testing import StateRecorder

app = seqmail.App("library-pickling")


@app.actor(1, verify_every_save=True)
class Holder:
    def __init__(self, key: int) -> None:
        self.values: Any = None

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: Any) -> None:
        pass


class LabeledPolynomial(np.polynomial.Polynomial):
    def __init__(self, coefficients: Any) -> None:
        super().__init__(coefficients, domain=[0, 2], symbol="t")
        self.label = "fit"


def reload_values(*values: Any) -> Any:
    recorder = StateRecorder(app, Holder(0))
    recorder.actor.values = values
    for _ in range(2):
        recorder.save()
        recorder.reload()
    return recorder.actor.values


@pytest.mark.parametrize("polynomial_type", [np.polynomial.Chebyshev, LabeledPolynomial])
def test_polynomial_keeps_sharing_its_coefficients(polynomial_type: Any) -> None:
    original = polynomial_type(np.zeros(3))
    loaded, coefficients, view = reload_values(original, original.coef, original.coef[1:])
    assert loaded == original
    assert vars(loaded).keys() == vars(original).keys()
    coefficients += 1
    view += 1
    assert loaded.coef.tolist() == [1, 2, 2]


def test_tree_beside_its_points_is_saved() -> None:
    points = np.eye(3)
    tree, points = reload_values(scipy.spatial.KDTree(points), points)
    assert tree.query(points)[1].tolist() == [0, 1, 2]


def test_tree_keeps_sharing_its_points() -> None:
    points = np.eye(3)
    tree, points = reload_values(scipy.spatial.KDTree(points), points)
    assert np.shares_memory(tree.data, points)


def test_iterator_keeps_reading_its_dictionary() -> None:
    rates = {"a": 1}
    iterator, rates = reload_values(iter(rates.values()), rates)
    rates["a"] = 2
    assert next(iterator) == 2


@pytest.mark.parametrize("iterate", [iter, reversed])
@pytest.mark.parametrize("view", [dict.keys, dict.values, dict.items])
def test_iterator_keeps_its_position(iterate: Any, view: Any) -> None:
    rates = dict.fromkeys("abcde", 1)
    del rates["b"]
    next(original := iterate(view(rates)))
    loaded, loaded_rates = reload_values(original, rates)
    rates["d"] = loaded_rates["d"] = 2
    assert list(loaded) == list(original)


@pytest.mark.parametrize("iterate", [iter, reversed])
@pytest.mark.parametrize("view", [OrderedDict.keys, OrderedDict.values, OrderedDict.items])
def test_iterator_keeps_reading_its_ordered_dictionary(iterate: Any, view: Any) -> None:
    rates = OrderedDict.fromkeys("abcde", 1)
    rates.move_to_end("b")
    next(original := iterate(view(rates)))
    loaded, loaded_rates = reload_values(original, rates)
    rates["e"] = loaded_rates["e"] = 2
    assert list(loaded) == list(original)


def test_iterator_of_keys_does_not_save_the_values() -> None:
    [loaded] = reload_values(iter({name: (it for it in name) for name in "abc"}))
    assert list(loaded) == ["a", "b", "c"]


@pytest.mark.parametrize("cls", [dict, OrderedDict])
def test_iterators_in_a_reference_cycle_are_loaded(cls: Any) -> None:
    scheduler = SimpleNamespace()
    tasks = cls({name: [name, scheduler] for name in "abc"})
    scheduler.names, scheduler.tasks = iter(tasks), iter(tasks.values())
    for name in "abc":
        # The second load saves an iterator that has not advanced since the first.
        tasks, scheduler = reload_values(*reload_values(tasks, scheduler))
        tasks[name] = ["replaced", scheduler]
        assert next(scheduler.names) == name
        assert next(scheduler.tasks) is tasks[name]
    assert list(reload_values(tasks, scheduler)[1].tasks) == []


class CopyingIndex:
    """Stands for a library's class."""

    __module__ = "json"

    def __init__(self, points: Any) -> None:
        self.points = points

    def __getstate__(self) -> Any:
        return {"points": self.points.copy()}


def test_array_that_a_library_would_copy_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("json.CopyingIndex", CopyingIndex, raising=False)
    points = np.eye(3)
    assert reload_values(CopyingIndex(points.copy()), points)[0].points.tolist() == points.tolist()
    for shared in points, points[1:]:
        with pytest.raises(seqmail.StateError, match=r"points shares memory with self.values\[1\]"):
            reload_values(CopyingIndex(shared), points)


class Registry:
    """Like Pint's, it generates a class, whose instances load into the default registry."""

    def __init__(self) -> None:
        members = {"__module__": "json", "__reduce__": lambda _: (load_quantity, ())}
        self.quantity_type = type("JSONDecoder", (), members)


REGISTRIES = Registry(), Registry()


def load_quantity() -> Any:
    return REGISTRIES[0].quantity_type()


def test_object_of_another_registry_is_refused() -> None:
    default_quantity, other_quantity = (registry.quantity_type() for registry in REGISTRIES)
    assert type(reload_values(default_quantity)[0]) is type(default_quantity)
    assert dump_message(default_quantity) == pickle.dumps(default_quantity, 5)
    with pytest.raises(seqmail.StateError, match=r"self.values\[0\] .* another registry"):
        reload_values(other_quantity)
    with pytest.raises(TypeError, match="another registry"):
        dump_message(other_quantity)
