"""The rules for graphs hold on every path: columns by name or index, and integer or text ids."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import networkx as nx
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.sparse

from seqmail import Topology
from seqmail._plain_numbers import check_plain_numbers
from seqmail._topology import build_placement_graph
from unit_application import Quantity, Seconds, UnitArray

BY_NAME = {"columns": ("i", "j")}
INDEXED, UNINDEXED = {"has_index": True}, {"has_index": False}
COMMENTED, TEXT = {"has_comments": True}, {"has_text_ids": True}
TEXT_BY_NAME = {**BY_NAME, **TEXT}
HEADED, HEADERLESS = {"has_header": True}, {"has_header": False}
SPACED = {"delimiter": " "}
EDGES, TEXT_EDGES = [(2, 10), (10, 3)], [("A", "B"), ("B", "C")]
WEIGHTED_EDGES = [(1, 5, 0.5), (2, 5, 0.25)]


def list_edges(topology: Topology) -> list[tuple[Any, ...]]:
    columns = topology.ids[topology.edges].T.tolist()
    if topology.weights is not None:
        columns.append(topology.weights.tolist())
    return list(zip(*columns, strict=True))


def load_text(directory: Path, text: str, **options: Any) -> Topology:
    (path := directory / "edges.txt").write_text(text, encoding="utf-8")
    return Topology.load(path, **options)


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        # Row names
        ("from to weight\n1 1 5 0.5\n2 2 5 0.25\n", INDEXED, WEIGHTED_EDGES),
        ("from to weight\n7 1 5 0.5\n3 2 5 0.25\n", {"columns": (1, 2), **INDEXED}, WEIGHTED_EDGES),
        ("from,to,delay\n0,2,10,\n1,10,3,0.5\n", INDEXED, EDGES),
        ("from,to\n7,A,B\n7,B,C\n", INDEXED, TEXT_EDGES),
        ("from,to\n2,10,0.5\n10,3,0.5\n", UNINDEXED, EDGES),
        ("from,to\n2,10,4\n10,3,4\n", {"columns": (0, 1), **UNINDEXED}, EDGES),
        (",i,j\n0,2,10\n1,10,3\n", {"columns": (1, 2)}, EDGES),
        (",i,j,k\n0,2,10,4\n1,10,3,4\n", {"columns": (1, 2), **INDEXED}, EDGES),
        (",j\n2,10\n10,3\n", {"columns": (0, 1), **HEADED}, EDGES),
        # Direction words
        ("source sink {'weight': 3}\n", {}, [("source", "sink", 3)]),
        ("a sink {}\nsource sink {}\n", {}, [("a", "sink"), ("source", "sink")]),
        ("kind,source,target,0\ngap,2,10,4\ngap,10,3,4\n", {}, EDGES),
        ("# pre -> post\n2 10 4\n10 3 4\n", {"columns": (0, 1)}, EDGES),
        ("# pre weight post\n1 0.5 5\n2 0.25 5\n", {}, WEIGHTED_EDGES),
        ("from,to\nEU,NA\n", TEXT, [("EU", "NA")]),
        # Columns by name
        ("# i j count\n2 10 4\n10 3 7\n", BY_NAME, EDGES),
        ("i,j,w\n2.0,1e+01,0.5\n10.0,3.0,0.5\n", BY_NAME, EDGES),
        ("Run 7\nj,i\n10,2\nj,i\n3,10\n", BY_NAME, EDGES),
        ("i,j,count\n2,10,4,\n10,3,7,\n", {**BY_NAME, **UNINDEXED}, EDGES),
        ("kind,j,i\ngap,10,2\ngap,3,10\n", {"columns": ("i", 1)}, EDGES),
        # Text ids
        (
            "source,target\nA,B # weak\n\ufeffsource,target\n# B,D\nB,C\n",
            {**COMMENTED, "has_repeated_header": True},
            TEXT_EDGES,
        ),
        ("Run 7\n\n# note\nto;from\nB;A\nC;B\n", {}, TEXT_EDGES),
        ("# target source\nB A\nC B\n", {}, TEXT_EDGES),
        ("A B\nB C\n", {"has_header": False}, TEXT_EDGES),
        ("gene1,gene2\nA,B\nB,C\n", {"has_header": True}, TEXT_EDGES),
        ("A pp B\nB pp C\n", {"has_header": False, "columns": (0, 2)}, TEXT_EDGES),
        ("A B {}\nB C {}\n", {}, TEXT_EDGES),
        ("A\tB\t0.5\nB\tC\t1\n", {}, TEXT_EDGES),
        ("Edges from V1 to V2\nn\tfrom\tm\tto\n1\tA\t2\tB\n1\tB\t2\tC\n", {}, TEXT_EDGES),
        ("from to label\nA B \nB C gap\n", SPACED, TEXT_EDGES),
        ("count from to label\n7 2 10 \n7 10 3 gap\n", SPACED, EDGES),
        # Number signs
        ("Target neuron #,Source neuron #\n10,2\n3,10\n", {}, EDGES),
        ("a #,b #\n10,2\n3,10\n", {"columns": ("b #", "a #")}, EDGES),
        ("pre #,post #,weight\n1,5,0.5\n2,5,0.25\n", {}, WEIGHTED_EDGES),
        ("to\tfrom\t# contacts\tweight\n5\t1\t3\t0.5\n5\t2\t3\t0.25\n", {}, WEIGHTED_EDGES),
        ("from,to,label,weight\n1,5,contact #3,0.5\n2,5,gap,0.25 # a, b\n", {}, WEIGHTED_EDGES),
        ("# columns: post,pre,weight\n5,1,0.5\n5,2,0.25\n", {}, WEIGHTED_EDGES),
        ("source,target\ncell #1,cell #2\n", {}, [("cell #1", "cell #2")]),
        ("source,target\n2,10\n#2,5\n10,3\n", {}, EDGES),
        ('from,to\n"% fat",A\nA,"B # 1"\n', {}, [("% fat", "A"), ("A", "B # 1")]),
        ('from,to\nA,B\n# a note\nB,"C" # weak\n', COMMENTED, TEXT_EDGES),
        (",from,to\n0,2,10\n# 1,4,5\n2,10,3\n", COMMENTED, EDGES),
        ("kind,from,to\ngap,2,10\n# gap,4,5\ngap,10,3\n", COMMENTED, EDGES),
        ("#node1\tnode2\nA\tB\nB\tC\n", {"columns": ("#node1", "node2")}, TEXT_EDGES),
        ("#node1,kind,node2\n2,x,10\n10,x,3\n", {"columns": ("#node1", "node2")}, EDGES),
        (",from,to\n0,2,10\n# layers 1, 2, 3\n## 1,4,5\n2,10,3\n", COMMENTED, EDGES),
        ("from,to,label,weight\n1,2,5 #a,0.5\n", {}, [(1, 2, 0.5)]),
        ("from to color weight\n1 5 red 0.5\n2 5 #00ff00 0.25\n", {}, WEIGHTED_EDGES),
        # Partly numeric headers
        (",0,1,gap\nweak,1,2,gap\n", {"columns": (1, 2), **HEADERLESS}, [(0, 1), (1, 2)]),
        (
            ",0,1,gap\n7,1,2,chemical\n",
            {"columns": (1, 2), "has_header": False},
            [(0, 1), (1, 2)],
        ),
        (",0,1,kind\n0,2,10,gap\n1,10,3,gap\n", {}, EDGES),
        ("0,1,?\n5,6,0.5\n", HEADERLESS, [(0, 1), (5, 6)]),
        ("0,1,weight\n1,5,0.5\n2,5,0.25\n", HEADED, WEIGHTED_EDGES),
        ("0 1 weight\n1 5 0.5\n2 5 0.25\n", HEADED, WEIGHTED_EDGES),
        (",0,1,weight\n0,1,5,0.5\n1,2,5,0.25\n", {}, WEIGHTED_EDGES),
        ("0,1,gap\n5,6,gap\n", HEADERLESS, [(0, 1), (5, 6)]),
        ("0,1,gap\n1,2,chemical\n", HEADERLESS, [(0, 1), (1, 2)]),
        ("0,1,NA\n5,6,0.5\n", HEADERLESS, [(0, 1), (5, 6)]),
        # Ids that resemble numbers
        ("from,to\n002,010\n010,03\n", {}, EDGES),
        ("from,to\n0,00\n0,01\n", TEXT, [("0", "00"), ("0", "01")]),
        ("i,j\n1,2\n2,V1\nV1,1\n", TEXT_BY_NAME, [("1", "2"), ("2", "V1"), ("V1", "1")]),
        pytest.param(
            "i,j\n" + "1,2\n" * 1500 + "V1,V2\n",
            TEXT_BY_NAME,
            [("1", "2"), ("V1", "V2")],
            id="sorted",
        ),
        ("i,j\n6140.05,5329.03\n", TEXT_BY_NAME, [("6140.05", "5329.03")]),
        ('from,to\n"0,0","3,4"\n', TEXT, [("0,0", "3,4")]),
        ('from,to\n"0,0","1,0"\n"1,0","1,1"\n', TEXT, [("0,0", "1,0"), ("1,0", "1,1")]),
        # A first edge that resembles a numbered header
        ("layer,source,target\nid,0,1\n1,1,2\n", {}, [(0, 1), (1, 2)]),
        ("layer,i,j\ninput,0,1\n1,1,2\n", {"columns": (1, 2)}, [(0, 1), (1, 2)]),
        ("note,target,source\n,0,1\ngap,1,2\n", {}, [(1, 0), (2, 1)]),
        ("note,i,j\n,0,1\n7,1,2\n", BY_NAME, [(0, 1), (1, 2)]),
        ("# index,source,target\n,0,1\n4,2,10\n5,10,3\n6,2,10\n", {}, EDGES),
        (
            "Connectome, layer four, run A\n,0,1\n0,2,10\n1,10,3\n",
            {"skipped_line_count": 1, "columns": (1, 2)},
            EDGES,
        ),
        ("# source, target, weight\n0,1,weight\n1,5,0.5\n2,5,0.25\n", HEADED, WEIGHTED_EDGES),
        # An empty last field
        ("from,to,weight\n0,1,0.5,\n1,2,0.25,\n", UNINDEXED, [(0, 1, 0.5), (1, 2, 0.25)]),
        ("\tsource\ttarget\tnote\n0\t2\t10\t\n1\t10\t3\t\n", {}, EDGES),
        ("\tsource\ttarget\tnote\ne0\tA\tB\t\ne1\tB\tC\t\n", {}, TEXT_EDGES),
        ('"" "from" "to" "note"\n0 2 10 ""\n1 10 3 "a"\n', {}, EDGES),
        ('"" "from" "to" "note"\n0 "A" "B" ""\n1 "B" "C" ""\n', {}, TEXT_EDGES),
        # Weights
        ('from,to,weight\n1,5,"1,125"\n2,5,"0,25"\n', {}, [(1, 5, 1.125), (2, 5, 0.25)]),
        ("1 5 {'weight': np.float64(0.5)}\n2 5 {}\n", {}, [(1, 5, 0.5), (2, 5, 1)]),
        ("1 5 {'weight': 3, 'size': -2}\n", {"weight": "size"}, [(1, 5, -2)]),
        ("from,to,SYN_COUNT\n1,5,3\n", {"weight": "syn_count"}, [(1, 5, 3)]),
        ("I,J,w,W\n1,5,3,4\n", {**BY_NAME, "weight": "W"}, [(1, 5, 4)]),
        (
            "from;to;weight\n1;5;2.500\n2;5;1.000,5\n",
            {"decimal_mark": ","},
            [(1, 5, 2500), (2, 5, 1000.5)],
        ),
        ("3,1,5\n3,2,5\n", {"weight": 0}, [(1, 5, 3), (2, 5, 3)]),
    ],
)
def test_edge_list_loads_as_written(
    tmp_path: Path, text: str, options: dict[str, Any], expected: list[Any]
) -> None:
    assert list_edges(load_text(tmp_path, text, **options)) == expected


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("from,to,weight\n7,1,5,0.5\n7,2,5,0.25\n", {}, "3 names for 4 fields"),
        ("i,j\n7.20576E+17,7.20575E+17\n", BY_NAME, "has lost its last digits"),
        ("i;j\n7,20576E+17;7,20575E+17\n", BY_NAME, "line 2"),
        ("i,j\n0,1\n2,NA\nNA,10\n10,3\n", BY_NAME, 'line 3: the target "NA"'),
        (",i,j\n0,2,10\n", {"columns": (0, 1), **HEADED}, "row index is column 0.*`has_index`"),
        (",k,i,j\n0,4,2,10\n", {"columns": (1, 2)}, "row index is column 0.*`has_index`"),
        (",0,1,2\n0,2,10,4\n", {"weight": 2}, "row index is column 0.*`has_index`"),
        ('"i" "j"\n"1" 2 10\n', {"columns": (0, 1)}, "row index is column 0.*`has_index`"),
        ("i j\n1 2 10\n", {"columns": (0, 1), **INDEXED, **HEADED}, "other columns from 1"),
        ("1,0\n2,10\n", HEADED, "cannot tell the source and the target"),
        ("# pre -> post\n5 7 2\n", {}, '"->" may name a column'),
        ("pre -> post\n5 7 2\n", {}, '"->" may name a column'),
        ("# pre onto post\n5 7 2\n", {}, '"onto" may name a column'),
        ("source sink 3\nsource a 2\n", {}, "line 1: .*`has_header`"),
        ("source,delay_ms,target_cell\n5,1,7.0\n", {}, "cannot tell the source and the target"),
        ("source,delay_ms,partner\n5,1.0,7\n", {}, "three columns may hold ids"),
        *(
            (f"from,to\nA,B\n{marker},B\n", {}, "line 3: .* a missing value.*`has_text_ids`")
            for marker in ("NA", "#N/A", "#REF!", "\\N", "nan")
        ),
        ("A B NULL\n", {"is_adjacency_list": True}, "may be an id or a missing value"),
        ("a,b\n1,2\n", BY_NAME, 'there is no column "i"'),
        ("A B\nB C\n", {}, "has_header"),
        ("A pp B\nB pp C\n", {"has_header": False}, "`columns`"),
        ("i,j\nj,k\ni,j\n", BY_NAME, "may be an edge or a repeated header"),
        ("from,to\nA,B\nto,from\nC,B\n", {}, "line 3: the row may be an edge, or a header"),
        ("from to\nA B\nLM 1 B\nA C\n", {}, "line 3: expected 2 fields"),
        ("from count to delay\n2 1 3 4\n2  5 4\n", {}, "line 3: expected 4 fields"),
        ("# from label to\n2  11\n3 gap 2\n", {"columns": (0, 2)}, "line 2"),
        ("# from count to delay\n2  5 4\n", {}, "line 2: three columns may hold ids"),
        ("color,from,to\nred,1,5\n#00ff00,2,5\n", {}, "line 3: .*`has_comments`"),
        ("#00ff00,2,5\nred,1,5\n", {"columns": (1, 2)}, "line 1: .*`has_comments`"),
        ("from,to\nA,B\n#tag,B\n", {}, "line 3: .*`has_comments`"),
        ("from,to\nA,cell #2\n", {}, "line 2: .*`has_comments`"),
        ("from,to\nage,BMI\n# of visits,age\n", {}, "line 3: .*`has_comments`"),
        ("from,to\nfat,% fat\n% fat,BMI\n", {}, "line 3: .*`has_comments`"),
        ("from,to\nA,Room # 1\nA,Room # 2\n", {}, "line 2: .*`has_comments`"),
        ("from,to\nA,B\nB,C # weak\n", {}, "line 3: .*`has_comments`"),
        ("from\tto\nA\tB\n%\tA\n", {}, "line 3: .*`has_comments`"),
        ("kind,i,j\ngap,1,2\n% gain,2,3\n", BY_NAME, "line 3: .*`has_comments`"),
        ("|from|to|\n|:---|---:|\n|A|B|\n", {}, "line 2: .* a table's separator"),
        ("from,to\nA,B\nFrom,To\n", {}, "line 3: the row may be an edge, or a header"),
        (",0,1,gap\nweak,1,2,chemical\n", {"columns": (1, 2)}, "the header that pandas writes"),
        ("from,to\n1.0,2.0\n2.0,3.0\n5.0,?\n", {}, "line 4: .* is not a number"),
        ("from,to\n1.0,2.0\n2.0,3.0\npost,pre\n", {}, "line 4: .* is not a number"),
        ("# source target\n1.0e+00 2.0e+00\n2.0e+00 2.3\n", {}, "line 3: .* not a 64-bit integer"),
        ("from,to\n7.205759406E17,7.205759407E17\n", {}, "has lost its last digits"),
        ("i,j\n1,2\n2,3\npre,post\n", BY_NAME, "line 4: .*has_text_ids"),
        ("i,j\n1,2\n2,V1\nV1,1\n", BY_NAME, "line 3: .*has_text_ids"),
        ("from;to\n2,0;10,0\n10,0;3,0\n3,0;?\n", {}, "line 2: .*has_text_ids"),
        ("index,0,1\ne0,9,7\ne1,9,8\n", {"columns": (1, 2)}, "the header that pandas writes"),
        ("i,j,note\n0,2,10,\n1,5,7,\n", BY_NAME, "may start with an index"),
        ("0,1,size\n1,5,0.5\n2,5,0.25\n", {}, "the header that pandas writes"),
        ("0,1,kind\n5,6,gap\n6,7,gap\n", {}, "the header that pandas writes"),
        ("from,to\n0,00\n0,01\n", {}, 'line 2: the target "00" .* zeros.*has_text_ids'),
        ("from,to\n09000000,1\n9000000,1\n", {}, 'line 3: .* "09000000" only in leading zeros'),
        ("# The target, then its source cell\n5,1\n", {}, "may describe the columns"),
        ('from,to,weight\n0,1,999\n1,2,"1,204"\n', {}, "line 3: .* thousands separator"),
        ('from,to,weight\nA,B,"1,204"\nB,C,0.5\n', {}, "line 3: .* an earlier number ','"),
        ("from;to;weight\n0;1;0,5\n1;2;2.500\n", {}, "line 3: .* an earlier number ','"),
        ("from;to;weight\n0;1;999\n1;2;2.500\n", {}, "line 3: .* thousands separator"),
        ("from,to,weight\n0,1,3 nS\n", {}, 'line 2: the weight "3 nS" is not a number'),
        ("1,2,0.5\n", {"weight": 3}, "`weight` must be one of the 3 columns"),
        ("1,2,0.5\n", {"weight": 0, "columns": (0, 1)}, "other than the source and the target"),
        ("1 2 {}\n", {"weight": "size"}, "no edge of the graph has the attribute 'size'"),
        ("0 0 0.5\n0 0 0.25\n0 0 0\n", {}, "may be a matrix"),
        (" %MatrixMarket matrix coordinate real\n5 5 1\n2 1 0.5\n", {}, "Matrix Market format"),
        ("5 5 2\n2 1 0.5\n3 2 0.25\n", {}, "the numbers of keys and edges"),
        ("source target note\n0 1 2 \n", {}, "`has_index`"),
        ("source note target\n0 1  2\n", {}, "`has_index`"),
        ("0 A #tag\n", {**SPACED, **HEADERLESS, **TEXT}, "three columns may hold ids"),
        ('"L 1" "L6, a" 2500,5\n', {"weight": 2, **HEADERLESS}, "has several delimiters"),
        ("A|B|a, b\n", HEADERLESS, "has several delimiters"),
        ("A,B\nsource,target\nB,C\n", {}, "line 1: .* above the header"),
        ("from to note\nA B \nfrom to note\nB C gap\n", {}, "line 1: .* above the header"),
        ("#tag,A\nA,B\n", {"columns": (0, 1), **HEADERLESS}, "line 1: .*`has_comments`"),
        ("0,1,?\n5,6,0.5\n", {}, "the header that pandas writes"),
        ("0,1,\n5,6,0.5\n", {}, "the header that pandas writes"),
        (
            "Connectome, layer four, run A\n,0,1\n0,2,10\n",
            {"columns": (1, 2)},
            "skipped_line_count",
        ),
        ("from,to,weight\n0,1,999\n1,2,2.500\n", {}, "line 3: .* thousands separator"),
        ("from,to,weight\n0,1,2.50\n", {"decimal_mark": ","}, "does not fit the `decimal_mark`"),
        ("from,to,Size,SIZE\n1,5,3,4\n", {"weight": "size"}, "several of the columns"),
        ("1 2 3\n", {"is_adjacency_list": True, "weight": 2}, "do not apply to an adjacency list"),
        ("1 2\n", {"delimiter": "é"}, "`delimiter` must be"),
        ("1 2\n", {"columns": (0, -1)}, "indexes from 0, not -1"),
        ("0 1 2\n4 5 0.5\n4 6 0.5\n", {}, "the header that pandas writes"),
    ],
)
def test_ambiguous_edge_list_is_refused(
    tmp_path: Path, text: str, options: dict[str, Any], cause: str
) -> None:
    with pytest.raises(ValueError, match=cause):
        load_text(tmp_path, text, **options)


@pytest.mark.parametrize(
    "edges",
    [
        EDGES,
        [(720575940600000001, 720575940600000002)],
        list(nx.complete_graph(range(10, 18)).edges),
    ],
    ids=["other keys", "64-bit ids", "keys from 10"],
)
def test_pandas_header_between_spaces_is_not_an_edge(tmp_path: Path, edges: list[Any]) -> None:
    text = pd.DataFrame(edges).to_csv(sep=" ", index=False)
    with pytest.raises(ValueError, match="has_header"):
        load_text(tmp_path, text)
    for has_header, expected in [(True, edges), (False, [(0, 1), *edges])]:
        topology = load_text(tmp_path, text, has_header=has_header, columns=(0, 1))
        assert list_edges(topology) == expected


@pytest.mark.parametrize(
    "graph",
    [
        *map(nx.path_graph, (2, 3, 50)),
        *(nx.cycle_graph(9), nx.star_graph(5), nx.balanced_tree(2, 3)),
        *(nx.karate_club_graph(), nx.Graph([(0, 1), (2, 3), (4, 5)])),
        nx.DiGraph([(0, 1), (1, 2), (2, 3), (3, 1)]),
        nx.convert_node_labels_to_integers(nx.les_miserables_graph()),
        nx.disjoint_union(nx.path_graph(2), nx.cycle_graph(9)),
    ],
)
def test_first_edge_from_0_to_1_has_the_bytes_of_a_pandas_header(
    tmp_path: Path, graph: Any
) -> None:
    edges = list(graph.edges)
    nx.write_edgelist(graph, tmp_path / "networkx.txt", data=False)
    np.savetxt(tmp_path / "numpy.txt", edges, fmt="%d")
    pd.DataFrame(edges[1:], columns=[0, 1]).to_csv(tmp_path / "pandas.txt", sep=" ", index=False)
    assert len({path.read_bytes() for path in tmp_path.iterdir()}) == 1
    with pytest.raises(ValueError, match="`has_header`"):
        Topology.load(tmp_path / "networkx.txt")
    topology = Topology.load(tmp_path / "networkx.txt", has_header=False, columns=(0, 1))
    assert list_edges(topology) == sorted(edges)


def test_pandas_header_above_ids_from_0_is_not_an_edge(tmp_path: Path) -> None:
    edges = [(0, 2), (1, 2), (2, 3)]
    text = pd.DataFrame(edges).to_csv(sep=" ", index=False)
    with pytest.raises(ValueError, match="`has_header`"):
        load_text(tmp_path, text)
    assert list_edges(load_text(tmp_path, text, has_header=True)) == edges


def test_small_matrix_and_repeated_index_have_the_bytes_of_an_edge_list(tmp_path: Path) -> None:
    rows = [(0, 2, 3), (0, 1, 2), (1, 2, 1)]
    graph: Any = nx.DiGraph()
    graph.add_weighted_edges_from(rows)
    nx.write_weighted_edgelist(graph, tmp_path / "edges.txt")
    np.savetxt(tmp_path / "matrix.txt", np.array(rows), fmt="%d")
    frame = pd.DataFrame([row[1:] for row in rows], index=[row[0] for row in rows])
    frame.to_csv(tmp_path / "indexed.txt", sep=" ", header=False)
    assert len({path.read_bytes() for path in tmp_path.iterdir()}) == 1
    with pytest.raises(ValueError, match=r"may be a matrix.*`columns`"):
        Topology.load(tmp_path / "edges.txt")
    assert list_edges(Topology.load(tmp_path / "edges.txt", weight=2)) == sorted(rows)
    indexed = Topology.load(tmp_path / "indexed.txt", columns=(1, 2))
    assert list_edges(indexed) == sorted(row[1:] for row in rows)


@pytest.mark.parametrize("row_count", [2, 3])
def test_repeating_row_index_is_not_the_source(tmp_path: Path, row_count: int) -> None:
    parts = [[(5, 6), (6, 7), (9, 5)][:row_count], [(7, 8), (8, 5), (9, 6)][:row_count]]
    text = pd.concat(map(pd.DataFrame, parts)).to_csv(header=False)
    with pytest.raises(ValueError, match=r"may be a row index.*`columns`"):
        load_text(tmp_path, text)
    assert list_edges(load_text(tmp_path, text, columns=(1, 2))) == sorted(parts[0] + parts[1])


def test_second_header_of_an_appended_file_is_not_an_edge(tmp_path: Path) -> None:
    parts = [[(5, 6), (6, 7)], [(7, 8)]]
    text = "".join(pd.DataFrame(part).to_csv(index=False) for part in parts)
    with pytest.raises(ValueError, match=r"line 4: .*`has_repeated_header`"):
        load_text(tmp_path, text, has_header=True)
    for is_header, extra_edges in [(True, []), (False, [(0, 1)])]:
        topology = load_text(tmp_path, text, has_header=True, has_repeated_header=is_header)
        assert list_edges(topology) == extra_edges + parts[0] + parts[1]


def test_adjacency_list_loads_only_with_its_option(tmp_path: Path) -> None:
    graph: Any = nx.star_graph(20_000).to_directed()
    graph.add_node(30_000)
    for subgraph in (graph, graph.subgraph([0, 1, 2, 3, 30_000])):
        nx.write_adjlist(subgraph, path := tmp_path / "graph.adjlist")
        option_sets: list[dict[str, Any]] = [{}, HEADERLESS, {"columns": (0, 1), **HEADERLESS}]
        for options in option_sets:
            with pytest.raises(ValueError, match="`is_adjacency_list`"):
                Topology.load(path, **options)
        topology = Topology.load(path, is_adjacency_list=True)
        assert list_edges(topology) == sorted(subgraph.edges)
        assert topology.keys.tolist() == sorted(subgraph)


def test_named_index_levels_are_columns(tmp_path: Path) -> None:
    rows = [(*edge, "KC", "MBON") for edge in WEIGHTED_EDGES]
    frame = pd.DataFrame(rows, columns=["id_pre", "id_post", "weight", "type_pre", "type_post"])
    indexed = frame.set_index(["id_pre", "id_post"])
    tables = [indexed, indexed[["weight"]], frame.set_index("id_post")]
    for table in [*tables, frame.set_index("id_pre", drop=False)]:
        table.to_parquet(path := tmp_path / "edges.parquet")
        assert list_edges(Topology(table)) == list_edges(Topology.load(path)) == WEIGHTED_EDGES
    assert list_edges(Topology(indexed["weight"])) == WEIGHTED_EDGES
    assert list_edges(Topology(indexed, columns=(1, 2), weight=0)) == [("KC", "MBON", 0.75)]
    placement_graph = build_placement_graph(indexed[["type_pre", "type_post"]])
    assert placement_graph.edges.tolist() == [[1, 5], [2, 5]]


@pytest.mark.parametrize("partition_column", ["PRE", "SYN_COUNT", "region"])
def test_partitioned_parquet_directory(tmp_path: Path, partition_column: str) -> None:
    frame = pd.DataFrame({"PRE": [1, 2], "POST": 5, "SYN_COUNT": [3, 4], "region": ["a", "b"]})
    frame.to_parquet(directory := tmp_path / "edges.parquet", partition_cols=[partition_column])
    (directory / "_SUCCESS").touch()
    assert list_edges(Topology.load(directory, weight="syn_count")) == [(1, 5, 3), (2, 5, 4)]


def test_partitioning_does_not_reverse_the_edges(tmp_path: Path) -> None:
    pd.DataFrame(EDGES, columns=["0", "1"]).to_parquet(tmp_path, partition_cols=["0"])
    with pytest.raises(ValueError, match="cannot tell the source and the target"):
        Topology.load(tmp_path)
    with pytest.raises(ValueError, match="partitioning has changed the order"):
        Topology.load(tmp_path, columns=(0, 1))
    assert list_edges(Topology.load(tmp_path, columns=("0", "1"))) == EDGES


def test_every_file_or_row_contributes_its_columns(tmp_path: Path) -> None:
    first_row, second_row = {"source": 1, "target": 5}, {"source": 2, "target": 5, "weight": 0.5}
    pd.DataFrame([second_row]).to_parquet(tmp_path / "part-1.parquet")
    for fields, expected in [({}, [np.nan, 0.5]), ({"weight": 3}, [3, 0.5])]:
        pd.DataFrame([first_row | fields]).to_parquet(tmp_path / "part-0.parquet")
        for topology in Topology.load(tmp_path), Topology([first_row | fields, second_row]):
            np.testing.assert_equal(topology.weights, expected)
    pd.DataFrame([first_row | {"weight": True}]).to_parquet(tmp_path / "part-0.parquet")
    with pytest.raises(ValueError, match="one type in all files"):
        Topology.load(tmp_path)


def test_time_is_not_a_plain_number() -> None:
    delay = np.timedelta64(2, "ns")
    column = pd.Series([delay])
    for weights in ([delay], column, column.astype("category"), column + pd.Timestamp(0)):
        with pytest.raises(TypeError, match="a date or a duration"):
            Topology({"source": [1], "target": [5], "weight": weights})
    with pytest.raises(TypeError, match="a date or a duration"):
        Topology(nx.DiGraph([(1, 5, {"weight": delay})]))
    with pytest.raises(TypeError, match="a date or a duration"):
        Topology.from_matrix([[delay]])
    with pytest.raises(TypeError, match="a date or a duration"):
        check_plain_numbers("delay", delay)


def test_weights_with_a_unit_are_refused() -> None:
    sources: list[Any] = [
        {"source": [1], "target": [5], "weight": np.ones(1).view(UnitArray)},
        pd.DataFrame({"source": [1], "target": [5], "weight": [Quantity(0.5)]}),
        nx.DiGraph([(1, 5, {"weight": Seconds(0.5)})]),
    ]
    for source in sources:
        with pytest.raises(TypeError, match="has the unit"):
            Topology(source)
    with pytest.raises(TypeError, match="has the unit"):
        Topology(Quantity(WEIGHTED_EDGES), weight=2)
    with pytest.raises(TypeError, match="has the unit"):
        Topology.from_matrix(Quantity(np.eye(2)))


def test_missing_weight_is_nan(tmp_path: Path) -> None:
    topology = load_text(tmp_path, "i,j,weight\nA,B,NA\nB,C,\nC,D,2\n", **BY_NAME)
    np.testing.assert_equal(topology.weights, [np.nan, np.nan, 2])


def test_networkx_edge_view_is_a_table() -> None:
    for graph in (nx.DiGraph(EDGES), nx.MultiDiGraph(EDGES)):
        for view in (graph.edges, graph.edges(), graph.in_edges):
            assert list_edges(Topology(view)) == EDGES


@pytest.mark.parametrize("graph_type", [nx.DiGraph, nx.MultiDiGraph])
@pytest.mark.parametrize("weight", [None, "size"])
def test_networkx_edge_view_keeps_its_weights(graph_type: Any, weight: str | None) -> None:
    graph = graph_type()
    graph.add_weighted_edges_from(WEIGHTED_EDGES, weight or "weight")
    for view in (graph.edges, graph.in_edges):
        assert list_edges(Topology(view, weight=weight)) == WEIGHTED_EDGES


@pytest.mark.parametrize(
    ("table", "options", "cause"),
    [
        ({0: [], 1: [0]}, {}, "adjacency lists"),
        ({0: [1, 2], 1: [2, 0]}, {}, "adjacency lists"),
        ({"a": {}, "b": {"a": {}}}, {}, "must be a sequence"),
        ({"source": [], "target": [1]}, {}, "one length"),
        ({"source": [0, 1, 2], "target": [1, 2]}, {}, "one length"),
        (["AB", "BC"], {}, "edge 0 must be a row"),
        (EDGES, {"weight": -1}, "indexes from 0, not -1"),
        (EDGES, {"weight": 2}, "weight must be one of the 2 columns"),
        (EDGES, {"weight": 0, "columns": (0, 1)}, "both the weight"),
    ],
)
def test_malformed_table_is_refused(table: Any, options: dict[str, Any], cause: str) -> None:
    with pytest.raises((TypeError, ValueError), match=cause):
        Topology(table, **options)


def test_absent_matrix_entries_are_not_edges() -> None:
    weights = np.array([[np.nan, 0.5], [np.nan, np.nan]])
    masked = np.ma.masked_less(np.nan_to_num(weights, nan=0.01), 0.1)
    blocks = scipy.sparse.bsr_array(np.nan_to_num(weights), blocksize=(2, 2))
    frame = pd.DataFrame(weights)
    for matrix in (weights, masked, blocks, frame, frame.convert_dtypes()):
        assert list_edges(Topology.from_matrix(matrix)) == [(0, 1, 0.5)]


def test_matrix_entry_that_may_be_a_weight_is_refused() -> None:
    with pytest.raises(ValueError, match="entries of 0 and NaN"):
        Topology.from_matrix([[np.nan, 0.5], [0, np.nan]])
    sparse = scipy.sparse.csr_array(np.ones((2, 2)))
    sparse.setdiag(0)
    with pytest.raises(ValueError, match=r"stores a zero at \(0, 0\).*eliminate_zeros"):
        Topology(sparse)
    assert len(Topology(nx.DiGraph(sparse)).edges) == 4
    sparse.eliminate_zeros()
    assert len(Topology(sparse).edges) == 2


def test_numeric_nodes_are_their_own_keys(tmp_path: Path) -> None:
    text = "graph [ directed 1 node [ id 10 ] node [ id 2 ] edge [ source 2 target 10 ] ]"
    (path := tmp_path / "unlabeled.gml").write_text(text)
    graph = nx.DiGraph([(2.0, 10.0)])
    matrix = nx.to_pandas_adjacency(graph)
    for topology in (Topology.load(path), Topology(graph), Topology.from_matrix(matrix)):
        assert topology.edges.tolist() == [[2, 10]]


def test_option_of_another_format_is_refused(tmp_path: Path) -> None:
    scipy.io.mmwrite(tmp_path / "matrix.mtx", scipy.sparse.coo_array(np.eye(5)))
    np.save(tmp_path / "matrix.npy", np.eye(5))
    np.save(tmp_path / "table.npy", WEIGHTED_EDGES)
    np.savetxt(tmp_path / "table.txt", WEIGHTED_EDGES)
    nx.write_gml(nx.DiGraph(EDGES), tmp_path / "graph.gml")
    cases: list[tuple[str, str, Any]] = [
        ("matrix.mtx", "columns", (1, 0)),
        ("matrix.npy", "weight", 0),
        ("table.npy", "rows", "target"),
        ("table.npy", "skipped_line_count", 1),
        ("table.txt", "rows", "target"),
        ("graph.gml", "rows", "target"),
        ("graph.gml", "has_header", True),
    ]
    for file_name, option, value in cases:
        with pytest.raises(TypeError, match=f"{option}=.* does not apply"):
            Topology.load(tmp_path / file_name, **{option: value})


@pytest.mark.parametrize(
    "text",
    [
        "%%MatrixMarket vector coordinate real general\n3 2\n1 0.5\n2 0.25\n",
        "%%MatrixMarket matrix coordinate real general\n3 3 2\n1 2 0.5\n",
        "3 3 2\n1 2 0.5\n2 3 0.5\n",
    ],
)
def test_invalid_matrix_market_file_does_not_abort(tmp_path: Path, text: str) -> None:
    (path := tmp_path / "invalid.mtx").write_text(text)
    program = "import sys, seqmail; seqmail.Topology.load(sys.argv[1])"
    result = subprocess.run(
        [sys.executable, "-c", program, path], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1 and "ValueError: edge list" in result.stderr, result.stderr


def test_quoted_array_may_span_lines(tmp_path: Path) -> None:
    text = pd.DataFrame({"i": [2, 10], "j": [10, 3], "trace": [np.linspace(0, 1, 40)] * 2}).to_csv()
    assert text.count("\n") > 3
    assert list_edges(load_text(tmp_path, text, **BY_NAME)) == EDGES


def test_default_weight_of_a_graph_file_applies(tmp_path: Path) -> None:
    graph: Any = nx.DiGraph([(1, 5, {"weight": 0.5}), (2, 5, {})], edge_default={"weight": 0.25})
    nx.write_graphml(graph, path := tmp_path / "graph.graphml")
    assert list_edges(Topology.load(path)) == WEIGHTED_EDGES


def test_edge_default_that_is_no_mapping_is_ignored() -> None:
    graph: Any = nx.DiGraph(EDGES, edge_default="directed")
    assert list_edges(Topology(graph)) == EDGES


def test_comment_after_a_key_may_contain_the_delimiter(tmp_path: Path) -> None:
    topology = load_text(tmp_path, "from,to,weight\n1,2,0.5\n2,3, # unmeasured, see notes\n")
    np.testing.assert_equal(topology.weights, [0.5, np.nan])


def test_masked_matrix_is_a_table() -> None:
    table = np.ma.masked_equal(np.array([[1, 5, 3], [2, 5, 4]]).view(np.matrix), 4)
    np.testing.assert_equal(Topology(table, columns=(0, 1), weight=2).weights, [3, np.nan])


def test_masked_weight_is_nan_and_masked_id_is_refused() -> None:
    table: Any = np.ma.masked_equal([[1, 5, 3], [2, 5, 4]], 4)
    records = table.view([(name, table.dtype) for name in "ijw"]).ravel()
    for source in (table, records):
        np.testing.assert_equal(Topology(source, columns=(0, 1), weight=2).weights, [3, np.nan])
        with pytest.raises(ValueError, match="edge 1 has a masked id"):
            Topology(source, columns=(0, 2))


@pytest.mark.parametrize(
    ("frame", "option", "value"),
    [
        (
            pd.DataFrame([("A", "B"), ("# B", "D")], columns=["source", "target"]),
            "has_comments",
            False,
        ),
        (pd.DataFrame([(1, 2), (2, 0)]).assign(kind=["gap", "chemical"]), "has_header", True),
    ],
    ids=["disabled edge", "labeled edge"],
)
def test_pandas_file_with_the_bytes_of_another_edge_list(
    tmp_path: Path, frame: pd.DataFrame, option: str, value: bool
) -> None:
    text = frame.to_csv(index=False)
    with pytest.raises(ValueError, match=f"`{option}`"):
        load_text(tmp_path, text)
    expected = sorted(row[:2] for row in frame.itertuples(index=False))
    assert list_edges(load_text(tmp_path, text, **{option: value})) == expected


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("id,0,1\n0,2,1\n1,10,3\n", {"columns": ("0", "1")}),
        ("id,0,1\n0,2,1\n1,10,3\n", {"columns": ("0", "1"), "has_header": True}),
        ("id,0,1\n0,2,1\n1,10,3\n2,2,1\n", {"has_header": True}),
        ("# id,0,1\n0,2,1\n1,10,3\n", {"columns": ("0", "1")}),
        ("kind,1,0\na,1,2\nb,3,10\n", {"columns": ("0", "1")}),
        # Concatenated files
        (",0,1\n0,2,1\n,0,1\n1,10,3\n2,2,1\n", {}),
        (",1,0\n0,1,2\n1,3,10\n", {"columns": (2, 1)}),
        ("id,0,1\n0,2,1\nid,0,1\n1,10,3\n", {"columns": (1, 2), **HEADED}),
        ("0,1,kind\n2,1,a\n0,1,kind\n10,3,b\n", {"has_header": True}),
    ],
)
def test_numbered_header_is_not_an_edge(tmp_path: Path, text: str, options: Any) -> None:
    assert list_edges(load_text(tmp_path, text, **options)) == [(2, 1), (10, 3)]


def test_repeated_weight_header_is_not_an_edge(tmp_path: Path) -> None:
    text = "0,1,weight\n1,5,0.5\n0,1,weight\n2,5,0.25\n"
    assert list_edges(load_text(tmp_path, text, **HEADED)) == WEIGHTED_EDGES


@pytest.mark.parametrize("header", ["id,0,1", "serial,1,0", "serial,0,1"])
def test_doubtful_numbered_header_needs_the_option(tmp_path: Path, header: str) -> None:
    text = f"{header}\n0,10,2\n1,3,10\n"
    with pytest.raises(ValueError, match="has_header"):
        load_text(tmp_path, text, columns=(2, 1))
    assert list_edges(load_text(tmp_path, text, columns=(2, 1), has_header=True)) == EDGES


def test_byte_order_mark_of_a_concatenated_file_is_not_part_of_an_id(tmp_path: Path) -> None:
    text = '\ufeffA,B\n\ufeff"B",C\n'
    assert list_edges(load_text(tmp_path, text, has_header=False)) == TEXT_EDGES


@pytest.mark.parametrize(
    "text",
    [
        'from to note weight delay\n1 5 "a" 0.5 7.5\n2 5 "" 0.25 8.5\n',
        'from to note weight delay\n1 5 "" 0.5 7.5\n2  5 "a "" b" 0.25 8.5\n',
        'note from to delay weight\n"a" 1 5 7 0.5\n"" 2 5 8 0.25\n',
        '"from" "to" "note" "weight"\n"1" 1 5 "a" 0.5\n"2" 2 5 "" 0.25\n',
        '"" "from" "to" "weight"\n0 1 5 0.5\n1 2 5 0.25\n',
    ],
)
def test_quoted_empty_field_between_spaces_keeps_its_column(tmp_path: Path, text: str) -> None:
    assert list_edges(load_text(tmp_path, text)) == WEIGHTED_EDGES


def test_quoted_ids_between_spaces_may_contain_commas(tmp_path: Path) -> None:
    topology = load_text(tmp_path, '"0,1" "1,1"\n"1,1" "2,1"\n', **HEADERLESS, **TEXT)
    assert list_edges(topology) == [("0,1", "1,1"), ("1,1", "2,1")]


def test_unnamed_index_above_an_empty_last_column_is_not_the_source(tmp_path: Path) -> None:
    text = "i,j,note\n7,2,10,\n9,10,3,\n"
    with pytest.raises(ValueError, match="`has_index`"):
        load_text(tmp_path, text, **BY_NAME)
    assert list_edges(load_text(tmp_path, text, **BY_NAME, has_index=True)) == EDGES
