"""A value that is combined over many actors in each step."""

import dataclasses
import functools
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
            if isinstance(self.combine, np.ufunc):
                return _reduce_with_ufunc(self.combine, values)
            result = functools.reduce(self.combine, map(_wrap_integers, values))
        return np.asarray(result) if isinstance(result, _CheckedArray) else result


class _CheckedArray(np.ndarray[Any, Any]):
    """Integers that raise on an overflow. `np.errstate` covers only floats and scalars."""

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        def unwrap(value: Any) -> Any:
            return np.asarray(value) if isinstance(value, _CheckedArray) else value

        if "out" in options:
            options["out"] = tuple(map(unwrap, options["out"]))
        return _wrap_integers(_call_ufunc(ufunc, method, *map(unwrap, inputs), **options))


def _wrap_integers(value: Any) -> Any:
    is_integer_array = type(value) is np.ndarray and value.dtype.kind in "iu"
    return value.view(_CheckedArray) if is_integer_array else value


def _reduce_with_ufunc(ufunc: np.ufunc, values: Any) -> Any:
    if isinstance(values, np.ndarray) and ufunc.signature is None:
        code = values.dtype.char
        if f"{code}{code}->{code}" in ufunc.types:
            # Unlike `reduce`, it is defined to combine from left to right. Without `dtype` it
            # would widen small integers and booleans.
            return _call_ufunc(ufunc, "accumulate", values, dtype=values.dtype.type)[-1]
    return functools.reduce(functools.partial(_call_ufunc, ufunc, "__call__"), values)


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
    dtype = np.asarray(result).dtype
    # A wrapped value is off by a multiple of 2 ** bits, far more than the estimate's rounding.
    if dtype.kind in "iu" and not np.all(abs(estimate - result) < 2.0 ** (8 * dtype.itemsize - 1)):
        raise OverflowError(
            f"the result of {ufunc.__name__} does not fit {dtype}; give the reduction's values a "
            "wider dtype"
        )
    return result
