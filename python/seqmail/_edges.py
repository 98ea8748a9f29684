"""Edges from Python objects."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def convert_edges(edges: Any) -> NDArray[np.uint64]:
    """Accepts floats that are whole numbers, as `numpy.loadtxt` returns them."""
    array = np.asarray(edges if hasattr(edges, "__array__") else list(edges))
    if array.size == 0:
        return np.empty((0, 2), np.uint64)
    if array.ndim != 2 or array.shape[1] != 2:
        raise ValueError(f"edges must have the shape (edge_count, 2), not {array.shape}")
    if array.dtype.kind not in "iuf":
        raise TypeError(f"edges must hold integers, not {array.dtype}")
    with np.errstate(invalid="ignore"):
        keys = array.astype(np.uint64, order="C")
    if (invalid_rows := np.flatnonzero((keys != array).any(axis=1))).size:
        row = invalid_rows[0]
        raise ValueError(f"edge {row} is {array[row].tolist()}; keys must be integers from 0")
    return keys
