"""What `inspect` and `export` show of other libraries' objects."""

import json
import math
import threading
import types
import weakref
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import scipy.sparse

from seqmail._render import render_value


class Rotation:
    """Refers to its backend module, as SciPy's class does."""

    def __init__(self, backend: types.ModuleType) -> None:
        self.angle, self.backend = 0.5, backend


class LockedBuffer:
    def __init__(self) -> None:
        self.items, self.lock, self.parents = [1, 2], threading.Lock(), [weakref.ref(self)]

    def __getstate__(self) -> Any:
        return self.items, self.lock.locked()


def test_resource_that_getstate_omits_is_rendered_as_text() -> None:
    rendered = json.loads(render_value(LockedBuffer()))
    assert (rendered["items"], rendered["$state"]) == ([1, 2], [[1, 2], False])
    assert "lock" in rendered["lock"] and "weakref" in rendered["parents"]


ACTIVATIONS = {"identity": lambda value: value}


def test_field_with_a_global_lambda_keeps_its_items() -> None:
    buffer: Any = LockedBuffer()
    buffer.layer = {"gain": 0.5, "activation": ACTIVATIONS["identity"]}
    assert json.loads(render_value(buffer))["layer"]["gain"] == 0.5


def test_array_subclass_of_numpy_is_rendered_as_an_array(tmp_path: Path) -> None:
    expected = np.ones((2, 1))
    np.save(path := tmp_path / "array.npy", expected)
    for array in scipy.sparse.csr_matrix(np.eye(2)).sum(axis=1), np.load(path, mmap_mode="r"):
        assert render_value(array) == render_value(expected)


def test_module_is_rendered_without_its_globals() -> None:
    assert json.loads(render_value(Rotation(math))) == {"angle": 0.5, "backend": str(math)}


def test_data_frame_is_rendered_with_its_values() -> None:
    table = pd.DataFrame({"mass": [1.5, 2.5], "count": [3, 4]}, index=["a", "b"])
    expected = {"index": ["a", "b"], "columns": ["mass", "count"], "data": [[1.5, 3], [2.5, 4]]}
    assert json.loads(render_value(table)) == expected


def test_series_is_rendered_with_its_index() -> None:
    series = pd.Series([1.5, 2.5], index=["a", "b"], name="mass")
    expected = {"name": "mass", "index": ["a", "b"], "data": [1.5, 2.5]}
    assert json.loads(render_value(series)) == expected


class Cached:
    def __init__(self) -> None:
        self.total, self.cache = 3, [1, 2]

    def __getstate__(self) -> dict[str, int]:
        return {"total": self.total}


def test_attribute_that_is_not_saved_is_not_rendered() -> None:
    assert json.loads(render_value(Cached())) == {"total": 3}


class Vertex:
    def __init__(self, key: int) -> None:
        self.key = key
        self.neighbors: list[Vertex] = []
        self.weights = {self: 1.0}


def test_shared_object_is_repeated_while_that_is_small() -> None:
    assert json.loads(render_value([[0, 1]] * 3)) == [[0, 1]] * 3


@pytest.mark.parametrize("vertex_count", [20, 300])
def test_dense_graph_is_rendered_with_each_object_once(vertex_count: int) -> None:
    vertices = [Vertex(key) for key in range(vertex_count)]
    for vertex in vertices:
        vertex.neighbors = vertices.copy()
    rendered = json.loads(render_value({"a/b": vertices}))["a/b"]
    references = [{"$ref": f"#/a~1b/{key}"} for key in range(vertex_count)]
    assert [vertex["key"] for vertex in rendered] == list(range(vertex_count))
    assert all(vertex["neighbors"] == references for vertex in rendered)


class HashedVertex(Vertex):
    def __hash__(self) -> int:
        return self.key


def test_key_that_refers_to_its_dictionary_is_rendered() -> None:
    rendered = json.loads(render_value(HashedVertex(3)))
    assert rendered["weights"] == [{"key": {"$ref": "#"}, "value": 1.0}]


def test_every_level_of_a_deep_list_is_reachable() -> None:
    chain: Any = None
    for index in range(1000):
        chain = [index, chain]
    node = root = json.loads(render_value(chain))
    indices = []
    while node is not None:
        if isinstance(node, list):
            index, node = node
            indices.append(index)
        elif "$segments" in node:
            node = node["$segments"][0]
        else:
            tokens, node = node["$ref"].split("/")[1:], root
            for token in tokens:
                node = node[int(token) if isinstance(node, list) else token]
    assert indices == list(reversed(range(1000)))


@pytest.mark.parametrize("matrix_type", [scipy.sparse.csr_array, scipy.sparse.csr_matrix])
def test_sparse_matrix_differs_from_its_transpose(matrix_type: Any) -> None:
    matrix = matrix_type([[0, 1], [0, 0]])
    rendered, transposed = (json.loads(render_value(value)) for value in (matrix, matrix.T))
    assert (rendered["format"], transposed["format"]) == ("csr", "csc")
    restored = matrix_type((rendered["data"], rendered["indices"], rendered["indptr"]))
    assert restored.toarray().tolist() == [[0, 1], [0, 0]]


@pytest.mark.parametrize("matrix_type", [scipy.sparse.dok_array, scipy.sparse.dok_matrix])
def test_dok_matrix_has_its_format(matrix_type: Any) -> None:
    rendered = json.loads(render_value(matrix_type([[0, 1], [0, 0]])))
    attributes = rendered.pop("$attributes")
    assert (rendered, attributes["format"], attributes["_shape"]) == ({"[0, 1]": 1}, "dok", [2, 2])
