"""An actor or an output as JSON, for the `inspect` and `export` subcommands."""

import contextlib
import enum
import inspect
import json
import math
import sys
from collections import deque
from collections.abc import Mapping, Set
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from seqmail._native import Address

# The command line's JSON parser stops at 128 levels.
_MAX_DEPTH = 100
# Repeated objects may add this many items, and this factor times the items of the distinct ones.
_MIN_REPEATED_ITEMS = 10_000
_MAX_REPETITION_FACTOR = 10


def render_actor(actor: Any) -> str:
    return render_output(actor.render_state() if hasattr(type(actor), "render_state") else actor)


def render_output(value: Any) -> str:
    """Keeps each array's dtype and shape, in the form that `crates/seqmail/src/render.rs` reads."""
    return json.dumps(_convert_root(value), default=_TypedArray.describe_array)


def render_value(value: Any) -> str:
    return json.dumps(_convert_root(value), default=_TypedArray.list_elements)


def _convert_root(value: Any) -> Any:
    try:
        return _TreeConverter().convert_value(value)
    except _TreeSizeError:
        return _convert_graph(value)


class _TypedArray:
    """A numeric array, or a NumPy scalar."""

    def __init__(self, array: NDArray[Any]) -> None:
        self.array = array

    def describe_array(self) -> dict[str, Any]:
        array = self.array
        return {"$dtype": array.dtype.name, "$shape": array.shape, "$data": self.list_elements()}

    def list_elements(self) -> Any:
        if (is_finite := np.isfinite(self.array)).all():
            return self.array.tolist()
        elements = self.array.astype(object)
        elements[~is_finite] = list(map(_convert_level, elements[~is_finite]))
        return elements.tolist()


class _Composite(NamedTuple):
    """An object whose items are not converted yet."""

    items: list[Any] | dict[str, Any]


class _TreeSizeError(Exception):
    pass


class _TreeConverter:
    """Repeats a shared object at each reference, until that multiplies the size."""

    def __init__(self) -> None:
        self._ancestors: set[int] = set()
        # Holds the objects, so that a temporary one's id is not reused.
        self._visited: dict[int, Any] = {}
        self._repetition_budget = _MIN_REPEATED_ITEMS

    def convert_value(self, value: Any, is_repeated: bool = False) -> Any:
        if id(value) in self._ancestors:
            return "<cycle>"
        converted = _convert_level(value)
        if not _is_shareable(converted):
            return converted
        is_repeated = is_repeated or id(value) in self._visited
        self._visited[id(value)] = value
        size = len(converted.items) if isinstance(converted, _Composite) else converted.array.size
        self._repetition_budget += -size if is_repeated else _MAX_REPETITION_FACTOR * size
        if self._repetition_budget < 0 or len(self._ancestors) == _MAX_DEPTH:
            raise _TreeSizeError
        if isinstance(converted, _TypedArray):
            return converted
        self._ancestors.add(id(value))
        items = converted.items
        if isinstance(items, dict):
            items = {key: self.convert_value(item, is_repeated) for key, item in items.items()}
        else:
            items = [self.convert_value(item, is_repeated) for item in items]
        self._ancestors.remove(id(value))
        return items


def _convert_graph(root: Any) -> Any:
    """Converts each object once, at its least depth, and other references to JSON pointers."""
    result = [root]
    visited: dict[int, tuple[Any, str]] = {}
    queue: deque[tuple[Any, Any, str, int]] = deque([(result, 0, "#", 0)])
    while queue:
        parent, index, pointer, depth = queue.popleft()
        value = parent[index]
        if id(value) in visited:
            parent[index] = {"$ref": visited[id(value)][1]}
            continue
        parent[index] = converted = "<too deep>" if depth > _MAX_DEPTH else _convert_level(value)
        if _is_shareable(converted):
            visited[id(value)] = (value, pointer)
        if isinstance(converted, _Composite):
            parent[index] = items = converted.items
            for key in items if isinstance(items, dict) else range(len(items)):
                token = str(key).replace("~", "~0").replace("/", "~1")
                queue.append((items, key, f"{pointer}/{token}", depth + 1))
    return result[0]


def _is_shareable(converted: Any) -> bool:
    is_array = isinstance(converted, _TypedArray) and converted.array.ndim > 0
    return is_array or isinstance(converted, _Composite)


def _convert_level(value: Any) -> Any:
    """Returns a `_Composite` with new containers, a `_TypedArray`, or a finished JSON value."""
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
    is_array = type(value) is np.ndarray or isinstance(value, np.generic)
    if is_array and value.dtype.char in "?bBhHiIlLqQefd":
        return _TypedArray(np.asarray(value))
    if isinstance(value, Mapping):
        return _Composite({_convert_key(key): item for key, item in value.items()})
    if isinstance(value, list | tuple | deque | Set):
        return _Composite(list(value))
    return _convert_level(_simplify_object(value))


def _simplify_object(value: Any) -> Any:
    if isinstance(value, np.longdouble):
        return float(value)
    if isinstance(value, Address | type | ModuleType | np.clongdouble) or inspect.isroutine(value):
        return str(value)
    if (pandas := sys.modules.get("pandas")) and isinstance(value, pandas.DataFrame):
        return value.to_dict("split")
    if pandas and isinstance(value, pandas.Series):
        return {"name": value.name, "index": value.index.tolist(), "data": value.tolist()}
    torch = sys.modules.get("torch")
    if torch and isinstance(value, torch.Tensor) and value.layout is not torch.strided:
        entries = value.detach().to_sparse_coo().coalesce()
        return {"shape": value.shape, "indices": entries.indices(), "values": entries.values()}
    if torch and isinstance(value, torch.Tensor):
        # NumPy lacks some dtypes, such as bfloat16.
        with contextlib.suppress(TypeError):
            return value.numpy(force=True)
    if hasattr(type(value), "tolist"):
        return value.tolist()
    attributes = _get_attributes(value)
    return str(value) if attributes is None else attributes


def _get_attributes(value: Any) -> dict[str, Any] | None:
    """Returns `None` for a value that keeps its content elsewhere, such as a date."""
    if _is_overridden(value, "__reduce__") or _is_overridden(value, "__reduce_ex__"):
        return None
    try:
        state: Any = object.__getstate__(value)
    except TypeError:
        state = None
    if _is_overridden(value, "__getstate__"):
        saved_state = value.__getstate__()
        if isinstance(saved_state, dict):
            return saved_state
        # Another form, such as a frozen dataclass's list, has no names.
        if not state:
            return {"state": saved_state}
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    return {**(attributes or {}), **slots} if hasattr(value, "__dict__") or slots else None


def _convert_key(key: Any) -> str:
    converted = key if isinstance(key, float) else _convert_level(key)
    if isinstance(converted, _TypedArray):
        converted = converted.array.tolist()
    if isinstance(converted, _Composite):
        if _is_plain_key(key):
            return render_value(key)
        items = converted.items
        pairs = items.items() if isinstance(items, dict) else enumerate(items)
        scalars = {name: item for name, item in pairs if np.isscalar(item)}
        return render_value({**scalars, "$id": id(key)})
    return converted if isinstance(converted, str) else json.dumps(converted)


def _is_plain_key(key: Any) -> bool:
    """An object that is hashed by identity may refer back to the mapping that it is a key of."""
    if isinstance(key, tuple | frozenset):
        return all(map(_is_plain_key, key))
    return key is None or _is_overridden(key, "__hash__")


def _is_overridden(value: Any, method_name: str) -> bool:
    return getattr(type(value), method_name) is not getattr(object, method_name)
