"""A table's column names give the direction of its edges, as a file's header does."""

from pathlib import Path
from typing import Any

import pandas as pd
import pytest

from seqmail import Topology

EDGES = [[0, 2], [2, 1], [5, 2]]
REFUSED_PROSE = pytest.mark.xfail(strict=True, raises=ValueError, reason="it may describe columns")


def build_reversed_frame(source: str, target: str) -> pd.DataFrame:
    return pd.DataFrame(EDGES, columns=[source, target])[[target, source]]


@pytest.mark.parametrize(
    ("source", "target"),
    [("source", "target"), ("pre_root_id", "post_root_id"), ("sending_lm", "receiving_lm")],
)
def test_target_may_come_first(tmp_path: Path, source: str, target: str) -> None:
    frame = build_reversed_frame(source, target)
    frame.to_csv(path := tmp_path / "edges.csv", index=False)
    arrow_table = pytest.importorskip("pyarrow").table(frame)
    rows = [row for _, row in frame.iterrows()]
    tables: list[Any] = [frame, arrow_table, frame.itertuples(index=False), rows]
    for topology in [*map(Topology, tables), Topology.load(path)]:
        assert topology.edges.tolist() == EDGES


def test_uncertain_direction_needs_columns() -> None:
    frame = build_reversed_frame("speaker", "listener")
    with pytest.raises(ValueError, match=r"\['listener', 'speaker'\]; pass .* columns="):
        Topology(frame)
    assert Topology(frame, columns=(1, 0)).edges.tolist() == EDGES
    with pytest.raises(ValueError, match=r"columns must be two of the 2 columns, not \(1, 1\)"):
        Topology(frame, columns=(1, 1))


@pytest.mark.parametrize(
    "header", ["(pre, post, weight)", "['source', 'target', 'weight']", "<from> <to> <weight>"]
)
def test_punctuated_commented_header_has_weights(tmp_path: Path, header: str) -> None:
    path = tmp_path / "edges.txt"
    path.write_text(f"# {header}\n5 7 0.5\n5 8 0.25\n")
    assert list(Topology.load(path).get_in_weights(7)) == [0.5]


@pytest.mark.parametrize(
    "text",
    [
        "# source: column 2\n# target: column 1\n11 12\n",
        "# first column is the target\n11 12\n",
        "# from: second, to: first\n5 7\n",
        "# edges point to the first id\n5 7\n",
        "# edges go from right to left\n5 7\n",
        "# left hemisphere, edges go from right to left\n5 7\n",
        "# cortical columns, the first column gets the votes\n5 7\n",
        "# Area: neocortical. Columns: j i w\n5 7 0.5\n",
        "# edges point from right to left (cortex only)\n5 7\n",
        "# target neuron: 1\n5 7\n",
        "# target/source\n5 7\n",
        "# source_index: -1\n5 7\n",
        "# dst/src/weight.tsv\n5 7 0.5\n",
        "# u v weight\n1 2 0.5\n# V U weight\n5 7 0.5\n",
        "# u v weight\n1 2 0.5\n# v u\n5 7 0.5\n",
        "# u v weight\n1 2 0.5\n# V -> U\n5 7 0.5\n",
        "# u v\n1 2\n# v u weight\n5 7\n",
        "# u v weight\n1 2 0.5\n# (v, u)\n5 7 0.5\n",
        "1 2 0.5\n# v u\n5 7 0.5\n",
        "source,target\n# target column 1\n5,7\n",
        "# u v weight\n1 2 0.5\n# v u weight\n5 7 0.5\n",
        "# u v weight\n1 2 0.5\n# u v delay\n5 7 3.5\n",
        "# source target weight delay\n5 7 0.5 2\n# source target delay weight\n11 12 3 0.25\n",
    ],
)
def test_comments_that_move_a_column_are_refused(tmp_path: Path, text: str) -> None:
    path = tmp_path / "edges.txt"
    path.write_text(text)
    with pytest.raises(ValueError, match=r"edges\.txt"):
        Topology.load(path)


@pytest.mark.parametrize("columns", [(0, 1), ("source", "target")])
def test_later_header_that_moves_the_weight_is_refused_with_columns(
    tmp_path: Path, columns: Any
) -> None:
    path = tmp_path / "edges.txt"
    path.write_text(
        "source target weight delay\n5 7 0.5 2\n# source target delay weight\n1 2 3 4\n"
    )
    with pytest.raises(ValueError, match=r"line 3: .* moves a column"):
        Topology.load(path, columns=columns)
    assert list(Topology.load(path, columns=(0, 1), weight=2).get_in_weights(2)) == [3]


@pytest.mark.parametrize(
    "comment",
    [
        "source,target\n# cortical column 1",
        pytest.param("# from left to right hemisphere", marks=REFUSED_PROSE),
        pytest.param("# 100 cortical columns, seed 3", marks=REFUSED_PROSE),
        "#src/make_graph.py --out x",
        "# target degree: 25",
        "u,v\n# u v",
        "u,v\n# 1,0",
    ],
)
def test_comment_that_describes_no_column_is_ignored(tmp_path: Path, comment: str) -> None:
    path = tmp_path / "edges.txt"
    path.write_text(f"{comment}\n5,7\n")
    assert Topology.load(path).edges.tolist() == [[5, 7]]
