"""Reads edges from a file, with the library that its suffix names."""

import bz2
import functools
import gzip
import importlib
import lzma
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any

import numpy as np

from seqmail._edges import (
    Column,
    Edges,
    Orientation,
    convert_edges,
    convert_matrix,
    find_weight_index,
)
from seqmail._native import find_edge_columns, read_edge_list

_DECOMPRESSORS: dict[str, Callable[..., Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
}
# The module and the function that read each format
_READERS = {
    ".feather": ("pandas", "read_feather"),
    ".gexf": ("networkx", "read_gexf"),
    ".gml": ("networkx", "read_gml"),
    ".graphml": ("networkx", "read_graphml"),
    ".mtx": ("scipy.io", "mmread"),
    ".npy": ("numpy", "load"),
    ".npz": ("numpy", "load"),
    ".parquet": ("pandas", "read_parquet"),
}


def read_edges(
    path: Path,
    columns: Sequence[Column] | None,
    weight: Column | None,
    rows: Orientation,
    skipped_line_count: int,
    has_numeric_header: bool | None,
) -> Edges:
    decompress = _DECOMPRESSORS.get(path.suffix.lower())
    suffix = Path(path.stem if decompress else path).suffix.lower()
    # Python opens the file, so that a run keeps it as a startup file.
    with (decompress or open)(path, "rb") as stream:
        if suffix not in _READERS:
            return _read_text(stream, columns, weight, skipped_line_count, has_numeric_header)
        content = _call_library(*_READERS[suffix], stream)
        if suffix == ".npz" and "format" in content:
            stream.seek(0)
            return convert_matrix(_call_library("scipy.sparse", "load_npz", stream), rows)
        if suffix == ".npz" and len(content) == 1:
            (content,) = content.values()
        # A smaller square array may be a table of edges.
        is_matrix = isinstance(content, np.ndarray) and content.shape == (len(content),) * 2
        if suffix == ".mtx" or (columns is None and is_matrix and len(content) > 4):
            return convert_matrix(content, rows)
        return convert_edges(content, columns, weight)


def _read_text(
    stream: IO[bytes],
    columns: Sequence[Column] | None,
    weight: Column | None,
    skipped_line_count: int,
    has_numeric_header: bool | None,
) -> Edges:
    """Integer ids need no library. Text ids, and columns that are chosen by name, need pandas."""
    indexes: Any = columns
    if any(isinstance(column, str) for column in columns or ()):
        return convert_edges(_read_table(stream, weight, skipped_line_count), columns, weight)
    choose_weight = functools.partial(find_weight_index, weight=weight)
    result = read_edge_list(stream, indexes, skipped_line_count, has_numeric_header, choose_weight)
    if not isinstance(result, str):
        return Edges(result[0][:, 0], result[0][:, 1], result[1])
    stream.seek(0)
    table = _read_table(stream, weight, skipped_line_count)
    # Any first row of text could be an edge, unless it names the columns.
    if not find_edge_columns([*table, "", ""]):
        raise ValueError(
            f"{result}. For text ids, the first line must name the columns `source` and `target`, "
            "or those that `columns` names"
        )
    edges = convert_edges(table, columns, weight)
    # Such as a first row of `NA` in a file of integers
    if edges.sources.dtype == object and np.mean(list(map(str.isdigit, edges.sources))) > 0.5:
        raise ValueError(result)
    return edges


def _read_table(
    stream: IO[bytes], weight: Column | None, skipped_line_count: int
) -> dict[str, Any]:
    """Reads text, so that neither the id `NA` nor `007` changes."""
    header = [stream.readline() for _ in range(skipped_line_count + 1)][-1]
    separator = next((chr(byte) for byte in b"\t;,|" if byte in header), r"\s+")
    stream.seek(0)
    options = {"sep": separator, "skiprows": skipped_line_count, "skipinitialspace": True}
    frame = _call_library("pandas", "read_csv", stream, dtype=str, na_filter=False, **options)
    frame = frame.apply(lambda column: column.str.strip())
    table = dict(frame[(frame != "").any(axis=1)].rename(columns=str.strip).items())
    weight_index = find_weight_index(list(table), weight)
    for index, (name, column) in enumerate(table.items()):
        if index == weight_index:
            table[name] = column.str.replace(",", ".").replace("", "nan").astype(float)
        elif column.str.fullmatch(r"[0-9]+").all():
            table[name] = column.astype(np.uint64)
    return table


def _call_library(module_name: str, name: str, *arguments: Any, **options: Any) -> Any:
    return getattr(importlib.import_module(module_name), name)(*arguments, **options)
