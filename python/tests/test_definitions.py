"""Applications, addresses, formats, topologies and parameters, without a cluster."""

import dataclasses
import enum
import pickle
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, NotRequired, TypedDict

import numpy as np
import pandas as pd
import pytest

import seqmail
from seqmail import Address, Array, Topology
from seqmail._parameters import parse_parameters
from seqmail.testing import LocalCluster


class Valid:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Any, sender: Any, message: Any) -> None:
        pass


async def handle_later(self: Any, context: Any, timer: Any) -> None:
    pass


def define_class(base: type = Valid, **members: Any) -> type:
    return type("Sample", (base,), members)


@pytest.mark.parametrize(
    ("actor_class", "options", "text"),
    [
        (define_class(), {"group": 0}, "group must be an integer from 1 to 65535, not 0"),
        (define_class(), {"message": np.float32}, "message must be a seqmail.Array"),
        (define_class(), {"placement": "ring"}, "not 'ring'"),
        (define_class(), {"vote": bytes}, "declares votes, and has no handle_step"),
        (define_class(dict), {}, "Sample has its own __new__"),
        (define_class(__init__=lambda self: None), {}, r"__init__ must take \(self, key\)"),
        (define_class(object, __init__=Valid.__init__), {}, "has none of the methods"),
        (define_class(handle=lambda self, message: None), {}, "context, sender, message"),
        (define_class(handle_timer=handle_later), {}, "no async and no yield"),
    ],
)
def test_bad_actor_type_is_refused(actor_class: type, options: Any, text: str) -> None:
    with pytest.raises((TypeError, ValueError), match=text):
        seqmail.App("test").actor(**{"group": 1, **options})(actor_class)


def test_groups_are_unique_and_known() -> None:
    app, step_class = seqmail.App("test"), define_class(handle_step=lambda *arguments: None)
    app.actor(1, voter_groups=[1, 7])(step_class)
    with pytest.raises(ValueError, match="Sample and Sample both have group 1"):
        app.actor(1)(define_class())
    with pytest.raises(ValueError, match=r"voter_groups of Sample has unregistered \[7\]"):
        LocalCluster(app)
    app.actor(7)(define_class())
    with pytest.raises(seqmail.SeqmailError, match="assign it to a global variable"):
        LocalCluster(app)
    with pytest.raises(seqmail.SeqmailError, match="already in use"):
        app.actor(8)(define_class())


def test_address_needs_the_registered_class_and_a_valid_key() -> None:
    registered = seqmail.App("test").actor(9)(define_class())
    address = Address(registered, np.uint64(2**64 - 1))
    assert pickle.loads(pickle.dumps(address)) == Address(9, 2**64 - 1)
    assert address.has_type(registered)
    assert Address.for_client("name").is_client
    with pytest.raises(TypeError, match="registered with App"):
        Address(define_class(registered), 1)
    key: Any
    for key in (-1, 2**64, 1.0, "1"):
        with pytest.raises(ValueError, match="a key must be an integer"):
            Address(registered, key)


@pytest.mark.parametrize(
    ("dtype", "shape"), [(object, ()), (str, ()), ("2f4", ()), ("f4", 0), ("f4", (2, None))]
)
def test_array_format_needs_a_fixed_row_size(dtype: Any, shape: Any) -> None:
    with pytest.raises(ValueError, match="must have"):
        Array(dtype, shape)


def test_array_format_converts_without_loss() -> None:
    assert Array(np.uint8).convert_value(255).tobytes() == b"\xff"
    assert Array(np.float32, None).convert_value([]).shape == (0,)
    assert Array([("id", "u1"), ("score", "f4")]).convert_value((1, 0.5)).tolist() == (1, 0.5)
    for array_format, value in [(Array(np.uint64), -1), (Array("U2"), "abc"), (Array("?"), 2)]:
        with pytest.raises((TypeError, ValueError)):
            array_format.convert_value(value)


def test_topology_is_the_same_from_every_source(tmp_path: Path) -> None:
    edges = [[0, 2], [2, 1], [5, 2]]
    (path := tmp_path / "edges.tsv").write_bytes(b"from\tto\r\n5\t2\r\n0\t2\r\n\r\n2\t1\r\n")
    sources: list[Any] = [edges, np.array(edges, float), np.asfortranarray(edges), iter(edges)]
    for topology in [*map(Topology, sources), Topology(pd.DataFrame(edges)), Topology.load(path)]:
        assert topology.edges.tolist() == edges
    assert topology.keys.tolist() == [0, 1, 2, 5]
    assert topology.get_in_neighbors(2).tolist() == [0, 5]
    assert topology.to_symmetric().get_out_neighbors(2).tolist() == [0, 1, 5]


