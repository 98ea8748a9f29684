"""An actor or an output as JSON, for the `inspect` and `export` subcommands."""

import base64
import enum
import json
import math
from collections import Counter, deque
from collections.abc import Hashable, Mapping, Set, ValuesView
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from seqmail._render_objects import (
    Instance,
    TaggedText,
    get_added_attributes,
    is_overridden,
    simplify_object,
    tag_text,
)

# The command line's JSON parser stops at 128 levels, so deeper objects are listed in segments.
_MAX_DEPTH = 100
_SEGMENT_DEPTH = 10
_MAX_KEY_DEPTH = 8
# A mapping with one of these keys would be read as another value.
_RESERVED_KEYS = frozenset(
    {"$float", "$dtype", "$text", "$class", "$key_types", "$ref", "$segments"}
)
_NUMERIC_TYPE_CODES = "?bBhHiIlLqQefd"
# An array with this many elements is passed as its bytes.
_MIN_PACKED_LENGTH = 1024
_BUILTIN_TYPES = frozenset({str, int, float, bytes, list, tuple, dict})
# Repeated objects may add this many items, and this factor times the items of the distinct ones.
_MIN_REPEATED_ITEMS = 10_000
_MAX_REPETITION_FACTOR = 10


def render_actor(actor: Any) -> str:
    return render_output(actor.render_state() if hasattr(type(actor), "render_state") else actor)


def render_output(value: Any) -> str:
    """Keeps each array's dtype and shape, in the form that `crates/seqmail/src/render.rs` reads."""
    return json.dumps(_convert_root(value), default=_TypedArray.describe_array)


def render_value(value: Any) -> str:
    """Omits the types of arrays, texts and objects."""
    text = json.dumps(_convert_root(value), default=_TypedArray.list_elements)
    return json.dumps(json.loads(text, object_hook=_remove_type))


def _remove_type(fields: dict[str, Any]) -> Any:
    fields.pop("$class", None)
    fields.pop("$key_types", None)
    return fields.get("$text", fields)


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
        data = self.list_elements() if array.size < _MIN_PACKED_LENGTH else self._pack_elements()
        return {"$dtype": array.dtype.name, "$shape": array.shape, "$data": data}

    def _pack_elements(self) -> dict[str, Any]:
        """Returns the form that `crates/seqmail/src/packed_array.rs` reads."""
        name = "float32" if self.array.dtype.name == "float16" else self.array.dtype.name
        content = base64.b64encode(np.ascontiguousarray(self.array, name).data)
        return {"$dtype": name, "$shape": self.array.shape, "$bytes": content.decode()}

    def list_elements(self) -> Any:
        if (is_finite := np.isfinite(self.array)).all():
            return self.array.tolist()
        elements = self.array.astype(object)
        elements[~is_finite] = list(map(_convert_level, elements[~is_finite]))
        return elements.tolist()


class _Composite(NamedTuple):
    """An object whose items are not converted yet."""

    items: list[Any] | dict[str, Any]


class _Converted(NamedTuple):
    """An item of a `_Composite` that already is a result of `_convert_level`."""

    result: Any


class _TreeSizeError(Exception):
    pass


class _TreeConverter:
    """Repeats a shared object at each reference, until that multiplies the size."""

    def __init__(self) -> None:
        # Each ancestor's id, from the root down, and its key in its parent.
        self._ancestors: dict[int, str | int] = {}
        # Holds the objects, so that a temporary one's id is not reused.
        self._visited: dict[int, Any] = {}
        self._repetition_budget = _MIN_REPEATED_ITEMS

    def convert_value(self, value: Any, key: str | int = "#", is_repeated: bool = False) -> Any:
        if id(value) in self._ancestors:
            keys = list(self._ancestors.values())[: list(self._ancestors).index(id(value)) + 1]
            return {"$ref": "/".join(map(_escape_pointer_token, keys))}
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
        self._ancestors[id(value)] = key
        items = converted.items
        if isinstance(items, dict):
            items = {
                name: self.convert_value(item, name, is_repeated) for name, item in items.items()
            }
        else:
            items = [
                self.convert_value(item, index, is_repeated) for index, item in enumerate(items)
            ]
        del self._ancestors[id(value)]
        return items


class _Segments(NamedTuple):
    """The list that holds the parts of an object at `_MAX_DEPTH`, and its JSON pointer."""

    parts: list[Any]
    pointer: str


def _convert_graph(root: Any) -> Any:
    """Converts each object once, at its least depth, and other references to JSON pointers."""
    result = [root]
    visited: dict[int, tuple[Any, str]] = {}
    queue: deque[tuple[Any, Any, str, int, _Segments | None]] = deque([(result, 0, "#", 0, None)])
    while queue:
        parent, index, pointer, depth, segments = queue.popleft()
        value = parent[index]
        if id(value) in visited:
            parent[index] = {"$ref": visited[id(value)][1]}
            continue
        parent[index] = converted = _convert_level(value)
        if isinstance(converted, _Composite):
            parent[index] = items = converted.items
            if depth == _MAX_DEPTH:
                segments = _Segments([items], f"{pointer}/$segments")
                parent[index], pointer = {"$segments": segments.parts}, f"{segments.pointer}/0"
            elif segments and depth % _SEGMENT_DEPTH == 0:
                pointer = f"{segments.pointer}/{len(segments.parts)}"
                parent[index] = {"$ref": pointer}
                segments.parts.append(items)
            for key in items if isinstance(items, dict) else range(len(items)):
                item_pointer = f"{pointer}/{_escape_pointer_token(key)}"
                queue.append((items, key, item_pointer, depth + 1, segments))
        if _is_shareable(converted):
            visited[id(value)] = (value, pointer)
    return result[0]


