"""Stacked steps give the result of one plain call for each actor."""

import contextvars
import functools
import pickle
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import scipy.sparse

import seqmail
from seqmail import Address, Context, StackContext, StackedVotes, Start
from seqmail.testing import LocalCluster, Simulation

app = seqmail.App("stack-equality")
VOTE = seqmail.Array(np.float64, ())
KEYS = range(300)
LOOPS = [(key, key) for key in KEYS]
GAIN = contextvars.ContextVar("gain", default=1.0)
INITIAL_WEIGHTS = np.zeros(6)

VIEWS: dict[str, Any] = {
    "reshape": lambda weights: weights.reshape(2, 3).sum,
    "buffer": lambda weights: functools.partial(sum, weights.data),
    "sparse": lambda weights: scipy.sparse.csr_array((weights, range(6), [0, 6])).sum,
    "closure": lambda weights: lambda: weights.sum(),
}


class Predictor:
    def __init__(self, kind: str, weights: Any) -> None:
        self.__setstate__((kind, weights))

    def __getstate__(self) -> Any:
        return self.kind, self.weights

    def __setstate__(self, state: Any) -> None:
        self.kind, self.weights = state
        self.predict = VIEWS[self.kind](self.weights)


@app.actor(1, vote=VOTE, stacked=["weights"])
class Viewer(Predictor):
    def __init__(self, key: int) -> None:
        super().__init__(list(VIEWS)[key % 4], INITIAL_WEIGHTS if key == 7 else np.zeros(6))

    def handle_start(self, context: Context, start: Start) -> float:
        return 1.0

    def handle_request(self, context: Context, reply_to: Any, message: None) -> None:
        context.reply(reply_to, float(self.predict()))

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.weights += votes.values
        context.send_vote(cls, context.keys[:, None], votes.values[:, 0])


def test_unsaved_view_follows_its_stacked_attribute() -> None:
    with Simulation(app) as simulation:
        simulation.start_model(Viewer, LOOPS[:8])
        for step in 2, 5:
            simulation.run_to_step(step)
            replies = [simulation.request(Address(Viewer, key), None) for key in range(4)]
            assert replies == [6 * step] * 4
    assert not INITIAL_WEIGHTS.any()


def create_numba_list(weights: Any) -> Any:
    return pytest.importorskip("numba.typed").List([weights[:2], weights[2:]])


def create_numba_dict(weights: Any) -> Any:
    layers = pytest.importorskip("numba.typed").Dict()
    layers[0] = weights[:2]
    return layers


@pytest.mark.parametrize(
    "wrap",
    [
        create_numba_list,
        create_numba_dict,
        lambda weights: weights.view([("gain", "f8"), ("bias", "f8")])[0],
        lambda weights: weights.flat,
        np.nditer,
    ],
)
def test_view_that_the_garbage_collector_misses_follows_its_attribute(
    monkeypatch: pytest.MonkeyPatch, wrap: Any
) -> None:
    def create_view(weights: Any) -> Any:
        view = wrap(weights)
        return lambda: np.ravel(view[0])[0]

    monkeypatch.setitem(VIEWS, "reshape", create_view)
    with Simulation(app) as simulation:
        simulation.start_model(Viewer, LOOPS[:2])
        simulation.run_to_step(3)
        assert simulation.request(Address(Viewer, 0), None) == 3


CACHED_VIEWS = weakref.WeakKeyDictionary[Any, Any]()
CACHED_WEIGHTS: dict[int, Any] = {}
seqmail.declare_cache("CACHED_VIEWS", "CACHED_WEIGHTS")


