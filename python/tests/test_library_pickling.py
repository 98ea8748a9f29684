"""States and messages with a library's object whose own pickling copies or changes a value."""

from typing import Any

import numpy as np
import pytest
import scipy.spatial
import scipy.stats

import seqmail
from seqmail.testing import LocalCluster, StateRecorder

app = seqmail.App("library-pickling")
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError)


@app.actor(1, verify_every_save=True)
class Holder:
    def __init__(self, key: int) -> None:
        self.values: Any = None

    def handle_request(self, context: seqmail.Context, reply_to: Any, distribution: Any) -> None:
        context.reply(reply_to, float(distribution.cdf(5.0)))


class LabeledPolynomial(np.polynomial.Polynomial):
    def __init__(self, coefficients: Any) -> None:
        super().__init__(coefficients, domain=[0, 2], symbol="t")
        self.label = "fit"


def reload_values(*values: Any) -> Any:
    recorder = StateRecorder(app, Holder(0))
    recorder.actor.values = values
    for _ in range(2):
        recorder.save()
        recorder.reload()
    return recorder.actor.values


@pytest.mark.parametrize("polynomial_type", [np.polynomial.Chebyshev, LabeledPolynomial])
def test_polynomial_keeps_sharing_its_coefficients(polynomial_type: Any) -> None:
    original = polynomial_type(np.zeros(3))
    loaded, coefficients, view = reload_values(original, original.coef, original.coef[1:])
    assert loaded == original
    assert vars(loaded).keys() == vars(original).keys()
    coefficients += 1
    view += 1
    assert loaded.coef.tolist() == [1, 2, 2]


def test_tree_beside_its_points_is_saved() -> None:
    points = np.eye(3)
    tree, points = reload_values(scipy.spatial.KDTree(points), points)
    assert tree.query(points)[1].tolist() == [0, 1, 2]


@KNOWN_ISSUE
def test_tree_keeps_sharing_its_points() -> None:
    points = np.eye(3)
    tree, points = reload_values(scipy.spatial.KDTree(points), points)
    assert np.shares_memory(tree.data, points)


@KNOWN_ISSUE
def test_iterator_keeps_reading_its_dictionary() -> None:
    rates = {"a": 1}
    iterator, rates = reload_values(iter(rates.values()), rates)
    rates["a"] = 2
    assert next(iterator) == 2


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="SciPy 1.17 loads a StandardNormal")
def test_message_keeps_the_parameters_of_a_distribution() -> None:
    with LocalCluster(app) as cluster:
        distribution = scipy.stats.Normal(mu=5.0, sigma=2.0)
        assert cluster.connect().request(seqmail.Address(Holder, 0), distribution) == 0.5
