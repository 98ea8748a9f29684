"""Walks the objects that a value refers to, with the path of each, and runs none of their code."""

import contextlib
import copyreg
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from types import BuiltinFunctionType, FunctionType, ModuleType, NoneType
from typing import Any

import numpy as np

from seqmail._native import Address

ATOM_TYPES = frozenset({NoneType, bool, int, float, complex, str, bytes, range, Address})
CONTAINER_TYPES = (dict, list, tuple, deque, set, frozenset)
# `pickle` saves these by name.
DEFINITION_TYPES = (type, ModuleType, FunctionType, BuiltinFunctionType)
# The label of a child that has no stable position, such as an element of a set.
UNORDERED_LABEL = "{...}"
MAX_PATH_LENGTH = 200

Child = tuple[str, Any]


def is_constant(value: Any) -> bool:
    """Whether `value` is immutable, and has the same `repr` in every process."""
    if type(value) is not tuple:
        return type(value) in ATOM_TYPES
    pending = list(value)
    while pending:
        if type(item := pending.pop()) is tuple:
            pending += item
        elif type(item) not in ATOM_TYPES:
            return False
    return True


def get_namespace(value: Any) -> dict[str, Any] | None:
    """Returns `vars(value)`. Ordinary attribute access would execute a lazy module or a proxy."""
    try:
        namespace = object.__getattribute__(value, "__dict__")
    except AttributeError:
        return None
    return namespace if isinstance(namespace, dict) else None


def list_slot_names(value_type: type) -> list[str]:
    return copyreg._slotnames(value_type)  # type: ignore[attr-defined, no-any-return]


def get_attributes(value: Any) -> dict[str, Any]:
    attributes = dict(get_namespace(value) or {})
    for name in list_slot_names(type(value)):
        with contextlib.suppress(AttributeError):
            attributes[name] = object.__getattribute__(value, name)
    return attributes


def format_item_label(key: Any, index: int) -> str:
    return f"[{key!r}]" if is_constant(key) else f".values()[{index}]"


def shorten_path(path: str) -> str:
    return path if len(path) <= MAX_PATH_LENGTH else f"{path[:MAX_PATH_LENGTH]}..."


def iterate_items(value: Any) -> Iterator[Child]:
    """Yields the labelled keys and items of a built-in container, except the atoms."""
    value_type = type(value)
    if issubclass(value_type, dict):
        for index, (key, item) in enumerate(list(dict.items(value))):
            if not is_constant(key):
                yield f".keys()[{index}]", key
            if type(item) not in ATOM_TYPES:
                yield format_item_label(key, index), item
        if issubclass(value_type, defaultdict):
            yield ".default_factory", value.default_factory
        return
    base_type: Any = next((base for base in CONTAINER_TYPES if issubclass(value_type, base)), None)
    items = list(base_type.__iter__(value)) if base_type else []
    if not ATOM_TYPES.issuperset(map(type, items)):
        for index, item in enumerate(items):
            if type(item) not in ATOM_TYPES:
                yield UNORDERED_LABEL if base_type in (set, frozenset) else f"[{index}]", item


def iterate_elements(value: Any) -> Iterator[Child]:
    """Like `iterate_items`, for an array of objects."""
    if issubclass(type(value), np.ndarray) and (array := np.asarray(value)).dtype == object:
        yield from (
            (f".flat{label}", item) for label, item in iterate_items(array.ravel().tolist())
        )


def iterate_children(value: Any) -> Iterator[Child]:
    if not issubclass(type(value), DEFINITION_TYPES):
        yield from iterate_items(value)
        yield from iterate_elements(value)
        for name, item in get_attributes(value).items():
            if type(item) not in ATOM_TYPES:
                yield f".{name}", item


def iterate_objects(root: Any, is_included: Callable[[Any], object]) -> Iterator[Any]:
    """Like `walk_objects`, without paths, which would take quadratic memory for a long chain."""
    pending, visited = deque([root]), {id(root)}
    while pending:
        if is_included(parent := pending.popleft()):
            yield parent
            for _, child in iterate_children(parent):
                if id(child) not in visited:
                    visited.add(id(child))
                    pending.append(child)


def walk_objects(
    root: Any, root_path: str, should_enter: Callable[[Any], bool] = lambda _: True
) -> Iterator[Child]:
    """Yields each object once, breadth first."""
    pending, visited = deque([(root_path, root)]), {id(root)}
    while pending:
        path, parent = pending.popleft()
        yield path, parent
        for label, child in iterate_children(parent) if should_enter(parent) else ():
            if id(child) not in visited:
                visited.add(id(child))
                pending.append((path + label, child))
