"""State of the process that no snapshot of the globals covers is saved or reported."""

import atexit
import contextlib
import functools
import hashlib
import os
import queue
import random
import sqlite3
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from datetime import timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd  # noqa: F401
import pytest
import scipy.sparse

import seqmail
from node_support import Evaluator, Node
from seqmail._global_containers import restore_container
from seqmail._twister import has_short_key
from seqmail.testing import LocalCluster, StateRecorder

app = seqmail.App("unchecked-state")
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError)

QUEUE, RATES = queue.Queue[Any](), [0.5]
QUEUE.put("first")
QUEUE.put("second")
EVENT, DIGEST = threading.Event(), hashlib.sha256()
DATABASE = sqlite3.connect(":memory:", check_same_thread=False)
DATABASE.execute("create table items as select 1")
CURSOR = sqlite3.connect(":memory:", check_same_thread=False).cursor()
CURSOR.execute("create table items as select 1")
SHARED_URI = "file:items?mode=memory&cache=shared"
SHARED_DATABASE = sqlite3.connect(SHARED_URI, uri=True, check_same_thread=False)
SHARED_DATABASE.execute("create table if not exists items as select 1")
for connection in DATABASE, CURSOR.connection, SHARED_DATABASE:
    atexit.register(connection.close)
CONFIG: dict[str, Any] = {
    "layers": [3, 4],
    "scales": [np.sqrt(2)],
    "offset": (0, 1),
    "input": [Path("/data"), np.dtype("f4"), slice(1, None), timedelta(1), Decimal("0.1")],
    "labels": {"mug", "cup"},
    "rates": RATES,
}
CYCLE: list[Any] = []
CYCLE.append(CYCLE)
UNSORTED = scipy.sparse.csr_array(([1.0, 2.0], [1, 0], [0, 2]))
_IS_CONFIGURED: list[bool] = []
seqmail.declare_cache("_IS_CONFIGURED")


class Parameters:
    @functools.cached_property
    def activation(self) -> Any:
        gain = float(os.environ["GAIN"])
        return lambda value: gain * value

    @functools.cached_property
    def get_settings(self) -> Any:
        settings = os.getenv("GAIN"), np.geterr()["over"]
        return lambda: settings


PARAMETERS = Parameters()


def configure_process() -> None:
    if not _IS_CONFIGURED:
        os.environ["ONCE"] = "1"
        _IS_CONFIGURED.append(True)


def query_shared_database(statement: str) -> list[Any]:
    with contextlib.closing(sqlite3.connect(SHARED_URI, uri=True)) as database, database:
        return database.execute(statement).fetchall()


def wait_for_deletion(path: str) -> None:
    Path(path).touch()
    while Path(path).exists():
        time.sleep(0.01)


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.rates = RATES
        self.values: list[Any] = [CYCLE, CONFIG, *CONFIG.values()]


@pytest.fixture
def node() -> Iterator[Node]:
    with LocalCluster(app, 2) as cluster:
        yield Node(cluster, 0)


@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("QUEUE.put(1)", "QUEUE.qsize()"),
        ("EVENT.set()", "EVENT.is_set()"),
        ("DIGEST.update(b'1')", "DIGEST.digest()"),
        (
            "DATABASE.execute('delete from items').close()",
            "DATABASE.execute('select count(*) from items').fetchall()",
        ),
        pytest.param(
            "DATABASE.execute('pragma user_version = 1').close()",
            "DATABASE.execute('pragma user_version').fetchall()",
            marks=KNOWN_ISSUE,
        ),
        (
            "CURSOR.execute('delete from items').rowcount",
            "CURSOR.execute('select count(*) from items').fetchall()",
        ),
        pytest.param(
            "query_shared_database('delete from items')",
            "query_shared_database('select count(*) from items')",
            marks=KNOWN_ISSUE,
        ),
    ],
    ids=["object with a lock", "event", "hash", "database rows", "connection", "cursor", "shared"],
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


def test_database_in_memory_may_be_read(node: Node) -> None:
    expression = "pd.read_sql('select * from items', DATABASE).iat[0, 0]"
    assert node.evaluate_expression(Module, expression) == 1
    expression = "CURSOR.execute('select * from items').fetchall()"
    assert node.evaluate_expression(Module, expression) == [(1,)]


