"""A saved graph loads unchanged, at the latest with the options that the errors name."""

import csv
import itertools
import os
import random
from pathlib import Path
from typing import Any

import networkx as nx
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.sparse

from seqmail import Topology

pytestmark = pytest.mark.parametrize("seed", range(int(os.getenv("SEQMAIL_GRAPH_SEEDS", "6"))))

NODE_COUNT = 12
ID_LISTS: dict[str, list[Any]] = {
    "keys": list(range(NODE_COUNT)),
    "64-bit": [720575940600000001 + key for key in range(NODE_COUNT)],
    "words": [f"AVA{key}" for key in range(NODE_COUNT)],
    "punctuated": [f"cell #{key}" if key % 3 else f"L{key}, é" for key in range(NODE_COUNT)],
}
WEIGHT_LISTS: list[list[float]] = [[0, 1, 2, 3], [0.5, 1, 1.125], [1.125, 2.375], [1e-9, 2500.5]]
ODD_ID_LISTS: list[list[Any]] = [
    [0, 1, 2],
    [1000 * key for key in range(NODE_COUNT)],
    ["# B", "B", "% fat", "#tag", "Room # 1", "Room", "a;b", 'a "b"', "a|b", "NA"],
    ["007", "7", "V1", "6140.05", "0,1", "1.000"],
]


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


def check_load(
    path: Path,
    frame: pd.DataFrame,
    *,
    must_load: bool = False,
    facts: dict[str, Any] | None = None,
    **options: Any,
) -> None:
    """Compares the weights too, if `frame` has any.

    `facts` has each option's true value. After an error, those that it names are set, and the file
    must load in the end. With `must_load` no error is allowed, and without `facts` any is.
    """
    while True:
        context = f"{path.read_bytes()[:300]!r} with {options}"
        try:
            topology = Topology.load(path, **options)
            break
        except ValueError as error:
            assert not must_load, f"{context}: {error}"
            if facts is None:
                return
            names = [name for name in facts if f"`{name}`" in str(error) and name not in options]
            assert names, f"{context}: {error}"
            options |= {name: facts[name] for name in names}
    rows = topology.ids[topology.edges].tolist()
    if "weight" in frame:
        assert topology.weights is not None, context
        rows = [[*row, weight] for row, weight in zip(rows, topology.weights, strict=True)]
    assert sorted(map(tuple, rows)) == sorted(frame.itertuples(index=False, name=None)), context


@pytest.mark.parametrize("ids", ID_LISTS.values(), ids=ID_LISTS)
def test_pandas_tables(tmp_path: Path, seed: int, ids: list[Any]) -> None:
    frame, path = build_frame(seed, ids), tmp_path / "edges.csv"
    if seed % 6 >= 4:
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
        must_load = "index_label" not in index
        # A last field with " #" may have a comment.
        must_load &= ids is not ID_LISTS["punctuated"] or order == "source target weight"
        facts = {"has_index": index.get("index", True), "has_comments": False}
        table.to_csv(path, **dialect, **index)
        check_load(path, expected, must_load=must_load, facts=facts)
        table.rename(columns={"source": "j", "target": "i"}).to_csv(path, **dialect, **index)
        check_load(path, expected)
        check_load(path, expected, must_load=must_load, facts=facts, columns=("j", "i"))
        if order.startswith("source"):
            pairs = frame[["source", "target"]]
            table.to_csv(path, header=False, **dialect, **index)
            check_load(path, pairs)
            check_load(path, pairs, has_header=False)
            table.set_axis(range(table.shape[1]), axis=1).to_csv(path, **dialect, **index)
            check_load(path, pairs, has_header=True)
            check_load(path, pairs)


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
        check_load(path, frame[["source", "target"]])
        check_load(path, frame, must_load=True, weight=2)
        np.savetxt(path, frame[["weight", "source", "target"]], **options)
        check_load(path, frame, must_load=True, weight=0)
        for separator in (delimiter, " ", ", "):
            table = frame[["target", "source", "weight"]]
            np.savetxt(path, table, header=separator.join(["post", "pre", "weight"]), **options)
            # An uncommented header must have commas if and only if the rows do.
            must_load = bool(comments) or ("," in separator) == (delimiter == ",")
            check_load(path, frame, must_load=must_load)
            np.savetxt(path, table, header=separator.join("ijw"), **options)
            check_load(path, frame)
            check_load(path, frame, must_load=must_load, columns=("j", "i"), weight="w")
    np.save(path := tmp_path / "edges.npy", frame)
    check_load(path, frame, must_load=True, weight=2)


