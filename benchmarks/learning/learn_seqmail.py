"""The model of `learning_model.py` on seqmail. `learn_mpi.py` prints the same digest.

    python learn_seqmail.py measure --modules 2000 --weight-bytes 4000
    python learn_seqmail.py measure --modules 6000 --handler batch     # one call for many modules
    python learn_seqmail.py measure --modules 6000 --block-size 250    # one actor for 250 modules
    python learn_seqmail.py measure --modules 2000 --kill-after 8      # SIGKILL one node

Any other first argument is a seqmail subcommand. `measure` needs pandas, pyarrow and psutil.
"""

import dataclasses
import hashlib
import os
import sys
import time
from typing import Any, Literal

import numpy as np

import seqmail
from learning_model import (
    ERROR_SCALE,
    REDUCTION_DELAY,
    REWIRING_PERIOD,
    SENSOR_COUNT,
    VOTE_LENGTH,
    Array,
    add_outer_product,
    compute_offsets,
    compute_rate,
    create_weights,
    generate_frames,
    list_voters,
    predict_module,
    predict_modules,
    update_block,
)
from seqmail import Address, Batch, Context, ReplyTo, Run, StackContext, StackedVotes, Timer

app = seqmail.App("learning", seed=1)

# The measured cost of recording includes that of keeping the vote in an attribute.
SHOULD_RECORD = os.environ.get("LEARNING_RECORD") == "1"
VOTE = seqmail.Array(np.float32, VOTE_LENGTH)
FRAME = seqmail.Array(np.float32, (SENSOR_COUNT, VOTE_LENGTH))
BLOCK_VOTE = seqmail.Array(np.float32, (None, VOTE_LENGTH))
ERROR = seqmail.Array(np.int64, ())


@dataclasses.dataclass(frozen=True)
class Parameters:
    module_count: int = 2000
    weight_bytes: int = 4000
    handler: Literal["actor", "batch"] = "actor"
    is_event_sourced: bool = False
    block_size: int = 0
    step_count: int = 200
    step_rate: float = 10.0
    learning_rate: float = 0.2


def read_weights(weights: Any) -> Array:
    value: Array = weights if isinstance(weights, np.ndarray) else weights.value
    return value


def update_weights(weights: Any, left: Array, right: Array) -> None:
    if isinstance(weights, np.ndarray):
        add_outer_product(weights, left, right)
    else:
        weights.apply(left, right)


def report_loss(context: Context, total_error: Any, module_count: int) -> None:
    if context.key == 0 and total_error is not None:
        loss = int(total_error) / ERROR_SCALE / module_count
        context.emit(Run.RESULTS_NAME, {"step": context.step, "loss": loss, "time": time.time()})


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle_request(self, context: Context, reply_to: ReplyTo, message: Any) -> None:
        self.group, self.keys = message
        context.reply(reply_to, None)

    def handle(self, context: Context, sender: Address, frame: Array) -> None:
        context.send_vote(self.group, self.keys, frame)


class Learner:
    def __init__(self, key: int) -> None:
        self.done_count = 0

    def handle(self, context: Context, sender: Address, parameters: Parameters) -> None:
        self.module_count, self.learning_rate = parameters.module_count, parameters.learning_rate
        if SHOULD_RECORD:
            self.vote = np.zeros(VOTE_LENGTH, np.float32)
        self.weights: Any = self.create_weights(context.key, parameters)
        context.set_step_rate(parameters.step_rate)
        context.set_timer(0, 0, paced=True)

    def create_weights(self, key: int, parameters: Parameters) -> Any:
        weights = create_weights(key, parameters.weight_bytes)
        if parameters.is_event_sourced:
            return seqmail.EventSourced(weights, add_outer_product)
        return weights

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.rewire(context, context.key, 0)
        context.send_vote(type(self), self.recipients, np.zeros(VOTE_LENGTH, np.float32))

    def rewire(self, context: Context, key: int, step: int) -> None:
        self.recipients = rewire_modules(type(self), context, key, int(self.module_count), step)

    def render_state(self) -> dict[str, int]:
        return {"done_count": int(self.done_count)}