@KNOWN_ISSUE
def test_change_of_a_database_with_an_attached_file_is_reported(node: Node, tmp_path: Path) -> None:
    (tmp_path / "store.py").write_text(
        "import sqlite3; DATABASE = sqlite3.connect(':memory:', check_same_thread=False)\n"
        "DATABASE.execute('attach ? as other', [__file__ + '.db'])\n"
        "DATABASE.execute('create table items as select 1')"
    )
    node.evaluate_expression(Module, f"sys.path.append({str(tmp_path)!r})")
    client, address = node.cluster.connect(), seqmail.Address(Module, node.find_key(Module, 1000))
    change = "__import__('store').DATABASE.execute('delete from items').rowcount"
    client.start_request(address, change)
    node.cluster.wait_until(
        lambda: client.read(address) or client.get_failures(), allow_failures=True
    )
    assert client.get_failures()


def test_database_in_a_file_may_change(node: Node, tmp_path: Path) -> None:
    (tmp_path / "store.py").write_text(
        "import sqlite3; DATABASE = sqlite3.connect(__file__ + '.db', check_same_thread=False)"
    )
    node.evaluate_expression(Module, f"sys.path.append({str(tmp_path)!r})")
    for statement in "create table items as select 1", "insert into items values (2)", "commit":
        expression = f"__import__('store').DATABASE.execute({statement!r}).fetchall()"
        assert node.evaluate_expression(Module, expression) == []


def test_setting_of_the_process_follows_its_actor(node: Node) -> None:
    change = "os.environ.update(RATE='2'), pd.set_option('display.precision', 3)"
    read = "os.getenv('RATE'), pd.options.display.precision"
    node.evaluate_expression(Module, change)
    address = seqmail.Address(Module, node.find_key(Module))
    assert node.evaluate_expression(Module, read, 1000) == (None, 6)
    assert node.evaluate_expression(Module, read) == ("2", 3)
    node.evaluate_expression(Module, "configure_process()")
    assert node.evaluate_expression(Module, "os.getenv('ONCE')", 1000) == "1"
    node.cluster.restart_all()
    assert node.cluster.connect().request(address, read) == ("2", 3)


def test_sparse_matrix_stays_sorted_for_the_actor_that_has_sorted_it(node: Node) -> None:
    client, address = node.cluster.connect(), seqmail.Address(Module, 0)
    client.request(address, "UNSORTED.max()")
    node.cluster.restart_all()
    assert client.request(address, "UNSORTED.data.tolist()") == [2, 1]


@KNOWN_ISSUE
def test_sparse_matrix_keeps_its_order_for_other_actors(node: Node) -> None:
    node.evaluate_expression(Module, "UNSORTED.max()")
    assert node.evaluate_expression(Module, "UNSORTED.data.tolist()", 1000) == [1, 2]


@KNOWN_ISSUE
def test_setting_of_a_waiting_turn_is_hidden_from_others(node: Node, tmp_path: Path) -> None:
    client, path = node.cluster.connect("waiting"), tmp_path / "marker"
    expression = f"os.environ.update(RATE='2'), wait_for_deletion({str(path)!r})"
    client.start_request(seqmail.Address(Module, node.find_key(Module)), expression)
    node.cluster.wait_until(path.exists)
    value = node.evaluate_expression(Module, "os.getenv('RATE')", 1000)
    path.unlink()
    assert value is None


def test_lazy_global_that_needs_a_setting_of_the_actor_loads(node: Node) -> None:
    cluster, address = node.cluster, seqmail.Address(Module, 0)
    client = cluster.connect()
    client.request(
        address, "os.environ.update(GAIN='4'), self.values.append(PARAMETERS.activation)"
    )
    cluster.restart_all()
    client.set_timeout(1)
    pending = client.start_request(address, "self.values[-1](1)")

    def has_ended() -> Any:
        with contextlib.suppress(seqmail.ClientError):
            return client.get_failures() or pending.wait()

    assert cluster.wait_until(has_ended, allow_failures=True) == 4


