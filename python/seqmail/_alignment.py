"""Aligns the arrays of a pickled message or event, which bypass NumPy's allocator."""

import functools
import sys
from typing import Any

import numpy as np

from seqmail._native import align_new_arrays

_load_buffer: Any = np.empty(1).__reduce_ex__(5)[0]


def align_arrays() -> None:
    align_new_arrays()
    setattr(sys.modules[_load_buffer.__module__], _load_buffer.__name__, _load_aligned_buffer)


@functools.wraps(_load_buffer)
def _load_aligned_buffer(buffer: Any, *arguments: Any) -> Any:
    """NumPy would use the memory that `pickle` has allocated. Other buffers are the caller's."""
    if type(buffer) in (bytes, bytearray) and buffer:
        is_writeable, buffer = type(buffer) is bytearray, np.frombuffer(buffer, np.uint8).copy()
        # A view of a memoryview has a `base` of its own dtype, as a view of `bytes` has.
        buffer = buffer.data if is_writeable else buffer.data.toreadonly()
    return _load_buffer(buffer, *arguments)
