"""A graph that pandas, NumPy, SciPy or NetworkX saves loads unchanged, or raises an error."""

import csv
import itertools
from pathlib import Path
from typing import Any

import networkx as nx
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.sparse

from seqmail import Topology

pytestmark = pytest.mark.parametrize("seed", range(6))

NODE_COUNT = 12
ID_LISTS: dict[str, list[Any]] = {
    "keys": list(range(NODE_COUNT)),
    "64-bit": [720575940600000001 + key for key in range(NODE_COUNT)],
    "words": [f"AVA{key}" for key in range(NODE_COUNT)],
    "punctuated": [f"cell #{key}" if key % 3 else f"L{key}, é" for key in range(NODE_COUNT)],
}


def build_frame(seed: int, ids: list[Any]) -> pd.DataFrame:
    """Returns a ring, whose sources look like a row index, or a random graph."""
    generator = np.random.default_rng(seed)
    if seed % 3 == 0:
        pairs = [(key, (key + 2) % len(ids)) for key in range(len(ids))]
    else:
        codes = generator.permutation(len(ids) ** 2)[: generator.integers(5, 30)]
        pairs = [divmod(int(code), len(ids)) for code in codes]
    frame = pd.DataFrame([(ids[s], ids[t]) for s, t in pairs], columns=["source", "target"])
    counts = generator.integers(3, 9, len(frame))
    return frame.assign(weight=counts if seed % 2 else counts / 16)


def check_load(path: Path, frame: pd.DataFrame, *, must_load: bool, **options: Any) -> None:
    """Compares the weights too, if `frame` has any."""
    context = f"{path.read_bytes()[:200]!r} with {options}"
    try:
        topology = Topology.load(path, **options)
    except ValueError as error:
        assert not must_load, f"{context}: {error}"
        return
    rows = topology.ids[topology.edges].tolist()
    if "weight" in frame:
        assert topology.weights is not None, context
        rows = [[*row, weight] for row, weight in zip(rows, topology.weights, strict=True)]
    assert sorted(map(tuple, rows)) == sorted(frame.itertuples(index=False, name=None)), context


@pytest.mark.parametrize("ids", ID_LISTS.values(), ids=ID_LISTS)
def test_pandas_tables(tmp_path: Path, seed: int, ids: list[Any]) -> None:
    frame, path = build_frame(seed, ids), tmp_path / "edges.csv"
    if is_shuffled := seed % 6 >= 4:
        frame = frame.sample(frac=1, random_state=seed)
    orders = ["source target", "source target weight", "weight target source"]
    dialects: list[dict[str, Any]] = [
        *({"sep": separator} for separator in ",\t |"),
        {"sep": ";", "decimal": ",", "encoding": "utf-8-sig"},
        {"sep": "\t", "encoding": "utf-16", "lineterminator": "\r\n"},
        {"quoting": csv.QUOTE_ALL},
        {"quoting": csv.QUOTE_NONNUMERIC, "float_format": "%.6e"},
    ]
    indexes: list[dict[str, Any]] = [{}, {"index": False}, {"index_label": False}]
    for order, dialect, index in itertools.product(orders, dialects, indexes):
        table = frame[order.split()]
        expected = frame[[name for name in frame if name in table]]
        must_load = "index_label" not in index or ("weight" in table and not is_shuffled)
        table.to_csv(path, **dialect, **index)
        check_load(path, expected, must_load=must_load)
        table.rename(columns={"source": "j", "target": "i"}).to_csv(path, **dialect, **index)
        check_load(path, expected, must_load=False)
        check_load(path, expected, must_load=must_load, columns=("j", "i"))
        if order.startswith("source"):
            pairs = frame[["source", "target"]]
            table.to_csv(path, header=False, **dialect, **index)
            check_load(path, pairs, must_load=False)
            check_load(path, pairs, must_load=False, has_text_header=False)
            table.set_axis(range(table.shape[1]), axis=1).to_csv(path, **dialect, **index)
            check_load(path, pairs, must_load=False, has_numeric_header=True)
            # With the key 0 or 1, that header has the bytes of an ordinary first edge.
            if not (path.read_bytes().startswith(b"0 1\n") and pairs.isin([0, 1]).any(axis=None)):
                check_load(path, pairs, must_load=False)


