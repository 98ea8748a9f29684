"""Finds the state of an actor's random generators in their memory, and restores them.

Their own methods build objects, which takes longer than a small turn. The offsets are found by
searching for a known state, so another layout is an error, not a wrong state.
`crates/seqmail-python/src/state/generators.rs` saves a pickled header, and then each field.
"""

import ctypes
import functools
import io
import math
import pickle
import random
import struct
import sys
from collections.abc import Callable
from typing import Any, BinaryIO

import numpy as np

from seqmail._errors import StateError
from seqmail._random import build_position, restore_generator
from seqmail._streams import Streams, read_generator_state

# An object with an offset and a length in its memory, or a function that returns the bytes
Field = tuple[object, int, int] | Callable[[], bytes]

_CHILD_COUNT = struct.Struct("I")
# The state and the increment
_PCG_STATE = struct.Struct("16s16s")
# Whether half of an output is left, and that half
_PCG_BUFFER = struct.Struct("iI")
# A Mersenne Twister's 624 words, with the position after them in NumPy and before them in `random`
_TABLE = struct.Struct("625I")
# Whether a normal variate is left, and that variate
_NUMPY_GAUSSIAN = struct.Struct("id")
# NaN if none is left
_PYTHON_GAUSSIAN = struct.Struct("d")
_KNOWN_WORDS, _KNOWN_POSITION, _KNOWN_GAUSSIAN = tuple(range(1000, 1624)), 123, 0.123456789


def describe_generators(
    generator: Any, streams: Streams | None
) -> tuple[bytes, list[Field], list[tuple[int, int]]]:
    """Returns the header, the fields, and the address and the length of each object to prefetch."""
    fields: list[Field] = []
    seeding = None
    stream_seeding: Any = None
    if generator is not None:
        bit_generator, seeds = generator.bit_generator, generator.bit_generator.seed_seq
        seeding = seeds.entropy, seeds.spawn_key
        fields += (seeds, *_find_pcg_fields()[0]), *_list_bit_generator_fields(bit_generator)
    if streams is not None:
        # PyTorch is last, so its state is the rest of the content.
        has_table = (
            "numpy" in streams and type(streams["numpy"]._bit_generator) is np.random.MT19937
        )
        stream_seeding = streams.seed, streams.owner, sorted(streams), has_table
        if streams.entropy_counts or streams.settings:
            stream_seeding += streams.entropy_counts, streams.settings
        for library in sorted(streams):
            fields += _list_stream_fields(library, streams[library])
    objects = [generator, streams, *(field[0] for field in fields if isinstance(field, tuple))]
    objects += [getattr(value, "lock", None) for value in objects]
    extents = {(id(value), type(value).__basicsize__) for value in objects if value is not None}
    return pickle.dumps((seeding, stream_seeding), 5), fields, list(extents)


def restore_generators(content: bytes) -> tuple[np.random.Generator | None, Streams | None]:
    source, generator, streams = io.BytesIO(content), None, None
    seeding, stream_seeding = pickle.load(source)
    if seeding is not None:
        (child_count,) = _read_field(source, _CHILD_COUNT)
        generator = restore_generator((*seeding, child_count, _read_pcg_position(source)))
    if stream_seeding is not None:
        seed, owner, libraries, has_table, *rest = stream_seeding
        streams = Streams(seed, owner)
        if rest:
            streams.entropy_counts, streams.settings = rest
        for library in libraries:
            _restore_stream(library, streams[library], source, has_table)
    return generator, streams


def find_table_addresses(generator: Any) -> range:
    """Returns memory that each draw from a `Random` or a `RandomState` changes."""
    if isinstance(generator, random.Random):
        owner, (offset, length) = generator, _find_python_field()
    elif type(owner := generator._bit_generator) is np.random.MT19937:
        offset, length = _find_numpy_fields()[0]
    else:
        return range(0)
    return range(id(owner) + offset, id(owner) + offset + length)