def rewire_modules(cls: Any, context: Any, keys: Any, module_count: int, step: int) -> Array:
    """Sets the voters for `step`, and returns the recipients. `keys` is a key or a column."""
    offsets = np.array(compute_offsets(module_count, step // REWIRING_PERIOD))
    voters = {cls: (keys - offsets) % module_count, Sensor: np.atleast_1d(keys % SENSOR_COUNT)}
    context.set_voters(voters, reductions=[ERRORS[cls]])
    recipients: Array = (keys + offsets) % module_count
    return recipients


@app.actor(2, vote=VOTE, vote_formats={Sensor: VOTE})
class Module(Learner):
    """One call for each module."""

    def handle_step(self, context: Context, votes: Batch) -> None:
        total_error = context.get_result(MODULE_ERROR)
        rate = compute_rate(self.learning_rate, total_error, self.module_count)
        frame = context.get_votes(Sensor).values[0]
        weights = read_weights(self.weights)
        vote, error, hidden, squared_error = predict_module(weights, votes.values, frame)
        update_weights(self.weights, rate * error, hidden)
        context.contribute(MODULE_ERROR, squared_error)
        if SHOULD_RECORD:
            self.vote = vote
        report_loss(context, total_error, self.module_count)
        self.done_count += 1
        if self.done_count % REWIRING_PERIOD == 0:
            self.rewire(context, context.key, self.done_count)
        context.send_vote(Module, self.recipients, vote)


@app.actor(
    6,
    vote=VOTE,
    vote_formats={Sensor: VOTE},
    stacked=[
        "weights",
        "recipients",
        "done_count",
        "module_count",
        "learning_rate",
        *(["vote"] if SHOULD_RECORD else []),
    ],
)
class StackedModule(Learner):
    """One call for many modules."""

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        # All modules have the same parameters.
        module_count, total_error = int(state.module_count[0]), context.get_result(STACKED_ERROR)
        rate = compute_rate(float(state.learning_rate[0]), total_error, module_count)
        frames = context.get_votes(Sensor).values[:, 0]
        weights, vote_sums = read_weights(state.weights), votes.values.sum(axis=1)
        next_votes, error, hidden, squared_errors = predict_modules(weights, vote_sums, frames)
        update_weights(state.weights, rate * error, hidden)
        context.contribute(STACKED_ERROR, squared_errors)
        if SHOULD_RECORD:
            state.vote = next_votes
        # The rows are sorted by key.
        report_loss(context[0], total_error, module_count)
        state.done_count += 1
        if (step := context.step + 1) % REWIRING_PERIOD == 0:
            keys = context.keys.astype(np.int64)[:, None]
            state.recipients = rewire_modules(StackedModule, context, keys, module_count, step)
        context.send_vote(StackedModule, state.recipients, next_votes)


@app.actor(3, vote=BLOCK_VOTE, vote_formats={Sensor: FRAME}, placement="graph")
class Block(Learner):
    """One actor for many modules. Each gets all votes, like an MPI rank after an Allgather."""

    def create_weights(self, key: int, parameters: Parameters) -> Array:
        size, count = parameters.block_size, parameters.module_count
        self.keys = np.arange(key * size, min((key + 1) * size, count))
        self.blocks = np.arange(-(-count // size))
        return np.stack([create_weights(int(key), parameters.weight_bytes) for key in self.keys])

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.set_voters({Block: self.blocks, Sensor: [0]}, reductions=[BLOCK_ERROR])
        context.send_vote(Block, self.blocks, np.zeros((len(self.keys), VOTE_LENGTH), np.float32))

    def handle_step(self, context: Context, votes: Batch) -> None:
        if self.done_count % REWIRING_PERIOD == 0:
            self.voters = list_voters(self.keys, self.module_count, self.done_count)
        total_error = context.get_result(BLOCK_ERROR)
        rate = compute_rate(self.learning_rate, total_error, self.module_count)
        frames = context.get_votes(Sensor).values[0][self.keys % SENSOR_COUNT]
        next_votes, error = update_block(self.weights, votes.values, self.voters, frames, rate)
        context.contribute(BLOCK_ERROR, error)
        report_loss(context, total_error, self.module_count)
        self.done_count += 1
        context.send_vote(Block, self.blocks, next_votes)


MODULE_ERROR = app.add_reduction(4, Module, combine=np.add, value=ERROR)
BLOCK_ERROR = app.add_reduction(5, Block, combine=np.add, value=ERROR)
STACKED_ERROR = app.add_reduction(7, StackedModule, combine=np.add, value=ERROR)
ERRORS = {Module: MODULE_ERROR, Block: BLOCK_ERROR, StackedModule: STACKED_ERROR}
if SHOULD_RECORD:
    app.add_recorder("votes", Module, ["vote"])
    app.add_recorder("stacked-votes", StackedModule, ["vote"])


def list_actors(parameters: Parameters) -> tuple[type[Learner], range]:
    if parameters.block_size:
        return Block, range(-(-parameters.module_count // parameters.block_size))
    cls = StackedModule if parameters.handler == "batch" else Module
    return cls, range(parameters.module_count)


@app.on_start
def supply_input(run: Run) -> None:
    parameters = run.parse_parameters(Parameters)
    cls, keys = list_actors(parameters)
    if cls is Block:
        run.client.place_graph(Block, [(key, (key + 1) % len(keys)) for key in keys])
    run.start_reduction(ERRORS[cls], keys, delay=REDUCTION_DELAY)
    for key in keys:
        run.send(Address(cls, key), parameters)
    sensor_count = 1 if cls is Block else SENSOR_COUNT
    for key in range(sensor_count):
        recipients = np.arange(key, len(keys), sensor_count)
        run.request(Address(Sensor, key), (Address(cls, 0).group, recipients))
    for frame in generate_frames(parameters.step_count):
        for key in range(sensor_count):
            run.send(Address(Sensor, key), frame if cls is Block else frame[key])


@app.finish_when
def is_finished(run: Run) -> bool:
    parameters = run.parse_parameters(Parameters)
    actor = run.client.read(Address(list_actors(parameters)[0], 0))
    return bool(actor and actor.done_count == parameters.step_count)


@app.on_finish
def write_digest(run: Run) -> None:
    cls, keys = list_actors(run.parse_parameters(Parameters))
    digest, length = hashlib.sha256(), 1 if cls is Block else 64
    for start in range(0, len(keys), length):
        for actor in run.client.read_many(cls, keys[start : start + length]):
            assert actor is not None
            digest.update(read_weights(actor.weights).tobytes())
    (run.results_directory / "digest.txt").write_text(digest.hexdigest()[:16])


if __name__ == "__main__":
    if sys.argv[1:2] == ["measure"]:
        # The nodes need none of its imports.
        from learning_harness import run_benchmark

        run_benchmark()
    else:
        app.main()
