"""Reads edges from tables, matrices and NetworkX graphs."""

import sys
from collections.abc import Mapping, Sequence, Set
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from seqmail._native import find_column_index, find_edge_columns, find_weight_index
from seqmail._plain_numbers import check_plain_numbers

# A name, or an index from 0
Column = str | int
Orientation = Literal["source", "target"]


class Edges(NamedTuple):
    """`sources` and `targets` hold ids, or indexes into `nodes` if there are any."""

    sources: NDArray[Any]
    targets: NDArray[Any]
    weights: NDArray[Any] | None = None
    nodes: NDArray[Any] | None = None


def convert_edges(source: Any, columns: Sequence[Column] | None, weight: Column | None) -> Edges:
    networkx, sparse = sys.modules.get("networkx"), sys.modules.get("scipy.sparse")
    is_graph = networkx is not None and isinstance(source, networkx.Graph)
    if not is_graph and not (sparse and sparse.issparse(source)):
        return _convert_table(source, columns, weight)
    if columns is not None:
        raise TypeError(f"columns does not apply to a {type(source).__name__}")
    return _convert_graph(source, weight) if is_graph else convert_matrix(source, "source")


def convert_matrix(matrix: Any, rows: Orientation) -> Edges:
    if rows not in ("source", "target"):
        raise ValueError(f"rows must be 'source' or 'target', not {rows!r}")
    check_plain_numbers("matrix", matrix)
    if len(shape := np.shape(matrix)) != 2 or shape[0] != shape[1]:
        raise ValueError(f"an adjacency matrix must be square, not of the shape {shape}")
    nodes = np.arange(shape[0])
    indexes: tuple[Any, ...]
    if hasattr(matrix, "tocoo"):
        indexes, weights = _find_sparse_entries(matrix)
    else:
        if hasattr(matrix, "loc"):
            if set(matrix.index) != set(matrix.columns) or not matrix.index.is_unique:
                raise ValueError("the matrix must have the same distinct row and column labels")
            nodes, matrix = _convert_ids(matrix.index), matrix[matrix.index]
            if nodes.dtype.kind == "f":
                nodes = _convert_whole_floats(nodes)
            if matrix.isna().any(axis=None):
                matrix = matrix.to_numpy(float, na_value=np.nan)
        indexes, weights = _find_dense_entries(matrix)
    sources, targets = indexes if rows == "source" else indexes[::-1]
    return Edges(sources, targets, weights, nodes)


def check_column_indexes(columns: Sequence[Column] | None, weight: Column | None) -> None:
    for column in [*(() if columns is None else columns), weight]:
        if column is not None and not isinstance(column, str) and column < 0:
            raise ValueError(f"columns and weight take names or indexes from 0, not {column}")


def list_index_names(table: Any) -> list[Any]:
    """Lists the named index levels of a data frame, apart from those that are columns too."""
    names = getattr(getattr(table, "index", None), "names", ())
    return [name for name in names if name is not None and name not in table.columns]


def convert_attribute_weights(values: list[Any], weight: Column | None) -> NDArray[Any] | None:
    """`values` has `None` for an edge without the attribute, which NetworkX gives the weight 1."""
    check_plain_numbers("weights", values)
    if any(value is not None for value in values):
        return np.array([1 if value is None else value for value in values])
    if weight is not None:
        raise ValueError(f"no edge of the graph has the attribute {weight!r}")
    return None


def _find_sparse_entries(matrix: Any) -> tuple[tuple[Any, ...], NDArray[Any]]:
    entries = matrix.tocoo()
    is_zero = entries.data == 0
    # NetworkX takes a stored zero for an edge, and `nonzero` does not. BSR pads blocks with zeros.
    if is_zero.any() and matrix.format != "bsr":
        index = is_zero.argmax()
        raise ValueError(
            f"the sparse matrix stores a zero at ({entries.row[index]}, {entries.col[index]}), "
            "which may be an edge of weight 0 or no edge; call matrix.eliminate_zeros(), or pass "
            "networkx.DiGraph(matrix) to keep such edges"
        )
    is_edge = ~is_zero & ~np.isnan(entries.data)
    return (entries.row[is_edge], entries.col[is_edge]), entries.data[is_edge]


