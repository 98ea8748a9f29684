"""Pickles an actor and restores it. `crates/seqmail-python/src/state` is the other half.

The pickle refers by persistent id to the actor itself, to its generator, to each set and
sentinel, and to each array, whose memory is stored apart in segments.
"""

import importlib
import io
import pickle
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._generator_state import restore_generators
from seqmail._native import Address
from seqmail._random import restore_generator
from seqmail._reducers import reduce_special_object
from seqmail._sentinels import SentinelId, restore_sentinel
from seqmail._streams import Streams

# offset, type code or dtype index, shape, strides, is_writeable, is_owner
Layout = tuple[int, str | int, tuple[int, ...], tuple[int, ...], bool, bool]
# segment index, and the layout of an array or None for bytes
Record = tuple[int, Layout | None]
# content, and its address modulo _ALIGNMENT_BYTES
Segment = tuple[bytes, int]

_ALIGNMENT_BYTES = 64


class StatePickler(pickle.Pickler):
    reducer_override = staticmethod(reduce_special_object)

    def __init__(self, output: Any, persistent_id: Any) -> None:
        self.persistent_id = persistent_id  # type: ignore[method-assign]
        super().__init__(output, protocol=5)


def restore_actor(
    actor_class: type,
    pickled_state: bytes,
    records: list[Record],
    segments: list[Segment],
    pickled_dtypes: bytes,
    pickled_generator: bytes,
    has_generator_segment: bool = False,
) -> tuple[object, np.random.Generator | None, Streams | None]:
    actor: Any = object.__new__(actor_class)
    generator, streams = None, None
    if has_generator_segment:
        generator, streams = restore_generators(segments.pop()[0])
    elif pickled_generator:
        generator = restore_generator(pickle.loads(pickled_generator))
    dtypes = pickle.loads(pickled_dtypes) if pickled_dtypes else []
    # The roots have the ids -3, -2 and -1.
    roots = [generator and generator.bit_generator, generator, actor]
    objects = _restore_arrays(records, segments, dtypes) + roots
    _set_state(actor, _StateUnpickler(pickled_state, objects).load())
    return actor, generator, streams


class _StateUnpickler(pickle.Unpickler):
    def __init__(self, pickled_state: bytes, objects: list[Any]) -> None:
        super().__init__(io.BytesIO(pickled_state))
        self._objects = objects
        self._sentinels: dict[SentinelId, Any] = {}

    def find_class(self, module_name: str, name: str) -> Any:
        # Python would import a submodule while another turn is still importing its package.
        importlib.import_module(module_name.partition(".")[0])
        return super().find_class(module_name, name)

    def persistent_load(self, persistent_id: Any) -> Any:
        if isinstance(persistent_id, int):
            return self._objects[persistent_id]
        if isinstance(persistent_id, bytes):
            return np.frombuffer(persistent_id[1:], chr(persistent_id[0]))[0]
        if isinstance(persistent_id, set | frozenset):
            return persistent_id
        if isinstance(persistent_id[1], int):
            return Address(*persistent_id)
        if persistent_id not in self._sentinels:
            self._sentinels[persistent_id] = restore_sentinel(*persistent_id)
        return self._sentinels[persistent_id]


def _restore_arrays(records: list[Record], segments: list[Segment], dtypes: list[Any]) -> list[Any]:
    objects: list[Any] = [None] * len(records)
    memories: dict[int, NDArray[np.uint8]] = {}
    # An array that owned its memory does again, so it comes before its views.
    order = sorted(enumerate(records), key=lambda entry: not (entry[1][1] and entry[1][1][-1]))
    for index, (segment_index, layout) in order:
        content, misalignment = segments[segment_index]
        if layout is None:
            objects[index] = content
            continue
        offset, dtype_id, shape, strides, is_writeable, is_owner = layout
        dtype = dtypes[dtype_id] if isinstance(dtype_id, int) else dtype_id
        if not content:
            # `np.empty` would widen a string dtype of zero bytes.
            array = np.ndarray(shape, dtype)
            _check_segment_length(array, content)
        elif is_owner:
            array = np.ndarray(shape, dtype, strides=strides)
            _check_segment_length(array, content)
            memory = memories[segment_index] = array.ravel("K").view(np.uint8)
            # `ravel` copies an array whose elements overlap.
            if not np.may_share_memory(memory, array):
                raise StateError(
                    f"the strides {strides} do not fill a segment of {len(content)} bytes"
                )
            memory[:] = np.frombuffer(content, np.uint8)
        else:
            if segment_index not in memories:
                memories[segment_index] = _copy_with_misalignment(content, misalignment)
            array = np.ndarray(shape, dtype, memories[segment_index], offset, strides)
        if not is_writeable:
            array.flags.writeable = False
        objects[index] = array
    return objects


def _check_segment_length(array: NDArray[Any], content: bytes) -> None:
    if array.nbytes != len(content):
        raise StateError(
            f"a saved array of {array.nbytes} bytes has a segment of {len(content)} bytes"
        )


def _copy_with_misalignment(content: bytes, misalignment: int) -> NDArray[np.uint8]:
    allocation = np.empty(len(content) + _ALIGNMENT_BYTES, np.uint8)
    start = (misalignment - allocation.ctypes.data) % _ALIGNMENT_BYTES
    memory = allocation[start : start + len(content)]
    memory[:] = np.frombuffer(content, np.uint8)
    return memory


def _set_state(actor: Any, state: Any) -> None:
    """Follows the contract of `object.__getstate__` and `__setstate__`."""
    if state is None:
        return
    if hasattr(type(actor), "__setstate__"):
        actor.__setstate__(state)
        return
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    for name, value in (attributes or {}).items():
        actor.__dict__[sys.intern(name)] = value
    for name, value in slots.items():
        object.__setattr__(actor, name, value)
