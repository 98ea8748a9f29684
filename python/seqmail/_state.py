"""Pickles an actor and restores it. `crates/seqmail-python/src/state` is the other half.

The pickle refers by persistent id to the actor itself, to its generator, to each set, sentinel,
global container and event-sourced value, and to each array, whose memory is stored apart in
segments.
"""

import contextlib
import enum
import importlib
import io
import math
import pickle
from collections.abc import Sequence
from types import FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._generator_state import restore_generators
from seqmail._hashed_containers import RefillingUnpickler, refill_containers
from seqmail._load_check import check_loaded_state
from seqmail._loading import Load, current_load, set_state
from seqmail._native import Address, EventSourced
from seqmail._random import restore_generator
from seqmail._reducers import reduce_special_object
from seqmail._result_markers import add_marker_to_reduction, marked_instances
from seqmail._sentinels import SentinelId, restore_sentinel
from seqmail._streams import Streams

# offset, type code or dtype index, shape, strides, is_writeable, is_owner
Layout = tuple[int, str | int, tuple[int, ...], tuple[int, ...], bool, bool]
# segment index, and the layout of an array or None for bytes
Record = tuple[int, Layout | None]
# content, and its address modulo _ALIGNMENT_BYTES
Segment = tuple[bytes, int]
# For the array that a segment's views had as their `base`: its type code or its item size, its
# shape, and the segment's offset in it
Base = tuple[str | int, tuple[int, ...], int]

_ALIGNMENT_BYTES = 64
# Their hashable objects, such as paths and dtypes, are in no cycle.
_COMPLETE_KEY_PACKAGES = {"datetime", "fractions", "pandas", "pathlib", "uuid"}


def _reduce_state_object(value: Any) -> Any:
    reduced = reduce_special_object(value)
    return add_marker_to_reduction(value, reduced) if id(value) in marked_instances else reduced


class StatePickler(pickle.Pickler):
    reducer_override = staticmethod(_reduce_state_object)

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
    original: tuple[object, object] | None = None,
    event_sourced: Sequence[EventSourced] = (),
) -> tuple[object, np.random.Generator | None, Streams | None]:
    """`original` is the saved actor and its `__getstate__`, if the copy is to be compared."""
    generator, streams = None, None
    if has_generator_segment:
        generator, streams = restore_generators(segments.pop()[0])
    elif pickled_generator:
        generator = restore_generator(pickle.loads(pickled_generator))
    dtypes = pickle.loads(pickled_dtypes) if pickled_dtypes else []
    bases = dtypes.pop() if dtypes and isinstance(dtypes[-1], dict) else {}

    def load_actor(load: Load) -> object:
        actor: object = object.__new__(actor_class)
        # The roots have the negative ids.
        stream = None if streams is None else streams.get("numpy")
        roots = [
            *reversed(event_sourced),
            stream and stream._bit_generator,
            generator and generator.bit_generator,
            generator,
            actor,
        ]
        objects = _restore_arrays(records, segments, dtypes, bases) + roots
        token = current_load.set(load)
        try:
            _load_state(actor, pickled_state, objects, load, original)
        finally:
            current_load.reset(token)
        return actor

    if not _has_computed_hash(actor_class):
        with contextlib.suppress(_ComputedHashFound):
            return load_actor(Load()), generator, streams
    return load_actor(Load(fills={})), generator, streams


def _load_state(
    actor: object,
    pickled_state: bytes,
    objects: list[Any],
    load: Load,
    original: tuple[object, object] | None,
) -> None:
    unpickler_type = _NativeUnpickler if load.fills is None else _PythonUnpickler
    unpickler: Any = unpickler_type(pickled_state, objects)
    state = unpickler.load()
    # The actor may be a key itself.
    is_key = _has_computed_hash(type(actor))
    if is_key:
        set_state(actor, state)
    if load.fills:
        refill_containers(load.fills, unpickler.memo)
    for run_step in load.final_steps:
        run_step()
    if original:
        is_exact = not (is_key and hasattr(type(actor), "__setstate__"))
        check_loaded_state(original[1], state, original[0], actor, is_exact=is_exact)
    if not is_key:
        set_state(actor, state)


def _has_computed_hash(value: Any) -> bool:
    """Whether it is a class whose instances may be keys before their hash is known."""
    return (
        isinstance(value, type)
        and isinstance(value.__hash__, FunctionType)
        and not issubclass(value, enum.Enum)
        and str(value.__module__).partition(".")[0] not in _COMPLETE_KEY_PACKAGES
    )


class _ComputedHashFound(BaseException):
    """Starts the load again, with the slower unpickler."""


class _StateUnpickler:
    def __init__(self, pickled_state: bytes, objects: list[Any]) -> None:
        super().__init__(io.BytesIO(pickled_state))  # type: ignore[call-arg]
        self._objects = objects
        self._sentinels: dict[SentinelId, Any] = {}

    def find_class(self, module_name: str, name: str) -> Any:
        # Python would import a submodule while another turn is still importing its package.
        importlib.import_module(module_name.partition(".")[0])
        found = super().find_class(module_name, name)  # type: ignore[misc]
        if isinstance(self, _NativeUnpickler) and _has_computed_hash(found):
            raise _ComputedHashFound
        return found

    def persistent_load(self, persistent_id: Any) -> Any:
        if isinstance(persistent_id, int):
            return self._objects[persistent_id]
        if isinstance(persistent_id, bytes):
            return np.frombuffer(persistent_id[1:], chr(persistent_id[0]))[0]
        if isinstance(persistent_id, set | frozenset):
            return persistent_id
        if isinstance(persistent_id, list):
            return persistent_id[0]
        if isinstance(persistent_id[1], int):
            return Address(*persistent_id)
        if persistent_id not in self._sentinels:
            self._sentinels[persistent_id] = restore_sentinel(*persistent_id)
        return self._sentinels[persistent_id]


class _NativeUnpickler(_StateUnpickler, pickle.Unpickler):
    pass


class _PythonUnpickler(_StateUnpickler, RefillingUnpickler):
    pass


def _restore_arrays(
    records: list[Record], segments: list[Segment], dtypes: list[Any], bases: dict[int, Base]
) -> list[Any]:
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
                memories[segment_index] = _restore_base(
                    content, misalignment, np.dtype(dtype), bases.get(segment_index)
                )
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


def _restore_base(
    content: bytes, misalignment: int, view_dtype: np.dtype[Any], base: Base | None
) -> NDArray[np.uint8]:
    """Returns a copy of `content`, whose views get a `base` like that of the saved ones.

    SciPy copies a view that has less than half of the elements of its `base`, and shares any other.
    """
    if base is not None:
        code, shape, offset = base
        dtype = np.dtype(code if isinstance(code, str) else f"V{code}")
    else:
        is_whole = view_dtype.itemsize and len(content) % view_dtype.itemsize == 0
        dtype = view_dtype if is_whole else np.dtype(np.uint8)
        shape, offset = (len(content) // dtype.itemsize,), 0
    byte_count = math.prod(shape) * dtype.itemsize
    allocation = np.zeros(byte_count + _ALIGNMENT_BYTES, np.uint8)
    start = (misalignment - offset - allocation.ctypes.data) % _ALIGNMENT_BYTES
    # NumPy follows a chain of bases only up to an object that is not an array.
    array = np.frombuffer(allocation[start : start + byte_count].data, dtype)
    array.resize(shape)
    memory = array.reshape(-1).view(np.uint8)[offset : offset + len(content)]
    memory[:] = np.frombuffer(content, np.uint8)
    return memory
