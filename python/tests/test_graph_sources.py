"""Every source of a graph gives the same edges, weights and ids."""

import gzip
from collections.abc import Callable
from pathlib import Path
from typing import Any

import networkx as nx
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.sparse

import seqmail
from seqmail import Address, Context, ReplyTo, Topology
from seqmail.testing import LocalCluster

app = seqmail.App("graph sources")

# The edge from 4 to 2 is repeated, and node 5 of the graphs and matrices has no edge.
SOURCES, TARGETS, WEIGHTS = [4, 0, 2, 4, 3], [2, 2, 1, 2, 0], [0.5, 1.0, 2.0, 0.25, 4.0]
EXPECTED_EDGES, EXPECTED_WEIGHTS = [[0, 2], [2, 1], [3, 0], [4, 2]], [1.0, 2.0, 4.0, 0.75]
ID_LISTS: dict[str, list[Any]] = {
    "keys": list(range(6)),
    "64-bit": [720575940600000001 + key for key in range(6)],
    "text": ["007", "AVAL", "LM 1", "NA", "nan", "é"],
}
MATRIX = scipy.sparse.coo_array((WEIGHTS, (SOURCES, TARGETS)), shape=(6, 6))


def build_frame(ids: list[Any]) -> pd.DataFrame:
    targets, sources = ([ids[key] for key in keys] for keys in (TARGETS, SOURCES))
    columns = {"post_root_id": targets, "pre_root_id": sources, "count": 7, "weight": WEIGHTS}
    return pd.DataFrame(columns)


def build_graph(ids: list[Any]) -> Any:
    graph = nx.MultiDiGraph()
    graph.add_nodes_from(reversed(ids))
    for source, target, weight in zip(SOURCES, TARGETS, WEIGHTS, strict=True):
        graph.add_edge(ids[source], ids[target], weight=weight)
    return graph


def assert_expected(topology: Topology, ids: list[Any]) -> None:
    assert topology.edges.tolist() == EXPECTED_EDGES
    assert topology.weights is not None and topology.weights.tolist() == EXPECTED_WEIGHTS
    assert topology.keys.tolist() == list(range(len(ids)))
    assert topology.ids.tolist() == ids
    assert list(map(topology.get_key, ids)) == list(range(len(ids)))
    assert topology.get_in_weights(2).tolist() == [1.0, 0.75]
    assert topology.get_out_weights(3).tolist() == [4.0]


@pytest.mark.parametrize("ids", ID_LISTS.values(), ids=ID_LISTS)
def test_tables_and_graphs(ids: list[Any]) -> None:
    frame = build_frame(ids)
    arrow_table = pytest.importorskip("pyarrow").table(frame)
    rows = [frame.itertuples(), frame.to_dict("records"), frame.to_records()]
    for table in [frame, frame.convert_dtypes(), frame.to_dict("list"), arrow_table, *rows]:
        assert_expected(Topology(table), ids[:5])
    renamed = frame.set_axis(["j", "i", "count", "size"], axis=1)
    assert_expected(Topology(renamed, columns=("i", "j"), weight="size"), ids[:5])
    assert_expected(Topology(build_graph(ids)), ids)
    assert_expected(Topology.from_matrix(nx.to_pandas_adjacency(build_graph(ids))), ids)


@pytest.mark.parametrize("ids", ID_LISTS.values(), ids=ID_LISTS)
@pytest.mark.parametrize(
    ("name", "write"),
    [
        ("edges.csv", lambda frame, path: frame.to_csv(path)),
        ("edges.CSV.gz", lambda frame, path: frame.to_csv(path, index=False)),
        ("edges.tsv.bz2", lambda frame, path: frame.to_csv(path, sep="\t", encoding="utf-8-sig")),
        ("edges.txt", lambda frame, path: frame.to_csv(path, sep=";", decimal=",")),
        ("edges.parquet", lambda frame, path: frame.to_parquet(path)),
        ("edges.feather", lambda frame, path: frame.to_feather(path)),
    ],
)
def test_table_files(tmp_path: Path, ids: list[Any], name: str, write: Callable[..., None]) -> None:
    write(build_frame(ids), path := tmp_path / name)
    options: dict[str, Any] = {}
    if "NA" in ids and path.suffix not in (".parquet", ".feather"):
        with pytest.raises(ValueError, match=r"may be an id or a missing value.*`has_text_ids`"):
            Topology.load(path)
        options["has_text_ids"] = True
    assert_expected(Topology.load(path, **options), ids[:5])
    named = Topology.load(path, columns=("post_root_id", "pre_root_id"), weight="count", **options)
    assert named.get_in_neighbors(4).tolist() == [2]
    assert named.get_in_weights(4).tolist() == [14]


