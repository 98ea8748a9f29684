"""The bytes of an array that belong to no value, which NumPy leaves uninitialized."""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

_X87_MANTISSA_BITS, _X87_BYTES = 63, 10


def clear_padding(array: NDArray[Any]) -> NDArray[Any]:
    """Returns `array` if its dtype has no padding, and otherwise a copy with zeros there."""
    mask = _build_padded_mask(array.dtype)
    if mask is None:
        return array
    rows = np.frombuffer(array.tobytes(), np.uint8).reshape(-1, len(mask)) & mask
    return rows.view(array.dtype).reshape(array.shape)


@functools.lru_cache
def _build_padded_mask(dtype: np.dtype[Any]) -> NDArray[np.uint8] | None:
    mask = _build_mask(dtype)
    return None if mask.all() else mask


def _build_mask(dtype: np.dtype[Any]) -> NDArray[np.uint8]:
    """Has 255 for each used byte of an element, and 0 for the others."""
    if dtype.subdtype:
        return np.resize(_build_mask(dtype.base), dtype.itemsize)
    mask = np.zeros(dtype.itemsize, np.uint8)
    if dtype.fields is not None:
        for field, offset, *_ in dtype.fields.values():
            mask[offset : offset + field.itemsize] |= _build_mask(field)
    elif dtype.char in "gG" and np.finfo(np.longdouble).nmant == _X87_MANTISSA_BITS:
        mask.reshape(-1, np.dtype(np.longdouble).itemsize)[:, :_X87_BYTES] = 255
        return mask if dtype.isnative else mask[::-1]
    else:
        mask[:] = 255
    return mask
