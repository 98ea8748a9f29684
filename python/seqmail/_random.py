"""The generator behind `Context.random`."""

from typing import Any

import numpy as np

GeneratorState = tuple[Any, ...]


def create_generator(seed: int, group: int, key: int) -> np.random.Generator:
    # SeedSequence reads integers as 32-bit words, so a fixed width keeps addresses apart.
    spawn_key = (group, key & 0xFFFFFFFF, key >> 32)
    return np.random.Generator(np.random.PCG64(np.random.SeedSequence(seed, spawn_key=spawn_key)))


def build_position(*values: int) -> dict[str, Any]:
    """Returns the `state` of a PCG64."""
    state, increment, has_half, half = values
    position = {"state": {"state": state, "inc": increment}, "has_uint32": has_half}
    return {"bit_generator": "PCG64", **position, "uinteger": half}


def restore_generator(state: GeneratorState) -> np.random.Generator:
    entropy, spawn_key, child_count, position = state
    seeds = np.random.SeedSequence(entropy, spawn_key=spawn_key, n_children_spawned=child_count)
    bit_generator = np.random.PCG64(seeds)
    bit_generator.state = position
    return np.random.Generator(bit_generator)
