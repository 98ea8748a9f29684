"""Reduces an object to the simpler values that hold all of its content, for `_render`."""

import contextlib
import copyreg
import datetime
import decimal
import fractions
import functools
import inspect
import ipaddress
import pathlib
import sys
import uuid
from collections.abc import Mapping
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from seqmail._global_references import is_picklable
from seqmail._global_values import is_generator, is_instance_of_library
from seqmail._native import Address, EventSourced
from seqmail._plain_numbers import get_subclass_attributes, get_unit, list_numpy_attributes
from seqmail._streams import is_stream_proxy, reduce_global_generator
from seqmail._user_code import is_user_class

# Only types that are written in C have it.
_IMMUTABLE_TYPE_FLAG = 1 << 8
# The types whose `str` identifies the value.
_EXACT_TEXT_TYPES = (
    Address,
    ModuleType,
    complex,
    datetime.date,
    datetime.time,
    datetime.timedelta,
    decimal.Decimal,
    fractions.Fraction,
    ipaddress.IPv4Address,
    ipaddress.IPv6Address,
    np.complexfloating,
    np.datetime64,
    np.dtype,
    np.longdouble,
    np.timedelta64,
    pathlib.PurePath,
    range,
    type,
    uuid.UUID,
)


def tag_text(text: str, value: Any) -> dict[str, str]:
    """Marks `text` as standing for `value`, so that an export can tell it from an equal string."""
    return TaggedText({"$text": text, "$type": _describe_text_type(value)})


def _describe_text_type(value: Any) -> str:
    """Includes what the text of a time omits."""
    details = []
    if isinstance(value, datetime.datetime | datetime.time):
        # `zoneinfo` and `pytz` name a zone, of which the text has only the offset.
        zone = getattr(value.tzinfo, "key", None) or getattr(value.tzinfo, "zone", None)
        details = [zone, "fold=1" if value.fold == 1 else None]
    elif is_instance_of_library(value, "pandas", "Period"):
        details = [value.freqstr]
    text = ", ".join(filter(None, details))
    return f"{type(value).__qualname__}[{text}]" if text else type(value).__qualname__


class TaggedText(dict[str, str]):
    """A finished JSON value."""


class Instance(NamedTuple):
    class_name: str
    fields: dict[Any, Any]


def simplify_object(value: Any) -> Any:
    """Raises an exception if the content of `value` is inaccessible."""
    if inspect.ismethod(value) or inspect.isbuiltin(value):
        if not isinstance(value.__self__, ModuleType | type | None):
            return {"method": value.__name__, "self": value.__self__}
        return tag_text(str(value), value)
    if (
        isinstance(value, _EXACT_TEXT_TYPES)
        or inspect.isfunction(value)
        or is_instance_of_library(value, "pandas", "Period", "Interval")
        or is_instance_of_library(value, "torch", "dtype", "device")
    ):
        return tag_text(str(value), value)
    if isinstance(value, EventSourced):
        return value.value
    if isinstance(value, np.ndarray | np.generic):
        return _simplify_array(value)
    if is_instance_of_library(value, "pandas", "DataFrame", "Series"):
        return _simplify_table(value)
    if is_instance_of_library(value, "pyarrow", "Table", "RecordBatch"):
        return {"columns": value.column_names, "data": value.columns}
    if is_instance_of_library(value, "pyarrow", "ChunkedArray"):
        return value.to_pylist()
    if is_instance_of_library(value, "torch", "Tensor"):
        return attach_attributes(_simplify_tensor(value), value)
    if (
        hasattr(type(value), "magnitude")
        and not is_user_class(type(value))
        and get_unit(value) is not None
    ):
        return {"$value": value.magnitude, "$attributes": {"units": str(get_unit(value))}}
    if hasattr(type(value), "tolist") and not is_user_class(type(value)):
        attributes = _get_pandas_attributes(value)
        return (
            {"$value": value.tolist(), "$attributes": attributes} if attributes else value.tolist()
        )
    has_own_reducer = is_overridden(value, "__reduce__") or is_overridden(value, "__reduce_ex__")
    if has_own_reducer or type(value) in copyreg.dispatch_table or _has_native_base(type(value)):
        fields = _reduce_to_fields(value)
    else:
        fields = _get_attributes(value)
    if isinstance(fields, TaggedText):
        return fields
    return Instance(type(value).__qualname__, _get_sparse_format(value) | fields)


def attach_attributes(content: Any, value: Any) -> Any:
    """Returns `content`, with the attributes that the subclass of `value` adds, if it has any."""
    attributes = get_added_attributes(value)
    for name in _list_internal_names(value):
        attributes.pop(name, None)
    return {"$value": content, "$attributes": attributes} if attributes else content


def get_added_attributes(value: Any) -> dict[str, Any]:
    """Returns the attributes of a container or a scalar, except one that only stores its items."""
    if not hasattr(value, "__dict__") and not getattr(type(value), "__slots__", None):
        return {}
    attributes = _get_sparse_format(value) | _get_attributes(value)
    return {name: item for name, item in attributes.items() if not _has_same_items(item, value)}


def is_overridden(value: Any, method_name: str) -> bool:
    return getattr(type(value), method_name) is not getattr(object, method_name)


def _list_internal_names(array: Any) -> tuple[str, ...]:
    """Returns the attributes that NumPy or PyTorch sets, which are not part of the content."""
    if isinstance(array, np.ndarray):
        return list_numpy_attributes(array)
    return ("_is_buffer", "persistent") if getattr(array, "_is_buffer", False) else ()


def _get_sparse_format(value: Any) -> dict[str, Any]:
    """A CSR matrix has the attributes of its transpose in CSC, and a DOK matrix is a mapping."""
    is_sparse = is_instance_of_library(value, "scipy.sparse", "spmatrix", "sparray")
    return {"format": value.format} if is_sparse else {}


