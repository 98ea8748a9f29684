"""Generated stacked and event-sourced models equal one plain call for each actor, bit for bit.

`STACK_SEEDS=100..200` selects other seeds. Every eighth runs on nodes, one of which is killed.
"""

import contextlib
import contextvars
import dataclasses
import os
import random
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Context, EventSourced, StackContext, StackedVotes, Start
from seqmail.testing import LocalCluster, Simulation

SEEDS = range(*map(int, os.environ.get("STACK_SEEDS", "0..12").split("..")))
GAIN = contextvars.ContextVar("gain", default=1.0)
app = seqmail.App("generated-stacks")


@dataclasses.dataclass
class Model:
    seed: int
    # Indexes of `OPERATIONS`
    operations: list[int]
    widths: list[int]
    dtypes: list[str]
    is_event_sourced: bool
    # An actor sets one of these in `handle_start`. `None` keeps the script's.
    gains: list[float | None]
    # How the votes are distributed over calls
    call_count: int


def update_weights(weights: Any, momentum: Any, inputs: Any) -> None:
    momentum *= 0.5
    momentum += inputs
    weights += momentum / 8


def apply_update(state: Any, *_: Any) -> None:
    if isinstance(state.weights, np.ndarray):
        update_weights(state.weights, state.momentum, state.inputs)
    else:
        state.weights.apply(state.momentum, state.inputs)


def read_weights(state: Any) -> Any:
    return getattr(state.weights, "value", state.weights)


# Each takes the state of one actor or of a stack, and the keys and the step.
def add_keyed_noise(state: Any, keys: Any, step: int) -> None:
    generators = [np.random.Generator(np.random.Philox(key=int(it), counter=step)) for it in keys]
    noise = [generator.random(state.inputs.shape[-1]) for generator in generators]
    state.inputs += np.reshape(noise, state.inputs.shape).astype(state.inputs.dtype)


def assign_inputs(state: Any, *_: Any) -> None:
    state.inputs = state.inputs[..., ::-1] * 0.75 - read_weights(state) / 4


def apply_gain(state: Any, *_: Any) -> None:
    state.inputs *= GAIN.get()


def center_inputs(state: Any, *_: Any) -> None:
    state.inputs -= state.inputs.max(axis=-1, keepdims=True) / 2


OPERATIONS: list[Any] = [
    add_keyed_noise,
    assign_inputs,
    apply_gain,
    center_inputs,
    apply_update,
    apply_update,
]


class Base:
    def __init__(self, key: int) -> None:
        self.inputs: Any = 0.0
        self.momentum: Any = 0.0
        self.weights: Any = 0.0
        self.program: Any = 0
        self.create_view()

    def handle_start(self, context: Context, start: Start) -> float:
        model, generator = (
            start.parameters,
            random.Random(start.parameters.seed << 20 | context.key),
        )
        shape, dtype = generator.choice(model.widths), generator.choice(model.dtypes)
        self.inputs, self.momentum = np.ones(shape, dtype), np.zeros(shape, dtype)
        self.weights = np.full(shape, generator.random(), dtype)
        if model.is_event_sourced and type(self) is not Plain:
            self.weights = EventSourced(self.weights, update_weights)
        self.recipients = [int(key) for key in start.recipients]
        self.program = np.array([model.call_count, *model.operations])
        if (gain := generator.choice(model.gains)) is not None:
            GAIN.set(gain)
        self.create_view()
        return generator.random()

    def create_view(self) -> None:
        self.view = np.asarray(self.momentum).reshape(-1)[::-1]

    def __getstate__(self) -> Any:
        return {name: value for name, value in vars(self).items() if name != "view"}

    def __setstate__(self, state: Any) -> None:
        vars(self).update(state)
        self.create_view()

    def handle_request(self, context: Context, reply_to: Any, change: float) -> None:
        self.view[0] += change
        arrays = self.inputs, self.view, read_weights(self)
        context.reply(reply_to, [array.tobytes() for array in arrays])


