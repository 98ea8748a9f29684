"""A value that is combined over many actors in each step."""

import contextlib
import dataclasses
import functools
import io
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np

from seqmail._formats import Array

_ARITHMETIC_UFUNCS = (np.add, np.subtract, np.multiply, np.matmul, np.square, np.power)


@dataclasses.dataclass(frozen=True, eq=False)
class Reduction:
    """A reduction or a broadcast, as `App.add_reduction` returns it."""

    name: str
    group: int
    contributor_group: int
    recipient_group: int
    value: Array | type[bytes] | None
    combine: Callable[[Any, Any], Any] | None

    def _combine_all(self, values: Any) -> Any:
        """`values` has two or more items. It is one array if `value` is an `Array`."""
        if self.combine is None:
            raise ValueError(f"the broadcast {self.name} got more than one value in a step")
        with np.errstate(over="raise"):
            if not isinstance(values, np.ndarray) and not any(map(_is_leaf, values)):
                return _reduce_containers(self.combine, values)
            if isinstance(self.combine, np.ufunc):
                return _reduce_with_ufunc(self.combine, values)
            if isinstance(values, np.ndarray) and _widen_dtype(values.dtype) == values.dtype:
                return functools.reduce(self.combine, values)
            combine = functools.partial(_call_with_checked_arrays, self.combine)
            return functools.reduce(functools.partial(_call_with_checked_result, combine), values)


class _LeafPickler(pickle.Pickler):
    """Pickles any container without its NumPy arrays and scalars, which it lists in `leaves`."""

    def __init__(self, value: Any, *, should_repeat_shared: bool = False) -> None:
        self.buffer, self.leaves = io.BytesIO(), list[Any]()
        super().__init__(self.buffer, pickle.HIGHEST_PROTOCOL)
        self.fast = should_repeat_shared
        self.dump(value)

    def reducer_override(self, value: Any) -> Any:
        if not _is_leaf(value):
            return NotImplemented
        self.leaves.append(value)
        return _Leaf, (len(self.leaves) - 1,)

    def build_copy(self, convert_leaf: Callable[[Any], Any]) -> Any:
        leaves = [convert_leaf(leaf) for leaf in self.leaves]

        class Unpickler(pickle.Unpickler):
            def find_class(self, module: str, name: str) -> Any:
                found = super().find_class(module, name)
                return leaves.__getitem__ if found is _Leaf else found

        return Unpickler(io.BytesIO(self.buffer.getvalue())).load()


class _Leaf:
    """Stands for an index into `_LeafPickler.leaves`."""


def _is_leaf(value: Any) -> bool:
    return isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject


def _reduce_containers(combine: Callable[[Any, Any], Any], values: Any) -> Any:
    """Also reduces a copy of `values` with wider NumPy integers, and one with checked arrays."""
    inputs, estimates, leaves = None, list[Any](), list[Any]()
    # A value that plain `pickle` refuses, or a function that needs the original dtype, gives no
    # estimate. The copies come first, since `combine` may change its arguments.
    with contextlib.suppress(Exception):
        inputs = _LeafPickler(values)
    if inputs is None or all(_widen_dtype(leaf.dtype) == leaf.dtype for leaf in inputs.leaves):
        return functools.reduce(combine, values)
    with contextlib.suppress(Exception), np.errstate(all="ignore"):
        wide_values = inputs.build_copy(lambda leaf: leaf.astype(_widen_dtype(leaf.dtype)))
        estimates = _list_leaves(functools.reduce(combine, wide_values))
    try:
        functools.reduce(combine, inputs.build_copy(lambda leaf: _wrap_integers(leaf.copy())))
    except OverflowError:
        raise
    except Exception:  # The last call raises it again, unless it is due to the subclass.
        pass
    result = functools.reduce(combine, values)
    with contextlib.suppress(Exception):
        leaves = _list_leaves(result)
    if len(leaves) == len(estimates):
        _check_result(leaves, estimates)
    return result


def _list_leaves(value: Any) -> list[Any]:
    return _LeafPickler(value, should_repeat_shared=True).leaves


class _CheckedArray(np.ndarray[Any, Any]):
    """Integers that raise on an intermediate overflow, which a result such as `a * b % m` hides."""

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if "out" in options:
            options["out"] = tuple(map(_unwrap, options["out"]))
        return _wrap_integers(_call_ufunc(ufunc, method, *map(_unwrap, inputs), **options))


