"""Edges from Python objects."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def convert_edges(edges: Any) -> NDArray[np.uint64]:
    array = np.asarray(edges if isinstance(edges, np.ndarray) else list(edges))
    if array.size == 0:
        return np.empty((0, 2), np.uint64)
    if array.ndim != 2 or array.shape[1] != 2:
        raise ValueError(f"edges must have the shape (edge_count, 2), not {array.shape}")
    if array.dtype.kind not in "iu":
        raise TypeError(f"edges must hold integers, not {array.dtype}")
    if array.min() < 0:
        raise ValueError(f"edges must not hold a negative key, such as {array.min()}")
    return array.astype(np.uint64, copy=False)