def test_numpy_tables(tmp_path: Path, seed: int) -> None:
    frame, path = build_frame(seed, ID_LISTS["keys"]), tmp_path / "edges.txt"
    for number_format, delimiter, comments in itertools.product(
        ["%.18e", "%g", "%8.4f"], " ,\t", ["# ", "#", ""]
    ):
        options: dict[str, Any] = {
            "fmt": number_format,
            "delimiter": delimiter,
            "comments": comments,
        }
        np.savetxt(path, frame, **options)
        check_load(path, frame[["source", "target"]], must_load=False)
        check_load(path, frame, must_load=True, weight=2)
        np.savetxt(path, frame[["weight", "source", "target"]], **options)
        check_load(path, frame, must_load=True, weight=0)
        for separator in (delimiter, " ", ", "):
            table = frame[["target", "source", "weight"]]
            np.savetxt(path, table, header=separator.join(["post", "pre", "weight"]), **options)
            check_load(path, frame, must_load=True)
            np.savetxt(path, table, header=separator.join("ijw"), **options)
            check_load(path, frame, must_load=False)
            check_load(path, frame, must_load=True, columns=("j", "i"), weight="w")
    np.save(path := tmp_path / "edges.npy", frame)
    check_load(path, frame, must_load=True, weight=2)


@pytest.mark.parametrize("size", [3, 4, 5, 12])
def test_matrices(tmp_path: Path, seed: int, size: int) -> None:
    generator = np.random.default_rng(seed)
    dense = generator.integers(1, 9, (size, size)) / (1 if seed % 2 else 16)
    dense[generator.random(dense.shape) < 0.5] = 0
    dense[:, : seed % 3] = 0
    np.fill_diagonal(dense, 0)
    dense[0, -1] = 0.5 if seed % 2 == 0 else 2
    sparse = scipy.sparse.coo_array(dense)
    frame = pd.DataFrame({"source": sparse.row, "target": sparse.col, "weight": sparse.data})
    for layout in ("coo", "csr", "csc", "bsr", "dia"):
        scipy.sparse.save_npz(path := tmp_path / "matrix.npz", getattr(sparse, f"to{layout}")())
        check_load(path, frame, must_load=True)
    for matrix in (sparse, dense):
        scipy.io.mmwrite(path := tmp_path / "matrix.mtx", matrix.T)
        check_load(path, frame, must_load=True, rows="target")
    for absent in (0, np.nan, np.inf):
        np.save(path := tmp_path / "matrix.npy", np.where(dense == 0, absent, dense))
        check_load(path, frame, must_load=size > 4 and absent != np.inf)
        check_load(path, frame, must_load=absent != np.inf, rows="source")
    np.savetxt(path := tmp_path / "matrix.txt", dense)
    check_load(path, frame, must_load=False)
    for has_header, has_index in itertools.product([False, True], repeat=2):
        pd.DataFrame(dense).to_csv(path, header=has_header, index=has_index)
        check_load(path, frame, must_load=False)


@pytest.mark.parametrize("id_type", ID_LISTS)
def test_networkx_graphs(tmp_path: Path, seed: int, id_type: str) -> None:
    frame = build_frame(seed, ID_LISTS[id_type])
    pairs = frame[["source", "target"]]
    graph: Any = nx.DiGraph()
    for source, target, weight in frame.itertuples(index=False, name=None):
        graph.add_edge(source, target, kind="gap #1, weak", weight=weight)
    for suffix in ("graphml", "gml", "gexf"):
        getattr(nx, f"write_{suffix}")(graph, path := tmp_path / f"graph.{suffix}")
        check_load(path, frame, must_load=True)
        assert Topology.load(path).edges.tolist() == Topology(graph).edges.tolist()
    if id_type == "punctuated":
        # NetworkX does not quote ids, and cannot read such an edge list itself.
        return
    path = tmp_path / "graph.edgelist"
    options = {"has_text_header" if id_type == "words" else "has_numeric_header": False}
    for delimiter in " ,\t":
        nx.write_edgelist(graph, path, delimiter=delimiter)
        check_load(path, frame, must_load=True)
        nx.write_edgelist(graph, path, delimiter=delimiter, data=False)
        check_load(path, pairs, must_load=False)
        check_load(path, pairs, must_load=True, **options)
        nx.write_weighted_edgelist(graph, path, delimiter=delimiter)
        check_load(path, pairs, must_load=False)
        check_load(path, frame, must_load=True, weight=2, **options)
        nx.write_adjlist(graph, path, delimiter=delimiter)
        check_load(path, pairs, must_load=False)
