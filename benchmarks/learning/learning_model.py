"""The arithmetic of a lock-step learning model, which both of its implementations share.

Each module learns a weight matrix with Oja's subspace rule on every step, from the mean of its 25
neighbors' 200-byte votes and a streamed sensor frame. A global error reduction scales the learning
rate, and one of each module's 25 edges is rewired every 20 steps.
"""

import functools
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

VOTE_LENGTH, FAN_IN, SENSOR_COUNT = 50, 25, 4
REWIRING_PERIOD, REDUCTION_DELAY = 20, 6
ERROR_SCALE = 2**20  # Errors are summed as integers, so that the order does not matter.


@functools.cache
def compute_offsets(module_count: int, epoch: int) -> tuple[int, ...]:
    """Module `i` listens to the modules `i - offsets`. Each epoch replaces one offset."""
    pool = 1 + np.random.default_rng(7).permutation(module_count - 1)
    return tuple(pool[(epoch + np.arange(FAN_IN)) % len(pool)].tolist())


def create_weights(key: int, weight_bytes: int) -> Array:
    shape = (VOTE_LENGTH, max(1, weight_bytes // (4 * VOTE_LENGTH)))
    scale = np.float32(0.3 / np.sqrt(max(shape)))
    return np.random.default_rng(key).standard_normal(shape, np.float32) * scale


def generate_frames(step_count: int) -> Iterator[Array]:
    generator = np.random.default_rng(0)
    basis = generator.standard_normal((SENSOR_COUNT, VOTE_LENGTH, 5)) / np.sqrt(5 * VOTE_LENGTH)
    for _ in range(step_count):
        yield (basis @ generator.standard_normal(5)).astype(np.float32)


def compute_rate(learning_rate: float, total_error: Any, module_count: int) -> np.float32:
    if total_error is None:
        return np.float32(learning_rate)
    mean_error = int(total_error) / ERROR_SCALE / module_count
    return np.float32(learning_rate * (0.5 + min(1.0, mean_error)))


def predict_module(weights: Array, votes: Array, frame: Array) -> tuple[Array, Array, Array, int]:
    """Returns the next vote, the error, the hidden activity, and the scaled squared error."""
    inputs = frame + votes.sum(axis=0) * np.float32(0.5 / FAN_IN)
    hidden = inputs @ weights
    prediction = weights @ hidden
    error = inputs - prediction
    return np.tanh(prediction), error, hidden, int((error * error).sum() * ERROR_SCALE)


def predict_modules(weights: Array, vote_sums: Array, frames: Array) -> tuple[Array, ...]:
    """`predict_module` with one row for each module."""
    inputs = frames + vote_sums * np.float32(0.5 / FAN_IN)
    hidden = inputs[:, None, :] @ weights
    prediction = (weights @ hidden.transpose(0, 2, 1))[:, :, 0]
    error = inputs - prediction
    squared_errors = ((error * error).sum(axis=1) * ERROR_SCALE).astype(np.int64)
    return np.tanh(prediction), error, hidden[:, 0], squared_errors


def add_outer_product(weights: Array, left: Array, right: Array) -> None:
    """For one module, or with one row for each."""
    weights += left[..., :, None] * right[..., None, :]


def update_module(weights: Array, votes: Array, frame: Array, rate: Any) -> tuple[Array, int]:
    """Changes `weights`, and returns the next vote and the scaled squared error."""
    vote, error, hidden, squared_error = predict_module(weights, votes, frame)
    add_outer_product(weights, rate * error, hidden)
    return vote, squared_error


def update_block(
    weights: Array, all_votes: Array, voters: Array, frames: Array, rate: Any
) -> tuple[Array, int]:
    """`update_module` for many modules, in slices that fit the CPU's cache."""
    next_votes, total_error = np.empty((len(weights), VOTE_LENGTH), np.float32), 0
    length = max(1, min(64, 2**18 // weights[0].nbytes))
    for start in range(0, len(weights), length):
        part = slice(start, start + length)
        vote_sums = all_votes[voters[part].T].sum(axis=0)
        next_votes[part], error, hidden, squared_errors = predict_modules(
            weights[part], vote_sums, frames[part]
        )
        add_outer_product(weights[part], rate * error, hidden)
        total_error += int(squared_errors.sum())
    return next_votes, total_error


def update_each_module(
    weights: Array, all_votes: Array, voters: Array, frames: Array, rate: Any
) -> tuple[Array, int]:
    """`update_block` with one call of `update_module` for each module."""
    next_votes, total_error = np.empty((len(weights), VOTE_LENGTH), np.float32), 0
    for index in range(len(weights)):
        votes = all_votes[voters[index]]
        next_votes[index], error = update_module(weights[index], votes, frames[index], rate)
        total_error += error
    return next_votes, total_error


def list_voters(keys: Array, module_count: int, step: int) -> Array:
    """Returns a sorted row for each of `keys`."""
    offsets = np.array(compute_offsets(module_count, step // REWIRING_PERIOD))
    return np.sort((keys[:, None] - offsets) % module_count, axis=1)
