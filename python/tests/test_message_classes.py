"""A message that would arrive as an instance of another class is refused by its sender."""

import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import scipy.stats

from message_class_application import Interval, Normal, Point, Relay, StandardNormal, app
from seqmail import Address, Client
from seqmail._input import dump_input
from seqmail.testing import LocalCluster

RELAY = Address(Relay, 0)


@pytest.fixture(scope="module")
def client() -> Iterator[Client]:
    with LocalCluster(app, 2) as cluster:
        yield cluster.connect()


@pytest.mark.parametrize(
    ("message", "text"),
    [
        (Normal(5), "would arrive as a StandardNormal"),
        ({"priors": [(1, Normal(5))]}, "would arrive as a StandardNormal"),
        ([*range(1000), Normal(5)], "would arrive as a StandardNormal"),
        (np.array([Normal(5)]), "would arrive as a StandardNormal"),
        (Interval(1), "would not load"),
    ],
)
def test_message_that_would_change_is_refused(client: Client, message: Any, text: str) -> None:
    with pytest.raises(TypeError, match=text):
        client.send(RELAY, message)
    with pytest.raises(TypeError, match=text):
        client.request(RELAY, message)
    with pytest.raises(TypeError, match=text):
        dump_input(message)


def test_reply_of_a_handler_is_checked(client: Client) -> None:
    assert "would arrive as a StandardNormal" in client.request(RELAY, None)


def test_distribution_keeps_its_parameters_or_is_refused(client: Client) -> None:
    """SciPy 1.17 loads it as a `StandardNormal`."""
    distribution = scipy.stats.Normal(mu=5.0, sigma=2.0)
    if type(pickle.loads(pickle.dumps(distribution))) is type(distribution):
        assert client.request(RELAY, distribution).cdf(5.0) == 0.5
    else:
        with pytest.raises(TypeError, match="would arrive as a StandardNormal"):
            client.request(RELAY, distribution)


def test_other_messages_keep_their_pickles(client: Client) -> None:
    cycle: list[Any] = []
    cycle.append(cycle)
    for message in (
        Point(1),
        StandardNormal(),
        iter([1]),
        np.random.mtrand._rand,
        [bytes(99_999)],
        cycle,
    ):
        assert dump_input(message) == pickle.dumps(message, 5)
        # After a `Simulation`, the global generator is a proxy. A message has an independent copy.
        is_generator = message is np.random.mtrand._rand
        expected_type = np.random.RandomState if is_generator else type(message)
        assert type(client.request(RELAY, message)) is expected_type
