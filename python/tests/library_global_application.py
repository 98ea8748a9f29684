"""The application of `test_library_globals.py`."""

import dataclasses
import decimal
import functools
import uuid
from typing import Any

import numpy as np
import pandas as pd
from scipy import interpolate, optimize, signal, sparse, spatial, stats
from sklearn.feature_extraction.text import TfidfVectorizer

import seqmail
from node_support import Evaluator

app = seqmail.App("library-globals")


@dataclasses.dataclass(frozen=True)
class Holder:
    value: Any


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
    "[0].divide(1, 3)": Holder((decimal.Context(), np.poly1d([1, 2]))),
    "(x0=[0.5, 0.5])": Holder(
        functools.partial(optimize.minimize, optimize.rosen, bounds=optimize.Bounds(0, 1))
    ),
    ".transform(['red'])": Holder(TfidfVectorizer(stop_words=["the"]).fit(["the red mug"])),
    ".signatures": Holder(COMPILED_FUNCTION),
    ".shift(1)": Holder(pd.date_range("2020-01-01", periods=9, freq="B")),
}
CURVE, TABLE = np.poly1d([1, 2]), pd.DataFrame(POINTS)
BOUNDS, HESSIAN = optimize.Bounds(0, 1), optimize.SR1()
CONSTRAINT = optimize.NonlinearConstraint(np.linalg.norm, 0, 1)


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.values: list[Any] = []