def test_comments_around_a_header(tmp_path: Path, seed: int) -> None:
    frame, path = build_frame(seed, ID_LISTS["keys"]), tmp_path / "edges.txt"
    generator = random.Random(seed)
    notes = ["exported by lab", "Run 7", "converted from MATLAB", "seed: 3", "made in March 2020"]
    for _ in range(100):
        labels = generator.sample(list(frame.columns), 3)
        columns = (labels.index("source"), labels.index("target"))
        facts = {"columns": columns, "weight": labels.index("weight")}
        comments = [" ".join(labels), *generator.sample(notes, generator.randrange(4))]
        generator.shuffle(comments)
        np.savetxt(path, frame[labels], fmt="%g", header="\n".join(comments))
        check_load(path, frame, must_load=labels[1] != "weight", facts=facts)
        check_load(path, frame, must_load=True, columns=columns)
        check_load(path, frame, must_load=True, columns=("source", "target"))
        # An obsolete header may have any order, and be above or below the true one.
        obsolete_labels = generator.sample(["pre", "post", generator.choice(["weight", "age"])], 3)
        comments.insert(generator.randint(0, len(comments)), " ".join(obsolete_labels))
        np.savetxt(path, frame[labels], fmt="%g", header="\n".join(comments))
        check_load(path, frame, facts=facts)
        check_load(path, frame, facts=facts, columns=columns)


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
    check_load(path, frame)
    for has_header, has_index in itertools.product([False, True], repeat=2):
        pd.DataFrame(dense).to_csv(path, header=has_header, index=has_index)
        check_load(path, frame)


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
    options: dict[str, Any] = {"has_header": False}
    for delimiter in " ,\t":
        nx.write_edgelist(graph, path, delimiter=delimiter)
        check_load(path, frame, must_load=True)
        nx.write_edgelist(graph, path, delimiter=delimiter, data=False)
        check_load(path, pairs)
        check_load(path, pairs, must_load=True, **options)
        nx.write_weighted_edgelist(graph, path, delimiter=delimiter)
        check_load(path, pairs)
        check_load(path, frame, must_load=True, weight=2, **options)
        nx.write_adjlist(graph, path, delimiter=delimiter)
        facts = {"is_adjacency_list": True, "has_comments": True, **options}
        check_load(path, pairs, facts=facts)


def test_random_files(tmp_path: Path, seed: int) -> None:
    generator, path = random.Random(seed), tmp_path / "edges.txt"
    for _ in range(300):
        ids = generator.choice([*ID_LISTS.values(), *ODD_ID_LISTS])
        pairs = list(itertools.product(ids, repeat=2))
        pairs = generator.sample(pairs, generator.choice([1, 2, 3, 4, 9]))
        if generator.random() < 0.5:
            pairs.sort()
        values = generator.choice(WEIGHT_LISTS)
        frame = pd.DataFrame(pairs, columns=["source", "target"])
        if generator.random() < 0.5:
            frame["weight"] = generator.choices(values, k=len(frame))
        facts = write_random_file(generator, frame, path)
        # Numbers are text ids only on request, and weights have no default without their name.
        is_numeric_text = ids is ODD_ID_LISTS[-1]
        required = {"has_text_ids": is_numeric_text, "weight": "weight" in frame}
        # Between spaces, an unquoted comma in an id is like a delimiter, and a short row that
        # starts with a marker is like any comment.
        required["delimiter"] = ids in ODD_ID_LISTS[2:] and facts["delimiter"] == " "
        options = {name: facts[name] for name in facts if required.get(name)}
        check_load(path, frame, facts=facts, **options)


def write_random_file(generator: random.Random, frame: pd.DataFrame, path: Path) -> dict[str, Any]:
    """Writes `frame` with pandas or `csv`, and returns each option's true value."""
    header = generator.choice(["named", "named", "unknown", "numbered", None])
    table = frame.copy()
    if generator.random() < 0.3:
        table["note"] = generator.choices(["gap", "", "a, b", "contact #3"], k=len(table))
    labels = list(table.columns)
    if header in ("named", "unknown"):
        generator.shuffle(labels)
    names: list[Any] = list(range(len(labels))) if header == "numbered" else labels
    if header == "unknown":
        names = [{"source": "child", "target": "parent"}.get(label, label) for label in labels]
    table = table[labels].set_axis(names, axis=1)
    table.index = generator.choice([table.index, table.index % 2, table.index[::-1] * 3])
    delimiter = generator.choice(",;\t |")
    quoting: Any = generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC])
    uses_pandas = generator.random() < 0.7
    has_index = uses_pandas and generator.random() < 0.5
    decimal_mark = "," if uses_pandas and generator.random() < 0.2 else "."
    index_label: Any = generator.choice([None, None, False, "id"]) if has_index else None
    titles = generator.choice([[], [], ["Run 7"], ["Votes from V1 to V2", ""]]) if header else []
    # No option can tell a second header `0,1` from an edge `0,1` in the same file.
    may_split = len(table) > 1 and not (header == "numbered" and (frame["target"] == 1).any())
    parts = [table[:1], table[1:]] if may_split and generator.random() < 0.2 else [table]
    with path.open("w", encoding="utf-8", newline="") as file:
        file.writelines(f"{title}\n" for title in titles)
        for part in parts:
            if uses_pandas:
                part.to_csv(
                    file,
                    sep=delimiter,
                    header=bool(header),
                    index=has_index,
                    index_label=index_label,
                    decimal=decimal_mark,
                    quoting=quoting,
                )
            else:
                writer = csv.writer(file, delimiter=delimiter, quoting=quoting)
                writer.writerows([names] * bool(header) + list(part.itertuples(index=False)))
    indexes = {label: index + has_index for index, label in enumerate(labels)}
    return {
        "columns": (indexes["source"], indexes["target"]),
        "weight": indexes.get("weight"),
        "skipped_line_count": len(titles),
        "has_header": bool(header),
        "has_repeated_header": len(parts) > 1,
        "has_index": has_index,
        "has_comments": False,
        "has_text_ids": isinstance(frame["source"][0], str),
        "delimiter": delimiter,
        "decimal_mark": decimal_mark,
    }
