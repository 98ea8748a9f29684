"""Converts a value to an array. NumPy's own conversions wrap, truncate and broadcast silently."""

import collections
import contextlib
import datetime
import decimal
import numbers
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._global_values import is_instance_of_library
from seqmail._plain_numbers import describe_dropped_part, is_plain_type

# For each kind of dtype, the further kinds that a record's field accepts if the value is exact.
_FIELD_SOURCE_KINDS = {"b": "iuf", "i": "f", "u": "f", "S": "U", "M": "iu"}


class ConversionError(Exception):
    """Its text describes the value, and follows "expected a value of <format>, not "."""

    def __init__(self, error_type: type[Exception], field: str, description: str) -> None:
        super().__init__(
            f"one with field {field!r} {description}" if field else f"one {description}"
        )
        self.error_type = error_type


def convert_array(
    value: Any, dtype: np.dtype[Any], shape: tuple[int | None, ...], field: str = ""
) -> NDArray[Any]:
    """Returns `value` with `dtype` and `shape`, or raises if that loses more than rounding.

    Only the first length in `shape` may be `None`. `field` is the path of a record's field.
    """
    if isinstance(value, tuple) and dtype.names is not None:
        _check_shape((), shape, field)
        return _build_records(_name_fields(value, dtype.names, field), dtype, (), field)
    if isinstance(value, list | tuple | collections.deque | collections.UserList):
        return _convert_sequence(value, dtype, shape, field)
    if not is_plain_type(type(value)) and (description := describe_dropped_part(value)):
        raise ConversionError(TypeError, field, description)
    if _has_masked_element(value):
        raise ConversionError(ValueError, field, "that has a masked element")
    if isinstance(value, str):
        # NumPy would take the content of an enum's member from its `__str__`.
        value = str.__str__(value)
    elif isinstance(value, bytes):
        value = bytes(memoryview(value))
    source = np.asarray(_convert_object(value, dtype) if field else value)
    if source.dtype.kind == "T":
        return convert_array(source.tolist(), dtype, shape, field)
    if source.shape == (0,) and shape[:1] == (None,):
        return _convert_sequence([], dtype, shape, field)
    _check_shape(source.shape, shape, field)
    if source.dtype == dtype:
        return source
    if dtype.names is None:
        return _cast_elements(source, dtype, field)
    if set(source.dtype.names or ()) != set(dtype.names):
        raise ConversionError(TypeError, field, f"of dtype {source.dtype}")
    return _build_records(source, dtype, source.shape, field)


def _convert_sequence(
    items: Any, dtype: np.dtype[Any], shape: tuple[Any, ...], field: str
) -> NDArray[Any]:
    if dtype.names is None and (source := _stack_plain_items(items, dtype)) is not None:
        return convert_array(source, dtype, shape, field)
    if shape[:1] not in ((None,), (len(items),)):
        raise ConversionError(ValueError, field, f"of length {len(items)}")
    shape = (len(items), *shape[1:])
    if dtype.names is not None and len(shape) == 1 and _are_tuples(items):
        rows = [_name_fields(item, dtype.names, field) for item in items]
        columns = {name: [row[name] for row in rows] for name in dtype.names}
        return _build_records(columns, dtype, shape, field)
    result = np.zeros(shape, dtype)
    for index, item in enumerate(items):
        result[index] = convert_array(item, dtype, shape[1:], field)
    return result


def _stack_plain_items(items: Any, dtype: np.dtype[Any]) -> NDArray[Any] | None:
    """Returns `items` as one array, unless their common dtype could change one of them."""
    types = _find_leaf_types(items)
    if types in ({str}, {bytes}):
        return np.asarray(items) if dtype.kind in "SU" else None
    if types and all(kind is np.ndarray or _is_plain_number(kind) for kind in types):
        source = np.asarray(items)
        if source.dtype.kind in ("biufc" if dtype.kind in "fc" else "biu"):
            return source
    return None


def _is_plain_number(value_type: type) -> bool:
    return is_plain_type(value_type) and issubclass(value_type, numbers.Number)


def _find_leaf_types(items: Any) -> set[type]:
    types = set(map(type, items))
    if types and types <= {list, tuple}:
        return _find_leaf_types([leaf for item in items for leaf in item])
    return types


def _are_tuples(items: Any) -> bool:
    return all(isinstance(item, tuple) for item in items)


