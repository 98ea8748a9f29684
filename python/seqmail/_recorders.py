"""The values that a recorder takes, and its exported file as arrays."""

import dataclasses
import importlib
import json
import math
import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._native import EventSourced
from seqmail._plain_numbers import check_plain_numbers
from seqmail._streams import Streams


@dataclasses.dataclass(frozen=True, eq=False)
class Recording:
    """`recording[name][i, j]` is an attribute of the actor `keys[j]` after step `steps[i]`.

    An array with missing values is masked. If an attribute's shape varies, each element is an array
    or `None`. If no dtype holds all its values exactly, they are Python's `int` and `float`.
    """

    steps: NDArray[np.int64]
    keys: NDArray[np.uint64]
    arrays: dict[str, NDArray[Any]]

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self.arrays:
            raise KeyError(f"no row has a value of {name!r}; the rows have {list(self.arrays)}")
        return self.arrays[name]


def read_recording(path: str | os.PathLike[str], *, steps: range | None = None) -> Recording:
    """Reads `recordings/NAME.parquet` of an export, or only its `steps`. It needs pyarrow."""
    parquet = importlib.import_module("pyarrow.parquet")
    metadata = parquet.read_metadata(path).metadata or {}
    if b"seqmail.recording" not in metadata:
        raise ValueError(f"{os.fspath(path)} is not the file of a recorder")
    if steps is None:
        table = parquet.read_table(path)
    else:
        steps = steps if steps.step > 0 else steps[::-1]
        bounds = [("step", ">=", steps.start), ("step", "<", steps.stop)]
        table = parquet.read_table(path, filters=bounds)
        table = table.filter((table["step"].to_numpy() - steps.start) % steps.step == 0)
    all_steps, step_indexes = np.unique(table["step"].to_numpy(), return_inverse=True)
    keys, key_indexes = np.unique(table["actor_key"].to_numpy(), return_inverse=True)
    cells = step_indexes * len(keys) + key_indexes
    arrays = {}
    for name, layout in json.loads(metadata[b"seqmail.recording"]).items():
        array = _read_column(table, layout, cells, len(all_steps) * len(keys))
        arrays[name] = array.reshape(len(all_steps), len(keys), *array.shape[1:])
    return Recording(all_steps, keys, arrays)


def convert_attribute(name: str, value: Any) -> NDArray[Any]:
    """Returns a plain C-contiguous array whose dtype a row can hold."""
    if isinstance(value, EventSourced):
        value = value.value
    elif type(value).__module__.partition(".")[0] == "torch":
        value = value.detach().cpu().numpy()
    if not isinstance(value, np.generic):
        check_plain_numbers(f"the recorded attribute {name}", value)
    array = np.asarray(value, order="C")
    if array.dtype.kind not in "biuf" or array.dtype.itemsize > 8 or np.ma.is_masked(value):
        raise TypeError(
            f"the recorded attribute {name} must be None, or real numbers of up to 64 bits and "
            f"without a mask, not {type(value).__name__} with dtype {array.dtype}"
        )
    if array.dtype == np.float64 and not isinstance(value, np.ndarray | np.generic):
        array = _keep_large_integers(name, value, array)
    is_half = (array.dtype.kind, array.dtype.itemsize) == ("f", 2)
    return array.astype(np.float32 if is_half else array.dtype.newbyteorder("="), copy=False)


def check_streams(streams: Streams) -> None:
    """`streams` were new when the attributes were read."""
    if streams or streams.count_used_requests():
        raise RuntimeError(
            "a recorded property has drawn from a global or unseeded generator. Draw in the step "
            "handler, and record the attribute that it sets"
        )


def _keep_large_integers(name: str, value: Any, floats: NDArray[Any]) -> NDArray[Any]:
    """NumPy makes `floats` of a list or a table with an integer beside a float or a `uint64`."""
    indexes = np.flatnonzero(np.abs(floats) >= 2**53)
    if not indexes.size:
        return floats
    # A table's `__array__` would round its integers first.
    items = np.asarray(value.astype(object) if hasattr(value, "astype") else value, object).ravel()
    numbers = floats.ravel().tolist()
    for index in indexes:
        numbers[index] = np.asarray(items[index]).item()
    if all(numbers[index] == float(numbers[index]) for index in indexes):
        return floats
    for dtype in np.int64, np.uint64:
        limits = np.iinfo(dtype)
        if all(limits.min <= number <= limits.max and number % 1 == 0 for number in numbers):
            return np.array([int(number) for number in numbers], dtype).reshape(floats.shape)
    raise ValueError(
        f"no dtype holds all numbers of the recorded attribute {name} exactly, because it has "
        "integers above 2**53 beside negative, fractional or missing numbers. Record each alone"
    )


def _read_column(
    table: Any, layout: dict[str, Any], cells: NDArray[Any], cell_count: int
) -> NDArray[Any]:
    """`cells` has each row's index in the result's first axis."""
    column, shape = table[layout["column"]], layout["shape"]
    if column.null_count:
        cells, column = cells[column.is_valid().to_numpy()], column.drop_null()
    if shape != []:
        column = importlib.import_module("pyarrow.compute").list_flatten(column)
    values = column.to_numpy()
    if values.dtype == object:
        numbers = [int(text) if text.lstrip("-").isdigit() else float(text) for text in values]
        values = np.array(numbers, object)
    if shape is None:
        ragged, start = np.full(cell_count, None), 0
        shapes = table[layout["shape_column"]].drop_null().to_pylist()
        for cell, own_shape in zip(cells, shapes, strict=True):
            ragged[cell] = values[start : start + math.prod(own_shape)].reshape(own_shape).copy()
            start += math.prod(own_shape)
        return ragged
    # A plot or a sum that ignores the mask should not show a plausible number.
    array = np.full((cell_count, *shape), np.nan if values.dtype.kind == "f" else 0, values.dtype)
    array[cells] = values.reshape(len(cells), *shape)
    if len(cells) == cell_count:
        return array
    mask = np.ones(array.shape, bool)
    mask[cells] = False
    return np.ma.MaskedArray(array, mask)
