"""Reads edges from a file, with the library that its suffix names."""

import ast
import bz2
import gzip
import importlib
import io
import lzma
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple

import numpy as np

from seqmail._edges import (
    Column,
    Edges,
    Orientation,
    check_column_indexes,
    convert_attribute_weights,
    convert_edges,
    convert_matrix,
)
from seqmail._native import read_edge_list

_DECOMPRESSORS: dict[str, Callable[..., Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
}
_TABLE_READERS = {".feather": "read_feather", ".parquet": "read_parquet"}
_GRAPH_SUFFIXES = (".gexf", ".gml", ".graphml")
# A square array of at most this many columns may be a table of edges.
_MAX_TABLE_WIDTH = 4


class LoadOptions(NamedTuple):
    """The keywords of `Topology.load`. One that is not set is `None`."""

    columns: Sequence[Column] | None
    weight: Column | None
    rows: Orientation | None
    skipped_line_count: int | None
    has_header: bool | None
    has_repeated_header: bool | None
    has_index: bool | None
    has_comments: bool | None
    has_text_ids: bool | None
    delimiter: str | None
    decimal_mark: str | None
    is_adjacency_list: bool | None

    def check_applicable(self, description: str, *applicable_names: str) -> None:
        for name, value in self._asdict().items():
            if value is not None and name not in applicable_names:
                raise TypeError(
                    f"{name}={value!r} does not apply to {description}, which takes only "
                    + ", ".join(applicable_names)
                )


def read_edges(path: Path, options: LoadOptions) -> Edges:
    if path.is_dir():
        return _load_table(_read_parquet_directory(path, options), options)
    decompress = _DECOMPRESSORS.get(path.suffix.lower())
    suffix = Path(path.stem if decompress else path).suffix.lower()
    # Python opens the file, so that a run keeps it as a startup file.
    with (decompress or open)(path, "rb") as stream:
        if suffix in _GRAPH_SUFFIXES:
            options.check_applicable(f"a {suffix} file", "weight")
            return convert_edges(_read_graph(stream, suffix), None, options.weight)
        if suffix in _TABLE_READERS:
            return _load_table(_call_library("pandas", _TABLE_READERS[suffix], stream), options)
        if suffix == ".mtx":
            # After an error, SciPy's reader seeks in its destructor, and aborts the process if
            # the stream is closed by then.
            content = io.BytesIO(stream.read())
            return _load_matrix(_call_library("scipy.io", "mmread", content), options)
        if suffix in (".npy", ".npz"):
            return _read_arrays(stream, options)
        return _read_text(stream, options)


def _read_parquet_directory(directory: Path, options: LoadOptions) -> Any:
    for path in sorted(directory.rglob("*")):
        if path.is_file():
            # Arrow opens files natively, which a run would not keep as startup files.
            path.open("rb").close()
    dataset = _call_library("pyarrow.dataset", "dataset", directory, partitioning="hive")
    schemas = [fragment.physical_schema for fragment in dataset.get_fragments()]
    is_partitioned = any(set(dataset.schema.names) - set(schema.names) for schema in schemas[:1])
    columns = *(() if options.columns is None else options.columns), options.weight
    if is_partitioned and not all(isinstance(column, str | None) for column in columns):
        raise ValueError(
            "partitioning has changed the order of the columns; pass names among "
            f"{dataset.schema.names} as columns and weight"
        )
    try:
        # Arrow would cast every file to the schema of the first.
        schema = _call_library(
            "pyarrow", "unify_schemas", [dataset.schema, *schemas], promote_options="permissive"
        )
    except TypeError as error:
        raise ValueError(f"each column must have one type in all files: {error}") from None
    table = _call_library("pandas", "read_parquet", directory, schema=schema)
    if table.empty:
        raise ValueError("the directory has no Parquet file with edges")
    return table


def _load_table(table: Any, options: LoadOptions) -> Edges:
    options.check_applicable("a table of edges", "columns", "weight")
    return convert_edges(table, options.columns, options.weight)


def _load_matrix(matrix: Any, options: LoadOptions) -> Edges:
    options.check_applicable("an adjacency matrix", "rows")
    return convert_matrix(matrix, "source" if options.rows is None else options.rows)


def _read_arrays(stream: IO[bytes], options: LoadOptions) -> Edges:
    content = np.load(stream)
    if not isinstance(content, np.ndarray):
        if "format" in content:
            stream.seek(0)
            return _load_matrix(_call_library("scipy.sparse", "load_npz", stream), options)
        if len(content) != 1:
            return _load_table(content, options)
        (content,) = content.values()
    if options.columns is None and content.ndim == 2 and content.shape[0] == content.shape[1]:
        if options.rows is not None or len(content) > _MAX_TABLE_WIDTH:
            return _load_matrix(content, options)
        if options.weight is None:
            raise ValueError(
                f"an array of the shape {content.shape} may be an adjacency matrix or a table of "
                "edges; set rows for a matrix, or columns for a table"
            )
    return _load_table(content, options)


def _read_graph(stream: IO[bytes], suffix: str) -> Any:
    networkx = importlib.import_module("networkx")
    if suffix == ".gml":
        graph = networkx.read_gml(stream, label=None)
        # The labels are the ids, but a GML file need not have any.
        if labels := networkx.get_node_attributes(graph, "label"):
            if len(set(labels.values())) != len(graph):
                raise ValueError(
                    "a node label is missing or repeated; pass the graph from "
                    "networkx.read_gml(path, label='id') to Topology"
                )
            graph = networkx.relabel_nodes(graph, labels)
    else:
        graph = getattr(networkx, f"read_{suffix[1:]}")(stream)
    # These formats store an integer id as text, whose order would permute the keys.
    if all(re.fullmatch(r"(0|-?[1-9][0-9]*)(\.0)?", str(node)) for node in graph):
        integers = {node: int(str(node).removesuffix(".0")) for node in graph}
        if len(set(integers.values())) == len(graph):
            return networkx.relabel_nodes(graph, integers)
    return graph


def _read_text(stream: IO[bytes], options: LoadOptions) -> Edges:
    options.check_applicable("an edge list", *(name for name in options._fields if name != "rows"))
    check_column_indexes(options.columns, options.weight)
    edges, weights, sources, text_ids, attributes = read_edge_list(stream, options)
    if attributes:
        # The dictionaries are column 2.
        name = "weight" if options.weight in (None, 2) else options.weight
        values = {text: _parse_attribute(text, name) for text in dict.fromkeys(attributes)}
        weights = convert_attribute_weights([values[text] for text in attributes], options.weight)
    nodes = np.array(text_ids, object) if text_ids else None
    if len(sources) and nodes is None:
        nodes = np.union1d(sources, edges[:, 1])
        edges = np.searchsorted(nodes, edges).astype(np.uint64)
    return Edges(edges[:, 0], edges[:, 1], weights, nodes)


def _parse_attribute(text: str, name: Column | None) -> float | None:
    """Returns one number of a dictionary from `networkx.write_edgelist`, if it has the key."""
    if text.startswith("{") and repr(name) not in text:
        return None
    try:
        dictionary = ast.parse(text or "{}", mode="eval").body
        if not isinstance(dictionary, ast.Dict):
            raise ValueError("expected a dictionary, as in the first edge")
        for key, value in zip(dictionary.keys, dictionary.values, strict=True):
            if isinstance(key, ast.Constant) and key.value == name:
                # NumPy's scalars are written as `np.float64(0.5)`.
                literal = re.sub(r"^np\.\w+\((.*)\)$", r"\1", ast.unparse(value))
                number: Any = value.value if isinstance(value, ast.Constant) else literal
                return None if number is None else float(number)
    except (SyntaxError, ValueError) as error:
        raise ValueError(f"cannot read the attribute {name!r} in {text!r}: {error}") from None
    return None


def _call_library(module_name: str, name: str, *arguments: Any, **options: Any) -> Any:
    return getattr(importlib.import_module(module_name), name)(*arguments, **options)