def run_operations(state: Any, program: Any, total: Any, *arguments: Any) -> Any:
    """Returns the vote."""
    state.inputs += np.asarray(total / 16, state.inputs.dtype)[..., None]
    for index in program[1:]:
        OPERATIONS[index](state, *arguments)
    np.clip(state.inputs, -4, 4, out=state.inputs)
    return (state.inputs[..., 0] + read_weights(state)[..., -1]).astype(np.float64)


def add_in_order(values: Any) -> Any:
    return sum(np.moveaxis(values, -1, 0), np.zeros(values.shape[:-1]))


VOTE = seqmail.Array(np.float64, ())
STACKED_NAMES = ["inputs", "momentum", "weights", "program"]


@app.actor(1, vote=VOTE)
class Plain(Base):
    def handle_step(self, context: Context, votes: Any) -> None:
        keys, step = [context.key], context.step
        total = add_in_order(votes.values)
        vote = run_operations(self, self.program, total, keys, step)
        context.send_vote(type(self), self.recipients, vote)


@app.actor(2, vote=VOTE)
class Single(Plain):
    """Unlike `Plain`, it may be event-sourced."""


class StackedBase(Base):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        keys, step, program = context.keys, context.step, state.program[0]
        total = add_in_order(votes.values)
        values = run_operations(state, program, total, keys, step)
        if program[0] == 1:
            context.send_vote(cls, "recipients", values)
            return
        # The graphs are symmetric, so the voters are the recipients.
        call_indexes = keys % np.uint64(program[0])
        for call_index in np.unique(call_indexes):
            counts = votes.counts * (call_indexes == call_index)
            rows = [row[:count] for row, count in zip(votes.keys, counts, strict=True)]
            context.send_vote(cls, rows, values)


@app.actor(3, vote=VOTE, stacked=STACKED_NAMES)
class Stacked(StackedBase):
    pass


@app.actor(4, vote=VOTE, stacked=STACKED_NAMES, pad_votes=True)
class Padded(StackedBase):
    pass


def generate_model(generator: random.Random, seed: int) -> Model:
    return Model(
        seed,
        generator.choices(range(len(OPERATIONS)), k=generator.randint(2, 8)),
        generator.sample([1, 3, 16, 65, 700], generator.randint(1, 2)),
        generator.sample(["f4", "f8"], generator.randint(1, 2)),
        is_event_sourced=generator.random() < 0.6,
        gains=generator.sample([None, 0.5, 1.5], generator.randint(1, 3)),
        call_count=generator.randint(1, 3),
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_model_equals_one_plain_call_for_each_actor(
    seed: int, capfd: pytest.CaptureFixture[str]
) -> None:
    generator, has_nodes = random.Random(seed), seed % 8 == 0
    model, keys = generate_model(generator, seed), range(generator.randint(2, 120))
    edges = {(key, generator.choice(keys)) for key in keys for _ in range(generator.randint(1, 3))}
    edges |= {(target, source) for source, target in edges}
    classes: list[Any] = [Plain, Single, Stacked, Padded]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(app)) if has_nodes else None
        client: Any = cluster.connect() if cluster else stack.enter_context(Simulation(app))
        client.set_step_limit(step := 0)
        for cls in classes:
            client.start_model(cls, sorted(edges), model)
        for index in range(3):
            client.run_to_step(step := step + generator.randint(1, 5))
            for key in generator.sample(keys, min(len(keys), 10)):
                change = generator.random()
                expected, *replies = (client.request(Address(cls, key), change) for cls in classes)
                assert replies == [expected] * 3, (model, key, step)
            if cluster and index == 0:
                cluster.kill(generator.randrange(3))
        expected, *states = (
            [
                (it.inputs.tobytes(), read_weights(it).tobytes())
                for it in client.read_many(cls, keys)
            ]
            for cls in classes
        )
        assert states == [expected] * 3, model
    assert "handle_steps" not in capfd.readouterr().err