@app.actor(20, vote=VOTE, stacked=["weights"])
class HiddenViewer:
    """Its key selects the holder of its view, and whether `__init__` creates that."""

    def __init__(self, key: int) -> None:
        self.is_cached, self.weights = key & 1, np.zeros(6)
        if key & 2:
            self.get_view()

    def __getstate__(self) -> Any:
        return {"is_cached": self.is_cached, "weights": self.weights}

    def get_view(self) -> Any:
        if self.is_cached:
            return CACHED_VIEWS.setdefault(self, self.weights[:1])
        return vars(self).setdefault("view", pytest.importorskip("pyarrow").array(self.weights))

    def handle_start(self, context: Context, start: Start) -> float:
        return 1.0

    def handle_request(self, context: Context, reply_to: Any, message: None) -> None:
        context.reply(reply_to, float(np.asarray(self.get_view())[0]))

    handle_steps = vars(Viewer)["handle_steps"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search misses the view's holder")
@pytest.mark.parametrize("key", range(4))
def test_view_in_a_cache_or_an_opaque_object_follows_its_attribute(key: int) -> None:
    with Simulation(app) as simulation:
        simulation.start_model(HiddenViewer, [(key, key)])
        for step in 2, 5:
            simulation.run_to_step(step)
            assert simulation.request(Address(HiddenViewer, key), None) == step


def test_steps_change_no_cached_initial_value(monkeypatch: pytest.MonkeyPatch) -> None:
    def initialize(actor: Any, key: int) -> None:
        actor.is_cached, actor.weights = 0, vars(pickle)["initial_weights"]
        actor.unrelated = pytest.importorskip("pyarrow").array([1])

    def reset_weights(actor: Any, context: Context, reply_to: Any, index: int) -> None:
        # The new array can get the freed one's addresses.
        actor.weights = None
        actor.weights = CACHED_WEIGHTS[index] = np.zeros(6)
        context.reply(reply_to, None)

    monkeypatch.setattr(pickle, "initial_weights", initial_weights := np.zeros(6), raising=False)
    monkeypatch.setattr(HiddenViewer, "__init__", initialize)
    monkeypatch.setattr(HiddenViewer, "handle_request", reset_weights)
    with Simulation(app) as simulation:
        simulation.start_model(HiddenViewer, LOOPS[:4])
        for step in range(1, 5):
            simulation.run_to_step(step)
            simulation.request(Address(HiddenViewer, 0), step)
    assert not any(weights.any() for weights in [initial_weights, *CACHED_WEIGHTS.values()])


@app.actor(2, vote=VOTE, stacked=["total", "is_raising"])
class Amplifier:
    def __init__(self, key: int) -> None:
        self.total, self.is_raising = 0.0, False

    def handle_start(self, context: Context, start: Start) -> float:
        if context.key % 3:
            GAIN.set(float(context.key % 3 + 1))
        if context.key % 2:
            np.seterr(over="raise")
        return 1.0

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.total += GAIN.get()
        state.is_raising[:] = np.geterr()["over"] == "raise"
        context.send_vote(cls, context.keys[:, None], votes.values[:, 0])


@app.actor(3)
class Aligned:
    def __init__(self, key: int) -> None:
        self.weights = np.ones(key + 1, np.float32)

    def handle_request(self, context: Context, reply_to: Any, message: Any) -> None:
        arrays = self.weights, self.weights + 1, message
        context.reply(reply_to, {array.ctypes.data % 64 for array in arrays})


def test_nodes_keep_settings_and_alignment_through_a_failover() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.set_step_limit(0)
        client.start_model(Amplifier, LOOPS)
        for step in 2, 4:
            client.run_to_step(step)
            actors: list[Any] = client.read_many(Amplifier, KEYS)
            assert [it.total for it in actors] == [step * (key % 3 + 1) for key in KEYS]
            assert [it.is_raising for it in actors] == [key % 2 for key in KEYS]
            for key in range(30):
                assert client.request(Address(Aligned, key), np.ones(key + 1)) == {0}
            if step == 2:
                cluster.kill(0)


def test_simulation_keeps_settings_for_each_actor() -> None:
    for script_gain in 7.0, 1.0:
        GAIN.set(script_gain)
        with Simulation(app) as simulation:
            simulation.start_model(Amplifier, LOOPS[:6])
            simulation.run_to_step(1)
            actors: list[Any] = simulation.read_many(Amplifier, range(6))
        assert [it.total for it in actors] == [script_gain, 2, 3] * 2
        assert [it.is_raising for it in actors] == [False, True] * 3
        assert (GAIN.get(), np.geterr()["over"]) == (script_gain, "warn")


def create_amplifiers(script_gain: float) -> Simulation:
    token = GAIN.set(script_gain)
    simulation = Simulation(app)
    GAIN.reset(token)
    simulation.start_model(Amplifier, LOOPS[:3])
    return simulation


def read_totals(simulation: Simulation, step: int) -> list[float]:
    simulation.run_to_step(step)
    actors: list[Any] = simulation.read_many(Amplifier, range(3))
    return [it.total for it in actors]


def test_open_simulations_keep_their_own_settings() -> None:
    with create_amplifiers(5.0) as baseline:
        with create_amplifiers(7.0) as variant:
            assert read_totals(baseline, 1) == [5, 2, 3]
            assert read_totals(variant, 1) == [7, 2, 3]
        assert read_totals(baseline, 2) == [10, 4, 6]


def test_retained_client_has_the_settings_of_its_own_simulation() -> None:
    with create_amplifiers(5.0) as baseline, create_amplifiers(7.0) as variant:
        clients = baseline.client, variant.client
        for step in 1, 2:
            for client in clients:
                client.run_to_step(step)
        actors: list[Any] = [client.read(Address(Amplifier, 0)) for client in clients]
        assert [actor.total for actor in actors] == [10, 14]


def sweep_gains() -> None:
    barrier = threading.Barrier(4)

    def run_variant(gain: int) -> list[float]:
        with create_amplifiers(gain) as simulation:
            barrier.wait(60)
            return read_totals(simulation, 10)

    for _ in range(3):
        with ThreadPoolExecutor(4) as executor:
            totals = list(executor.map(run_variant, range(4)))
        assert totals == [[10 * gain, 20, 30] for gain in range(4)]


def test_threads_run_simulations_and_exit() -> None:
    """The failure is a crash of the interpreter."""
    command = [sys.executable, "-c", f"import {__name__}; {__name__}.sweep_gains()"]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)