def _wrap_integers(value: Any) -> Any:
    is_integer_array = type(value) is np.ndarray and value.dtype.kind in "iu"
    return value.view(_CheckedArray) if is_integer_array else value


def _unwrap(value: Any) -> Any:
    return np.asarray(value) if isinstance(value, _CheckedArray) else value


def _call_with_checked_arrays(function: Callable[..., Any], *inputs: Any) -> Any:
    return _unwrap(function(*map(_wrap_integers, inputs)))


def _reduce_with_ufunc(ufunc: np.ufunc, values: Any) -> Any:
    if isinstance(values, np.ndarray) and ufunc.signature is None:
        code = values.dtype.char
        if f"{code}{code}->{code}" in ufunc.types:
            # Unlike `reduce`, it is defined to combine from left to right. Without `dtype` it
            # would widen small integers and booleans.
            return _call_with_checked_result(
                lambda array: ufunc.accumulate(array, dtype=array.dtype.type), values
            )[-1]
    return functools.reduce(functools.partial(_call_with_checked_result, ufunc), values)


def _call_with_checked_result(function: Callable[..., Any], *inputs: Any) -> Any:
    """Also calls `function` with wider copies of integer `inputs`, and compares the results."""
    dtypes: list[Any] = [getattr(value, "dtype", None) for value in inputs]
    estimate = None
    if all(isinstance(dtype, np.dtype) and _widen_dtype(dtype) != dtype for dtype in dtypes):
        # A function that needs the original dtype, such as `np.unpackbits`, gives no estimate.
        with contextlib.suppress(Exception), np.errstate(all="ignore"):
            estimate = function(*(value.astype(_widen_dtype(value.dtype)) for value in inputs))
    result = function(*inputs)
    if estimate is not None:
        _check_result(result, estimate)
    return result


@functools.cache
def _widen_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    if dtype.names:
        fields = [(name, _widen_dtype(dtype[name].base), dtype[name].shape) for name in dtype.names]
        return np.dtype(fields)
    return np.dtype(np.int64 if dtype.itemsize < 8 else np.float64) if dtype.kind in "iu" else dtype


def _check_result(result: Any, estimate: Any) -> None:
    """Raises `OverflowError` if an integer in `result` has wrapped around."""
    if isinstance(result, np.integer) and isinstance(estimate, np.number) and result == estimate:
        return
    parts, estimates = _list_parts(result), _list_parts(estimate)
    for part, wide_part in zip(parts, estimates, strict=False):
        is_comparable = part.shape == wide_part.shape and wide_part.dtype.kind in "iuf"
        if part.dtype.kind not in "iu" or not is_comparable or (part == wide_part).all():
            continue
        # It is then off by a multiple of 2 ** bits, apart from the estimate's rounding.
        difference = np.subtract(wide_part, part, dtype=np.float64)
        if not (abs(difference) < 2.0 ** (8 * part.dtype.itemsize) * (1 - 2.0**-40)).all():
            raise OverflowError(
                f"a result in combine does not fit {part.dtype}; give the reduction's values a "
                "wider dtype"
            )


def _list_parts(value: Any) -> list[Any]:
    """Lists the arrays of a result, which may be a record or a sequence."""
    if names := getattr(getattr(value, "dtype", None), "names", None):
        value = [value[name] for name in names]
    if isinstance(value, tuple | list):
        return [part for item in value for part in _list_parts(item)]
    return [np.asarray(value)]


def _call_ufunc(ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
    """Raises `OverflowError` if an integer result wraps around."""
    call = getattr(ufunc, method)
    if ufunc not in _ARITHMETIC_UFUNCS or method not in ("__call__", "accumulate", "reduce"):
        return call(*inputs, **options)
    arrays = [np.asarray(value) for value in inputs]
    if any(array.dtype.kind not in "biu" for array in arrays):
        return call(*inputs, **options)
    # It is computed first, since `out` may be an input.
    with np.errstate(over="ignore", invalid="ignore"):
        estimate = call(*arrays, **{**options, "dtype": np.float64, "out": None})
    result = call(*inputs, **options)
    _check_result(result, estimate)
    return result