def _find_dense_entries(matrix: Any) -> tuple[tuple[Any, ...], NDArray[Any]]:
    dense = np.asarray(matrix)
    if dense.dtype.kind not in "biufc":
        check_plain_numbers("matrix", dense)
        dense = dense.astype(float)
    is_visible = ~matrix.mask if np.ma.isMaskedArray(matrix) else np.True_
    markers = {"0": dense == 0, "NaN": np.isnan(dense), "infinity": np.isinf(dense)}
    found = [name for name, is_marker in markers.items() if (is_marker & is_visible).any()]
    if len(found) > 1 or "infinity" in found:
        raise ValueError(
            f"the matrix has entries of {' and '.join(found)}, which may be weights or mean no "
            "edge; set every absent entry to 0, or pass a table of the edges"
        )
    indexes = np.nonzero(is_visible & ~markers["0"] & ~markers["NaN"])
    return indexes, dense[indexes]


def _convert_graph(graph: Any, weight: Column | None) -> Edges:
    indexes = {node: index for index, node in enumerate(graph)}
    directed = graph.to_directed(as_view=True)
    name = "weight" if weight is None else weight
    # NetworkX does not apply the defaults of a GraphML or GEXF file to the edges.
    defaults = graph.graph.get("edge_default")
    default_weight = defaults.get(name) if isinstance(defaults, Mapping) else None
    edges = list(directed.edges(data=name, default=default_weight))
    sources, targets = (np.array([indexes[edge[end]] for edge in edges], int) for end in (0, 1))
    weights = convert_attribute_weights([value for _, _, value in edges], weight)
    nodes = np.fromiter(graph, object)
    if all(isinstance(node, int | np.integer) and node >= 0 for node in graph):
        nodes = _convert_ids(list(graph))
    elif all(isinstance(node, int | float | np.integer | np.floating) for node in graph):
        nodes = _convert_whole_floats(nodes)
    return Edges(sources, targets, weights, nodes)


def _convert_whole_floats(nodes: NDArray[Any]) -> NDArray[Any]:
    """Returns numeric `nodes` as integers if all are whole, as the ids of a table are."""
    return nodes.astype(np.uint64) if _is_exact(nodes.astype(float)).all() else nodes


def _convert_table(table: Any, columns: Sequence[Column] | None, weight: Column | None) -> Edges:
    if isinstance(table, Mapping) and isinstance(table, Set) and callable(table):
        # A NetworkX edge view maps each edge to its attributes. Its call omits a multigraph's keys.
        rows = list(table(data="weight" if weight is None else weight))
        weights = convert_attribute_weights([row[2] for row in rows], weight)
        return _convert_table([row[:2] for row in rows], columns, None)._replace(weights=weights)
    if (
        isinstance(table, Mapping)
        and columns is None
        and not all(isinstance(name, str) for name in table)
    ):
        raise ValueError(
            "a dictionary whose keys are not column names may hold adjacency lists or columns; "
            "pass networkx.DiGraph(dictionary), or set columns"
        )
    check_column_indexes(columns, weight)
    if hasattr(table, "iloc") and table.ndim == 1:
        table = table.to_frame()
    levels = list_index_names(table)
    names, values = _split_columns(table.reset_index(levels) if levels else table)
    if any(isinstance(column, Mapping | Set | str) for column in values):
        raise TypeError(f"each of the columns {names} must be a sequence or an array")
    if len(set(lengths := [len(column) for column in values])) > 1:
        raise ValueError(f"the columns {names} must have one length, not {lengths}")
    if not values or not len(values[0]):
        return Edges(np.empty(0, np.uint64), np.empty(0, np.uint64))

    def skip_levels(column: Any) -> Any:
        """An index counts the columns as `iloc` does."""
        return column if column is None or isinstance(column, str) else column + len(levels)

    weight_index = find_weight_index(names, skip_levels(weight))
    if weight_index is not None and weight_index not in range(len(values)):
        raise ValueError(f"weight must be one of the {len(values)} columns, not {weight}")
    others = [index for index in range(len(values)) if index != weight_index]
    if columns is not None:
        indexes = [find_column_index(names, skip_levels(column)) for column in columns]
        if len(indexes) != 2 or len(set(indexes) & set(range(len(values)))) != 2:
            raise ValueError(f"columns must be two of the {len(values)} columns, not {columns}")
        if weight_index in indexes:
            raise ValueError(f"column {weight_index} is both the weight and in columns={columns}")
    elif not names and len(others) == 2:
        indexes = others
    elif not names:
        raise ValueError(
            f"edges must have the shape (edge_count, 2), not {(len(values[0]), len(values))}; pass "
            "columns and weight for a wider table, or a matrix to Topology.from_matrix"
        )
    elif found := find_edge_columns([names[index] for index in others]):
        indexes = [others[index] for index in found]
    else:
        raise ValueError(
            f"cannot tell the source and the target among the columns {names}; pass their names "
            "or indexes, as in columns=(source, target)"
        )
    sources, targets = (_convert_ids(values[index]) for index in indexes)
    if (sources.dtype.kind == "O") != (targets.dtype.kind == "O"):
        raise TypeError("the source and target columns must both hold integers, or both text")
    for ids in (sources, targets):
        if ids.dtype.kind in "if" and (invalid_rows := np.flatnonzero(~_is_exact(ids))).size:
            row = invalid_rows[0]
            raise ValueError(
                f"edge {row} is {[sources[row].item(), targets[row].item()]}; a numeric id must be "
                "an integer from 0, and a large one must not have been converted to a float"
            )
    if sources.dtype.kind != "O":
        sources, targets = sources.astype(np.uint64), targets.astype(np.uint64)
    if weight_index is None:
        return Edges(sources, targets)
    column = values[weight_index]
    check_plain_numbers("weights", column)
    if _has_masked_values(column):
        column = column.astype(float).filled(np.nan)
    return Edges(sources, targets, np.asarray(column))