def _has_same_items(left: Any, right: Any) -> bool:
    return (
        isinstance(left, dict)
        and isinstance(right, Mapping)
        and len(left) == len(right)
        and all(key in left and left[key] is item for key, item in right.items())
    )


def _simplify_array(array: Any) -> Any:
    is_masked = isinstance(array, np.ma.MaskedArray)
    if isinstance(array, np.ndarray) and type(array) is not np.ndarray and not is_masked:
        return attach_attributes(np.asarray(array), array)
    if is_masked and (attributes := get_subclass_attributes(array)):
        content = np.ma.MaskedArray(np.asarray(array), np.ma.getmask(array))
        return {"$value": content, "$attributes": attributes}
    if array.dtype.names:
        return {name: array[name] for name in array.dtype.names}
    if array.dtype.kind in "mM":
        # `tolist` would drop the unit.
        return list(array) if array.ndim else array[()]
    return array.tolist()


def _simplify_table(table: Any) -> dict[str, Any]:
    fields: dict[str, Any]
    if table.ndim == 1:
        fields = {"name": table.name, "index": table.index.tolist(), "data": table.tolist()}
    else:
        fields = table.to_dict("split")
    for field_name, axis in zip(("index_names", "column_names"), table.axes, strict=False):
        if any(name is not None for name in axis.names):
            fields[field_name] = list(axis.names)
    dtypes = [axis.dtype for axis in table.axes]
    dtypes += [table.dtype] if table.ndim == 1 else list(table.dtypes)
    if any(categories := [_describe_categories(dtype) for dtype in dtypes]):
        axis_count = len(table.axes)
        fields["categories"] = {"axes": categories[:axis_count], "data": categories[axis_count:]}
    return fields | ({"attrs": table.attrs} if table.attrs else {})


def _get_pandas_attributes(value: Any) -> dict[str, Any]:
    """Returns what `tolist` omits of an index or a categorical array."""
    attributes = _describe_categories(getattr(value, "dtype", None)) or {}
    is_index = is_instance_of_library(value, "pandas", "Index")
    if is_index and any(name is not None for name in value.names):
        attributes["names"] = list(value.names)
    return attributes


def _describe_categories(dtype: Any) -> dict[str, Any] | None:
    if not is_instance_of_library(dtype, "pandas", "CategoricalDtype"):
        return None
    return {"categories": dtype.categories.tolist(), "ordered": dtype.ordered}


def _simplify_tensor(tensor: Any) -> Any:
    if tensor.layout is not sys.modules["torch"].strided:
        entries = tensor.detach().to_sparse_coo().coalesce()
        return {"shape": tensor.shape, "indices": entries.indices(), "values": entries.values()}
    try:
        return tensor.numpy(force=True)
    except TypeError:
        # NumPy lacks some dtypes, such as bfloat16.
        return tensor.tolist()


def _has_native_base(value_type: type) -> bool:
    """Whether instances can have content outside their `__dict__` and slots."""
    return any(
        base.__flags__ & _IMMUTABLE_TYPE_FLAG or inspect.isbuiltin(vars(base).get("__new__"))
        for base in value_type.__mro__[:-1]
    )


def _get_attributes(value: Any) -> dict[str, Any]:
    try:
        state: Any = object.__getstate__(value)
    except TypeError:
        state = getattr(value, "__dict__", None)
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    fields = {**(attributes or {}), **slots}
    if not is_overridden(value, "__getstate__"):
        return fields
    if isinstance(saved_state := value.__getstate__(), dict):
        return saved_state
    # Another form, such as a frozen dataclass's list, has no names.
    return _replace_resources(fields, saved_state) if fields else {"state": saved_state}


def _replace_resources(fields: dict[str, Any], saved_state: Any) -> dict[str, Any]:
    """A field that cannot be saved, such as a lock, becomes text. `saved_state` has any content."""
    saved_ids = set(
        map(id, saved_state if isinstance(saved_state, tuple | list) else [saved_state])
    )
    texts = {
        name: tag_text(str(item), item)
        for name, item in fields.items()
        if id(item) not in saved_ids and not is_picklable(item)
    }
    return fields | texts | {"$state": saved_state} if texts else fields


def _reduce_to_fields(value: Any) -> Any:
    """Returns what `pickle` saves of `value`: its constructor's arguments, state and items."""
    reduced: Any = NotImplemented
    if is_generator(value) or is_stream_proxy(value):
        reduced = reduce_global_generator(value)
    if reduced is NotImplemented:
        reducer = copyreg.dispatch_table.get(type(value))
        reduced = reducer(value) if reducer else value.__reduce_ex__(4)
    if isinstance(reduced, str):
        return tag_text(reduced, value)
    constructor, arguments, state, items, entries, *_ = list(reduced) + [None] * 3
    if getattr(constructor, "__name__", None) == "__newobj__":
        constructor, arguments = arguments[0], arguments[1:]
    fields = _name_arguments(constructor, arguments)
    if constructor is not type(value):
        fields["$constructor"] = getattr(constructor, "__qualname__", constructor)
    if items is not None:
        fields["$items"] = list(items)
    if entries is not None:
        fields["$entries"] = list(entries)
    if isinstance(state, dict) and fields.keys().isdisjoint(state):
        return fields | state
    return fields if state is None else fields | {"$state": state}


def _name_arguments(constructor: Any, arguments: tuple[Any, ...]) -> dict[str, Any]:
    if not arguments:
        return {}
    with contextlib.suppress(TypeError, ValueError):
        return dict(_get_signature(constructor).bind(*arguments).arguments)
    return {"$arguments": arguments}


_get_signature = functools.lru_cache(inspect.signature)
