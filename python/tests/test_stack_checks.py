"""The row check covers calls with an effect, and the sharing check runs between messages."""

import time
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Context, StackContext, StackedVotes
from seqmail.testing import Simulation

app = seqmail.App("stack-checks")
VOTE = seqmail.Array(np.float64, ())
SHARED_WEIGHTS = np.ones((2, 2))

CALLS: dict[str, Any] = {
    "send": lambda context, value: context.send(Address(Relay, context.key), (None, [value])),
    "emit": lambda context, value: context.emit("observer", {"value": np.full(2, value)}),
    "integer": lambda context, value: context.emit("observer", int(value)),
    "multicast": lambda context, value: context.multicast(Relay, [int(value)], (None, [])),
    "timer": lambda context, value: context.set_timer(0, delay=1000 + float(value)),
}


class Caller:
    call_name: str
    is_mixing: bool

    def __init__(self, key: int) -> None:
        self.value = float(key)

    def handle_start(self, context: Context, start: seqmail.Start) -> float:
        return 0.0

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        values = np.where(cls.is_mixing, state.value.sum(), state.value)
        for row, value in enumerate(values):
            CALLS[cls.call_name](context[row], value)
        context.send_vote(cls, context.keys[:, None], state.value)


# A class that has failed the row check stays suspended in its process, so each case has its own.
CALLERS = {
    (name, is_mixing): app.actor(10 + 2 * index + is_mixing, vote=VOTE, stacked=["value"])(
        type(f"Caller{index}{is_mixing}", (Caller,), {"call_name": name, "is_mixing": is_mixing})
    )
    for index, name in enumerate(CALLS)
    for is_mixing in (False, True)
}


@app.actor(2)
class Relay:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, request: Any) -> None:
        recipient, messages = request
        for message in messages if recipient else []:
            context.send(recipient, message)


@app.actor(3, vote=VOTE, stacked=["weights"])
class Viewer:
    def __init__(self, key: int) -> None:
        self.weights = np.zeros((2, 2))

    def handle(self, context: Context, sender: Address, message: str) -> None:
        if message == "select":
            self.selected = self.weights[0]
        elif message == "update":
            self.selected += 1
            del self.selected
        elif message == "reset":
            self.weights = SHARED_WEIGHTS
        else:
            self.weights += 1

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        pass


class ConditionalCaller(Caller):
    recipients = ()

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        if state.value.max() > state.value.min():
            STACK_CALLS[cls.call_name](context, cls)


STACK_CALLS: dict[str, Any] = {
    "set_voters": lambda context, cls: context.set_voters({cls: context.keys[:, None] + 1}),
    "remove_voters": lambda context, cls: context.set_voters({}),
    "update_edges": lambda context, cls: context.update_edges(COUNT, "recipients"),
}
CONDITIONAL_CALLERS = {
    name: app.actor(30 + index, vote=VOTE, stacked=["value"])(
        type(f"ConditionalCaller{index}", (ConditionalCaller,), {"call_name": name})
    )
    for index, name in enumerate(STACK_CALLS)
}
COUNT: seqmail.Reduction = app.add_reduction(
    40, CONDITIONAL_CALLERS["update_edges"], combine=int.__add__
)


@app.actor(4, vote=VOTE, stacked=["value"])
class Normalizer(Caller):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        if len(context) == 1:
            raise ValueError("expected more than 1 value for each channel")
        state.value -= state.value.mean()


@app.actor(5, vote=VOTE, stacked=["value"], allow_rounding=True)
class DistinctNormalizer(Caller):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value *= 1 / float(state.value.std())


@app.actor(6, vote=VOTE, stacked=["value"])
class RowCounter(Caller):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:] = len(context)


@app.actor(7, vote=VOTE, stacked=["value"])
class VectorizedRounder(Caller):
    """Like a vectorized loop, it treats its last rows as it does a single one."""

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:] = 1
        state.value[:-5] += 1e-15


@app.actor(8, vote=VOTE, stacked=["elapsed", "value"])
class TimedNormalizer(Caller):
    def __init__(self, key: int) -> None:
        self.elapsed, self.value = 0.0, float(key)

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.elapsed[:] = time.perf_counter()
        state.value -= state.value.mean()


def run_callers(call_name: str, is_mixing: bool) -> None:
    edges = [(key, key) for key in range(300)]
    with Simulation(app) as simulation:
        simulation.start_model(CALLERS[call_name, is_mixing], edges)
        simulation.run_to_step(2)


@pytest.mark.parametrize("call_name", CALLS)
def test_an_argument_that_mixes_rows_fails(call_name: str) -> None:
    with pytest.raises(Exception, match="context method of one actor depends on the other actors"):
        run_callers(call_name, is_mixing=True)


@pytest.mark.parametrize("call_name", CALLS)
def test_an_argument_from_one_row_passes(call_name: str, capfd: pytest.CaptureFixture[str]) -> None:
    run_callers(call_name, is_mixing=False)
    assert "warning" not in capfd.readouterr().err


@pytest.mark.parametrize("cls", [*CONDITIONAL_CALLERS.values(), Normalizer])
def test_a_call_or_an_exception_that_depends_on_other_rows_fails(cls: type) -> None:
    keys, reductions = range(300), [COUNT] if cls is CONDITIONAL_CALLERS["update_edges"] else []
    with Simulation(app) as simulation:
        for reduction in reductions:
            simulation.client.start_reduction(reduction, keys, delay=2, key_limit=len(keys))
        simulation.start_model(cls, [(key, key) for key in keys], reductions=reductions)
        with pytest.raises(RuntimeError, match="depends on the other actors"):
            simulation.run_to_step(1)


def test_an_unrepeatable_output_does_not_hide_row_mixing() -> None:
    with Simulation(app) as simulation:
        simulation.start_model(TimedNormalizer, [(key, key) for key in range(300)])
        with pytest.raises(RuntimeError, match=r"state\.value of one actor depends on the other"):
            simulation.run_to_step(1)


def test_a_handler_that_raises_in_each_repetition_gets_single_rows(
    capfd: pytest.CaptureFixture[str],
) -> None:
    with Simulation(app) as simulation:
        simulation.start_model(DistinctNormalizer, [(key, key) for key in range(300)])
        with pytest.raises(ZeroDivisionError):
            simulation.run_to_step(1)
    assert "an exception depends on the number of actors" in capfd.readouterr().err


@pytest.mark.parametrize("cls", [RowCounter, VectorizedRounder])
def test_a_simulation_continues_with_single_rows(cls: type) -> None:
    with Simulation(app) as simulation:
        simulation.start_model(cls, [(key, key) for key in range(300)])
        simulation.run_to_step(1)
        actors: list[Any] = [simulation.read(Address(cls, key)) for key in range(300)]
        assert {float(it.value) for it in actors} == {1}


def send_in_one_turn(messages: list[str]) -> Any:
    with Simulation(app) as simulation:
        simulation.send(Address(Relay, 0), (Address(Viewer, 0), messages))
        simulation.run_for(1)
        return simulation.read(Address(Viewer, 0))


def test_a_view_that_the_next_message_deletes_fails() -> None:
    with pytest.raises(Exception, match="the stacked attribute weights shares memory"):
        send_in_one_turn(["select", "update"])


def test_a_reference_from_outside_the_state_passes() -> None:
    assert send_in_one_turn(["reset", "increment"]).weights.tolist() == [[2, 2], [2, 2]]
    assert SHARED_WEIGHTS.tolist() == [[1, 1], [1, 1]]
