"""Tests import it in a handler."""

import functools

import numpy as np

np.set_printoptions(linewidth=61)


@functools.cache
def get_code(key: int) -> float:
    return np.random.rand()
