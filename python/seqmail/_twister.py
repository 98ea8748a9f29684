"""Tells from its state whether `random` has been seeded, of which it keeps no other trace.

Its seeding mixes a key into 624 words, repeating a short key. The system's entropy is a key of 624
random words. Both the mixing and each regeneration of the words can be undone.
"""

import functools
from typing import Any

import numpy as np

# Each yields 312 floats.
_MAX_GENERATION_COUNT = 1000
_TOP_BIT = np.uint32(1 << 31)


def has_short_key(state: tuple[Any, ...]) -> bool:
    """`state` is the result of `random.getstate()`."""
    words = np.array(state[1][:624], np.uint32)
    if words[0] == _TOP_BIT:
        return _has_repeating_key(words)
    for _ in range(_MAX_GENERATION_COUNT):
        if _has_repeating_key(words := _compute_previous_words(words)):
            return True
    return False


def _has_repeating_key(words: Any) -> bool:
    """`words` are those after the seeding. The first four were mixed more often."""
    indexes = np.arange(3, 624, dtype=np.uint32)
    keyed = (words[3:] + indexes) ^ _mix_words(words[2:-1], 1566083941)
    key = keyed[1:] - (_get_initial_words()[4:] ^ _mix_words(keyed[:-1], 1664525))
    return len(set(key.tolist())) < 500


def _mix_words(words: Any, factor: int) -> Any:
    return (words ^ (words >> 30)) * np.uint32(factor)


@functools.cache
def _get_initial_words() -> Any:
    words = [19650218]
    for index in range(1, 624):
        words.append((1812433253 * (words[-1] ^ (words[-1] >> 30)) + index) % 2**32)
    return np.array(words, np.uint32)


def _compute_previous_words(words: Any) -> Any:
    """Only the top bit of the first word is recovered."""
    sequence = np.concatenate([np.zeros_like(words), words])
    for start, end in (623, 624), (227, 623), (0, 227):
        twisted = sequence[start + 624 : end + 624] ^ sequence[start + 397 : end + 397]
        low_bits = twisted >> 31
        joined = ((twisted ^ (low_bits * np.uint32(0x9908B0DF))) << 1) | low_bits
        sequence[start:end] |= joined & _TOP_BIT
        sequence[start + 1 : end + 1] |= joined & ~_TOP_BIT
    return sequence[:624]