def test_matrices_and_their_files(tmp_path: Path) -> None:
    for matrix in (MATRIX, MATRIX.tocsr(), scipy.sparse.lil_matrix(MATRIX)):
        assert_expected(Topology(matrix), ID_LISTS["keys"])
    assert_expected(Topology.from_matrix(MATRIX.toarray().T, rows="target"), ID_LISTS["keys"])
    scipy.sparse.save_npz(tmp_path / "sparse.npz", MATRIX.tocsc())
    np.save(tmp_path / "dense.npy", MATRIX.toarray())
    np.savez(tmp_path / "dense.npz", MATRIX.toarray())
    with gzip.open(tmp_path / "graph.mtx.gz", "wb") as stream:
        scipy.io.mmwrite(stream, MATRIX)
    for path in tmp_path.iterdir():
        assert_expected(Topology.load(path), ID_LISTS["keys"])
        assert Topology.load(path, rows="target").get_out_neighbors(2).tolist() == [0, 4]
    np.savez(tmp_path / "columns.npz", post=TARGETS, pre=SOURCES, weights=WEIGHTS)
    assert_expected(Topology.load(tmp_path / "columns.npz"), ID_LISTS["keys"][:5])


def test_undirected_graph_has_both_directions(tmp_path: Path) -> None:
    graph = nx.watts_strogatz_graph(12, 4, 0)
    expected = sorted(map(list, graph.to_directed().edges))
    scipy.io.mmwrite(tmp_path / "ring.mtx", nx.to_scipy_sparse_array(graph), symmetry="symmetric")
    nx.write_edgelist(graph, tmp_path / "ring.edgelist", data=False)
    assert (tmp_path / "ring.edgelist").read_text().startswith("0 1\n")
    assert Topology(graph).edges.tolist() == expected
    assert Topology.load(tmp_path / "ring.mtx").edges.tolist() == expected
    assert (
        Topology.load(tmp_path / "ring.edgelist", has_header=False).to_symmetric().edges.tolist()
        == expected
    )
    grid = Topology(nx.grid_2d_graph(2, 2))
    assert grid.ids[grid.get_in_neighbors(grid.get_key((0, 0)))].tolist() == [(0, 1), (1, 0)]


def test_graph_file_keeps_ids_and_weights_when_made_symmetric(tmp_path: Path) -> None:
    nx.write_graphml(build_graph(ID_LISTS["text"]), path := tmp_path / "graph.graphml")
    assert_expected(topology := Topology.load(path), ID_LISTS["text"])
    symmetric = topology.to_symmetric()
    assert symmetric.ids.tolist() == ID_LISTS["text"]
    assert symmetric.get_in_weights(2).tolist() == [1.0, 2.0, 0.75]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("a b\nb c\n", "may be an edge or a header"),
        ("source,target\nAVAL,\nAVAR,AVAL\n", "line 2: the target is missing"),
        ("source,target\nNA,NA\n1,2\n2,3\n", "line 2"),
        ("source,target\nA,B\n1,2\n2,3\n", "line 3"),
        ("source,target\n1,2\n2,x\n", "line 3"),
        ("source,target\n720575940600000001.0,2\n", "has lost its last digits"),
    ],
)
def test_doubtful_file_is_refused(tmp_path: Path, text: str, cause: str) -> None:
    (path := tmp_path / "edges.csv").write_text(text)
    with pytest.raises((TypeError, ValueError), match=cause):
        Topology.load(path)


def test_doubtful_table_is_refused() -> None:
    frame = build_frame(ID_LISTS["64-bit"])
    with pytest.raises(ValueError, match="must not have been converted to a float"):
        Topology(frame.astype(float))
    with pytest.raises(ValueError, match='there is no column "size"'):
        Topology(frame, weight="size")
    with pytest.raises(TypeError, match="edge 1 has the id None"):
        Topology([("a", "b"), (None, "a")])
    with pytest.raises(ValueError, match=r"must be square, not of the shape \(5, 6\)"):
        Topology(MATRIX.tocsr()[:5])


@app.actor(1, placement="graph")
class Neuron:
    def __init__(self, key: int) -> None:
        pass

    def handle_request(self, context: Context, reply_to: ReplyTo, message: None) -> None:
        context.reply(reply_to, context.key)


def test_graph_with_text_ids_is_placed() -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        client.place_graph(Neuron, build_graph(ID_LISTS["text"]))
        assert [client.request(Address(Neuron, key), None) for key in range(6)] == list(range(6))