def _has_masked_values(column: Any) -> bool:
    return isinstance(column, np.ma.MaskedArray) and bool(column.mask.any())


def _split_columns(table: Any) -> tuple[list[str], list[Any]]:
    """Each column keeps its own type: one array of all would round 64-bit ids to floats."""
    if isinstance(table, Mapping):
        labels = list(table)
    elif isinstance(table, np.ndarray):
        labels = list(table.dtype.names or ())
    else:
        # Arrow's `columns` are the data.
        labels = list(getattr(table, "column_names", getattr(table, "columns", ())))
    if labels:
        return list(map(str, labels)), [table[label] for label in labels]
    if hasattr(table, "__array__"):
        check_plain_numbers("edges", table)
        array = np.asarray(table)
        if isinstance(table, np.ma.MaskedArray):
            # The columns of a masked `numpy.matrix` would have two dimensions.
            array = np.ma.masked_where(table.mask, array)
        if array.size and array.ndim != 2:
            raise ValueError(f"edges must have the shape (edge_count, 2), not {array.shape}")
        return [], list(array.T) if array.size else []
    if not (rows := list(table)):
        return [], []
    if isinstance(rows[0], str | bytes):
        raise TypeError(f"edge 0 must be a row with a source and a target, not {rows[0]!r}")
    # Dictionaries, the series of `DataFrame.iterrows`, or the named tuples of `itertuples`
    if hasattr(rows[0], "keys"):
        rows = [row if type(row) is dict else dict(row) for row in rows]
        labels = list(dict.fromkeys(label for row in rows for label in row))
        columns = [[row.get(label, np.nan) for row in rows] for label in labels]
        return list(map(str, labels)), columns
    return list(getattr(rows[0], "_fields", ())), list(zip(*rows, strict=True))


def _convert_ids(column: Any) -> NDArray[Any]:
    """Returns numbers, or strings as objects."""
    if _has_masked_values(column):
        raise ValueError(f"edge {column.mask.argmax()} has a masked id")
    if hasattr(column, "factorize") and column.dtype.kind == "O" and not column.hasnans:
        # pandas would create an object for each repetition of a string.
        codes, distinct_ids = column.factorize()
        column = np.asarray(distinct_ids)[codes]
    is_sequence = isinstance(column, list | tuple)
    ids = np.fromiter(column, object) if is_sequence else np.asarray(column)
    if ids.dtype.kind in "iuf":
        return ids
    values = ids.tolist()
    types = set(map(type, values))
    if all(issubclass(value_type, str) for value_type in types) and "" not in values:
        return ids.astype(object)
    if all(issubclass(value_type, int | np.integer) for value_type in types):
        return np.array(values, np.uint64 if min(values) >= 0 else np.int64)
    if all(issubclass(value_type, int | float | np.number) for value_type in types):
        return np.array(values, float)
    is_text = isinstance(values[0], str)
    row = next(
        row for row, value in enumerate(values) if not (is_text and type(value) is str and value)
    )
    raise TypeError(f"edge {row} has the id {values[row]!r}; ids must be all integers or all text")


def _is_exact(ids: NDArray[Any]) -> NDArray[np.bool_]:
    """Accepts floats that are whole numbers, as `numpy.loadtxt` returns them."""
    if ids.dtype.kind == "i":
        return ids >= 0
    limit = 2.0 ** (np.finfo(ids.dtype).nmant + 1)
    return np.asarray((ids >= 0) & (ids < limit) & (ids == np.floor(ids)))
