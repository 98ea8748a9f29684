"""What the saves of an `EventSourced` value record, load and refuse."""

import contextvars
import copy
import ctypes
import decimal
import functools
import itertools
import json
import pickle
import random
import sys
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import seqmail
from seqmail import EventSourced, StateError
from seqmail._native import EventSourcedStack
from seqmail._render import render_actor
from seqmail.testing import Simulation, StateRecorder

SHAPE = (50, 320)
VALUE_BYTES = 4 * SHAPE[0] * SHAPE[1]
# The samples that must pass, the save before them, and the one that reserves room for events
WARMUP_SAVE_COUNT = 5
CALL_COUNTER = itertools.count()
RETAINED_VIEWS: list[NDArray[Any]] = []
SCALE = contextvars.ContextVar("SCALE", default=1)

app = seqmail.App("event-sourced")


@app.actor(1)
class Holder:
    def __init__(self, key: int) -> None:
        self.weights: Any = None
        self.other: Any = None

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: None) -> None:
        pass

    @staticmethod
    def add_one(value: NDArray[Any]) -> None:
        value += 1


def add_outer(value: NDArray[Any], column: NDArray[Any], row: NDArray[Any]) -> None:
    value += column[:, None] * row


def add_number(value: NDArray[Any], number: float, *, sign: int = 1) -> None:
    value += sign * number


def add_call_count(value: NDArray[Any]) -> None:
    value += next(CALL_COUNTER)


def add_then_divide(value: NDArray[Any], divisor: int) -> None:
    value += 1
    value *= 1 // divisor


def add_argument_digest(value: NDArray[Any], *arguments: Any) -> None:
    value += sum(pickle.dumps([(type(argument), repr(argument)) for argument in arguments]))


def descend_with_momentum(value: NDArray[Any], velocity: Any, gradient: Any) -> None:
    velocity *= 0.5
    velocity += gradient
    value -= velocity[..., None]


def add_noise(value: NDArray[Any], generator: np.random.Generator) -> None:
    value += generator.random(value.shape, np.float32)


def add_nested_trace(value: NDArray[Any], state: dict[str, Any]) -> None:
    state["traces"][0] += 1
    state["count"].apply(1)
    value += state["traces"][0][0] * state["count"].value


class Tensor:
    """Like that of PyTorch, its pickle differs for each copy."""

    __slots__ = ["array"]

    def __init__(self, array: NDArray[Any], _: int = 0) -> None:
        self.array = array

    def __dlpack__(self, **options: Any) -> Any:
        return self.array.__dlpack__(**options)

    def __dlpack_device__(self) -> Any:
        return self.array.__dlpack_device__()

    def __reduce__(self) -> Any:
        return Tensor, (self.array, id(self))


def add_tensor(value: NDArray[Any], tensor: Tensor, increment: float) -> None:
    next(CALL_COUNTER)
    tensor.array += increment
    value += tensor.array


class CompiledFunction:
    """Like a function of Numba, it has a name and is pickled by value."""

    def __init__(self, name: str) -> None:
        self.__qualname__ = name

    def __call__(self, value: NDArray[Any]) -> None:
        value += 1


add_compiled_one = CompiledFunction("add_compiled_one")


def raise_to_power(value: NDArray[Any], exponent: NDArray[Any]) -> None:
    value **= exponent


def add_layout(value: NDArray[Any], _: NDArray[Any]) -> None:
    """Stands for a library that selects its loop by the shape and the address."""
    value += len(value) + value.ctypes.data % 64


def divide_by_row(value: NDArray[Any], divisor: NDArray[Any]) -> None:
    value /= 1 // int(divisor[0]) + 1


def assign_elements(value: NDArray[Any], elements: NDArray[Any]) -> None:
    value[...] = elements


def add_error_mode(value: NDArray[Any]) -> None:
    value += len(np.geterr()["over"])


def add_scale(value: NDArray[Any]) -> None:
    value += SCALE.get() * decimal.getcontext().prec


def retain_view(value: NDArray[Any]) -> None:
    value += 1
    RETAINED_VIEWS[:] = [value]


