"""A handler that changes a global is stopped, and ordinary uses of globals are not."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

import seqmail
from global_application import CACHE, TOTAL, Contributor, Interpreter, Reporter, app
from node_support import Node, iterate_unused_nodes
from seqmail import Address
from seqmail._global_scan import Global, GlobalScan
from seqmail._global_watch import _WatchSet
from seqmail.testing import LocalCluster

# Each statement, and the global that its error must name
CHANGES = {
    "global COUNT; COUNT += 1": "COUNT",
    "global NEW; NEW = 1": "NEW",
    "global LIMIT; LIMIT = 1000": "LIMIT",
    "CONFIG['layers'][0]['rate'] = 0.7": "CONFIG['layers'][0]['rate']",
    "SEEN.add(1)": "SEEN",
    "RECENT.append(1)": "RECENT",
    "WEIGHTS[1, 2] = 1": "WEIGHTS",
    "LARGE_WEIGHTS[777] = 1": "LARGE_WEIGHTS",
    "EVENT_SOURCED.apply(1)": "EVENT_SOURCED",
    "BUFFER[0] = 1": "BUFFER",
    "TABLE.loc[0, 'score'] = 1": "TABLE",
    "SETTINGS.rate = 0.7": "SETTINGS",
    "OPTIONS.rate = 0.7": "OPTIONS.rate",
    "Shape.count += 1": "Shape.count",
    "Shape().history.append(1)": "Shape.history",
    "SHAPE.area.append(1); SHAPE.name = 'square'": "SHAPE.name",
    "GENERATOR.random()": "GENERATOR",
    "PYTHON_GENERATOR.random()": "PYTHON_GENERATOR",
    "next(IDS)": "IDS",
    "next(LABELS)": "LABELS",
    "next(SQUARES)": "SQUARES",
    "GROUPS[1].append(1)": "GROUPS[1]",
    "GROUPS[5]": "GROUPS[5]",
    "TABLE.index.name = 'cell'": "TABLE",
    "TABLE['score'] = TABLE['score'].astype(int)": "TABLE",
    "LAYERS['name'] = LAYERS['name'].cat.reorder_categories(['L4', 'L2'])": "LAYERS",
    "next(BATCHES)": "BATCHES{...}",
    "increment_counter()": "increment_counter.__closure__[0]",
    "remember(1)": "remember.__defaults__[0]",
    "Stage.WARMUP.value['rate'] = 1": "Stage.WARMUP.value['rate']",
    "Stage.WARMUP.count = 1": "Stage.WARMUP.count",
    "THREAD_VALUES.count = 1": "THREAD_VALUES",
    "SEEDS.spawn(1)": "SEEDS",
    "OBJECTS[0][1] = 1": "OBJECTS.flat[0][1]",
    "SPARSE.data *= 2": "SPARSE",
    "DISTRIBUTION.rvs()": "DISTRIBUTION.dist._random_state",
    "SAMPLER.random()": "SAMPLER.num_generated",
    "global _total_; _total_ += 1": "_total_",
    "get_history().append(1)": "get_history{...}",
    "REGISTRY['early'] = 1; import_plugin()": "REGISTRY['early']",
    "GENERATOR.random(); import_plugin()": "GENERATOR",
    "global __count; __count += 1": "__count",
    "STIMULI.position += 1": "STIMULI.position",
    "SIGNAL.gain = 2": "SIGNAL.gain",
    "NOISE.count = 1": "NOISE.count",
    "LABELLED_TABLE.loc[0, 'score'] = 1": "LABELLED_TABLE",
    "LABELLED_TABLE.loc[0, 'labels'].append('b')": "LABELLED_TABLE{...}",
    "MASKED[0] = np.ma.masked": "MASKED._mask",
    "READ_ONLY.base[0] = 2": "READ_ONLY",
    "ORDER['a'] = ORDER.pop('a')": "ORDER",
    "RANKS.move_to_end('a')": "RANKS",
    "FLAGS['done'] = FLAGS.pop('waiting')": "FLAGS",
    "next(CYCLE)": "CYCLE",
    "next(PHASES)": "PHASES",
    "with count_uses(): pass": "count_uses.__wrapped__.__defaults__[0]",
    "SPLINE.c *= 2": "SPLINE",
    "SPLINE.extrapolate = False": "SPLINE",
    "TEXT.readline()": "TEXT",
    "next(SOURCE)": "SOURCE",
    "RECORDING['loss'][0] = 1": "RECORDING.arrays['loss']",
}
LARGE_CHANGES = {
    "DATASET[1000, 0] = 1": "DATASET",
    "DATASET[0, 0] = 1": "DATASET",
    "DATASET[-1, -1] = 1": "DATASET",
    "get_pool().submit(DATASET[1500].fill, 2).result()": "DATASET",
    "NEIGHBORS[3999][7] = -1": "NEIGHBORS[3999]",
    "LARGE_TABLE.loc[25_000, 'score'] = 1": "LARGE_TABLE",
    "LARGE_TABLE.loc[25_000, 'count'] = None": "LARGE_TABLE",
    "LARGE_TABLE['name'] = 'text'": "LARGE_TABLE",
    "LARGE_SPARSE.data[25_000] = 2": "LARGE_SPARSE",
    "LARGE_BUFFER[50_000] = 1": "LARGE_BUFFER",
}
ORDINARY_USES = [
    "LOGGER.debug('text'); LOGGER.setLevel(logging.INFO)",
    "global fractions; import fractions",
    "global Decimal; from decimal import Decimal",
    "import_plugin()",
    "get_pool().submit(abs, 1).result(); QUEUE.put(1)",
    "SHAPE.get_side(3); SHAPE.area; describe(1.5)",
    "Access.READ | Access.WRITE; re.compile('a+b')",
    "import warnings; warnings.warn('text'); dataclasses.replace(SETTINGS, rate=1)",
    "GROUPS.get(5); LAYERS.describe(); TABLE.describe(); WEIGHTS.sum()",
    "global LIMIT; LIMIT = float('1000')",
    "CACHE[1] = 1; Shape.memo[1] = 1",
    "SPARSE.max(); DISTRIBUTION.pdf(0); vars(THREAD_VALUES); get_history(); ~Access.READ",
    "DATASET[700] = 0; LARGE_TABLE['score'].sum(); LARGE_SPARSE @ np.ones(50_000)",
    "with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(fill_dataset)",
    "global MODEL; MODEL = np.ones(3)",
    "random.random(); np.random.seed(3)",
    "STIMULI.format('')",
    "MASKED.filled(); str(MASKED); LABELLED_TABLE.describe()",
    "SPLINE(0.5); TREE.query([0, 0, 0]); MESH.find_simplex([0, 0]); round_all([0.5])",
    "VECTORIZER.transform(['some text']); DATES.year",
]


@pytest.fixture(scope="module")
def unused_nodes() -> Iterator[Iterator[Node]]:
    with contextlib.closing(iterate_unused_nodes(app)) as nodes:
        yield nodes


def get_error(cluster: LocalCluster, key: int, statement: str) -> str:
    """Also asserts that the turn of `statement` has not committed."""
    client, address = cluster.connect(), Address(Interpreter, key)
    client.start_request(address, statement)
    error = cluster.wait_until(lambda: client.get_failures().get(address), allow_failures=True)
    actor = client.read(address)
    assert actor is None or actor.last_statement != statement
    return error.splitlines()[-1]


def get_first_error(nodes: Iterator[Node], statement: str, min_key: int = 0) -> str:
    """Runs `statement` on a node whose globals are unchanged."""
    node = next(nodes)
    # A node's first turn is compared in another way.
    assert node.cluster.connect().request(Address(Interpreter, node.find_key(Interpreter)), "pass")
    return get_error(node.cluster, node.find_key(Interpreter, min_key), statement)


@pytest.mark.parametrize("statement", CHANGES)
def test_changed_global_suspends_the_actor_and_is_named(
    unused_nodes: Iterator[Node], statement: str
) -> None:
    error = get_first_error(unused_nodes, statement)
    assert f"the global global_application.{CHANGES[statement]} was changed" in error
    assert "attribute of the actor" in error
    assert re.search(r"seqmail\.declare_cache\('global_application\.[\w.]+'\)", error)


@pytest.mark.parametrize("statement", LARGE_CHANGES)
def test_change_of_a_large_global_is_named(unused_nodes: Iterator[Node], statement: str) -> None:
    error = get_first_error(unused_nodes, statement)
    assert f"global_application.{LARGE_CHANGES[statement]} was changed" in error


def test_global_that_init_changes_is_reported(unused_nodes: Iterator[Node]) -> None:
    assert "global_application.OPTIONS.key was changed" in get_first_error(
        unused_nodes, "pass", 10_000
    )


def test_global_that_a_recorded_property_changes_fails_its_step(
    unused_nodes: Iterator[Node],
) -> None:
    node = next(unused_nodes)
    client, address = node.cluster.connect(), Address(Reporter, node.find_key(Reporter))
    client.send(address, None)
    error = node.cluster.wait_until(lambda: client.get_failures().get(address), allow_failures=True)
    assert "global_application.SEEN was changed" in error
    assert client.read(address).step_count == 0


def test_global_of_a_module_that_a_handler_imports_is_watched(unused_nodes: Iterator[Node]) -> None:
    statement = "import_plugin().CALLS.append(1)"
    assert "lazy_plugin.CALLS was changed" in get_first_error(unused_nodes, statement)


def test_cached_method_that_draws_random_numbers_is_refused(unused_nodes: Iterator[Node]) -> None:
    error = get_first_error(unused_nodes, "SHAPE.get_noise(context.random)")
    assert "cached function global_application.Shape.get_noise draws random numbers" in error


def test_no_turn_commits_with_a_changed_global_until_its_node_restarts(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        node, client = Node(cluster, 0), cluster.connect("reader")
        key = node.find_key(Interpreter)
        reader = Address(Interpreter, node.find_key(Interpreter, key + 1))
        marker = tmp_path / "marker"
        get_error(cluster, key, f"WEIGHTS[0] += not Path('{marker}').exists()")
        statement = "self.total = WEIGHTS.sum()"
        client.start_request(reader, statement)
        error = cluster.wait_until(lambda: client.get_failures().get(reader), allow_failures=True)
        assert "WEIGHTS was changed" in error
        assert client.read(reader) is None
        client.write_checkpoint(tmp_path)

        marker.touch()
        cluster.restart_all()
        client.resume(reader)
        assert cluster.wait_until(lambda: client.read(reader), allow_failures=True).total == 0


def test_containers_past_the_object_limit_are_compared() -> None:
    scan, watches, rows = GlobalScan(10), _WatchSet(100), [({"row": [key]},) for key in range(99)]
    scan.on_found = watches.add_watches
    scan.add_globals([Global(("model", ".ROWS"), rows)])
    assert watches.find_changes() == []
    rows[-1][0]["row"].append(1)
    assert watches.find_changes() == [("model", ".ROWS", "{...}")]


def test_memory_is_writable_again_once_no_watch_covers_it(unused_nodes: Iterator[Node]) -> None:
    node = next(unused_nodes)
    address = Address(Interpreter, node.find_key(Interpreter))
    assert node.cluster.connect().request(address, "read_into_unwatched_array()")


def test_combine_that_changes_a_global_is_stopped() -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        for key in range(2):
            client.send(Address(Contributor, key), None)
        client.start_reduction(TOTAL, range(2), delay=1)

        def list_errors() -> list[str]:
            return [text for address, text in client.get_failures().items() if address.group == 3]

        assert "IDS was changed" in cluster.wait_until(list_errors, allow_failures=True)[0]


def test_ordinary_uses_of_globals_and_declared_caches_pass() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for statement in ORDINARY_USES:
            assert client.request(Address(Interpreter, 0), statement)
        # The first error on that node must be the one of this change.
        assert "SEEN was changed" in get_error(cluster, 0, "SEEN.add(1)")


@pytest.mark.parametrize(
    "statement",
    [
        "global COUNT; COUNT += 1",
        "DATASET[1000, 0] += 1",
        "NEIGHBORS[3999].append(1)",
        "GENERATOR.random()",
    ],
)
def test_no_changing_turn_of_a_busy_node_commits(statement: str) -> None:
    with LocalCluster(app, 2) as cluster:
        client, keys = cluster.connect(), range(2000, 5000)
        # These turns use up the time of the budgeted checks.
        for request in [client.start_request(Address(Interpreter, key), "pass") for key in keys]:
            request.wait()
        for key in keys[:20]:
            client.start_request(Address(Interpreter, key), statement)
        cluster.wait_until(lambda: len(client.get_failures()) == 20, allow_failures=True)
        actors = client.read_many(Interpreter, keys)
        assert {actor and actor.last_statement for actor in actors} == {"pass"}


def test_sleeping_handler_does_not_delay_unchecked_turns(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        client, marker = cluster.connect(), tmp_path / "marker"
        statement = f"while not Path('{marker}').exists(): time.sleep(0.01)"
        requests = [
            client.start_request(Address(Interpreter, key), "pass" if key % 10 else statement)
            for key in range(100)
        ]
        assert all(request.wait() for key, request in enumerate(requests) if key % 10)
        marker.touch()
        assert all(request.wait() for request in requests[::10])


def test_checkpoint_needs_a_complete_check_of_the_globals(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Interpreter, 0)
        client.request(address, "pass")
        path = client.write_checkpoint(tmp_path)
        # No check of a turn sees this change, because no turn follows it.
        marker = tmp_path / "marker"
        client.request(address, f"get_pool().submit(change_weights_later, Path('{marker}'))")
        marker.touch()
        cluster.wait_until(lambda: not marker.exists())
        for _ in range(2):
            with pytest.raises(seqmail.SeqmailError, match=r"LARGE_WEIGHTS was changed.*declare_"):
                client.write_checkpoint(tmp_path)
        assert list(tmp_path.glob("*.seqmail")) == [path]
        assert "LARGE_WEIGHTS was changed" in get_error(cluster, 0, "pass")


def test_cache_is_declared_by_name() -> None:
    with pytest.raises(TypeError, match="names of variables"):
        seqmail.declare_cache(CACHE)  # type: ignore[arg-type]
