"""Finds the attribute that would not survive a failover, which `pickle`'s errors do not name."""

import io
import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np

from seqmail._errors import StateError
from seqmail._load_check import LoadDifferenceError
from seqmail._native import Address
from seqmail._object_graph import (
    ATOM_TYPES,
    CONTAINER_TYPES,
    DEFINITION_TYPES,
    shorten_path,
    walk_objects,
)
from seqmail._reducers import list_tensor_hooks, reduce_special_object
from seqmail._set_order import is_user_holder

# Smaller integers are not addresses.
_MIN_ADDRESS = 1 << 31


def explain_pickling_error(actor: object, state: object, error: BaseException) -> BaseException:
    """Returns a `StateError` that names the attribute, or `error` if none is found."""
    pickler = _TracingPickler(actor)
    try:
        pickler.dump(state)
    except Exception:
        path = _find_path(actor, pickler.last_object)
        if isinstance(error, RecursionError):
            # The stack may also end at an object without a path, such as a `__dict__`.
            path = path or _find_path(actor, pickler.last_instance) or "self"
            remedy = "Keep a long chain of objects in a list"
        elif isinstance(error, StateError):
            remedy = ""
        elif callable(pickler.last_object):
            remedy = "Define it at the top level of a module, or use a bound method"
        else:
            remedy = "Keep its data instead, or omit it in __getstate__"
        if path:
            return _build_error(f"{path} cannot be saved: {error}", remedy, error)
    return error


def explain_loading_error(actor: object, error: BaseException) -> StateError:
    """Names the deepest object that does not load by itself."""
    if isinstance(error, LoadDifferenceError):
        return StateError(str(error))
    tried_types: set[type] = {type(actor), *CONTAINER_TYPES}
    subject = "the state"
    for path, value in reversed(list(walk_objects(actor, "self"))):
        if type(value) not in tried_types and not isinstance(value, DEFINITION_TYPES):
            tried_types.add(type(value))
            if not _is_loadable(actor, value):
                subject = f"{shorten_path(path)}, of the class {type(value).__qualname__},"
                break
    remedy = (
        "Give the class a __reduce__ or __setstate__ that restores it, or keep its data instead"
    )
    message = f"{subject} would not load again: {type(error).__name__}: {error}"
    return _build_error(message, remedy, error)


def check_id_keys(actor: object, loaded_actor: object) -> None:
    """Fails if the loaded actor still has the `id` of one of the original's objects as a key."""
    keys = {
        key: path
        for path, value in walk_objects(loaded_actor, "self", is_user_holder)
        if isinstance(value, dict | set | frozenset)
        for whole_key in value
        for key in _iterate_addresses(whole_key)
    }
    for path, value in walk_objects(actor, "self") if keys else ():
        if id(value) in keys:
            raise StateError(
                f"{keys[id(value)]} has the key id({path}), which a failover changes. Use the "
                "object itself, its index or a name as the key"
            )


def _iterate_addresses(key: Any) -> Iterator[int]:
    if isinstance(key, tuple | frozenset):
        for part in key:
            yield from _iterate_addresses(part)
    elif type(key) is int and key >= _MIN_ADDRESS and key % 8 == 0:
        yield key


class _TracingPickler(pickle.Pickler):
    reducer_override = staticmethod(reduce_special_object)

    def __init__(self, actor: object) -> None:
        self.output = io.BytesIO()
        super().__init__(self.output, protocol=5)
        self._actor = actor
        self.last_object: object = None
        self.last_instance: object = None
        self.omitted_objects: list[Any] = []

    def persistent_id(self, value: Any) -> int | None:
        self.last_object = value
        if not isinstance(value, (*ATOM_TYPES, *CONTAINER_TYPES, *DEFINITION_TYPES)):
            self.last_instance = value
        is_plain_array = type(value) is np.ndarray and not value.dtype.hasobject
        if not (is_plain_array or value is self._actor or type(value) is Address):
            return None
        self.omitted_objects.append(value)
        return len(self.omitted_objects) - 1


def _is_loadable(actor: object, value: object) -> bool:
    pickler = _TracingPickler(actor)

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, index: int) -> Any:
            return pickler.omitted_objects[index]

    try:
        pickler.dump(value)
    except Exception:
        # A `__getstate__` omits it.
        return True
    try:
        Unpickler(io.BytesIO(pickler.output.getvalue())).load()
    except Exception:
        return False
    return True


def _find_path(actor: object, target: object) -> str | None:
    for path, value in walk_objects(actor, "self"):
        if value is target:
            return shorten_path(path)
        if any(target in hooks.values() for hooks in list_tensor_hooks(value).values()):
            return f"a hook of {shorten_path(path)}"
    return None


def _build_error(message: str, remedy: str, cause: BaseException) -> StateError:
    error = StateError(f"{message}. {remedy}" if remedy else message)
    error.__cause__ = cause
    return error
