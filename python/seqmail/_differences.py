"""Finds where two loaded copies of a value differ."""

import functools
import reprlib
from collections import deque
from collections.abc import Iterator
from typing import Any

import numpy as np

from seqmail._global_values import is_generator, is_instance_of_library
from seqmail._object_graph import (
    ATOM_TYPES,
    DEFINITION_TYPES,
    format_item_label,
    get_attributes,
    is_constant,
)
from seqmail._reducers import reduce_special_object
from seqmail._streams import read_generator_state

# A PyTorch scheduler sets it only to warn about the order of calls.
_IGNORED_NAMES = ("_opt_called",)

# A path, and the value there without and with a reload
Pair = tuple[str, Any, Any]


def find_difference(path: str, expected: Any, actual: Any) -> str | None:
    """Describes the least deep one."""
    pending: deque[Pair] = deque([(path, expected, actual)])
    # It holds the objects, so that a temporary one's id is not reused.
    visited: dict[tuple[int, int], Pair] = {}
    while pending:
        path, expected, actual = pair = pending.popleft()
        if expected is actual or visited.setdefault((id(expected), id(actual)), pair) is not pair:
            continue
        if type(expected) is not type(actual) or not _are_leaves_equal(expected, actual):
            values = map(reprlib.repr, (expected, actual))
            return "{} is {} without a reload, and {} with one".format(path, *values)
        pending += _pair_children(path, expected, actual)
    return None


def _are_leaves_equal(expected: Any, actual: Any) -> bool:
    if isinstance(expected, np.generic):
        return bool(expected == actual or expected.tobytes() == actual.tobytes())
    if type(expected) in ATOM_TYPES or isinstance(expected, bytearray):
        return bool(expected == actual or repr(expected) == repr(actual))
    if isinstance(expected, set | frozenset) and all(map(is_constant, expected)):
        return bool(expected == actual)
    return not isinstance(expected, DEFINITION_TYPES) or expected == actual or _is_method(expected)


def _has_own_equality(value_type: Any) -> bool:
    return value_type.__eq__ is not object.__eq__


def _is_method(value: Any) -> bool:
    return not isinstance(getattr(value, "__self__", None), (*DEFINITION_TYPES, type(None)))


def _pair_children(path: str, expected: Any, actual: Any) -> Iterator[Pair]:
    if type(expected) in ATOM_TYPES or isinstance(expected, (*DEFINITION_TYPES, np.generic)):
        return
    # The ids of PyTorch's hooks are unique to a process.
    if is_instance_of_library(expected, "torch.utils.hooks", "RemovableHandle"):
        return
    attributes = get_attributes(expected), get_attributes(actual)
    if isinstance(expected, np.ndarray):
        yield from _pair_elements(path, np.asarray(expected), np.asarray(actual))
    elif isinstance(expected, dict | list | tuple | deque | set | frozenset):
        yield f"len({path})", len(expected), len(actual)
        yield from _pair_items(path, expected, actual)
    elif is_instance_of_library(expected, "torch", "Tensor") and not expected.is_sparse:
        yield path, expected.tolist(), actual.tolist()
        yield f"{path}.grad", expected.grad, actual.grad
    elif is_instance_of_library(expected, "pandas", "DataFrame", "Series"):
        yield path, expected.to_dict(), actual.to_dict()
        return
    elif is_generator(expected):
        yield (
            f"the position of {path}",
            read_generator_state(expected),
            read_generator_state(actual),
        )
    # Another object of an extension, such as a k-d tree, can encode one value in several ways.
    elif not attributes[0] and _has_own_equality(type(expected)):
        yield path, _reduce_value(expected), _reduce_value(actual)
    for name in attributes[0] | attributes[1]:
        is_lazy = type(getattr(type(expected), name, None)) is functools.cached_property
        if name in _IGNORED_NAMES or (is_lazy and not all(name in values for values in attributes)):
            continue
        first, second = (values.get(name, "<unset>") for values in attributes)
        yield f"{path}.{name}", first, second


def _pair_items(path: str, expected: Any, actual: Any) -> Iterator[Pair]:
    if isinstance(expected, dict):
        for index, (first, second) in enumerate(
            zip(expected.items(), actual.items(), strict=False)
        ):
            if "_hooks" not in path.rpartition(".")[2]:
                yield f"{path}.keys()[{index}]", first[0], second[0]
            yield path + format_item_label(first[0], index), first[1], second[1]
    elif not isinstance(expected, set | frozenset):
        for index, items in enumerate(zip(expected, actual, strict=False)):
            yield f"{path}[{index}]", *items


def _pair_elements(path: str, expected: Any, actual: Any) -> Iterator[Pair]:
    layouts = [(str(array.dtype), array.shape) for array in (expected, actual)]
    if layouts[0] != layouts[1]:
        yield f"the dtype and shape of {path}", str(layouts[0]), str(layouts[1])
    elif expected.dtype.hasobject:
        yield path, expected.tolist(), actual.tolist()
    elif expected.tobytes() != actual.tobytes():
        is_nan = (expected != expected) & (actual != actual)
        for index in np.argwhere((expected != actual) & ~is_nan)[:1].tolist():
            yield f"{path}{index}", expected[tuple(index)].item(), actual[tuple(index)].item()


def _reduce_value(value: Any) -> Any:
    """Returns `None` for what a `__setstate__` has created, such as a lock."""
    try:
        reduced = reduce_special_object(value)
        return value.__reduce_ex__(4) if reduced is NotImplemented else reduced
    except TypeError:
        return None
