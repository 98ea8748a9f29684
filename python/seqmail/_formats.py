"""The array format of messages and votes."""

import operator
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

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
        source = np.asarray(value, self.dtype if self._is_record(value) else None)
        is_variable = self.shape[:1] == (None,)
        if is_variable and source.shape == (0,):
            return np.empty((0, *self._get_row_shape()), self.dtype)
        if source.ndim != len(self.shape) or source.shape[is_variable:] != self._get_row_shape():
            raise ValueError(f"expected a value of {self}, not one of shape {source.shape}")
        is_rounded = self.dtype.kind in "fc"
        are_integers = source.dtype.kind in "iu" and self.dtype.kind in "iu"
        if not are_integers and not np.can_cast(source.dtype, self.dtype, "same_kind"):
            raise TypeError(f"expected a value of {self}, not one of dtype {source.dtype}")
        if source.dtype == self.dtype:
            is_own_memory = isinstance(value, np.ndarray | np.void) and source.flags.c_contiguous
            return source if is_own_memory else clear_padding(np.asarray(source, order="C"))
        converted = source.astype(self.dtype, order="C")
        if not is_rounded and not (converted == source).all():
            raise ValueError(f"{value!r} does not fit in {self}")
        return clear_padding(converted)

    def _get_row_shape(self) -> tuple[int, ...]:
        return tuple(length for length in self.shape if length is not None)

    def _is_record(self, value: Any) -> bool:
        return self.dtype.names is not None and isinstance(value, tuple | list)
