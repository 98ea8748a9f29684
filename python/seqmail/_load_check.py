"""Compares an actor with the copy that a load has made of it, before its save commits."""

import bisect
import functools
import itertools
import reprlib
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator
from types import FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np

from seqmail._errors import StateError
from seqmail._global_values import is_generator, is_instance_of_library, view_memory
from seqmail._instances import has_default_pickling
from seqmail._native import get_array_extent
from seqmail._object_graph import (
    ATOM_TYPES,
    CONTAINER_TYPES,
    DEFINITION_TYPES,
    MAX_PATH_LENGTH,
    UNORDERED_LABEL,
    format_item_label,
    get_attributes,
    shorten_path,
)
from seqmail._reducers import is_saved_exactly
from seqmail._set_order import describe_address_hash, is_user_holder
from seqmail._streams import read_generator_state
from seqmail._subclasses import (
    REDUCE_NAMES,
    get_added_attributes,
    has_user_method,
    list_items,
)
from seqmail._type_changes import REGISTRY_REMEDY, is_other_registry, may_change_type

_REMEDY = "Give its class a __reduce__ that restores it, or keep its data instead"
_IMMUTABLE_TYPES = (*ATOM_TYPES, tuple, frozenset, np.generic, MethodType)


class LoadDifferenceError(StateError):
    """The state loads, but not as it was saved."""


class _Pair(NamedTuple):
    path: str
    live: Any
    loaded: Any
    # It is false below a `__setstate__` or `__reduce__`, which may change what it is given.
    is_exact: bool
    # Whether the user's code, and not a library's, has put the value there.
    is_user_value: bool


def check_loaded_state(
    state: Any, loaded_state: Any, actor: Any, loaded_actor: Any, *, is_exact: bool
) -> None:
    """`state` is the result of the actor's `__getstate__`."""
    comparison = _Comparison({id(actor): _Pair("self", actor, loaded_actor, True, True)})
    if type(state) is type(loaded_state) is dict and state.keys() == loaded_state.keys():
        pairs = [(f"self.{name}", state[name], loaded_state[name]) for name in state]
    else:
        pairs = [("self.__getstate__()", state, loaded_state)]
    comparison.compare_all(deque(_Pair(*pair, is_exact, True) for pair in pairs))


