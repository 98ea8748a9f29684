"""Loads states with damaged array records, from a checkpoint with valid checksums.

The pickle is not edited, because `pickle` is not safe on invalid input.
"""

import random
import re
from pathlib import Path

import numpy as np
from numpy.lib.array_utils import byte_bounds

import seqmail
from seqmail import Address
from seqmail.testing import LocalCluster
from test_compatibility import update_checksums

app = seqmail.App("damaged-state")

ACTOR_COUNT = 1000
# From the version, a step count of 0 and the count of 4 records, up to the pickle's first opcode.
STATE_PATTERN = re.compile(rb"\x02\x00{8}\x04.*?(?=\x80\x05)", re.DOTALL)


@app.actor(1)
class Arrays:
    def __init__(self, key: int) -> None:
        owner, base = np.arange(6, dtype=np.int16).reshape(2, 3).copy(), np.arange(2.0)
        self.arrays = [owner, owner[::-1, 1], base[1:], np.empty((0, 2))]

    def handle(self, context: seqmail.Context, sender: Address, message: None) -> None:
        pass


def test_damaged_state_raises_or_loads_within_bounds(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        for key in range(ACTOR_COUNT):
            client.send(Address(Arrays, key), None)
        cluster.wait_until(lambda: all(client.read_many(Arrays, range(ACTOR_COUNT))))
        path = client.write_checkpoint(tmp_path)

    generator = random.Random(0)
    content, state_count = STATE_PATTERN.subn(
        lambda match: damage_state(match[0], generator), path.read_bytes()
    )
    assert state_count == ACTOR_COUNT
    path.write_bytes(update_checksums(content))

    error_count = 0
    with LocalCluster(app, 2, checkpoint=path) as cluster:
        client = cluster.connect(None)
        for key in range(ACTOR_COUNT):
            try:
                actor = client.read(Address(Arrays, key))
            except (seqmail.ClientError, TimeoutError):
                raise
            except Exception:  # A Rust panic is not an `Exception`.
                error_count += 1
            else:
                check_bounds(actor)
    assert 0 < error_count < ACTOR_COUNT


def damage_state(state: bytes, generator: random.Random) -> bytes:
    """Changes one or two bytes, most often to a neighboring index, length or flag."""
    content = bytearray(state)
    for index in generator.sample(range(len(content)), generator.randint(1, 2)):
        addend = generator.choice([-2, -1, 1, 2, generator.randrange(1, 256)])
        content[index] = (content[index] + addend) % 256
    return bytes(content)


def check_bounds(actor: Arrays) -> None:
    for array in actor.arrays:
        if isinstance(array, np.ndarray) and array.size:
            allocation = array if array.base is None else array.base
            (start, end), (min_start, max_end) = byte_bounds(array), byte_bounds(allocation)
            assert min_start <= start <= end <= max_end
