"""Different values are exported as different cells, whatever their types."""

import collections
import dataclasses
import datetime
import enum
import functools
import json
import random
import re
import types
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import seqmail
from seqmail import Address, Context
from seqmail.testing import LocalCluster

app = seqmail.App("export-values")

LARGE_ID = 720575940621039145
CHAIN_LENGTH = 80


class Layer:
    def __init__(self, weights: Any) -> None:
        self.weights = weights

    def __reduce__(self) -> Any:
        return Layer, (self.weights,)


class Evidence(dict[str, int]):
    pass


class Trace(list[int]):
    pass


class Quantity(float):
    pass


class Signal(np.ndarray[Any, Any]):
    pass


class Column(enum.Enum):
    LEFT = 1


class Hemisphere(enum.Enum):
    LEFT = 1


class Features(enum.IntFlag):
    EDGE = 1


@dataclasses.dataclass(eq=False)
class Node:
    label: Any
    successors: list["Node"]


@dataclasses.dataclass
class NamedZone(datetime.tzinfo):
    """Like `zoneinfo.ZoneInfo`, which needs the system's database."""

    key: str

    def utcoffset(self, _: datetime.datetime | None) -> datetime.timedelta:
        return datetime.timedelta(0)

    def dst(self, _: datetime.datetime | None) -> None:
        return None

    def tzname(self, _: datetime.datetime | None) -> None:
        return None


def set_threshold(target: Any, threshold: int) -> Any:
    target.threshold = threshold
    return target


def build_chain(last_label: int) -> Node:
    node = Node(last_label, [])
    for _ in range(CHAIN_LENGTH - 1):
        node = Node("inner", [node])
    return node


def build_cycle(target_depth: int) -> Node:
    nodes = [Node("outer", []), Node("inner", [])]
    nodes[0].successors, nodes[1].successors = [nodes[1]], [nodes[target_depth]]
    return nodes[0]


def build_fields(key: int) -> dict[str, Any]:
    """Each field differs between the keys 0 and 1."""
    weights = np.zeros(2000)
    weights[1000] = 0.1 + key * 1e-12
    return {
        "namespace": types.SimpleNamespace(weights=weights),
        "reduced": Layer(weights.copy()),
        "generator": np.random.default_rng(key),
        "standard_generator": random.Random(key),
        "bound_method": random.Random(key).random,
        "exception": ValueError(weights.copy()),
        "partial": functools.partial(np.add, weights.copy()),
        "pattern": re.compile("a" * 300 + str(key)),
        "dict_subclass": set_threshold(Evidence(mug=1), key),
        "user_dict": set_threshold(collections.UserDict(mug=1), key),
        "list_subclass": set_threshold(Trace([1]), key),
        "float_subclass": set_threshold(Quantity("inf"), key),
        "array_subclass": set_threshold(np.zeros(2).view(Signal), key),
        "index_name": pd.Series([1]).rename_axis(f"axis-{key}"),
        "time_unit": [np.timedelta64(5, "ns"), np.timedelta64(5, "ps")][key],
        "times": np.array([10**18 + key, "NaT"], "datetime64[ns]"),
        "long_double": np.longdouble(1) + key * np.finfo(np.longdouble).eps,
        "records": np.array([(LARGE_ID + key, 0.5)], [("id", "i8"), ("weight", "f4")]),
        "masked": np.ma.MaskedArray([LARGE_ID + key, 0], [False, True]),
        "ids": [LARGE_ID + key, None],
        "missing_float": [0.5, [None, np.nan][key]],
        "counts": [[1, 2], [1, None]][key],
        "mixed_keys": {1: key, "1": 7},
        "key_type": [{1: "a"}, {"1": "a"}][key],
        "bytes_key": [{b"a": 1, "b": 2}, {61: 1, "b": 2}][key],
        "element_key_type": [[{1: "a"}], [{"1": "a"}]][key],
        "map_key_type": dict.fromkeys(map([int, str][key], range(300))),
        "period": pd.Period("2020-01-01", ["D", "3D"][key]),
        "fold": datetime.datetime(2020, 11, 1, 1, 30, fold=key),
        "zone": datetime.datetime(2020, 1, 1, tzinfo=NamedZone(f"Zone/{key}")),
        "level_names": pd.MultiIndex.from_tuples([(1, 2)], names=list(["ab", "ba"][key])),
        "named_index": pd.Index([1], name=f"axis-{key}"),
        "category_order": pd.Categorical(["a"], list(["ab", "ba"][key]), ordered=True),
        "column_categories": pd.DataFrame({"x": pd.Categorical(["a"], ordered=bool(key))}),
        "enum_keys": dict([(Column.LEFT, key), (Hemisphere.LEFT, 7)][:: 1 - 2 * key]),
        "object_keys": {Node(weights.copy(), []): 1},
        "object_class": [KeyError("a"), ValueError("a")][key],
        "element_class": [[KeyError("a")], [ValueError("a")]][key],
        "flag": Features(64 * key),
        "enum_type": [Column.LEFT, Hemisphere.LEFT][key],
        "bytes_or_text": [b"\x12\x34", "1234"][key],
        "integer_or_text": [2**64, str(2**64)][key],
        "nan_or_text": [np.nan, "NaN"][key],
        "reserved_key": [np.nan, {"$float": "NaN"}][key],
        "null_object": [None, {"x": None}][key],
        "null_field": [{}, {"x": None}][key],
        "empty_object": [None, {}][key],
        "empty_array": np.zeros((0, 2 + key)),
        "empty_arrays": [np.zeros((0, 2 + key)), np.zeros((1, 5))],
        "chain": build_chain(key),
        "cycle": build_cycle(key),
        "__filename": key,
    }


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.key = key

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass

    def render_state(self) -> dict[str, Any]:
        equal_fields = {"options": {}, "sides": [{"side": Column.LEFT, "a": "b"}]}
        return build_fields(self.key) | equal_fields | {"table": [{(0, 1): {2: {"a": 3}}}]}