class _Comparison:
    def __init__(self, visited: dict[int, _Pair]) -> None:
        # It holds the objects, so that a temporary one's `id` is not reused.
        self._visited = visited
        # The addresses of each live array, the distance to its copy, and its path
        self._extents: list[tuple[int, int, int, str]] = []
        # The same for those that a library's object pickles by itself
        self._library_extents: list[tuple[int, int, int, str]] = []

    def compare_all(self, pending: deque[_Pair]) -> None:
        while pending:
            pair = pending.popleft()
            # The paths of a long chain would take quadratic memory.
            if len(pair.path) > MAX_PATH_LENGTH:
                pair = pair._replace(path=shorten_path(pair.path))
            try:
                pending += self._compare_pair(pair)
            except _DifferenceError as error:
                if pair.is_exact:
                    raise LoadDifferenceError(f"{pair.path} {error}. {_REMEDY}") from None
        self._check_shared_memory()
        if self._library_extents:
            self._check_library_copies()

    def _compare_pair(self, pair: _Pair) -> list[_Pair]:
        """Returns the children."""
        live, loaded = pair.live, pair.loaded
        if live is loaded:
            return []
        if type(live) is not type(loaded) and may_change_type(type(live)):
            if is_other_registry(type(live), type(loaded)):
                raise LoadDifferenceError(f"{pair.path} cannot be saved. {REGISTRY_REMEDY}")
            return []
        _require_equal("the type", type(live), type(loaded))
        if type(live) in ATOM_TYPES:
            _require_equal("the value", live, loaded)
            return []
        if type(live) is np.ndarray and not (pair.is_exact or pair.is_user_value):
            self._add_library_array(pair)
        first = self._visited.setdefault(id(live), pair)
        if first is not pair:
            is_split = first.loaded is not loaded and not isinstance(live, _IMMUTABLE_TYPES)
            if is_split and first.is_exact:
                raise _DifferenceError(f"is {first.path}, and would be a copy of it after a load")
            return []
        if isinstance(live, DEFINITION_TYPES):
            return []
        value_type = type(live)
        is_exact = pair.is_exact and not has_user_method(value_type, "__setstate__", *REDUCE_NAMES)
        pair = pair._replace(is_exact=is_exact, is_user_value=_is_user_value(pair))
        try:
            return [*self._compare_content(pair), *_pair_attributes(pair)]
        except _DifferenceError:
            if is_exact:
                raise
            return []

    def _compare_content(self, pair: _Pair) -> Iterator[_Pair]:
        live, loaded = pair.live, pair.loaded
        if isinstance(live, CONTAINER_TYPES):
            # A library's subclass with its own length, such as a DOK matrix, has its own storage.
            has_own_storage = type(type(live).__len__) is FunctionType
            if not is_saved_exactly(live) and (has_own_storage or not _is_user_value(pair)):
                pair = pair._replace(is_exact=False)
            yield from _pair_items(pair)
        elif isinstance(live, np.ndarray):
            yield from self._compare_arrays(pair)
        elif not pair.is_exact:
            return
        elif is_generator(live):
            _require_equal("the position", *map(read_generator_state, (live, loaded)))
        elif isinstance(live, BaseException) and has_user_method(type(live), "__init__"):
            yield pair._replace(path=f"{pair.path}.args", live=live.args, loaded=loaded.args)
        elif is_instance_of_library(live, "torch", "Tensor"):
            for name in "dtype", "layout", "requires_grad":
                _require_equal(f"the {name}", getattr(live, name), getattr(loaded, name))
        elif base := next((base for base in ATOM_TYPES if isinstance(live, base)), None):
            _require_equal("the value", *map(vars(base)["__repr__"], (live, loaded)))

    def _compare_arrays(self, pair: _Pair) -> Iterator[_Pair]:
        live, loaded = (np.ndarray.view(array, np.ndarray) for array in (pair.live, pair.loaded))
        _require_equal("the shape", live.shape, loaded.shape)
        if live.dtype.hasobject:
            path, values = f"{pair.path}.flat", [array.ravel().tolist() for array in (live, loaded)]
            yield from _pair_items(pair._replace(path=path, live=values[0], loaded=values[1]))
        if not (pair.is_exact and live.size and is_saved_exactly(pair.live)):
            return
        _require_equal("the dtype", live.dtype, loaded.dtype)
        _require_equal("the writeable flag", live.flags.writeable, loaded.flags.writeable)
        if live.dtype.hasobject:
            return
        _require_equal("the strides", *(_list_strides(array) for array in (live, loaded)))
        extent, loaded_extent = (range(*get_array_extent(array)) for array in (live, loaded))
        if not np.array_equal(view_memory(extent), view_memory(loaded_extent)):
            raise _DifferenceError("would have other elements after a load")
        distance = loaded_extent.start - extent.start
        self._extents.append((extent.start, extent.stop, distance, pair.path))

    def _add_library_array(self, pair: _Pair) -> None:
        if pair.live.size and pair.live.shape == pair.loaded.shape:
            (start, end), (loaded_start, _) = map(get_array_extent, (pair.live, pair.loaded))
            self._library_extents.append((start, end, loaded_start - start, pair.path))

    def _check_library_copies(self) -> None:
        """A change through the user's array would reach the library's only until the next load."""
        arrays = [pair for pair in self._visited.values() if type(pair.live) is np.ndarray]
        writeable_paths = {it.path for it in arrays if it.is_user_value and it.live.flags.writeable}
        extents = sorted(extent for extent in self._extents if extent[3] in writeable_paths)
        # For each index, the extent up to it that ends last
        covers = list(itertools.accumulate(extents, lambda *pair: max(pair, key=lambda it: it[1])))
        for start, end, distance, path in self._library_extents:
            if index := bisect.bisect_left(extents, (end,)):
                _, user_end, user_distance, user_path = covers[index - 1]
                if start < user_end and distance != user_distance:
                    raise LoadDifferenceError(
                        f"{path} shares memory with {user_path}, and its library would load a "
                        "copy. Give one of them a copy()"
                    )

    def _check_shared_memory(self) -> None:
        last_end, last_distance, last_path = 0, 0, ""
        for start, end, distance, path in sorted(self._extents):
            if start < last_end and distance != last_distance:
                raise LoadDifferenceError(
                    f"{path} shares memory with {last_path}, and would not after a load. {_REMEDY}"
                )
            if end > last_end:
                last_end, last_distance, last_path = end, distance, path