def test_aligned_array_keeps_its_elements_when_it_is_resized() -> None:
    array = np.arange(3, dtype=np.uint8)
    for length in 40, 1000, 5000, 1 << 20, 1 << 23, 7:
        expected = array.tobytes()[:length]
        array.resize(length, refcheck=False)
        assert array.ctypes.data % 64 == 0
        assert array.tobytes() == expected.ljust(length, b"\0")
        array[:] = np.arange(length) % 251
    with pytest.raises(MemoryError):
        np.zeros(2**63 - 1, np.uint8)


def test_unpickled_array_keeps_its_flags_and_an_outside_buffer() -> None:
    Simulation(app).close()
    array = np.arange(4.0)
    buffers: list[Any] = []
    pickled = pickle.dumps(array, 5, buffer_callback=buffers.append)
    assert np.shares_memory(pickle.loads(pickled, buffers=buffers), array)
    for is_writeable in True, False:
        array.flags.writeable = is_writeable
        assert pickle.loads(pickle.dumps(array, 5)).flags.writeable == is_writeable


@app.actor(4, vote=VOTE, stacked=["value", "delays"])
class Cell:
    """Each test assigns its `handle_steps`."""

    def __init__(self, key: int) -> None:
        self.value, self.delays = float(key), 1 + key % 3
        self.outputs = [key] if key % 7 == 0 else []

    def handle_start(self, context: Context, start: Start) -> float:
        return 0.0

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        raise ZeroDivisionError


@app.actor(5, voter_groups=[4])
class Sink:
    def __init__(self, key: int) -> None:
        pass

    def handle_step(self, context: Context, votes: Any) -> None:
        pass


