"""The array format of messages and votes."""

import operator
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from seqmail._array_conversion import ConversionError, convert_array
from seqmail._padding import clear_padding


class Array:
    """Declares that each message or vote is an array of `dtype` and `shape`.

    Only its elements are transmitted, and a batch or a step gets all of them in one array. The
    first length in `shape` may be `None`, for values with any number of rows.
    """

    def __init__(self, dtype: DTypeLike, shape: int | Sequence[int | None] | None = ()) -> None:
        self.dtype: np.dtype[Any] = np.dtype(dtype)
        lengths = shape if isinstance(shape, Sequence) else (shape,)
        self.shape = tuple(None if length is None else operator.index(length) for length in lengths)
        if self.dtype.hasobject or self.dtype.itemsize == 0 or self.dtype.shape:
            raise ValueError(f"dtype must have a size, no objects and no shape, not {self.dtype}")
        if None in self.shape[1:] or any(length < 1 for length in self._get_row_shape()):
            raise ValueError(f"shape must have positive lengths, or None first, not {self.shape}")

    def __repr__(self) -> str:
        return f"Array({self.dtype}, {self.shape})"

    def convert_value(self, value: Any) -> NDArray[Any]:
        """Returns `value` as a C-contiguous array. Rounding is the only loss that it allows."""
        try:
            array = convert_array(value, self.dtype, self.shape)
        except ConversionError as error:
            raise error.error_type(f"expected a value of {self}, not {error}") from None
        is_own_memory = isinstance(value, np.ndarray | np.void) and value.dtype == self.dtype
        if is_own_memory and array.flags.c_contiguous:
            return array
        return clear_padding(np.asarray(array, order="C"))

    def _get_stored_name(self) -> str:
        """Clusters and checkpoints compare it, so it must never change."""
        return f"Array({_format_dtype(self.dtype)}, {self.shape})"

    def _get_row_shape(self) -> tuple[int, ...]:
        return tuple(length for length in self.shape if length is not None)


def _format_dtype(dtype: np.dtype[Any]) -> str:
    """Unlike `str`, it does not depend on NumPy's version or on how `dtype` was built."""
    if dtype.subdtype:
        return f"{_format_dtype(dtype.base)}{dtype.shape}"
    if dtype.names is None or dtype.fields is None:
        return dtype.name if dtype.kind in "biufc" and dtype.isnative else dtype.str
    fields = [(name, *dtype.fields[name][:2]) for name in dtype.names]
    entries = (f"{name}: {_format_dtype(field)} at {offset}" for name, field, offset in fields)
    return f"{{{', '.join(entries)}}} in {dtype.itemsize} bytes"
