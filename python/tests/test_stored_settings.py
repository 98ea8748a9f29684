"""States of format 3 with settings that an actor can no longer have load, and name them."""

from typing import Any

import pytest

from seqmail import Address
from seqmail.testing import LocalCluster
from stored_setting_application import CHANGES, CHECKPOINT_PATH, Module, app

ADDRESSES = [Address(Module, key) for key in range(len(CHANGES))]
READS = [
    "os.getenv('RATE')",
    "MATRIX.data.tolist()",
    "self.values[1](), self.values[2].overflow_mode",
]


def test_setting_that_differs_from_the_script_suspends_its_actor_until_the_script_has_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with LocalCluster(app, 2, checkpoint=CHECKPOINT_PATH) as cluster:
        client = cluster.connect()
        actors: list[Any] = client.read_many(Module, range(len(CHANGES)))
        assert [actor.values[0] for actor in actors] == list(range(len(CHANGES)))
        assert client.request(ADDRESSES[4], "np.geterr()['over']") == "ignore"
        # It saves the reference to the unavailable function again.
        assert (
            client.request(ADDRESSES[2], "self.values.append(self.values[2].overflow_mode)") is None
        )
        requests = list(map(client.start_request, ADDRESSES, READS))
        cluster.wait_until(lambda: len(client.get_failures()) == 3, allow_failures=True)
        errors = client.get_failures()
        assert "the environment variable RATE = '2'" in errors[ADDRESSES[0]]
        assert "MATRIX.sum_duplicates()" in errors[ADDRESSES[1]]
        assert "the numpy errors setting over = 'raise'" in errors[ADDRESSES[2]]

        monkeypatch.setenv("RATE", "2")
        cluster.restart_all()
        for address in errors:
            client.resume(address)
        assert [request.wait() for request in requests] == ["2", [2, 1], ("raise", "raise")]
        assert client.request(ADDRESSES[2], "self.values[3]") == "raise"


def test_stored_instance_of_a_cached_result_keeps_its_marker() -> None:
    with LocalCluster(app, 2, checkpoint=CHECKPOINT_PATH) as cluster:
        client = cluster.connect()
        client.start_request(ADDRESSES[3], "self.values[1].weight")
        errors = cluster.wait_until(client.get_failures, allow_failures=True)
        assert "Encoder.weight draws random numbers" in errors[ADDRESSES[3]]