def test_load_applies_settings_only_to_its_lazy_global(node: Node) -> None:
    client, address = node.cluster.connect(), seqmail.Address(Module, 0)
    change = "os.environ.update(GAIN='4'), np.seterr(over='raise')"
    client.request(address, f"{change}, self.values.append(PARAMETERS.get_settings)")
    node.cluster.restart_all()
    assert client.request(address, "self.values[-1]()") == ("4", "raise")
    actor: Any = client.read(address)
    assert actor.values[-1]() == ("4", "raise")
    read = "os.getenv('GAIN'), np.geterr()['over']"
    node = Node(node.cluster, node.cluster.find_machine(address))
    assert node.evaluate_expression(Module, read, 1000) == eval(read) == (None, "warn")


@pytest.mark.parametrize(
    ("read", "expected"),
    [
        ("PARAMETERS.get_settings", (None, "warn")),
        ("np.errstate(over='ignore')(lambda: PARAMETERS.get_settings)()", (None, "ignore")),
        ("os.environ.update(GAIN='2') or PARAMETERS.get_settings", ("2", "warn")),
    ],
    ids=["script", "temporary", "earlier"],
)
def test_load_ignores_settings_made_after_its_lazy_global(
    node: Node, read: str, expected: Any
) -> None:
    client, address = node.cluster.connect(), seqmail.Address(Module, 0)
    change = "os.environ.update(GAIN='4'), np.seterr(over='raise')"
    client.request(address, f"self.values.append({read}), {change}")
    # The second load reads the state that the first one has saved.
    for _ in range(2):
        node.cluster.restart_all()
        assert client.request(address, "self.values.insert(0, 0) or self.values[-1]()") == expected


@pytest.mark.parametrize(
    "neighbor_read",
    [
        "None",
        # It passes if an election separates the two actors.
        pytest.param(
            "PARAMETERS.get_settings()",
            marks=pytest.mark.xfail(strict=False, raises=AssertionError),
        ),
    ],
    ids=["computed by the load", "computed by the neighbor"],
)
def test_lazy_global_of_a_load_ignores_settings_of_a_neighbor(
    node: Node, neighbor_read: str
) -> None:
    cluster, client = node.cluster, node.cluster.connect()
    address = seqmail.Address(Module, 0)
    client.request(address, "self.values.append(PARAMETERS.get_settings)")
    cluster.restart_all()
    change = f"os.environ.update(GAIN='4'), np.seterr(over='raise'), {neighbor_read}"
    Node(cluster, cluster.find_machine(address)).evaluate_expression(Module, change, 1000)
    assert cluster.connect().request(address, "self.values[-1]()") == (None, "warn")


def test_queue_may_be_a_pool_a_log_or_the_input_of_a_thread(node: Node) -> None:
    for expression in (
        "QUEUE.put(QUEUE.get())",
        "QUEUE.put(__import__('logging').makeLogRecord({}))",
        "threading.Thread(target=list, args=[iter(QUEUE.get, None)], daemon=True).start()",
        "QUEUE.put(1)",
    ):
        assert node.evaluate_expression(Module, expression) is None


def test_global_list_stays_the_same_object() -> None:
    recorder = StateRecorder(app, Module(0))
    recorder.save()
    assert recorder.reload().rates is RATES
    cycle, *values = recorder.actor.values
    assert list(map(id, values)) == list(map(id, [CONFIG, *CONFIG.values()]))
    assert cycle[0] is cycle


@pytest.mark.parametrize("name", [".RATES", ".REMOVED"])
def test_edited_global_list_yields_to_the_saved_one(name: str) -> None:
    assert restore_container((__name__, name), 1, [0.25]) == [[0.25]]


def test_seed_of_random_before_the_import_selects_the_streams() -> None:
    script = (
        "import random; random.seed({}); from seqmail import _streams; "
        "_streams.install_stream_proxies('random'); "
        "print(_streams.Streams(0, ())['random'].random())"
    )
    outputs = [
        subprocess.check_output([sys.executable, "-c", script.format(seed)])
        for seed in (1, 2, None, None)
    ]
    assert len(set(outputs)) == 3 and outputs[2] == outputs[3]


@pytest.mark.parametrize("seed", [0, 2**70, "text", None])
@pytest.mark.parametrize("draw_count", [0, 1, 312, 313, 300_000])
def test_state_of_random_shows_a_seed(seed: Any, draw_count: int) -> None:
    generator = random.Random(seed)
    generator.getrandbits(64 * draw_count)
    assert has_short_key(generator.getstate()) == (seed is not None)