def _list_stream_fields(library: str, generator: Any) -> list[Field]:
    def read_gaussian() -> bytes:
        gaussian = generator.gauss_next
        return _PYTHON_GAUSSIAN.pack(math.nan if gaussian is None else gaussian)

    if library == "random":
        return [(generator, *_find_python_field()), read_gaussian]
    if library == "numpy":
        bit_generator = generator._bit_generator
        return [*_list_bit_generator_fields(bit_generator), (generator, *_find_numpy_fields()[1])]
    return [functools.partial(read_generator_state, generator)]


def _restore_stream(library: str, generator: Any, source: BinaryIO, has_table: bool) -> None:
    if library == "random":
        position, *words = _read_field(source, _TABLE)
        (gaussian,) = _read_field(source, _PYTHON_GAUSSIAN)
        generator.setstate((3, (*words, position), None if math.isnan(gaussian) else gaussian))
    elif library == "numpy" and not has_table:
        state = _read_pcg_position(source)
        state["has_gauss"], state["gauss"] = _read_field(source, _NUMPY_GAUSSIAN)
        generator.set_exact_state(state)
    elif library == "numpy":
        *words, position = _read_field(source, _TABLE)
        if position > len(words):
            raise StateError(f"the saved stream of numpy.random has the position {position}")
        generator.set_state(("MT19937", words, position, *_read_field(source, _NUMPY_GAUSSIAN)))
    else:
        generator.set_state(sys.modules["torch"].tensor(np.frombuffer(source.read(), np.uint8)))


def _read_field(source: BinaryIO, field: struct.Struct) -> tuple[Any, ...]:
    return field.unpack(source.read(field.size))


def _read_pcg_position(source: BinaryIO) -> dict[str, Any]:
    integers = [int.from_bytes(part, sys.byteorder) for part in _read_field(source, _PCG_STATE)]
    return build_position(*integers, *_read_field(source, _PCG_BUFFER))


def _list_bit_generator_fields(bit_generator: Any) -> list[Field]:
    is_small = type(bit_generator) is np.random.PCG64
    fields = _find_pcg_fields()[1:] if is_small else _find_numpy_fields()[:1]
    return [(bit_generator, *field) for field in fields]


@functools.cache
def _find_pcg_fields() -> list[tuple[int, int]]:
    integers, half, child_count = (3**80, 5**55), 7**11, 11**8
    position = build_position(*integers, 1, half)
    bit_generator = restore_generator((0, (), child_count, position)).bit_generator
    state = _PCG_STATE.pack(*(integer.to_bytes(16, sys.byteorder) for integer in integers))
    return [
        _find_field(bit_generator.seed_seq, _CHILD_COUNT.pack(child_count)),
        _find_field(bit_generator, state),
        _find_field(bit_generator, _PCG_BUFFER.pack(1, half)),
    ]


@functools.cache
def _find_python_field() -> tuple[int, int]:
    generator = random.Random()
    generator.setstate((3, (*_KNOWN_WORDS, _KNOWN_POSITION), None))
    return _find_field(generator, _TABLE.pack(_KNOWN_POSITION, *_KNOWN_WORDS))


@functools.cache
def _find_numpy_fields() -> list[tuple[int, int]]:
    generator: Any = np.random.RandomState(np.random.MT19937(0))
    generator.set_state(("MT19937", _KNOWN_WORDS, _KNOWN_POSITION, 1, _KNOWN_GAUSSIAN))
    return [
        _find_field(generator._bit_generator, _TABLE.pack(*_KNOWN_WORDS, _KNOWN_POSITION)),
        _find_field(generator, _NUMPY_GAUSSIAN.pack(1, _KNOWN_GAUSSIAN)),
    ]


def _find_field(value: object, content: bytes) -> tuple[int, int]:
    """Returns the offset and the length of `content` in the object's memory."""
    if (offset := ctypes.string_at(id(value), type(value).__basicsize__).find(content)) < 0:
        raise StateError(
            f"{type(value)} of this version has an unknown layout, and cannot be saved"
        )
    return offset, len(content)
