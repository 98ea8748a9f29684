"""Fills dictionaries and sets whose keys may be incomplete.

In a cycle, `pickle` inserts an instance as a key before it has loaded the attributes of its hash.
Such a container is filled again when the load has ended.
"""

import pickle
import sys
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from typing import Any, ClassVar

from seqmail._errors import StateError
from seqmail._loading import current_load
from seqmail._native import apply_set_layout, clear_tuple_hashes
from seqmail._object_graph import ATOM_TYPES

SetItem = Callable[[Any, Any, Any], None]


class _Fill:
    """The saved content of one container. `insert` takes the container, keys and values."""

    def __init__(self, target: Any, insert: Callable[[Any, Any, Any], None]) -> None:
        self.target, self._insert = target, insert
        self.keys: list[Any] = []
        self._values: list[Any] = []
        # Those that the keys had at their insertion, or `None` if that has failed
        self._hashes: list[int] | None = []

    def add_items(self, keys: Sequence[Any], values: Sequence[Any]) -> None:
        self.keys += keys
        self._values += values
        hashes, self._hashes = self._hashes, None
        try:
            self._insert(self.target, keys, values)
            if hashes is not None and len(self.target) == len(self.keys):
                hashes += map(hash, keys)
                self._hashes = hashes
        except Exception:
            pass  # `refill` repeats the insertion, and raises the exception if it persists.

    def is_stale(self) -> bool:
        return self._hashes is None or (
            not ATOM_TYPES.issuperset(map(type, self.keys))
            and self._hashes != list(map(hash, self.keys))
        )

    def refill(self) -> None:
        if isinstance(self.target, dict):
            get_base_mapping_type(type(self.target)).clear(self.target)
        self._insert(self.target, self.keys, self._values)
        self._hashes = list(map(hash, self.keys))

    def count_references(self) -> int:
        return sys.getrefcount(self.target)


_UNUSED_REFERENCE_COUNT = _Fill({}, lambda *_: None).count_references()


def get_base_mapping_type(mapping_type: type) -> Any:
    return OrderedDict if issubclass(mapping_type, OrderedDict) else dict


def fill_mapping(target: Any, items: Sequence[Any], set_item: SetItem) -> None:
    """`items` alternates between keys and values."""

    def insert(mapping: Any, keys: Sequence[Any], values: Sequence[Any]) -> None:
        for key, value in zip(keys, values, strict=True):
            set_item(mapping, key, value)

    _fill_container(target, insert, items[::2], items[1::2])


def fill_set_table(target: Any, elements: tuple[Any, ...], layout: bytes) -> None:
    _fill_container(
        target, lambda table, keys, _: apply_set_layout(table, tuple(keys), layout), elements, ()
    )


def _fill_container(target: Any, insert: Any, keys: Sequence[Any], values: Sequence[Any]) -> None:
    load = current_load.get()
    if load is None or load.fills is None:
        insert(target, keys, values)
        return
    if id(target) not in load.fills:
        load.fills[id(target)] = _Fill(target, insert)
    load.fills[id(target)].add_items(keys, values)


def refill_containers(fills: dict[int, _Fill], memo: dict[int, Any]) -> None:
    """Empties `fills` and the unpickler's `memo`, so that only the state holds its containers."""
    refilled = _refill_stale_containers(list(fills.values()), memo.values())
    frozenset_fills = [fill for fill in fills.values() if type(fill.target) is frozenset]
    fills.clear()
    memo.clear()
    used_sets = {
        fill.target
        for fill in frozenset_fills
        if fill.count_references() != _UNUSED_REFERENCE_COUNT
    }
    for fill in refilled:
        subject = f"a {type(fill.target).__qualname__} with {len(fill.keys)} keys"
        if len(fill.target) != len(fill.keys):
            raise StateError(f"{subject} has {len(fill.target)} after the load, as some are equal")
        # In a cycle, `pickle` itself builds a frozenset twice, and discards one.
        is_unused = fill.count_references() == _UNUSED_REFERENCE_COUNT
        if is_unused and (type(fill.target) is not frozenset or fill.target not in used_sets):
            raise StateError(
                f"a __setstate__ or __reduce__ copies {subject} that are still incomplete, because "
                "they refer back to it. Keep the container itself, or use indexes as its keys"
            )


def _refill_stale_containers(fills: list[_Fill], loaded_objects: Iterable[Any]) -> list[_Fill]:
    # A tuple may have cached the hash of an incomplete item.
    tuples, refilled = [value for value in loaded_objects if isinstance(value, tuple)], {}
    # A refilled frozenset has another hash, and may be a key itself.
    for _ in range(len(fills) + 1):
        clear_tuple_hashes(tuples)
        if not (stale := [fill for fill in fills if fill.is_stale()]):
            break
        for fill in stale:
            refilled[id(fill)] = fill
            fill.refill()
    return list(refilled.values())


class RefillingUnpickler(pickle._Unpickler):
    """The native unpickler has no hook for an insertion."""

    stack: list[Any]
    pop_mark: Callable[[], list[Any]]

    def _load_item(self) -> None:
        value, key = self.stack.pop(), self.stack.pop()
        self._set_items([key, value])

    def _load_items(self) -> None:
        self._set_items(self.pop_mark())

    def _set_items(self, items: list[Any]) -> None:
        target = self.stack[-1]
        target_type: Any = type(target)
        set_item = target_type.__setitem__
        if isinstance(target, dict) and set_item is get_base_mapping_type(target_type).__setitem__:
            fill_mapping(target, items, set_item)
        else:
            for key, value in zip(items[::2], items[1::2], strict=True):
                target[key] = value

    dispatch: ClassVar[dict[int, Any]] = pickle._Unpickler.dispatch | {
        pickle.SETITEM[0]: _load_item,
        pickle.SETITEMS[0]: _load_items,
    }
