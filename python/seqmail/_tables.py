"""Reads an exported table, with its arrays as they were in the actors."""

import importlib
import json
import os
from typing import Any

import numpy as np


def read_table(path: str | os.PathLike[str]) -> Any:
    """Like `pandas.read_parquet`, with one NumPy array of the original shape in each array's cell.

    A ragged value is an array of its rows. A row with a missing element stays as pandas reads it.
    """
    frame = importlib.import_module("pandas").read_parquet(path)
    metadata = importlib.import_module("pyarrow.parquet").read_metadata(path).metadata
    for name, layout in json.loads(metadata.get(b"seqmail.arrays", b"{}")).items():
        if layout["shape"]:
            shapes_name = layout.get("empty_shapes")
            shapes = frame.pop(shapes_name) if shapes_name else [None] * len(frame)
            cells = (
                _convert_cell(cell, layout["dtype"], layout["shape"], _parse_shapes(text))
                for cell, text in zip(frame[name], shapes, strict=True)
            )
            frame[name] = np.fromiter(cells, object)
        elif layout["dtype"] == "float16":
            frame[name] = frame[name].astype(np.float16)
    return frame


def _parse_shapes(text: Any) -> dict[str, list[int]]:
    return json.loads(text) if isinstance(text, str) else {}


def _convert_cell(
    cell: Any,
    dtype: str,
    shape: list[int | None],
    empty_shapes: dict[str, list[int]],
    pointer: str = "#",
) -> Any:
    """`empty_shapes` has the shapes of the cell's empty arrays, by their JSON pointers."""
    if cell is None:
        return None
    if pointer in empty_shapes:
        return np.empty(empty_shapes[pointer], dtype)
    if not len(cell):
        return np.empty([0, *(length or 0 for length in shape[1:])], dtype)
    if len(shape) == 1:
        # One missing element turns a whole column's integers into floats, or booleans into objects.
        is_widened = cell.dtype.kind != np.dtype(dtype).kind
        has_null = is_widened and np.isnan(cell.astype(float)).any()
        return cell if has_null else cell.astype(dtype)
    rows = [
        _convert_cell(row, dtype, shape[1:], empty_shapes, f"{pointer}/{index}")
        for index, row in enumerate(cell)
    ]
    is_regular = all(row is not None and row.dtype == dtype for row in rows)
    if is_regular and len({row.shape for row in rows}) == 1:
        return np.stack(rows)
    return np.fromiter(rows, object)
