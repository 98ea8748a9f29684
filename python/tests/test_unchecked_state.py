"""Known issues: state outside the actor that is neither saved nor reported."""

import os  # noqa: F401
import queue
import subprocess
import sys

import pytest
import scipy.sparse

import seqmail
from node_support import Evaluator
from seqmail.testing import LocalCluster, StateRecorder

app = seqmail.App("unchecked-state")
pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)

QUEUE, RATES = queue.Queue[int](), [0.5]
UNSORTED = scipy.sparse.csr_array(([1.0, 2.0], [1, 0], [0, 2]))


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.rates = RATES


@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("QUEUE.put(1)", "QUEUE.qsize()"),
        ("os.environ.update(RATE='2')", "os.getenv('RATE')"),
        ("UNSORTED.max()", "UNSORTED.data.tolist()"),
    ],
    ids=["object with a lock", "process-wide setting", "order of sparse entries"],
)
def test_change_of_process_state_survives_a_restart_or_is_reported(change: str, read: str) -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        client.start_request(address, change)
        cluster.wait_until(
            lambda: client.read(address) or client.get_failures(), allow_failures=True
        )
        if not client.get_failures():
            expected = client.request(address, read)
            cluster.restart_all()
            assert client.request(address, read) == expected


def test_global_list_stays_the_same_object() -> None:
    recorder = StateRecorder(app, Module(0))
    recorder.save()
    assert recorder.reload().rates is RATES


def test_seed_of_random_before_the_import_selects_the_streams() -> None:
    script = (
        "import random; random.seed({}); from seqmail import _streams; "
        "_streams.install_stream_proxies('random'); "
        "print(_streams.Streams(0, ())['random'].random())"
    )
    outputs = [
        subprocess.check_output([sys.executable, "-c", script.format(seed)]) for seed in (1, 2)
    ]
    assert outputs[0] != outputs[1]
