"""A directed graph of actor keys, with the ids and the weights of its source."""

import functools
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self, SupportsIndex

import numpy as np
from numpy.typing import NDArray

from seqmail._edge_files import LoadOptions, read_edges
from seqmail._edges import (
    Column,
    Edges,
    Orientation,
    convert_edges,
    convert_matrix,
    list_index_names,
)
from seqmail._native import MAX_GRAPH_KEY, Graph
from seqmail._plain_numbers import check_plain_numbers


class Topology:
    """Who sends to whom. Repeated edges count once, with the sum of their weights.

    Ids that are integers up to 4,194,303 are the keys. With any others, an id's key is its index
    in the sorted `ids`.

    Args:
        edges: A NetworkX graph, a SciPy sparse matrix whose rows are the sources, or a table with
            one edge in each row: a data frame, an array or an iterable.
        columns: The names or indexes of the source and the target, if the names do not tell.
        weight: The column or the edge attribute with the weights, by default `weight`.
    """

    def __init__(
        self, edges: Any, *, columns: Sequence[Column] | None = None, weight: Column | None = None
    ) -> None:
        converted = edges if isinstance(edges, Edges) else convert_edges(edges, columns, weight)
        sources, targets, self._node_keys, self._ids = _assign_keys(converted)
        self._graph = Graph(sources, targets)
        self._weights: NDArray[Any] | None = None
        if converted.weights is not None:
            # An Arrow or categorical column shows a time only as an array.
            check_plain_numbers("weights", converted.weights)
            if converted.weights.dtype.kind == "c":
                raise TypeError("weights must be real numbers, not complex ones")
            _, indexes = np.unique(_encode_edges(sources, targets), return_inverse=True)
            self._weights = np.bincount(indexes, converted.weights.astype(float))

    @classmethod
    def from_matrix(cls, matrix: Any, *, rows: Orientation = "source") -> Self:
        """Takes an adjacency matrix: sparse, dense, or a data frame whose labels are the ids.

        Pass `rows="target"` for a weight matrix that is applied as `matrix @ activity`.
        0, NaN or a mask means no edge. Mixing 0 and NaN, or a stored sparse zero, is an error.
        """
        return cls(convert_matrix(matrix, rows))

    @classmethod
    def load(
        cls,
        path: str | os.PathLike[str],
        *,
        columns: Sequence[Column] | None = None,
        weight: Column | None = None,
        rows: Orientation | None = None,
        skipped_line_count: int = 0,
        has_header: bool | None = None,
        has_repeated_header: bool | None = None,
        has_index: bool | None = None,
        has_comments: bool | None = None,
        has_text_ids: bool | None = None,
        delimiter: str | None = None,
        decimal_mark: str | None = None,
        is_adjacency_list: bool = False,
    ) -> Self:
        """Reads an edge list, a Parquet directory, or the format that the suffix names.

        The file may be compressed. One that has two readings raises `ValueError`, which names the
        option that selects one. An option that does not apply to the format raises `TypeError`.

        A Parquet directory has the columns of all its files. If it is partitioned, `columns` and
        `weight` take only names.

        Args:
            path: The file or directory.
            columns: The names or indexes of the source and the target. In an edge list, a row index
                is column 0.
            weight: The column or the edge attribute with the weights, by default `weight`.
            rows: Whether the rows of a matrix are the sources or the targets.
            skipped_line_count: How many lines to ignore at the start.
            has_header: Whether the first row that is not a comment is a header.
            has_repeated_header: Whether a later copy of the header is a header too.
            has_index: Whether each row starts with an index, which the header may not name.
            has_comments: Whether `#`, `%` and `//` start comments, and not fields.
            has_text_ids: Whether the ids are text even if they are numbers or `NA`.
            delimiter: The character between fields. With `" "`, two spaces enclose an empty field.
            decimal_mark: `"."` or `","`. The other one is the thousands separator.
            is_adjacency_list: Whether each row has a source and all its targets.
        """
        options = LoadOptions(
            columns=columns,
            weight=weight,
            rows=rows,
            skipped_line_count=skipped_line_count or None,
            has_header=has_header,
            has_repeated_header=has_repeated_header,
            has_index=has_index,
            has_comments=has_comments,
            has_text_ids=has_text_ids,
            delimiter=delimiter,
            decimal_mark=decimal_mark,
            is_adjacency_list=is_adjacency_list or None,
        )
        try:
            return cls(read_edges(Path(path), options))
        except ValueError as error:
            raise ValueError(f"edge list {os.fspath(path)}: {error}") from error

    @property
    def keys(self) -> NDArray[np.int64]:
        """Ascending. A graph's or a matrix's nodes without an edge are among them."""
        return self._graph.keys if self._node_keys is None else np.sort(self._node_keys)

    @property
    def edges(self) -> NDArray[np.int64]:
        """One `(source, target)` row of keys for each edge, ascending."""
        return self._graph.edges

    @property
    def weights(self) -> NDArray[np.float64] | None:
        """One for each row of `edges`, or `None` if the source has none."""
        return None if self._weights is None else self._weights.copy()

    @functools.cached_property
    def ids(self) -> NDArray[Any]:
        """The original id of each key, as `ids[key]`."""
        ids = np.arange(self.keys.max(initial=-1) + 1) if self._ids is None else self._ids
        ids.flags.writeable = False
        return ids

    def get_key(self, node_id: Any) -> int:
        """Returns the key of an original id, or raises `KeyError`."""
        return self._keys_by_id[node_id]

    def get_in_neighbors(self, key: SupportsIndex) -> NDArray[np.int64]:
        """Returns the keys that send to `key`, ascending, as the votes of a step are."""
        return self._graph.get_in_neighbors(key)

    def get_out_neighbors(self, key: SupportsIndex) -> NDArray[np.int64]:
        """Returns the keys to which `key` sends, ascending."""
        return self._graph.get_out_neighbors(key)

    def get_in_weights(self, key: SupportsIndex) -> NDArray[np.float64]:
        """Returns the weight of the edge from each of `get_in_neighbors(key)`."""
        return self._get_weights(self.get_in_neighbors(key), int(key))

    def get_out_weights(self, key: SupportsIndex) -> NDArray[np.float64]:
        """Returns the weight of the edge to each of `get_out_neighbors(key)`."""
        return self._get_weights(int(key), self.get_out_neighbors(key))

    def to_symmetric(self) -> "Topology":
        """Returns the graph with each edge in both directions. A reversed edge keeps its weight."""
        sources, targets = self.edges.T
        # `np.isin` would call `np.unique`, which is slow for large arrays in NumPy 2.4.
        codes, reversed_codes = self._edge_codes, _encode_edges(targets, sources)
        order = np.argsort(reversed_codes)
        indexes = np.searchsorted(codes, reversed_codes[order])
        is_new = np.empty(len(codes), bool)
        is_new[order] = codes.take(indexes, mode="clip") != reversed_codes[order]
        weights = None if self._weights is None else np.r_[self._weights, self._weights[is_new]]
        edges = Edges(np.r_[sources, targets[is_new]], np.r_[targets, sources[is_new]], weights)
        symmetric = Topology(edges)
        symmetric._node_keys, symmetric._ids = self._node_keys, self._ids
        return symmetric

    @functools.cached_property
    def _edge_codes(self) -> NDArray[np.int64]:
        return _encode_edges(*self.edges.T)

    @functools.cached_property
    def _keys_by_id(self) -> dict[Any, int]:
        return dict(zip(self.ids[self.keys].tolist(), self.keys.tolist(), strict=True))

    def _get_weights(self, sources: Any, targets: Any) -> NDArray[np.float64]:
        if self._weights is None:
            raise ValueError("the topology has no weights; name their column with weight=")
        return self._weights[np.searchsorted(self._edge_codes, _encode_edges(sources, targets))]


