"""Saves a reference to a global instance, which a copy would not be identical to.

Saved states name the `restore_` functions, so those keep their names and signatures.
"""

import contextlib
import functools
import io
import pickle
from types import FunctionType
from typing import Any, NoReturn

import numpy as np

from seqmail._errors import StateError
from seqmail._global_scan import Path, PropertyLabel, resolve_path, scan
from seqmail._streams import reduce_global_generator
from seqmail._turn_settings import list_differences_from_script


def reduce_global(value: Any) -> Any:
    if not (path := scan.find_path(value)):
        return NotImplemented
    pickled = _pickle_global(path)
    # No watch covers all of an opaque one, so each save compares it.
    if not scan.is_opaque(value) or (pickled and _have_equal_values(pickled, _pickle_value(value))):
        return restore_global, (path, pickled)
    if pickled is None or scan.holds_cache(value):
        return NotImplemented
    raise StateError(
        f"it is the global {''.join(path)}, which a handler has changed. Give the actor its own "
        "instance. If no result depends on the change, name the global in seqmail.declare_cache"
    )


def restore_global(path: Path, pickled: bytes | None) -> Any:
    """A global that has another value here, after an edit or by chance, yields to the saved one."""
    if pickled is None and (error := _find_settings_error(path)):
        raise StateError(error)
    if _is_unchanged(path, pickled):
        return resolve_path(path)
    if pickled is None:
        raise StateError(f"the state refers to the global {''.join(path)}, which is not defined")
    return pickle.loads(pickled)


def reduce_function(function: Any) -> Any:
    """A lambda or a nested function has no name, unless a global holds it."""
    path = "<" in function.__qualname__ and scan.find_path(function)
    return (restore_function, (path,)) if path else NotImplemented


def restore_function(path: Path) -> Any:
    error = _find_settings_error(path)
    return _UnavailableFunction(path, error) if error else resolve_path(path)


class _UnavailableFunction:
    """Lets a state load, and be saved again, although this process would create another closure."""

    def __init__(self, path: Path, error: str) -> None:
        self._path, self._error = path, error

    def __call__(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise StateError(self._error)

    def __reduce__(self) -> Any:
        return restore_function, (self._path,)


def _find_settings_error(path: Path) -> str | None:
    for label in path:
        if isinstance(label, PropertyLabel) and (
            differences := list_differences_from_script(pickle.loads(label.pickled_settings))
        ):
            return (
                f"the state refers to {''.join(path)} as computed with "
                f"{' and '.join(differences)}, but a global's cached_property gets the script's "
                "settings. Make the same setting in the script, before app.main()"
            )
    return None


def is_picklable(value: Any) -> bool:
    """Unlike `pickle.dumps`, it accepts a lambda or a nested function that a global holds."""
    return _pickle_value(value) is not None


class _GlobalPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if type(value) is np.vectorize:
            # A call fills this cache with a ufunc, which cannot be pickled.
            return *value.__reduce_ex__(5)[:2], vars(value) | {"_ufunc": {}}
        # A compiled function pickles a UUID of its process.
        if str(type(value).__module__).startswith("numba.") and (path := scan.find_path(value)):
            return restore_function, (path,)
        is_function = type(value) is FunctionType
        return reduce_function(value) if is_function else reduce_global_generator(value)


def _pickle_value(value: Any) -> bytes | None:
    output = io.BytesIO()
    try:
        _GlobalPickler(output, 5).dump(value)
    except Exception:
        return None
    return output.getvalue()


@functools.cache
def _pickle_global(path: Path) -> bytes | None:
    """Once is enough, because no handler may change it."""
    pickled = _pickle_value(resolve_path(path))
    try:
        pickle.loads(pickled or b"")
    except Exception:
        return None
    return pickled


@functools.cache
def _is_unchanged(path: Path, pickled: bytes | None) -> bool:
    try:
        resolve_path(path)
    except Exception:
        return False
    return pickled is None or _have_equal_values(pickled, _pickle_global(path))


@functools.lru_cache(16)
def _have_equal_values(first: bytes, second: bytes | None) -> bool:
    """Once a library has filled a cache, each save repeats the same arguments."""
    # It imports the reducers, which import this module.
    from seqmail._differences import find_difference

    if first == second or second is None:
        return first == second
    # A committed state must load, even if its global cannot be compared.
    with contextlib.suppress(Exception):
        values = pickle.loads(first), pickle.loads(second)
        return find_difference("", *values, ignore_caches=True) is None
    return False
