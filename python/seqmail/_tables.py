"""Reads an exported table, with its arrays as they were in the actors."""

import importlib
import json
import os
from typing import Any

import numpy as np


def read_table(path: str | os.PathLike[str]) -> Any:
    """Like `pandas.read_parquet`, with one NumPy array of the original shape in each array's cell.

    A ragged value, or one with a missing element, stays as pandas reads it.
    """
    frame = importlib.import_module("pandas").read_parquet(path)
    metadata = importlib.import_module("pyarrow.parquet").read_metadata(path).metadata
    for name, layout in json.loads(metadata.get(b"seqmail.arrays", b"{}")).items():
        if layout["shape"]:
            cells = (_convert_cell(cell, layout["dtype"], layout["shape"]) for cell in frame[name])
            frame[name] = np.fromiter(cells, object)
        elif layout["dtype"] == "float16":
            frame[name] = frame[name].astype(np.float16)
    return frame


def _convert_cell(cell: Any, dtype: str, shape: list[int | None]) -> Any:
    if cell is None:
        return None
    if not len(cell):
        return np.empty([0, *(length or 0 for length in shape[1:])], dtype)
    if len(shape) == 1:
        # Missing integers have become floats.
        return cell.astype(dtype) if cell.dtype.kind == np.dtype(dtype).kind else cell
    rows = [_convert_cell(row, dtype, shape[1:]) for row in cell]
    is_regular = all(row is not None and row.dtype == dtype for row in rows)
    return np.stack(rows) if is_regular and len({row.shape for row in rows}) == 1 else cell
