"""Edges from Python objects."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def convert_edges(edges: Any) -> tuple[NDArray[np.uint64], list[str] | None]:
    """Returns the keys, and the names of their two columns if they have any.

    Accepts floats that are whole numbers, as `numpy.loadtxt` returns them.
    """
    table = edges if hasattr(edges, "__array__") else list(edges)
    array = np.asarray(table)
    if array.size == 0:
        return np.empty((0, 2), np.uint64), None
    if array.ndim != 2 or array.shape[1] != 2:
        raise ValueError(f"edges must have the shape (edge_count, 2), not {array.shape}")
    if array.dtype.kind not in "iuf":
        raise TypeError(f"edges must hold integers, not {array.dtype}")
    with np.errstate(invalid="ignore"):
        keys = array.astype(np.uint64, order="C")
    if (invalid_rows := np.flatnonzero((keys != array).any(axis=1))).size:
        row = invalid_rows[0]
        raise ValueError(f"edge {row} is {array[row].tolist()}; keys must be integers from 0")
    return keys, get_column_names(table)


def get_column_names(table: Any) -> list[str] | None:
    if isinstance(table, list):
        # Named tuples, as from `DataFrame.itertuples`, or the series of `DataFrame.iterrows`.
        row = table[0]
        names = row.keys() if hasattr(row, "keys") else getattr(row, "_fields", None)
    else:
        # Arrow's `columns` are the data.
        names = getattr(table, "column_names", getattr(table, "columns", None))
    return None if names is None else [str(name) for name in names]
