"""Saves a reference to a global instance, which a copy would not be identical to.

Saved states name `restore_global`, so it keeps its name and signature.
"""

import functools
import pickle
from typing import Any

from seqmail._errors import StateError
from seqmail._global_scan import Path, resolve_path, scan


def reduce_global(value: Any) -> Any:
    path = scan.find_path(value)
    return (restore_global, (path, _pickle_global(path))) if path else NotImplemented


def restore_global(path: Path, pickled: bytes | None) -> Any:
    """A global that has another value here, after an edit or by chance, yields to the saved one."""
    if _is_unchanged(path, pickled):
        return resolve_path(path)
    if pickled is None:
        raise StateError(f"the state refers to the global {''.join(path)}, which is not defined")
    return pickle.loads(pickled)


@functools.cache
def _pickle_global(path: Path) -> bytes | None:
    """Once is enough, because no handler may change it. One that holds a lambda has only a name."""
    try:
        pickle.loads(pickled := pickle.dumps(resolve_path(path), 5))
    except Exception:
        return None
    return pickled


@functools.cache
def _is_unchanged(path: Path, pickled: bytes | None) -> bool:
    # It imports the reducers, which import this module.
    from seqmail._differences import find_difference

    try:
        resolve_path(path)
    except (ImportError, LookupError):
        return False
    own_pickled = _pickle_global(path)
    if pickled is None or own_pickled is None or pickled == own_pickled:
        return True
    return find_difference("", pickle.loads(pickled), pickle.loads(own_pickled)) is None
