"""The generator behind `Context.random`."""

from typing import Any

import numpy as np

GeneratorState = tuple[Any, ...]


def create_generator(seed: int, group: int, key: int) -> np.random.Generator:
    # SeedSequence reads integers as 32-bit words, so a fixed width keeps addresses apart.
    spawn_key = (group, key & 0xFFFFFFFF, key >> 32)
    return np.random.Generator(np.random.PCG64(np.random.SeedSequence(seed, spawn_key=spawn_key)))


def get_generator_state(generator: Any) -> GeneratorState:
    """Returns built-in values, which pickle several times faster than the generator."""
    bit_generator = generator.bit_generator
    seeds = bit_generator.seed_seq
    return seeds.entropy, seeds.spawn_key, seeds.n_children_spawned, bit_generator.state


def restore_generator(state: GeneratorState) -> np.random.Generator:
    entropy, spawn_key, child_count, position = state
    seeds = np.random.SeedSequence(entropy, spawn_key=spawn_key, n_children_spawned=child_count)
    bit_generator = np.random.PCG64(seeds)
    bit_generator.state = position
    return np.random.Generator(bit_generator)