def build_placement_graph(edges: Any) -> Graph:
    """Placement ignores the direction, so a table of two columns needs none."""
    if not isinstance(edges, Topology):
        is_pair_table = hasattr(edges, "__array__") and np.shape(edges)[1:] == (2,)
        has_ids_in_columns = is_pair_table and len(list_index_names(edges)) < 2
        edges = Topology(edges, columns=(0, 1) if has_ids_in_columns else None)
    graph: Graph = edges._graph
    return graph


def _assign_keys(edges: Edges) -> tuple[Any, Any, NDArray[np.int64] | None, NDArray[Any] | None]:
    """Returns the keys of the sources, the targets and `edges.nodes`, and the ids unless equal."""
    sources, targets, _, nodes = edges
    all_ids = np.concatenate([sources, targets]) if nodes is None else nodes
    ids = None
    if _are_keys(all_ids):
        keys = all_ids.astype(np.int64)
    elif all_ids.dtype.kind == "O":
        ids, keys = _sort_objects(all_ids)
    else:
        ids, keys = np.unique(all_ids, return_inverse=True)
    if nodes is None:
        return keys[: len(sources)], keys[len(sources) :], None, ids
    return keys[sources], keys[targets], keys, ids


def _are_keys(ids: NDArray[Any]) -> bool:
    return (
        ids.dtype.kind in "iu" and ids.min(initial=0) >= 0 and ids.max(initial=0) <= MAX_GRAPH_KEY
    )


def _sort_objects(all_ids: NDArray[Any]) -> tuple[NDArray[Any], NDArray[np.int64]]:
    """Like `numpy.unique`, which would compare objects for every repetition."""
    values = all_ids.tolist()
    try:
        ids = sorted(set(values))
    except TypeError as error:
        raise TypeError(f"the ids must have an order, which gives their keys: {error}") from None
    keys_by_id = {node_id: key for key, node_id in enumerate(ids)}
    return np.fromiter(ids, object), np.fromiter(map(keys_by_id.get, values), np.int64)


def _encode_edges(sources: Any, targets: Any) -> NDArray[np.int64]:
    return np.asarray(sources * (MAX_GRAPH_KEY + 1) + targets)