class _DifferenceError(Exception):
    pass


def _require_equal(subject: str, live: Any, loaded: Any) -> None:
    if live != loaded and repr(live) != repr(loaded):
        values = map(reprlib.repr, (live, loaded))
        raise _DifferenceError("has {} {}, and would have {} after a load".format(subject, *values))


def _is_user_value(pair: _Pair) -> bool:
    return pair.is_user_value and is_user_holder(pair.live)


def _list_strides(array: Any) -> list[int]:
    return [stride for stride, length in zip(array.strides, array.shape, strict=True) if length > 1]


def _pair_items(pair: _Pair) -> Iterator[_Pair]:
    bases: Any = (OrderedDict, *CONTAINER_TYPES)
    base = next(base for base in bases if isinstance(pair.live, base))
    live, loaded = (list(base.__iter__(value)) for value in (pair.live, pair.loaded))
    if len(live) != len(loaded) and not pair.is_exact:
        return
    _require_equal("the length", len(live), len(loaded))
    if base in (set, frozenset):
        if sorted(map(hash, live)) != sorted(map(hash, loaded)):
            _check_set_hashes(pair, live, loaded)
            return
        yield from _pair_sequences(pair, live, loaded, lambda _: UNORDERED_LABEL)
    elif issubclass(base, dict):
        yield from _pair_sequences(pair, live, loaded, lambda index: f".keys()[{index}]")
        values = [[item for _, item in list_items(value)] for value in (pair.live, pair.loaded)]
        yield from _pair_sequences(
            pair, values[0], values[1], lambda index: format_item_label(live[index], index)
        )
        if isinstance(pair.live, defaultdict) and pair.is_exact:
            factories = (value.default_factory for value in (pair.live, pair.loaded))
            _require_equal("a default_factory of the type", *map(type, factories))
    else:
        yield from _pair_sequences(pair, live, loaded, lambda index: f"[{index}]")


def _check_set_hashes(pair: _Pair, live: list[Any], loaded: list[Any]) -> None:
    """A NaN is hashed by its address too, but does not serve as an element."""
    hashes = set(map(hash, loaded))
    moved = [item for item in live if hash(item) not in hashes and item == item]
    if len(live) > 1 and moved and pair.is_user_value and _has_same_types(live, loaded):
        raise LoadDifferenceError(describe_address_hash(pair.path, moved[0]))


def _has_same_types(live: list[Any], loaded: list[Any]) -> bool:
    return set(map(type, live)) == set(map(type, loaded))


def _pair_sequences(pair: _Pair, live: list[Any], loaded: list[Any], label: Any) -> Iterator[_Pair]:
    types = list(map(type, live))
    if ATOM_TYPES.issuperset(types) and (
        not pair.is_exact or (types == list(map(type, loaded)) and live == loaded)
    ):
        return
    for index, (first, second) in enumerate(zip(live, loaded, strict=True)):
        if first is not second:
            yield _Pair(pair.path + label(index), first, second, pair.is_exact, pair.is_user_value)


def _pair_attributes(pair: _Pair) -> Iterator[_Pair]:
    value_type = type(pair.live)
    if value_type in CONTAINER_TYPES or value_type is np.ndarray:
        return
    live, loaded = get_attributes(pair.live), get_attributes(pair.loaded)
    exact_names: Any = ()
    if pair.is_exact and not has_user_method(value_type, "__getstate__"):
        is_complete = has_default_pickling(value_type) or is_saved_exactly(pair.live)
        # A library may rebuild or omit its own attributes.
        exact_names = live if is_complete else get_added_attributes(pair.live)
    for name, value in live.items():
        is_lazy = type(getattr(value_type, str(name), None)) is functools.cached_property
        if name in loaded:
            is_exact = name in exact_names and _keeps_state(value_type)
            yield _Pair(f"{pair.path}.{name}", value, loaded[name], is_exact, pair.is_user_value)
        elif name in exact_names and not is_lazy:
            raise _DifferenceError(f"would lose its attribute {name} in a load")


def _keeps_state(value_type: type) -> bool:
    """A library's `__setstate__` in Python may also update the values of added attributes."""
    return not hasattr(getattr(value_type, "__setstate__", None), "__code__") or issubclass(
        value_type, np.ndarray
    )