def run_cells(monkeypatch: pytest.MonkeyPatch, handler: Any) -> list[Any]:
    monkeypatch.setattr(Cell, "handle_steps", staticmethod(handler))
    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        simulation.run_to_step(1)
        cells: list[Any] = simulation.read_many(Cell, KEYS)
    return [float(cell.value) for cell in cells]


@pytest.mark.parametrize(
    "build_vote",
    [
        lambda value: {"score": value},
        lambda value: ("score", [1, int(value)]),
        lambda value: scipy.sparse.csr_array([[value]]),
    ],
)
def test_pickled_vote_that_mixes_rows_fails(
    monkeypatch: pytest.MonkeyPatch, build_vote: Any
) -> None:
    def send_sums(context: StackContext, state: Any, votes: StackedVotes) -> None:
        sums = [build_vote(state.value.sum())] * len(context)
        context.send_vote(Sink, context.keys[:, None], sums)

    with pytest.raises(RuntimeError, match=r"value for context\.send_vote of one actor depends"):
        run_cells(monkeypatch, send_sums)


def test_set_of_keys_that_mixes_rows_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def send_to_sum(context: StackContext, state: Any, votes: StackedVotes) -> None:
        context.send_vote(Sink, [{int(state.value.sum())}] * len(context), list(state.value))

    with pytest.raises(RuntimeError, match=r"recipients of context\.send_vote of one actor"):
        run_cells(monkeypatch, send_to_sum)