def _escape_pointer_token(key: str | int) -> str:
    return str(key).replace("~", "~0").replace("/", "~1")


def _is_shareable(converted: Any) -> bool:
    is_array = isinstance(converted, _TypedArray) and converted.array.ndim > 0
    return is_array or isinstance(converted, _Composite)


def _convert_level(value: Any) -> Any:
    """Returns a `_Composite` with new containers, a `_TypedArray`, or a finished JSON value."""
    if value is None or isinstance(value, bool | TaggedText):
        return value
    if isinstance(value, enum.Enum):
        # A flag has no name unless one of its bits has.
        return tag_text(value._name_ or str(value._value_), value)
    converted = _convert_builtin(value)
    if converted is NotImplemented:
        is_array = type(value) is np.ndarray or isinstance(value, np.generic)
        if is_array and value.dtype.char in _NUMERIC_TYPE_CODES:
            return _TypedArray(np.asarray(value))
        return _convert_level(simplify_object(value))
    if type(value) in _BUILTIN_TYPES or not (attributes := get_added_attributes(value)):
        return converted
    items = converted.items if isinstance(converted, _Composite) else None
    if isinstance(items, dict) and "$attributes" not in items:
        return _Composite(items | {"$attributes": attributes})
    return _Composite({"$value": _Converted(converted), "$attributes": attributes})


def _convert_builtin(value: Any) -> Any:
    """Converts a scalar or a container, and returns `NotImplemented` for other objects."""
    if isinstance(value, str):
        text = value.encode(errors="backslashreplace").decode()
        return text if len(text) == len(value) else tag_text(text, value)
    if isinstance(value, int):
        return value if -(2**63) <= value < 2**64 else tag_text(int.__repr__(value), value)
    if isinstance(value, float):
        return value if math.isfinite(value) else {"$float": json.dumps(value)}
    if isinstance(value, bytes | bytearray):
        return tag_text(value.hex(), value)
    if isinstance(value, _Converted):
        return value.result
    if isinstance(value, Instance):
        converted = _convert_mapping(value.fields)
        if isinstance(converted.items, dict):
            converted.items["$class"] = value.class_name
        return converted
    if isinstance(value, Mapping):
        return _convert_mapping(value)
    if isinstance(value, list | tuple | deque | Set | ValuesView):
        return _Composite(list(value))
    return NotImplemented


def _convert_mapping(mapping: Mapping[Any, Any]) -> _Composite:
    """Gives each key a distinct name, or lists the entries if a key has no exact text."""
    entries = list(mapping.items())
    names = [_convert_key(key) for key, _ in entries]
    name_counts = Counter(names)
    fields: dict[str, Any] = {}
    key_types: dict[str, str] = {}
    for name, (key, item) in zip(names, entries, strict=True):
        if name is None:
            return _Composite([{"key": key, "value": item} for key, item in entries])
        if name_counts[name] > 1 and type(key) is not str:
            name += f" ({type(key).__qualname__})"
        while name in fields or name in _RESERVED_KEYS:
            name += "_"
            while name in name_counts:
                name += "_"
        fields[name] = item
        if type(key) is not str and (key_type := _describe_key_type(key)):
            key_types[name] = key_type
    if len(key_types) == len(fields) and len(set(key_types.values())) == 1:
        fields["$key_types"] = key_types.popitem()[1]
    elif key_types:
        fields["$key_types"] = json.dumps(key_types, sort_keys=True)
    return _Composite(fields)


def _describe_key_type(key: Any) -> str:
    """Keys with equal names and equal results are equal. The result for text is empty."""
    converted = key if isinstance(key, float) else _convert_level(key)
    if isinstance(converted, TaggedText):
        return converted["$type"]
    return "" if isinstance(converted, str) else "JSON"


def _convert_key(key: Any) -> str | None:
    converted = key if isinstance(key, float) else _convert_level(key)
    if _is_shareable(converted):
        return render_value(key) if _is_plain_key(key, _MAX_KEY_DEPTH) else None
    if isinstance(converted, _TypedArray):
        converted = converted.array.tolist()
    if isinstance(converted, TaggedText):
        return converted["$text"]
    return converted if isinstance(converted, str) else json.dumps(converted)


def _is_plain_key(key: Any, max_depth: int) -> bool:
    """Whether `key` is a tree of objects that are hashed by value, and so has no cycle."""
    converted = _convert_level(key)
    if not isinstance(converted, _Composite):
        return not _is_shareable(converted)
    if max_depth == 0 or not isinstance(key, Hashable) or not is_overridden(key, "__hash__"):
        return False
    items = converted.items.values() if isinstance(converted.items, dict) else converted.items
    return all(_is_plain_key(item, max_depth - 1) for item in items)
