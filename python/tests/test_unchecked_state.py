"""State of the process that no snapshot of the globals covers is saved or reported."""

import contextlib
import random
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import pytest

import seqmail
from node_support import Node, iterate_unused_nodes
from process_state_application import CONFIG, RATES, Module, app
from seqmail._global_containers import restore_container
from seqmail._twister import has_short_key
from seqmail.testing import LocalCluster, StateRecorder


@pytest.fixture(scope="module")
def unused_nodes() -> Iterator[Iterator[Node]]:
    with contextlib.closing(iterate_unused_nodes(app)) as nodes:
        yield nodes


def test_changed_hash_is_named(unused_nodes: Iterator[Node]) -> None:
    assert "DIGEST was changed" in next(unused_nodes).wait_for_error(Module, "DIGEST.update(b'1')")


@pytest.mark.parametrize(
    ("change", "setting"),
    [
        ("os.environ.update(RATE='2')", "os.environ['RATE']"),
        ("os.environ.setdefault('RATE', '2')", "os.environ['RATE']"),
        ("os.environ.pop('SEQMAIL_TEST_MODE')", "os.environ['SEQMAIL_TEST_MODE']"),
        ("configure_process()", "os.environ['RATE']"),
        ("call_in_thread(set_rate)", "os.environ['RATE']"),
        ("import_pandas().set_option('display.precision', 3)", "'display.precision'"),
        ("setattr(import_pandas().options.display, 'precision', 3)", "'display.precision'"),
        (
            "import_pandas().option_context('display.precision', 3).__enter__()",
            "'display.precision'",
        ),
    ],
)
def test_change_of_a_process_setting_is_refused(
    unused_nodes: Iterator[Node], change: str, setting: str
) -> None:
    node = next(unused_nodes)
    error = node.wait_for_error(Module, change)
    assert f"{setting} is a setting of the whole process" in error
    assert "Set it in the script" in error
    read = "os.getenv('RATE'), os.getenv('SEQMAIL_TEST_MODE')"
    if "pandas" in change:
        assert (
            node.evaluate_expression(Module, "import_pandas().options.display.precision", 1000) == 6
        )
    assert node.evaluate_expression(Module, read, 1000) == (None, "script")


def test_handler_may_repeat_a_process_setting_and_call_libraries(
    unused_nodes: Iterator[Node],
) -> None:
    node = next(unused_nodes)
    for expression in (
        "os.environ.update(SEQMAIL_TEST_MODE='script')",
        "os.environ.setdefault('SEQMAIL_TEST_MODE', 'other') and None",
        "import_pandas().set_option('display.precision', 6)",
        # It sets an option while it runs.
        "import_pandas().DataFrame([[1]]).to_string(max_colwidth=9) and None",
        "__import__('multiprocessing').get_context('fork').Pool(1).apply(set_rate)",
        "import_settings()",
    ):
        assert node.evaluate_expression(Module, expression) is None
    assert node.evaluate_expression(Module, "os.getenv('SEQMAIL_TEST_IMPORT')", 1000) == "1"


@pytest.mark.parametrize("matrix", ["UNSORTED", "UNSORTED.T", "UNSORTED_ENTRIES"])
def test_read_that_sorts_a_sparse_matrix_is_refused(
    unused_nodes: Iterator[Node], matrix: str
) -> None:
    node = next(unused_nodes)
    read = "SORTED.max(), SORTED.T.max(), (UNSORTED @ np.ones(2))[0]"
    assert node.evaluate_expression(Module, read) == (2, 2, 3)
    error = node.wait_for_error(Module, f"{matrix}.max()")
    assert f".{matrix.removesuffix('.T')} was changed" in error
    assert "call its sum_duplicates()" in error
    # No other actor commits a turn that has seen the new order.
    assert "was changed" in node.wait_for_error(Module, "UNSORTED.data.tolist()", 1000)


def test_property_of_a_global_gets_the_settings_of_the_script() -> None:
    change = "np.seterr(over='raise'), setattr(getcontext(), 'prec', 9)"
    read = "self.values[-1](), (getcontext().prec, np.geterr()['over'])"
    expected = (28, "warn"), (9, "raise")
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        store = "self.values.append(PARAMETERS.get_settings)"
        assert client.request(address, f"{change}, {store}, {read}")[-2:] == expected
        cluster.restart_all()
        assert client.request(address, read) == expected


def test_property_of_a_load_ignores_settings_of_a_neighbor() -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        client.request(address, "self.values.append(PARAMETERS.get_settings)")
        cluster.restart_all()
        change = "np.seterr(over='raise'), PARAMETERS.get_settings()"
        neighbor = Node(cluster, cluster.find_machine(address))
        assert neighbor.evaluate_expression(Module, change, 1000)[1] == (28, "warn")
        assert cluster.connect().request(address, "self.values[-1]()") == (28, "warn")


def test_global_of_a_library_is_not_checked() -> None:
    """It asserts a documented limit."""
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), seqmail.Address(Module, 0)
        old_limit = client.request(address, "csv.field_size_limit(7)")
        cluster.restart_all()
        assert client.request(address, "csv.field_size_limit()") == old_limit != 7


def test_global_list_stays_the_same_object() -> None:
    recorder = StateRecorder(app, Module(0))
    recorder.save()
    assert recorder.reload().rates is RATES
    cycle, *values = recorder.actor.values
    assert list(map(id, values)) == list(map(id, [CONFIG, *CONFIG.values()]))
    assert cycle[0] is cycle


@pytest.mark.parametrize("name", [".RATES", ".REMOVED"])
def test_edited_global_list_yields_to_the_saved_one(name: str) -> None:
    assert restore_container((Module.__module__, name), 1, [0.25]) == [[0.25]]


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