def test_cyclic_output_that_mixes_rows_fails(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def emit_sums(context: StackContext, state: Any, votes: StackedVotes) -> None:
        for row in range(len(context)):
            output: list[Any] = []
            output += [output, int(state.value.sum())]
            context[row].emit("log", output)

    with pytest.raises(RuntimeError, match="context method of one actor depends"):
        run_cells(monkeypatch, emit_sums)


@app.actor(6, vote=VOTE, stacked=["value"], allow_rounding=True)
class Logger(Cell):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        for row in range(len(context)):
            context[row].emit("log", {"time": 1e9, "mean": state.value.mean()})


def test_large_float_does_not_hide_a_mixed_one() -> None:
    with Simulation(app) as simulation:
        simulation.start_model(Logger, LOOPS)
        with pytest.raises(RuntimeError, match=r"float argument .* of one actor depends"):
            simulation.run_to_step(1)


def send_inferred_dtype(context: StackContext, state: Any, votes: StackedVotes) -> None:
    values = np.array([0.5 if key % 4 == 0 else 0 for key in context.keys])
    context.send_vote(Cell, context.keys[:, None], values)


def test_votes_are_compared_in_the_format_of_their_recipient(
    monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> None:
    assert run_cells(monkeypatch, send_inferred_dtype) == list(KEYS)
    assert "warning" not in capfd.readouterr().err


def send_for_each_delay(context: StackContext, state: Any, votes: StackedVotes) -> None:
    for delay in np.unique(state.delays):
        rows = zip(context.keys, state.delays, strict=True)
        keys = [[key] * int(own_delay == delay) for key, own_delay in rows]
        context.send_vote(Sink, keys, list(state.value + delay), step=int(delay))


def send_if_any_has_outputs(context: StackContext, state: Any, votes: StackedVotes) -> None:
    if (context.keys % 7 == 0).any():
        context.send_vote(Sink, "outputs", list(state.value), step=5)
    context.send_vote(Cell, context.keys[:, None], list(-state.value))


def set_voters_if_any_changes(context: StackContext, state: Any, votes: StackedVotes) -> None:
    if (has_changed := context.keys % 7 == 0).any():
        context.set_voters({Cell: (context.keys + has_changed)[:, None]})


@pytest.mark.parametrize(
    "handler", [send_for_each_delay, send_if_any_has_outputs, set_voters_if_any_changes]
)
def test_calls_without_an_effect_for_a_row_pass(
    monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str], handler: Any
) -> None:
    assert run_cells(monkeypatch, handler) == list(KEYS)
    assert "warning" not in capfd.readouterr().err


def test_replaced_handler_runs_and_is_checked(monkeypatch: pytest.MonkeyPatch) -> None:
    def add_sum(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value += state.value.sum()

    def add_one(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value += 1

    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        for error, handler in (ZeroDivisionError, add_sum), (RuntimeError, add_one):
            with pytest.raises(error):
                simulation.run_to_step(1)
            monkeypatch.setattr(Cell, "handle_steps", staticmethod(handler))
        simulation.run_to_step(1)
        cells: list[Any] = simulation.read_many(Cell, KEYS)
        assert [cell.value for cell in cells] == [key + 1 for key in KEYS]


def draw_keyed_number(key: int) -> float:
    return np.random.Generator(np.random.Philox(key=key, counter=3)).random()


def test_keyed_generator_passes_and_unseeded_one_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def draw_keyed(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:] = [draw_keyed_number(int(key)) for key in context.keys]

    def draw_unseeded(context: StackContext, state: Any, votes: StackedVotes) -> None:
        np.random.Philox(counter=3)

    assert run_cells(monkeypatch, draw_keyed) == list(map(draw_keyed_number, KEYS))
    with pytest.raises(RuntimeError, match="global or unseeded"):
        run_cells(monkeypatch, draw_unseeded)


def draw_reseeded_number(key: int, use: Any = lambda generator: None) -> float:
    use(generator := np.random.RandomState())
    generator.seed(key)
    return generator.random()


@pytest.mark.parametrize(
    "draw_number",
    [
        lambda key: np.random.Generator(np.random.PCG64(key).jumped()).random(),
        lambda key: np.random.Generator(np.random.MT19937(key % 3).jumped(jumps=1)).random(),
        lambda key: np.random.Generator(np.random.Philox(1).jumped(key).spawn(1)[0]).random(),
        draw_reseeded_number,
    ],
)
def test_jumped_or_reseeded_generator_passes(
    monkeypatch: pytest.MonkeyPatch, draw_number: Any
) -> None:
    def draw_numbers(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:] = [draw_number(int(key)) for key in context.keys]

    assert run_cells(monkeypatch, draw_numbers) == list(map(draw_number, KEYS))


@pytest.mark.parametrize("method", ["random", "get_state", "__reduce__"])
def test_generator_that_is_used_before_its_seed_fails(
    monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    def draw_number(context: StackContext, state: Any, votes: StackedVotes) -> None:
        draw_reseeded_number(1, lambda generator: getattr(generator, method)())

    with pytest.raises(RuntimeError, match="global or unseeded"):
        run_cells(monkeypatch, draw_number)


def test_mixed_mask_of_an_output_is_found(monkeypatch: pytest.MonkeyPatch) -> None:
    def emit_masked(context: StackContext, state: Any, votes: StackedVotes) -> None:
        for index, key in enumerate(context.keys):
            context[index].emit("test", np.ma.array([1.0], mask=[key < context.keys.max()]))

    with pytest.raises(Exception, match="depends on the other actors"):
        run_cells(monkeypatch, emit_masked)


def test_any_byte_but_0_marks_an_empty_vote(monkeypatch: pytest.MonkeyPatch) -> None:
    def count_votes(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:] = votes.counts
        is_empty = (context.keys % 4).astype(np.uint8).view(bool)
        context.send_vote(Cell, context.keys[:, None], list(state.value), is_empty=is_empty)

    monkeypatch.setattr(Cell, "handle_steps", staticmethod(count_votes))
    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        simulation.run_to_step(2)
        cells: list[Any] = simulation.read_many(Cell, KEYS)
        assert [cell.value for cell in cells] == [key % 4 == 0 for key in KEYS]