def test_bad_topology_names_the_cause(tmp_path: Path) -> None:
    (path := tmp_path / "edges.csv").write_text("0,2\n1,x\n")
    with pytest.raises(ValueError, match=r"edges\.csv: line 2"):
        Topology.load(path)
    with pytest.raises(FileNotFoundError, match="missing"):
        Topology.load(tmp_path / "missing")
    with pytest.raises(ValueError, match=r"edge 1 is \[1.0, 2.5\]"):
        Topology(np.array([[0, 1], [1, 2.5]]))
    with pytest.raises(ValueError, match=r"not \(2, 3\)"):
        Topology(np.zeros((2, 3)))


@dataclasses.dataclass
class Noise:
    scale: float = 1.0


@dataclasses.dataclass
class Parameters:
    path: Path
    count: int = 1
    noise: Noise = dataclasses.field(default_factory=Noise)


def test_parameters_are_checked_against_their_dataclass() -> None:
    text = "[application]\npath = 'a'\n"
    parameters = parse_parameters(text + "noise.scale = 2", Parameters)
    assert parameters == Parameters(Path("a"), 1, Noise(2.0))
    for config_text, error_text in [
        ("", "missing key `path`"),
        (text + "noise.scael = 2", r"unknown key `scael` in \[application.noise\]"),
        (text + "count = true", "application.count must be of type int, not True"),
    ]:
        with pytest.raises(ValueError, match=error_text):
            parse_parameters(config_text, Parameters)


class Rule(enum.Enum):
    OJA = "oja"


class Bounds(TypedDict):
    low: float
    high: "NotRequired[float]"


@pytest.mark.parametrize(
    ("annotation", "text", "expected", "invalid_text"),
    [
        (bool | None, "false", False, "'false'"),
        (float | int, "1", 1, "true"),
        (Path | None, "'a'", Path("a"), "1"),
        (Path | Literal["none"], "'none'", "none", "1"),
        (Path | Literal["none"], "'a'", Path("a"), "1"),
        (Path | Rule, "'oja'", Rule.OJA, "1"),
        (float | Literal[0], "0", 0, "'a'"),
        (list[float] | set[float], "[0.5, 0.5, 1]", [0.5, 0.5, 1.0], "['a']"),
        (list[float] | list[int], "[1, 2.5]", [1.0, 2.5], "['a']"),
        (dict[str, Path | Rule], "{a = 'oja'}", {"a": Rule.OJA}, "1"),
        (Noise | dict[str, int], "{scale = 2}", Noise(2.0), "1"),
        (dict[str, float] | Noise, "{scale = 2}", {"scale": 2.0}, "1"),
        (Noise | None, "{scale = 2}", Noise(2.0), "{scael = 2}"),
        (Rule, "'oja'", Rule.OJA, "'hebb'"),
        (Literal["a", 1], "1", 1, "true"),
        (list[Noise], "[{scale = 2}]", [Noise(2.0)], "[{scale = 'a'}]"),
        (tuple[int, float], "[1, 2]", (1, 2.0), "[1]"),
        (tuple[Path, ...], "['a', 'b']", (Path("a"), Path("b")), "'ab'"),
        (Sequence[float], "[1]", [1.0], "'ab'"),
        (dict[str, float], "{a = 1}", {"a": 1.0}, "{a = 'b'}"),
        (Bounds, "{low = 1}", {"low": 1.0}, "{}"),
        (list[Any], "[1, 'a']", [1, "a"], "1"),
    ],
)
def test_composite_parameters_are_converted_or_refused(
    annotation: Any, text: str, expected: object, invalid_text: str
) -> None:
    parameter_type = dataclasses.make_dataclass("Parameters", [("field", annotation)])
    parameters = parse_parameters(f"application.field = {text}", parameter_type)
    assert repr(parameters.field) == repr(expected)
    with pytest.raises(ValueError, match=r"application\.field"):
        parse_parameters(f"application.field = {invalid_text}", parameter_type)


def test_path_parameters_are_expanded(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", "/home/a")
    monkeypatch.setenv("GRAPH", "ring")
    text = "[application]\npath = '~/$GRAPH.csv'\n"
    assert parse_parameters(text, Parameters).path == Path("/home/a/ring.csv")
    monkeypatch.delenv("GRAPH")
    with pytest.raises(ValueError, match="variable GRAPH: it is undefined"):
        parse_parameters(text, Parameters)
