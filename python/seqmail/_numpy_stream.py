"""An actor's generator for `numpy.random`, whose state is small until the actor seeds it.

Saved states name `NumpyStream`, so it keeps its name and signature.
"""

import hashlib
import struct
from typing import Any

import numpy as np

from seqmail._native import get_streams
from seqmail._random import build_position

# The words of a Mersenne Twister's state begin with these bytes if they stand for a PCG64.
_MARKER = hashlib.sha256(b"seqmail.NumpyStream").digest()[:16]
# The state, the increment, whether half of an output is left, and that half
_POSITION = struct.Struct("<16s16sII")
_TABLE_BYTES = 4 * 624


class NumpyStream(np.random.RandomState):
    """It starts with a PCG64, and has a Mersenne Twister after `seed`, for the usual numbers.

    `get_state` always has a Mersenne Twister's form, which callers expect, and changes nothing,
    because a library may call it only once in a process.
    """

    __slots__ = ()

    def __init__(self, entropy: int = 0) -> None:
        super().__init__(np.random.PCG64(entropy))

    def __reduce__(self) -> Any:
        return NumpyStream, (), self.get_state(legacy=False)

    def seed(self, seed: Any = None) -> None:
        self._select_bit_generator("MT19937")
        super().seed(seed)

    def get_state(self, legacy: bool = True) -> Any:
        state: Any = super().get_state(legacy=False)
        if state["bit_generator"] == "PCG64":
            integers = (value.to_bytes(16, "little") for value in state.pop("state").values())
            table = _MARKER + _POSITION.pack(
                *integers, state.pop("has_uint32"), state.pop("uinteger")
            )
            # It is also a sound state for another `RandomState`.
            table += hashlib.shake_128(table).digest(_TABLE_BYTES - len(table))
            words = np.frombuffer(table, "<u4").astype(np.uint32)
            state |= {"bit_generator": "MT19937", "state": {"key": words, "pos": 624}}
        if not legacy:
            return state
        return "MT19937", *state["state"].values(), state["has_gauss"], state["gauss"]

    def set_state(self, state: Any) -> None:
        self._select_bit_generator("MT19937")
        super().set_state(state)
        words = state["state"]["key"] if isinstance(state, dict) else state[1]
        if (table := np.asarray(words, "<u4").tobytes()).startswith(_MARKER):
            *parts, has_half, half = _POSITION.unpack_from(table, len(_MARKER))
            integers = (int.from_bytes(part, "little") for part in parts)
            gaussian: Any = super().get_state(legacy=False)
            self.set_exact_state(gaussian | build_position(*integers, has_half, half))

    def set_exact_state(self, state: Any) -> None:
        """`state` is that of a `RandomState` with either bit generator."""
        self._select_bit_generator(state["bit_generator"])
        super().set_state(state)

    def _select_bit_generator(self, name: str) -> None:
        if name != type(self._bit_generator).__name__:
            super().__init__(getattr(np.random, name)(0))
            if (streams := get_streams()) is not None:
                streams.revision += 1
