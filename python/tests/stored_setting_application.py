"""The application of `test_stored_settings.py`.

Run with the package of commit b49ea67, it writes `fixtures/stored-settings-3.seqmail`.
"""

import functools
import os
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import scipy.sparse

import seqmail
from node_support import Evaluator
from seqmail.testing import LocalCluster

app = seqmail.App("stored-settings")
CHECKPOINT_PATH = Path(__file__).parent / "fixtures" / "stored-settings-3.seqmail"
# The first request of each actor, by its key
CHANGES = [
    "os.environ.update(RATE='2')",
    "MATRIX.max()",
    "np.errstate(over='raise')(self.store_properties)()",
    "self.values.append(get_encoder(1))",
    "np.seterr(over='ignore')",
]
MATRIX = scipy.sparse.csr_array(([1.0, 2.0], [1, 0], [0, 2]))
if "RATE" in os.environ:
    MATRIX.sum_duplicates()
    np.seterr(over="raise")


class Encoder:
    def __init__(self) -> None:
        self.overflow_mode = np.geterr()["over"]

    @functools.cached_property
    def get_mode(self) -> Any:
        mode = np.geterr()["over"]
        return lambda: mode

    @functools.cached_property
    def decoder(self) -> "Encoder":
        return Encoder()

    @functools.cached_property
    def weight(self) -> float:
        return np.random.rand()


ENCODER = Encoder()


@functools.cache
def get_encoder(key: int) -> Encoder:
    return Encoder()


@app.actor(1)
class Module(Evaluator):
    def __init__(self, key: int) -> None:
        self.values: list[Any] = [key]

    def store_properties(self) -> None:
        self.values += ENCODER.get_mode, ENCODER.decoder


def write_checkpoint() -> None:
    with LocalCluster(app, 2) as cluster, tempfile.TemporaryDirectory() as directory:
        client = cluster.connect("writer")
        for key, change in enumerate(CHANGES):
            client.request(seqmail.Address(Module, key), change)
        CHECKPOINT_PATH.write_bytes(client.write_checkpoint(directory).read_bytes())


if __name__ == "__main__":
    write_checkpoint()