def return_sum(value: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(value + 1)


def create_recorder(function: Any, *warmup_event: Any) -> StateRecorder[Holder]:
    """Its next save records events, if the function is pure."""
    recorder = StateRecorder(app, Holder(0))
    recorder.actor.weights = EventSourced(np.zeros(SHAPE, np.float32), function)
    for _ in range(WARMUP_SAVE_COUNT):
        recorder.actor.weights.apply(*warmup_event)
        assert recorder.save() >= VALUE_BYTES
    return recorder


def record_event(recorder: StateRecorder[Holder], *event: Any) -> None:
    """Repeats `event` until a save has it in place of a snapshot."""
    for _ in range(100):
        recorder.actor.weights.apply(*event)
        if recorder.save() < VALUE_BYTES // 10:
            return
    pytest.fail("every save has recorded the value's bytes")


def assert_same_after_reload(recorder: StateRecorder[Holder]) -> None:
    expected = recorder.actor.weights.value.tobytes()
    assert recorder.reload().weights.value.tobytes() == expected


def write_through_alias(array: NDArray[Any]) -> None:
    """Ignores the read-only flag, as `torch.from_numpy` does."""
    ctypes.c_float.from_address(array.ctypes.data + 400).value += 1


def test_saves_record_events_and_loads_reproduce_the_bits() -> None:
    generator, expected = np.random.default_rng(0), np.zeros(SHAPE, np.float32)
    recorder = create_recorder(add_outer, *(np.zeros(length, np.float32) for length in SHAPE))
    byte_counts = []
    for step in range(300):
        event = [generator.standard_normal(length, np.float32) for length in SHAPE]
        add_outer(expected, *event)
        recorder.actor.weights.apply(*event)
        byte_counts.append(recorder.save())
        if step % 7 == 0:
            assert recorder.reload().weights.value.tobytes() == expected.tobytes()
    assert np.median(byte_counts) < 4 * sum(SHAPE) + 100
    assert sum(count >= VALUE_BYTES for count in byte_counts) >= 3
    assert recorder.save() < 20


def test_an_impure_function_gets_its_bytes_recorded() -> None:
    recorder = create_recorder(add_call_count)
    for _ in range(20):
        recorder.actor.weights.apply()
        assert recorder.save() >= VALUE_BYTES
        assert_same_after_reload(recorder)


@pytest.mark.parametrize("function", [raise_to_power, add_layout])
def test_a_row_of_a_stack_gets_the_bits_of_a_stack_of_one(function: Any) -> None:
    generator = np.random.default_rng(0)
    rows, exponents = generator.random((13, 333), np.float32), np.full((13, 1), 0.5, np.float32)
    exponents[::2] = 2
    stack = EventSourcedStack._from_values([EventSourced(row, function) for row in rows])
    stack.apply(exponents)
    for index, row in enumerate(rows):
        single = EventSourcedStack._from_values([EventSourced(row, function)])
        single.apply(exponents[index : index + 1])
        assert stack.value[index].tobytes() == single.value.tobytes()


def test_an_exception_in_one_row_does_not_skip_the_others() -> None:
    stack = EventSourcedStack._from_values([EventSourced([8.0], divide_by_row) for _ in range(3)])
    with pytest.raises(ZeroDivisionError):
        stack.apply(np.array([1, 0, 1]))
    assert stack.value.tolist() == [[4], [8], [4]]


@pytest.mark.parametrize("dtype", list("efdFD"))
def test_an_event_leaves_only_canonical_nans(dtype: str) -> None:
    real_dtype = np.dtype(dtype.lower())
    expected = np.tile(np.array([np.nan, -np.inf, -0.0, np.nan, np.inf, 1], real_dtype), 7)
    elements = expected.copy()
    elements[::6] = -elements[::6]
    elements[3::6].view(f"u{real_dtype.itemsize}")[...] += 1
    weights = EventSourced(np.zeros_like(elements).view(dtype), assign_elements)
    weights.apply(elements.view(dtype))
    assert weights.value.tobytes() == expected.tobytes() != elements.tobytes()


def test_the_settings_of_the_caller_reach_neither_an_event_nor_its_replay() -> None:
    if np.lib.NumpyVersion(np.__version__) < "2.0.0":
        pytest.skip("only a node replaces the settings that NumPy 1 keeps for each thread")
    recorder = create_recorder(add_error_mode)
    with np.errstate(over="ignore"):
        record_event(recorder)
        assert np.geterr()["over"] == "ignore"
    with np.errstate(over="raise"):
        assert_same_after_reload(recorder)


def test_events_and_replays_get_the_context_variables_of_the_script() -> None:
    script_app, script_context = seqmail.App("script-context"), contextvars.Context()
    script_app.actor(1)(Holder)
    script_context.run(SCALE.set, 3)
    script_context.run(decimal.setcontext, decimal.Context(prec=5))
    recorder = script_context.run(StateRecorder, script_app, Holder(0))
    recorder.actor.weights = EventSourced(np.zeros(SHAPE, np.float32), add_scale)
    recorder.actor.weights.apply()
    assert recorder.actor.weights.value[0, 0] == 3 * 5
    record_event(recorder)
    assert_same_after_reload(recorder)


def test_a_write_through_a_view_that_the_function_has_retained_fails_the_save() -> None:
    recorder = create_recorder(retain_view)
    record_event(recorder)
    expected = recorder.actor.weights.value.copy()
    RETAINED_VIEWS.pop()[3] = -1
    with pytest.raises(StateError, match="retain_view was changed outside an event"):
        recorder.save()
    assert np.array_equal(recorder.reload().weights.value, expected)


def test_a_view_of_the_value_as_an_argument_is_copied() -> None:
    recorder = create_recorder(add_outer, *(np.ones(length, np.float32) for length in SHAPE))
    view = recorder.actor.weights.value
    record_event(recorder, view[:, 0] * 0 + 1, view[0])
    assert np.array_equal(view, recorder.actor.weights.value)
    assert_same_after_reload(recorder)


def test_an_edited_function_fails_the_load_until_it_is_restored(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    recorder = create_recorder(add_number, 1)
    record_event(recorder, 2)
    module = sys.modules[__name__]
    for replacement, cause in [
        (functools.partial(add_number, sign=-1), "its checksum is"),
        (lambda value: None, "TypeError"),
    ]:
        with monkeypatch.context() as patch:
            patch.setattr(module, "add_number", replacement)
            with pytest.raises(StateError, match=f"add_number do not .*{cause}.*are intact"):
                recorder.reload()
    with monkeypatch.context() as patch:
        patch.delattr(module, "add_number")
        with pytest.raises(StateError, match="add_number is not defined"):
            recorder.reload()
    assert_same_after_reload(recorder)


def test_the_value_is_read_only() -> None:
    initial = np.zeros(4)
    weights = EventSourced(initial, Holder.add_one)
    initial += 5
    view = weights.value
    with pytest.raises(ValueError, match="read-only"):
        view += 1
    with pytest.raises(ValueError, match="WRITEABLE"):
        view.flags.writeable = True
    with pytest.raises(AttributeError):
        weights.value = initial  # type: ignore[misc]
    weights.apply()
    assert view.tolist() == weights.value.tolist() == [1] * 4


@pytest.mark.parametrize("has_earlier_event", [False, True])
def test_a_change_through_an_alias_fails_the_next_event_and_the_save(
    has_earlier_event: bool,
) -> None:
    recorder = create_recorder(add_number, 1)
    record_event(recorder, 1)
    expected = recorder.actor.weights.value.copy()
    if has_earlier_event:
        recorder.actor.weights.apply(1)
    write_through_alias(recorder.actor.weights.value)
    with pytest.raises(StateError, match="add_number was changed outside an event"):
        recorder.actor.weights.apply(1)
    with pytest.raises(StateError, match="add_number was changed outside an event"):
        recorder.save()
    assert np.array_equal(recorder.reload().weights.value, expected)


def test_a_view_in_the_state_fails_the_save() -> None:
    recorder = create_recorder(add_number, 1)
    recorder.actor.other = {"row": recorder.actor.weights.value[3]}
    with pytest.raises(StateError, match="shares memory with an EventSourced value"):
        recorder.save()


def test_a_caught_exception_of_the_function_keeps_its_partial_change() -> None:
    recorder = create_recorder(add_then_divide, 1)
    record_event(recorder, 1)
    expected = recorder.actor.weights.value + 2
    with pytest.raises(ZeroDivisionError):
        recorder.actor.weights.apply(0)
    recorder.actor.weights.apply(1)
    recorder.save()
    assert np.array_equal(recorder.reload().weights.value, expected)


def test_the_function_gets_the_same_copies_of_its_arguments_in_a_load() -> None:
    matrix = np.arange(12.0).reshape(3, 4)
    event = (matrix.T, matrix[0, 0], np.array(2.5), np.float16(1), [1, "a"], None, np.array(["x"]))
    recorder = create_recorder(add_argument_digest, *event)
    record_event(recorder, *event, np.empty((0, 3)), matrix.astype(">f4"))
    assert_same_after_reload(recorder)


def test_a_changed_array_argument_has_the_result_of_a_plain_call() -> None:
    recorder = create_recorder(descend_with_momentum, np.zeros(SHAPE[0]), 1.0)
    expected, velocities = recorder.actor.weights.value.copy(), np.zeros((SHAPE[0], 2))
    byte_counts = []
    for gradient in range(20):
        descend_with_momentum(expected, velocities[:, 0], gradient)
        recorder.actor.weights.apply(velocities[:, 1], gradient)
        byte_counts.append(recorder.save())
    assert np.array_equal(velocities[:, 0], velocities[:, 1])
    assert np.array_equal(recorder.reload().weights.value, expected)
    assert np.median(byte_counts) < VALUE_BYTES // 10


def test_a_stack_changes_the_rows_of_an_array_argument() -> None:
    expected, velocities = np.zeros((3, 4, 5)), np.ones((2, 3, 4))
    values = [EventSourced(row, descend_with_momentum) for row in expected]
    stack, gradients = EventSourcedStack._from_values(values), np.arange(3.0)[:, None]
    for _ in range(3):
        descend_with_momentum(expected, velocities[0], gradients)
        stack.apply(velocities[1], gradients)
    assert np.array_equal(velocities[0], velocities[1])
    assert np.array_equal(stack.value, expected)


def test_a_generator_argument_advances_as_in_a_plain_call() -> None:
    recorder = create_recorder(add_noise, np.random.default_rng(0))
    expected = recorder.actor.weights.value.copy()
    generators, byte_counts = [np.random.default_rng(1) for _ in range(2)], []
    for _ in range(20):
        add_noise(expected, generators[0])
        recorder.actor.weights.apply(generators[1])
        byte_counts.append(recorder.save())
    assert np.array_equal(recorder.reload().weights.value, expected)
    assert np.median(byte_counts) < VALUE_BYTES // 10


def test_objects_inside_an_argument_change_as_in_a_plain_call() -> None:
    trace, count = np.zeros(1), EventSourced(0, add_number)
    weights = EventSourced([0.0], add_nested_trace)
    for _ in range(3):
        weights.apply({"traces": [trace], "count": count})
    assert (trace[0], count.value.item(), weights.value[0]) == (3, 3, 1 + 4 + 9)


@pytest.mark.parametrize(("increment", "call_count"), [(0, 1), (1, 2)])
def test_only_a_changed_tensor_repeats_the_call(increment: int, call_count: int) -> None:
    tensor, weights = Tensor(np.ones(1)), EventSourced([0.0], add_tensor)
    first_count = next(CALL_COUNTER)
    weights.apply(tensor, increment)
    assert next(CALL_COUNTER) - first_count - 1 == call_count
    assert tensor.array[0] == weights.value[0] == 1 + increment


def add_traces(value: NDArray[Any], newest_trace: NDArray[Any], traces: list[Any]) -> None:
    newest_trace += 1
    value += sum(traces)


def test_a_changed_array_that_another_argument_contains_has_the_result_of_a_plain_call() -> None:
    recorder = create_recorder(add_traces, np.zeros(1), [0])
    expected, traces = recorder.actor.weights.value.copy(), [np.zeros(1), np.zeros(1)]
    plain_trace = np.zeros(1)
    for _ in range(5):
        add_traces(expected, plain_trace, [plain_trace])
        recorder.actor.weights.apply(traces[-1], traces)
        recorder.save()
    assert traces[-1][0] == 5
    assert np.array_equal(recorder.reload().weights.value, expected)


def add_one_and_alias(value: NDArray[Any], alias: Any) -> None:
    value += 1
    value += alias[0]


@pytest.mark.parametrize("wrap", [np.asarray, np.flip, lambda view: [view]])
def test_a_view_of_the_value_as_an_argument_follows_the_call(wrap: Any) -> None:
    weights = EventSourced(np.zeros(2), add_one_and_alias)
    weights.apply(wrap(weights.value))
    assert weights.value.tolist() == [2, 2]


@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize("columns", [slice(None), slice(None, None, -1)])
def test_a_view_of_a_stack_as_an_argument_follows_the_call(row_count: int, columns: slice) -> None:
    expected = np.arange(2.0 * row_count).reshape(row_count, 2)
    values = [EventSourced(row, add_one_and_alias) for row in expected]
    stack = EventSourcedStack._from_values(values)
    stack.apply(stack.value[:, columns])
    for row in expected[:, None]:
        add_one_and_alias(row, row[:, columns])
    assert stack.value.tolist() == expected.tolist()


def add_uniform_noise(value: NDArray[Any], bounds: tuple[float, float]) -> None:
    value += np.random.uniform(*bounds, size=value.shape)


@app.actor(2)
class NoiseAdder:
    def __init__(self, key: int) -> None:
        self.weights = EventSourced(np.zeros(2), add_uniform_noise)

    def handle_request(
        self, context: seqmail.Context, reply_to: seqmail.ReplyTo, seed: int
    ) -> None:
        view = self.weights.value
        np.random.seed(seed)
        self.weights.apply((0.0, 1.0))
        context.reply(reply_to, view.tolist())


def test_view_of_the_value_does_not_repeat_a_draw() -> None:
    with Simulation(app) as simulation:
        values = simulation.client.request(seqmail.Address(NoiseAdder, 0), 1)
    assert values == np.random.RandomState(1).uniform(size=2).tolist()


def test_a_change_that_an_argument_cannot_take_is_an_error() -> None:
    weights, velocity = EventSourced(np.zeros((2, 3)), descend_with_momentum), np.ones(2)
    with pytest.raises(ValueError, match="changed argument 0 of apply, which is read-only"):
        weights.apply(EventSourced(velocity, add_number).value, 1.0)
    with pytest.raises(ValueError, match="argument 0 of apply, which overlaps argument 1"):
        weights.apply(velocity, velocity)


def test_a_pickle_names_a_function_that_pickles_itself_by_value() -> None:
    loaded = pickle.loads(pickle.dumps(EventSourced([1.0], add_compiled_one)))
    assert loaded.function is add_compiled_one


def test_values_keep_their_identity_and_their_events_anywhere_in_the_state() -> None:
    recorder = create_recorder(add_number, 1)
    actor = recorder.actor
    actor.other = [actor.weights, {"empty": EventSourced([], add_number)}, np.arange(1000)]
    actor.other.append(EventSourced(np.float64(3), add_number))
    record_event(recorder, 1)
    actor.other[3].apply(4)
    actor.other.reverse()
    record_event(recorder, 1)
    assert_same_after_reload(recorder)
    loaded = recorder.actor
    assert loaded.other[3] is loaded.weights
    assert loaded.other[0].value == 7
    assert loaded.other[2]["empty"].value.shape == (0,)


def test_copies_and_renderings_have_the_plain_value() -> None:
    actor = Holder(0)
    actor.weights = EventSourced(np.arange(3, dtype=np.int16), add_number)
    for other in copy.deepcopy(actor.weights), pickle.loads(pickle.dumps(actor.weights)):
        other.apply(1)
        assert other.value.tolist() == [1, 2, 3]
    rendered = json.loads(render_actor(actor))["weights"]
    assert rendered == {"$dtype": "int16", "$shape": [3], "$data": [0, 1, 2]}


@pytest.mark.parametrize(
    "function", [lambda value: None, functools.partial(add_number, number=1), Holder(0).handle, 3]
)
def test_a_function_without_a_name_is_refused(function: Any) -> None:
    with pytest.raises(TypeError, match="function must be defined at the top level"):
        EventSourced([1.0], function)


@pytest.mark.parametrize("dtype", [object, str, ">f4", np.longdouble])
def test_a_value_that_is_not_numeric_is_refused(dtype: Any) -> None:
    with pytest.raises(TypeError, match="value must have a numeric dtype"):
        EventSourced(np.ones(3, dtype), add_number)


def test_a_function_that_returns_a_new_value_is_an_error() -> None:
    with pytest.raises(TypeError, match="return_sum must change its first argument in place"):
        EventSourced([1.0], return_sum).apply()


def add_noise_and_terms(value: NDArray[Any], terms: Any) -> None:
    value += np.random.uniform(size=value.shape) + random.random()
    value += terms[0]
    if type(terms) is list:
        terms.append(0)


@app.actor(3)
class TermAdder:
    def __init__(self, key: int) -> None:
        self.weights = EventSourced(np.zeros(2), add_noise_and_terms)

    def handle_request(
        self, context: seqmail.Context, reply_to: seqmail.ReplyTo, kind: str
    ) -> None:
        plain, results = np.zeros(2), []
        calls: list[tuple[Any, Any]] = [(self.weights.apply, self.weights.value)]
        for apply, value in [*calls, (functools.partial(add_noise_and_terms, plain), plain)]:
            np.random.seed(1)
            random.seed(1)
            apply({"changed list": [1], "view": value, "view in a tuple": (value,)}[kind])
            results.append([*value, np.random.uniform(), random.random()])
        context.reply(reply_to, results)


@pytest.mark.parametrize("kind", ["changed list", "view", "view in a tuple"])
def test_function_that_draws_has_the_result_of_a_plain_call(kind: str) -> None:
    with Simulation(app) as simulation:
        actual, expected = simulation.client.request(seqmail.Address(TermAdder, 0), kind)
    assert actual == expected
