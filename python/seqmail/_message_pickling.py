"""Pickles a message, and checks that the first instance of each class would load as that class.

`crates/seqmail-python/src/format.rs` pickles small messages of built-in types itself.
"""

import copyreg
import io
import pickle
from types import FunctionType
from typing import Any

from seqmail._type_changes import (
    REGISTRY_REMEDY,
    is_generated_class,
    is_other_registry,
    may_change_type,
)

_checked_types: set[type] = {type, FunctionType}


def dump_message(message: Any) -> bytes:
    output = io.BytesIO()
    _CheckingPickler(output, 5).dump(message)
    return output.getvalue()


def check_first_instance(value: Any) -> Any:
    """A `reducer_override` that changes no pickle. It raises `TypeError` for each failed class."""
    if type(value) not in _checked_types:
        _check_loaded_type(value)
        _checked_types.add(type(value))
    return NotImplemented


class _CheckingPickler(pickle.Pickler):
    reducer_override = staticmethod(check_first_instance)


def _check_loaded_type(value: Any) -> None:
    """It only creates the copy, and so runs no `__setstate__`."""
    value_type = type(value)
    if issubclass(value_type, type) or value_type in copyreg.dispatch_table:
        return
    may_change = may_change_type(value_type)
    has_constructor = type(value_type.__new__) is FunctionType
    if not (is_generated_class(value_type) if may_change else has_constructor):
        return
    if isinstance(reduced := value.__reduce_ex__(5), str):
        return
    subject = f"an instance of {value_type.__qualname__} cannot be sent"
    remedy = "Give its class a __reduce__ that restores it, or send its data instead"
    try:
        loaded_type = type(reduced[0](*reduced[1]))
    except Exception as error:
        raise TypeError(f"{subject}: it would not load: {error}. {remedy}") from error
    if is_other_registry(value_type, loaded_type):
        raise TypeError(f"{subject}. {REGISTRY_REMEDY}")
    if loaded_type is not value_type and not may_change:
        raise TypeError(f"{subject}: it would arrive as a {loaded_type.__qualname__}. {remedy}")
