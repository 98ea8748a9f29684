"""Arrays that an export passes as their bytes, and not as lists."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import seqmail
from seqmail import Address, Context
from seqmail.testing import LocalCluster

app = seqmail.App("large arrays")

DTYPES = ["float16", "float32", "float64", "int8", "int16", "int64", "uint8", "uint32", "uint64"]
RASTER_BYTES = 32 << 20


def build_arrays(key: int) -> dict[str, NDArray[Any]]:
    """Key 0 has small arrays, so each column has both forms."""
    length = [2, 3001][key]
    bits = np.random.default_rng(key).integers(0, 256, 6 * length * 8, np.uint8)
    arrays = {dtype: bits.view(dtype)[: 6 * length].reshape(length, 2, 3) for dtype in DTYPES}
    arrays |= {"bool": arrays["int8"] > 0, "transposed": arrays["int16"].T}
    return arrays | {"big_endian": arrays["uint32"].astype(">u4")}


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.arrays = build_arrays(key)
        self.mixed = np.r_[np.inf, np.arange(2000.0)] if key else "none"

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


@app.actor(2)
class Raster:
    def __init__(self, key: int) -> None:
        self.spikes = np.random.default_rng(key).integers(0, 256, RASTER_BYTES, np.uint8)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


def test_large_arrays_keep_their_elements(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for key in 0, 1:
            client.send(Address(Module, key), None)
        cluster.wait_until(lambda: all(client.read_many(Module, [0, 1])))
        client.export_results(tmp_path)
        inspection = cluster.run_command("inspect", "Module/1", "--json").stdout
    table = seqmail.read_table(tmp_path / "states/Module.parquet")
    for key in 0, 1:
        for name, expected in build_arrays(key).items():
            actual = table[f"arrays.{name}"][key]
            assert actual.dtype.name == expected.dtype.name
            assert np.array_equal(actual, expected, equal_nan=True), name
    assert json.loads(table["mixed"][1]) == [{"$float": "Infinity"}, *range(2000)]
    assert "1999.0" in inspection
    assert "$bytes" not in inspection


def test_export_memory_is_a_small_multiple_of_an_array(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.send(Address(Raster, 0), None)
        cluster.wait_until(lambda: client.read(Address(Raster, 0)) is not None)
        client.write_checkpoint(tmp_path, stop=True)
    # A child's `ru_maxrss` starts at its parent's size, so the child reports its own peak.
    command: list[Any] = [sys.executable, __file__, "export", tmp_path, "--checkpoint", tmp_path]
    environment = os.environ | {"REPORT_PEAK": "1"}
    output = subprocess.run(command, check=True, env=environment, capture_output=True, text=True)
    assert int(output.stdout.split("VmHWM:")[1].split()[0]) << 10 < 20 * RASTER_BYTES
    table = seqmail.read_table(tmp_path / "states/Raster.parquet")
    assert np.array_equal(table["spikes"][0], Raster(0).spikes)


if __name__ == "__main__":
    try:
        app.main()
    finally:
        if "REPORT_PEAK" in os.environ:
            print(Path("/proc/self/status").read_text())