def _name_fields(record: tuple[Any, ...], names: tuple[str, ...], field: str) -> dict[str, Any]:
    """A named tuple is matched by name if it has any of `names` at another index."""
    if len(record) != len(names):
        raise ConversionError(ValueError, field, f"that has a record of {len(record)} fields")
    own_names = getattr(record, "_fields", names)
    if own_names is names or set(own_names) == set(names):
        return dict(zip(own_names, record, strict=True))
    if any(own != name and own in names for own, name in zip(own_names, names, strict=True)):
        raise ConversionError(TypeError, field, f"that has the fields {own_names}")
    return dict(zip(names, record, strict=True))


def _build_records(
    columns: Any, dtype: np.dtype[Any], shape: tuple[int, ...], field: str
) -> NDArray[Any]:
    result = np.zeros(shape, dtype)
    for name in dtype.names or ():
        path, column_shape = f"{field}.{name}" if field else name, shape + dtype[name].shape
        result[name] = convert_array(columns[name], dtype[name].base, column_shape, path)
    return result


def _convert_object(value: Any, dtype: np.dtype[Any]) -> Any:
    """Returns a NumPy scalar of full precision for an object that stands for a time or a number."""
    if dtype.kind in "Mm" and hasattr(value, "asm8"):
        # The times of pandas have nanoseconds, which their base classes lack.
        return value.asm8
    if dtype.kind == "M" and isinstance(value, str | datetime.date):
        return np.datetime64(value)
    if dtype.kind == "m" and isinstance(value, datetime.timedelta):
        return np.timedelta64(value // datetime.timedelta(microseconds=1), "us")
    if dtype.kind in "fc" and isinstance(value, decimal.Decimal) and value.is_finite():
        numerator, denominator = value.as_integer_ratio()
        return numerator / denominator
    if dtype.kind in "fc" and isinstance(value, numbers.Rational):
        return value if isinstance(value, np.generic) else float(value)
    # A tensor has no `__array__` with a `grad_fn`, or with a dtype that NumPy lacks.
    if is_instance_of_library(value, "torch", "Tensor") and value.ndim == 0:
        return value.item()
    return value


def _cast_elements(source: NDArray[Any], dtype: np.dtype[Any], field: str) -> NDArray[Any]:
    if not _is_castable(source.dtype, dtype, is_field=bool(field)):
        raise ConversionError(TypeError, field, f"of dtype {source.dtype}")
    fits = False
    # Later versions of NumPy raise an exception if a time overflows.
    with np.errstate(all="ignore"), contextlib.suppress(OverflowError):
        result = source.astype(dtype, order="C")
        if dtype.kind in "fc":
            parts = (np.real, np.imag) if np.count_nonzero(np.isinf(result)) else ()
            fits = all((np.isinf(part(result)) == np.isinf(part(source))).all() for part in parts)
        elif dtype.kind in "biu":
            fits = bool((result == source).all())
        elif dtype.type is np.void:
            fits = source.itemsize <= dtype.itemsize
        else:
            # A comparison of two times converts their units, and overflows as the cast does.
            fits = result.astype(source.dtype).tobytes() == source.tobytes()
    if not fits:
        raise ConversionError(ValueError, field, f"that does not fit in {dtype}: {source}")
    return result


def _is_castable(source: np.dtype[Any], target: np.dtype[Any], *, is_field: bool) -> bool:
    if is_field and source.kind in _FIELD_SOURCE_KINDS.get(target.kind, ""):
        return True
    if target.kind in "SU" and source.kind not in "SU":
        return False
    if target.type is np.void:
        return source.kind in "SV" and source.names is None
    return {source.kind, target.kind} <= {"i", "u"} or np.can_cast(source, target, "same_kind")


def _has_masked_element(value: Any) -> bool:
    # The first tests avoid the import of `np.ma`.
    is_subclass = isinstance(value, np.ndarray) and type(value) is not np.ndarray
    return is_subclass and 1 in np.ma.getmask(value).tobytes()


def _check_shape(actual: tuple[int, ...], expected: tuple[int | None, ...], field: str) -> None:
    start = int(expected[:1] == (None,))
    if len(actual) != len(expected) or actual[start:] != expected[start:]:
        raise ConversionError(ValueError, field, f"of shape {actual}")
