"""Saves the values that are equal only to themselves: a NaN, and a plain `object()`.

A copy of one is another dictionary key. So one that a module or class holds, such as `math.nan`,
is saved by its name, and the references to any other NaN lead to one object again after a load.
"""

import functools
import pkgutil
import struct
import sys
from collections.abc import Iterator
from types import ModuleType
from typing import Any

import numpy as np

# The global name or an index within the state, and the value
SentinelId = tuple[str | int, bytes]

_FLOAT_CODE = b"\0"


def identify_sentinel(value: Any, index: int) -> SentinelId:
    """`index` is unique in the state."""
    name, _ = _find_global_sentinels(len(sys.modules)).get(id(value), (index, None))
    return name, _encode_value(value)


def restore_sentinel(name: str | int, encoded: bytes) -> Any:
    if isinstance(name, str):
        try:
            value = pkgutil.resolve_name(name)
        except (ImportError, AttributeError, ValueError):
            pass  # Only the saving process had assigned that name.
        else:
            if _is_sentinel(value) and _encode_value(value) == encoded:
                return value
    if encoded.startswith(_FLOAT_CODE):
        return struct.unpack("<d", encoded[1:])[0]
    return np.frombuffer(encoded[1:], chr(encoded[0]))[0] if encoded else object()


def _encode_value(value: Any) -> bytes:
    if type(value) is float:
        return _FLOAT_CODE + struct.pack("<d", value)
    return b"" if type(value) is object else bytes(value.dtype.char.encode() + value.tobytes())


def _is_sentinel(value: Any) -> bool:
    value_type = type(value)
    if value_type is float or issubclass(value_type, np.inexact):
        return bool(value != value)
    return value_type is object


@functools.lru_cache(maxsize=1)
def _find_global_sentinels(module_count: int) -> dict[int, tuple[str, Any]]:
    """Maps each one's `id` to its shortest name and to itself, which keeps the `id` unique.

    A change of `module_count` repeats the search.
    """
    found = [
        (f"{module_name}:{name}", value)
        for module_name, module in list(sys.modules.items())
        # The script also has the name under which it is imported.
        if issubclass(type(module), ModuleType) and module_name != "__main__"
        for name, value in _iterate_sentinels(module)
    ]
    found.sort(key=lambda entry: (len(entry[0]), entry[0]), reverse=True)
    return {id(value): (name, value) for name, value in found}


def _iterate_sentinels(module: ModuleType) -> Iterator[tuple[str, Any]]:
    # Ordinary attribute access would execute a module that is imported lazily.
    for name, value in list(object.__getattribute__(module, "__dict__").items()):
        if _is_sentinel(value):
            yield name, value
        elif issubclass(type(value), type):
            members = list(vars(value).items())
            yield from (
                (f"{name}.{key}", member) for key, member in members if _is_sentinel(member)
            )
