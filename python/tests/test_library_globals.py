"""A library may update its global object when a handler only uses it."""

import contextlib
import dataclasses
import decimal
import functools
import uuid
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import pytest
from scipy import interpolate, optimize, signal, sparse, spatial, stats
from sklearn.feature_extraction.text import TfidfVectorizer

import seqmail
from node_support import Evaluator, Node, iterate_unused_nodes
from seqmail._library_objects import LibraryObject
from seqmail.testing import LocalCluster

app = seqmail.App("library-globals")


@dataclasses.dataclass(frozen=True)
class Holder:
    value: Any


class ModeContext:
    """It keeps the previous mode as `torch.no_grad` does."""

    def __init__(self, increment: int) -> None:
        self.previous, self.count, self.increment = False, 0, increment

    def __enter__(self) -> None:
        self.previous = True
        self.count += self.increment


# It stands for `numba.vectorize`, which lists the signatures that it has compiled.
COMPILED_FUNCTION = type("DUFunc", (), {"__module__": "numba.np.ufunc.dufunc"})()
COMPILED_FUNCTION.signatures, COMPILED_FUNCTION.uuid = [], uuid.uuid4().hex


def create_series() -> Any:
    return pd.Series([1.0, 2, 3], pd.date_range("2020-01-01", periods=3))


POINTS = np.random.default_rng(0).random((40, 2))
# By the expression that reads each
HOLDERS = {
    "(0.5, 0.5)": Holder(interpolate.LinearNDInterpolator(POINTS, POINTS[:, 0])),
    "(0.4, 0.5)": Holder(interpolate.CloughTocher2DInterpolator(POINTS, POINTS[:, 0])),
    ".derivative(0.5)": Holder(interpolate.BarycentricInterpolator([0, 1], [1, 3])),
    ".find_simplex(POINTS)": Holder(spatial.Delaunay(POINTS)),
    ".ridge_dict": Holder(spatial.Voronoi(POINTS)),
    ".stft(POINTS[:, 0])": Holder(signal.ShortTimeFFT(np.hanning(8), 2, 100.0)),
    ".rmatvec(np.ones(40))": Holder(sparse.linalg.aslinearoperator(POINTS)),
    ".variance()": Holder(stats.Normal(mu=1, sigma=2)),
    ".moment(2)": Holder(stats.Uniform(a=1, b=2)),
    "['b'].mean()": Holder(pd.DataFrame({"a": [0, 1, 1], "b": [1.0, 2, 3]}).groupby("a")),
    ".sum()": Holder(create_series().rolling(2)),
    ".mean()": Holder(create_series().ewm(2)),
    ".max()": Holder(create_series().resample("2D")),
    "(POINTS[0])": Holder(np.vectorize(abs, otypes=[float])),
    "[0]['absent']": Holder((defaultdict(list), np.poly1d([1, 2]))),
    "[0].divide(1, 3)": Holder((decimal.Context(), np.poly1d([1, 2]))),
    "(x0=[0.5, 0.5])": Holder(
        functools.partial(optimize.minimize, optimize.rosen, bounds=optimize.Bounds(0, 1))
    ),
    ".transform(['red'])": Holder(TfidfVectorizer(stop_words=["the"]).fit(["the red mug"])),
    ".signatures": Holder(COMPILED_FUNCTION),
    ".shift(1)": Holder(pd.date_range("2020-01-01", periods=9, freq="B")),
}
UNSORTED = sparse.csr_array(([20.0, 10.0], [2, 1], [0, 2]))
CURVE, TABLE = np.poly1d([1, 2]), pd.DataFrame(POINTS)
BOUNDS, HESSIAN = optimize.Bounds(0, 1), optimize.SR1()
CONSTRAINT = optimize.NonlinearConstraint(np.linalg.norm, 0, 1)


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.values: list[Any] = []


@pytest.fixture(scope="module")
def unused_nodes() -> Iterator[Iterator[Node]]:
    with contextlib.closing(iterate_unused_nodes(app)) as nodes:
        yield nodes


def test_sorted_sparse_matrix_and_its_views_keep_their_order(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    client = node.cluster.connect("sparse")
    address = seqmail.Address(Module, node.find_key(Module))
    client.request(address, "UNSORTED.max(), self.values.append(UNSORTED.indices[:])")
    indices = client.request(address, "self.values[0].tolist(), UNSORTED.indices.tolist()")
    assert indices == ([1, 2], [1, 2])


@pytest.mark.parametrize("is_read_first", [False, True])
def test_global_instance_keeps_its_identity_when_caches_fill(is_read_first: bool) -> None:
    reads = [f"HOLDERS[{suffix!r}].value{suffix} is None" for suffix in HOLDERS]
    expressions = ["self.values.extend(HOLDERS.values())", *reads]
    list_copies = (
        "[key for key, value in zip(HOLDERS, self.values, strict=True) "
        "if value is not HOLDERS[key]]"
    )
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        for expression in reversed(expressions) if is_read_first else expressions:
            client.request(address, expression)
        cluster.restart_all()
        assert client.request(address, list_copies) == []


@pytest.mark.parametrize("name", ["BOUNDS", "CONSTRAINT"])
def test_only_a_handler_changes_an_optimizer_argument(
    unused_nodes: Iterator[Node], name: str
) -> None:
    node = next(unused_nodes)
    for options in "", "method='trust-constr', hess=HESSIAN, options={'maxiter': 3}":
        arguments = f"optimize.rosen, [0.5, 0.5], bounds=BOUNDS, constraints=CONSTRAINT, {options}"
        assert node.evaluate_expression(Module, f"optimize.minimize({arguments}).fun") > 0
    error = node.wait_for_error(Module, f"setattr({name}, 'ub', np.array([2]))")
    assert f"{name} was changed" in error


@pytest.mark.parametrize("change", ["CURVE.coef.fill(3)", "TABLE.attrs.update(rate=2)"])
def test_change_behind_a_property_is_named(unused_nodes: Iterator[Node], change: str) -> None:
    name = change.partition(".")[0]
    assert f"the global {__name__}.{name}" in next(unused_nodes).wait_for_error(Module, change)


def test_numba_may_compile_in_a_handler(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    node.evaluate_expression(Module, "COMPILED_FUNCTION.signatures.append('float64')")
    assert node.evaluate_expression(Module, "COMPILED_FUNCTION.signatures") == ["float64"]


@pytest.mark.parametrize("increment", [0, 1])
def test_context_manager_changes_only_if_it_accumulates(increment: int) -> None:
    context = ModeContext(increment)
    watch = LibraryObject(context, lambda _: False)
    assert watch.start_comparing()
    digest = watch.read_digest()
    context.__enter__()
    assert (watch.read_digest() != digest) == bool(increment)