@app.actor(2)
class Opaque(Module):
    def render_state(self) -> dict[str, Any]:
        return {"values": (value for value in range(3))}


@dataclasses.dataclass
class Export:
    table: Any
    plain_table: Any
    opaque_table: Any
    warnings: str
    inspection: str


@pytest.fixture(scope="module")
def export(tmp_path_factory: pytest.TempPathFactory) -> Export:
    directory = tmp_path_factory.mktemp("export")
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for address in Address(Module, 0), Address(Module, 1), Address(Opaque, 0):
            client.send(address, None)
        cluster.wait_until(
            lambda: all([*client.read_many(Module, [0, 1]), *client.read_many(Opaque, [0])])
        )
        warnings = cluster.run_command("export", str(directory)).stderr
        inspection = cluster.run_command("inspect", "Module/1", "--json").stdout
    path = directory / "states/Module.parquet"
    opaque_table = pd.read_parquet(directory / "states/Opaque.parquet")
    return Export(
        seqmail.read_table(path), pd.read_parquet(path), opaque_table, warnings, inspection
    )


def describe_cell(cell: Any) -> str:
    if isinstance(cell, np.ndarray):
        return f"{cell.shape} {[describe_cell(element) for element in cell]}"
    return repr(cell)


def test_different_values_have_different_cells(export: Export) -> None:
    for table in export.table, export.plain_table:
        differing_fields = {
            name.split(".")[0].rstrip("_")
            for name in table
            if describe_cell(table[name][0]) != describe_cell(table[name][1])
        }
        assert differing_fields == {"actor_key", *build_fields(0)}


def test_cells_hold_the_exact_values(export: Export) -> None:
    table = export.table
    weights = build_fields(1)["namespace"].weights
    assert table["namespace.weights"][1].tobytes() == weights.tobytes()
    assert table["reduced.weights"][1].tobytes() == weights.tobytes()
    assert table["records.id"][1].tolist() == [LARGE_ID + 1]
    assert table["counts"][0].dtype == np.int64
    assert [cell.shape for cell in table["empty_array"]] == [(0, 2), (0, 3)]
    assert [array.shape for array in table["empty_arrays"][1]] == [(0, 3), (1, 5)]
    assert table["chain.successors"][0].count('"label"') == CHAIN_LENGTH - 1
    assert json.loads(table["ids"][0]) == [LARGE_ID, None]
    assert json.loads(table["sides"][0]) == [{"side": "LEFT", "a": "b"}]
    expected_columns = {
        "dict_subclass.mug": [1, 1],
        "dict_subclass.$attributes.threshold": [0, 1],
        "mixed_keys.1": [7, 7],
        "mixed_keys.1 (int)": [0, 1],
        "enum_keys.LEFT (Hemisphere)": [7, 7],
        "flag": ["0", "64"],
        "time_unit": ["5 nanoseconds", "5 picoseconds"],
        "object_class.$class": ["KeyError", "ValueError"],
        "options": ["{}", "{}"],
        "table": ['[{"[0, 1]":{"2":{"a":3}}}]'] * 2,
    }
    assert {name: table[name].tolist() for name in expected_columns} == expected_columns


def test_inspect_shows_the_same_values(export: Export) -> None:
    state = json.loads(export.inspection)["state"]
    assert state["namespace"] == {"weights": export.table["namespace.weights"][1].tolist()}
    assert (state["flag"], state["mixed_keys"]) == ("64", {"1": 7, "1 (int)": 1})


def test_inaccessible_content_is_encoded_with_a_warning(export: Export) -> None:
    assert list(export.opaque_table) == ["actor_key", "encoded_hex"]
    assert "Opaque.parquet have only `encoded_hex`" in export.warnings
    assert "Module.parquet" not in export.warnings


def test_client_warns_of_inaccessible_content(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Opaque, 0)
        client.send(address, None)
        cluster.wait_until(lambda: client.read(address))
        with pytest.warns(RuntimeWarning, match=r"Opaque\.parquet have only `encoded_hex`"):
            client.export_results(tmp_path)


if __name__ == "__main__":
    app.main()
