"""Reads the state of `random.Random` and `numpy.random.RandomState` from their memory.

Their own methods convert each of 624 words to an object, which takes longer than a small turn. The
offsets are found by searching for a known state, so another layout is an error, not a wrong state.
"""

import array
import ctypes
import functools
import random
import struct
from typing import Any

import numpy as np

from seqmail._errors import StateError

_KNOWN_WORDS, _KNOWN_POSITION, _KNOWN_GAUSSIAN = tuple(range(1000, 1624)), 123, 0.123456789
_TABLE_BYTES = 4 * 625
# NumPy's flag for a cached normal variate, and that variate
_GAUSSIAN = struct.Struct("id")

# The words with the position, and the cached normal variate
TwisterState = tuple[bytes, float | None]


def encode_python_state(generator: Any) -> TwisterState:
    memory = ctypes.string_at(id(generator) + _find_python_offset(), _TABLE_BYTES)
    return memory[4:] + memory[:4], generator.gauss_next


def set_python_state(generator: random.Random, state: TwisterState) -> None:
    generator.setstate((3, tuple(array.array("I", state[0])), state[1]))


def encode_numpy_state(generator: Any) -> TwisterState:
    table_offset, gaussian_offset = _find_numpy_offsets()
    memory = ctypes.string_at(id(generator) + gaussian_offset, _GAUSSIAN.size)
    has_gaussian, gaussian = _GAUSSIAN.unpack(memory)
    table = ctypes.string_at(id(generator._bit_generator) + table_offset, _TABLE_BYTES)
    return table, gaussian if has_gaussian else None


def set_numpy_state(generator: np.random.RandomState, state: TwisterState) -> None:
    words, gaussian = np.frombuffer(state[0], np.uint32), state[1]
    if len(words) != 625 or words[-1] > 624:
        raise StateError("the saved stream of numpy.random is invalid")
    generator.set_state(
        ("MT19937", words[:-1], int(words[-1]), gaussian is not None, gaussian or 0)
    )


@functools.cache
def _find_python_offset() -> int:
    generator = random.Random()
    generator.setstate((3, (*_KNOWN_WORDS, _KNOWN_POSITION), None))
    return _find_offset(generator, struct.pack("625I", _KNOWN_POSITION, *_KNOWN_WORDS))


@functools.cache
def _find_numpy_offsets() -> tuple[int, int]:
    generator: Any = np.random.RandomState()
    table = struct.pack("625I", *_KNOWN_WORDS, _KNOWN_POSITION)
    set_numpy_state(generator, (table, _KNOWN_GAUSSIAN))
    gaussian_offset = _find_offset(generator, _GAUSSIAN.pack(1, _KNOWN_GAUSSIAN))
    return _find_offset(generator._bit_generator, table), gaussian_offset


def _find_offset(value: object, content: bytes) -> int:
    if (offset := ctypes.string_at(id(value), type(value).__basicsize__).find(content)) < 0:
        raise StateError(f"this version of {type(value)} cannot be saved; draw from context.random")
    return offset
