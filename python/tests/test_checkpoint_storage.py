"""Checkpoints of large states, in a directory that the nodes do or do not see."""

import os
from pathlib import Path

import numpy as np
import pytest

import seqmail
from seqmail import Address, Context
from seqmail.testing import LocalCluster

app = seqmail.App("checkpoint storage")

KEYS = range(60)
# Each extent starts at a multiple of this, after zeros.
ALIGNMENT = 64 << 10


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.weights = np.random.default_rng(key).random(30_000)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


@pytest.mark.parametrize("is_shared_for_write", [False, True])
@pytest.mark.parametrize("is_shared_for_restore", [False, True])
def test_checkpoint_moves_with_and_without_shared_storage(
    tmp_path: Path, is_shared_for_write: bool, is_shared_for_restore: bool
) -> None:
    descriptor = os.open(tmp_path, os.O_RDONLY)
    # Only this process can resolve that path.
    private_path = Path(f"/proc/self/fd/{descriptor}")
    try:
        with LocalCluster(app) as cluster:
            client = cluster.connect()
            for key in KEYS:
                client.send(Address(Module, key), None)
            cluster.wait_until(lambda: all(client.read_many(Module, KEYS)))
            client.write_checkpoint(tmp_path if is_shared_for_write else private_path, stop=True)
        [path] = tmp_path.iterdir()
        has_extent = bytes(ALIGNMENT // 2) in path.read_bytes()
        assert has_extent == is_shared_for_write
        directory = tmp_path if is_shared_for_restore else private_path
        with LocalCluster(app, checkpoint=directory) as cluster:
            for key, module in zip(KEYS, cluster.connect().read_many(Module, KEYS), strict=True):
                assert module is not None
                assert np.array_equal(module.weights, Module(key).weights)
    finally:
        os.close(descriptor)


if __name__ == "__main__":
    app.main()
