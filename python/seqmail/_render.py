"""An actor or an output as JSON, for the `inspect` and `export` subcommands."""

import enum
import inspect
import json
import math
import sys
from collections import deque
from collections.abc import Mapping, Set
from types import ModuleType
from typing import Any

import numpy as np

from seqmail._native import Address

# The command line's JSON parser stops at 128 levels.
_MAX_DEPTH = 100


def render_actor(actor: Any) -> str:
    return render_value(actor.render_state() if hasattr(type(actor), "render_state") else actor)


def render_value(value: Any) -> str:
    return json.dumps(_convert_value(value, set()))


def _convert_value(value: Any, ancestors: set[int]) -> Any:
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, enum.Enum):
        return value.name
    if isinstance(value, str):
        return value.encode(errors="backslashreplace").decode()
    if isinstance(value, int):
        return value if -(2**63) <= value < 2**64 else str(value)
    if isinstance(value, float):
        return value if math.isfinite(value) else {"$float": json.dumps(value)}
    if isinstance(value, bytes | bytearray):
        return value.hex()
    if (
        type(value) is np.ndarray
        and value.dtype.char in "?bBhHiIlLqQefd"
        and np.isfinite(value).all()
    ):
        return value.tolist()
    if id(value) in ancestors:
        return "<cycle>"
    if len(ancestors) == _MAX_DEPTH:
        return "<too deep>"
    ancestors.add(id(value))
    converted = _convert_composite(value, ancestors)
    ancestors.remove(id(value))
    return converted


def _convert_composite(value: Any, ancestors: set[int]) -> Any:
    if isinstance(value, Mapping):
        return {_convert_key(key): _convert_value(item, ancestors) for key, item in value.items()}
    if isinstance(value, list | tuple | deque | Set):
        return [_convert_value(item, ancestors) for item in value]
    if isinstance(value, np.longdouble):
        return _convert_value(float(value), ancestors)
    if isinstance(value, Address | type | ModuleType | np.clongdouble) or inspect.isroutine(value):
        return str(value)
    if (pandas := sys.modules.get("pandas")) and isinstance(value, pandas.DataFrame):
        return _convert_value(value.to_dict("split"), ancestors)
    torch = sys.modules.get("torch")
    if torch and isinstance(value, torch.Tensor) and value.layout is not torch.strided:
        entries = value.detach().to_sparse_coo().coalesce()
        fields = {"shape": value.shape, "indices": entries.indices(), "values": entries.values()}
        return _convert_value(fields, ancestors)
    if hasattr(type(value), "tolist"):
        return _convert_value(value.tolist(), ancestors)
    attributes = _get_attributes(value)
    return str(value) if attributes is None else _convert_value(attributes, ancestors)


def _get_attributes(value: Any) -> dict[str, Any] | None:
    """Returns `None` for a value that keeps its content elsewhere, such as a date."""
    methods = ("__reduce__", "__reduce_ex__")
    if any(getattr(type(value), name) is not getattr(object, name) for name in methods):
        return None
    try:
        state: Any = object.__getstate__(value)
    except TypeError:
        return None
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    return {**(attributes or {}), **slots} if hasattr(value, "__dict__") or slots else None


def _convert_key(key: Any) -> str:
    converted = key if isinstance(key, float) else _convert_value(key, set())
    return converted if isinstance(converted, str) else json.dumps(converted)
