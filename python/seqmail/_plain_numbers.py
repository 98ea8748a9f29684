"""Finds the values that mean more than their numbers, such as quantities with a physical unit."""

import array
from collections.abc import Sequence
from typing import Any

import numpy as np

from seqmail._object_graph import ATOM_TYPES, get_attributes, get_namespace

_UNIT_NAMES = "units", "unit"
_FLAT_SEQUENCE_TYPES = str, bytes, bytearray, memoryview, array.array


def check_plain_numbers(name: str, values: Any) -> None:
    """Raises `TypeError` if `np.asarray` or `float` would drop a part of the argument `name`."""
    if description := describe_dropped_part(values, keeps_times=False):
        raise TypeError(f"{name} must not have a value {description}")


def describe_dropped_part(values: Any, *, keeps_times: bool = True) -> str | None:
    """The result follows "a value". `values` may be nested sequences."""
    pending, visited = [values], dict[int, Any]()
    while pending:
        value = pending.pop()
        if is_plain_type(type(value)) or id(value) in visited:
            continue
        visited[id(value)] = value
        # The columns of a data frame have their units in their dtypes.
        dtypes: Any = value.dtypes if hasattr(type(value), "dtypes") else None
        for holder in value, *(dtypes if hasattr(dtypes, "iloc") else [dtypes]):
            if not keeps_times and _is_time(holder):
                return "that is a date or a duration; pass a number in the expected unit"
            if (unit := get_unit(holder)) is not None:
                return f"that has the unit {unit}; pass its magnitude in the expected unit"
        if isinstance(value, np.ndarray) and (names := list(get_subclass_attributes(value))):
            return (
                f"of the class {type(value).__qualname__}, whose attributes {names} would be lost; "
                "pass np.asarray(value) if only its elements matter"
            )
        if isinstance(value, Sequence) and not isinstance(value, _FLAT_SEQUENCE_TYPES):
            pending += () if all(map(is_plain_type, set(map(type, value)))) else value
        elif getattr(getattr(value, "dtype", None), "type", None) is np.object_:
            pending.append(np.asarray(value).ravel().tolist())
    return None


def is_plain_type(value_type: type) -> bool:
    return value_type in ATOM_TYPES or (
        issubclass(value_type, np.generic) and value_type not in (np.timedelta64, np.datetime64)
    )


def get_unit(value: Any) -> Any:
    """Returns the physical unit, or `None`. A table's column of that name is not one."""
    for name in _UNIT_NAMES:
        is_declared = hasattr(type(value), name) or name in (get_namespace(value) or ())
        if is_declared and not _is_time(value) and (unit := getattr(value, name)) is not None:
            return unit
    return None


def get_subclass_attributes(value: Any) -> dict[str, Any]:
    """Returns the attributes of an array that are not `None`, apart from NumPy's own."""
    attributes = get_attributes(value)
    own_names = list_numpy_attributes(value) if attributes else ()
    return {
        name: item for name, item in attributes.items() if not (name in own_names or item is None)
    }


def list_numpy_attributes(value: Any) -> tuple[str, ...]:
    if isinstance(value, np.matrix):
        return ("_getitem",)
    if isinstance(value, np.memmap):
        return "_mmap", "filename", "offset", "mode"
    if isinstance(value, np.ma.MaskedArray):
        # Those of its data's class are among them.
        return "_getitem", *vars(np.ma.MaskedArray([0]))
    return ()


def _is_time(value: Any) -> bool:
    """The `unit` of a pandas time is its resolution, which NumPy's times keep."""
    dtype = getattr(value, "dtype", value)
    return hasattr(type(value), "asm8") or getattr(dtype, "kind", None) in ("M", "m")
