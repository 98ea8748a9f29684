"""Tests import it in a handler."""

import functools
import os

import numpy as np

np.set_printoptions(linewidth=61)
os.environ["SEQMAIL_TEST_IMPORT"] = "1"


@functools.cache
def get_code(key: int) -> float:
    return np.random.rand()
