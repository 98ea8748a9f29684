"""Saves a built-in container that a global holds with its content, and with that global's path.

Saved states name `restore_container`, so it keeps its name and signature.
"""

import contextlib
import itertools
from typing import Any

import numpy as np

from seqmail._cache_keys import is_standard_value
from seqmail._global_scan import Path, resolve_path, scan
from seqmail._global_values import is_library_value
from seqmail._global_watch import are_equivalent
from seqmail._sets import SetReference

_NUMPY_SCALAR_TYPES = np.number, np.bool_, np.character, np.datetime64


class ContainerReference:
    """The persistent id of a container, for which `pickle` calls no reducer."""

    __slots__ = ("_arguments",)

    def __init__(self, container: Any) -> None:
        content: Any
        if isinstance(container, set | frozenset):
            content = SetReference(container)
        else:
            content = (*container,) if type(container) is tuple else container.copy()
        self._arguments = scan.find_path(container), len(container), content

    def __reduce__(self) -> Any:
        return restore_container, self._arguments


def restore_container(path: Path | None, length: int, saved: Any) -> list[Any]:
    """Returns a list of the global if it has the same items, and else of `saved`.

    In a cycle, `saved` may not have all of its `length` items yet.
    """
    # A `cached_property` on the path may raise any exception.
    with contextlib.suppress(Exception):
        found: Any = path and resolve_path(path)
        is_comparable = type(found) is type(saved) and len(saved) == length
        if is_comparable and are_equivalent(_list_items(found), _list_items(saved)):
            return [found]
    return [saved]


def _list_items(container: Any) -> list[Any]:
    items = itertools.chain(container, container.values() if type(container) is dict else ())
    return list(map(_convert_item, items))


def _convert_item(item: Any) -> Any:
    """Returns a constant for a library's immutable value, and otherwise `item`."""
    if isinstance(item, _NUMPY_SCALAR_TYPES):
        return item.dtype.str, item.tobytes()
    if type(item) is slice:
        return "slice", *map(_convert_item, (item.start, item.stop, item.step))
    if isinstance(item, np.dtype) or (is_standard_value(type(item)) and is_library_value(item)):
        return type(item).__qualname__, repr(item)
    return item
