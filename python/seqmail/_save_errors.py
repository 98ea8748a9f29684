"""Finds the attribute that made a save fail, which `pickle`'s own errors do not name."""

import io
import pickle
from collections import defaultdict, deque
from collections.abc import Iterator
from types import ModuleType
from typing import Any

import numpy as np

from seqmail._errors import StateError
from seqmail._native import Address
from seqmail._reducers import reduce_special_object


def explain_pickling_error(actor: object, state: object, error: BaseException) -> BaseException:
    """Returns a `StateError` that names the attribute, or `error` if none is found."""
    pickler = _TracingPickler(actor)
    try:
        pickler.dump(state)
    except Exception:
        if path := _find_path(actor, pickler.last_object):
            explained = StateError(f"{path} cannot be saved: {error}")
            explained.__cause__ = error
            return explained
    return error


class _TracingPickler(pickle.Pickler):
    reducer_override = staticmethod(reduce_special_object)

    def __init__(self, actor: object) -> None:
        super().__init__(io.BytesIO(), protocol=5)
        self._actor = actor
        self.last_object: object = None

    def persistent_id(self, value: Any) -> int | None:
        self.last_object = value
        is_plain_array = type(value) is np.ndarray and not value.dtype.hasobject
        return 0 if is_plain_array or value is self._actor or type(value) is Address else None


def _find_path(actor: object, target: object) -> str | None:
    pending, visited = deque([("self", actor)]), {id(actor)}
    while pending:
        path, parent = pending.popleft()
        for suffix, child in _iterate_children(parent):
            if child is target:
                return path + suffix
            if id(child) not in visited:
                visited.add(id(child))
                pending.append((path + suffix, child))
    return None


def _iterate_children(value: object) -> Iterator[tuple[str, object]]:
    if isinstance(value, defaultdict):
        yield ".default_factory", value.default_factory
    if isinstance(value, dict):
        yield from ((f"[{key!r}]", item) for key, item in value.items())
    if isinstance(value, list | tuple | deque):
        yield from ((f"[{index}]", item) for index, item in enumerate(value))
    if not isinstance(value, type | ModuleType):
        yield from ((f".{name}", item) for name, item in getattr(value, "__dict__", {}).items())
