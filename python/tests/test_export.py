"""Exports, as pandas reads them with its default arguments."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import seqmail
from seqmail import Address, Context
from seqmail.testing import LocalCluster

app = seqmail.App("export", "2.1")

KEYS = [0, 1, 2**53 + 1, 2**63, 2**64 - 2, 2**64 - 1]
FLOATS = [0.1 + 0.2, 5e-324, -0.0, np.nan, -np.inf, 1.7976931348623157e308]
TEXTS = ["007", "NaN", "", "=1+1", 'a,"b"\r\nc', "2027-01-08 é\0"]
OPTIONAL_INTEGERS = [None, 2**63 - 1, -(2**63), 2**53 + 1, None, 0]
RANDOM_FLOATS = np.random.default_rng(1).standard_normal((len(KEYS), 2, 500)) ** 41

DTYPES = ["bool", "float16", "float32", "int8", "int32", "uint16", "uint32", "uint64"]


def build_arrays(index: int) -> dict[str, Any]:
    bits = np.random.default_rng(index).integers(0, 256, 2 * 3 * 8 * 4, np.uint8)
    arrays: dict[str, Any] = {dtype: bits.view(dtype)[:24].reshape(2, 3, 4) for dtype in DTYPES}
    arrays |= {"bool": arrays["int8"] > 0, "scalar": np.float32(0.1)}
    arrays["float16"] = np.array([[0.1, np.inf, -0.0, index]], np.float16)
    arrays["float32"] = np.array([[0.1, np.nan], [1e-45, index]], np.float32)
    return arrays | {"points": np.ones((index, 3), np.float32), "empty": np.ones((0, 2), np.int16)}


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        index = KEYS.index(key)
        self.key = key
        self.score = FLOATS[index]
        self.label = TEXTS[index]
        self.count = OPTIONAL_INTEGERS[index]
        self.evidence = RANDOM_FLOATS[index].copy()
        self.history = np.array(FLOATS[:index])
        self.pose = {"is_known": index % 2 == 0, "best": np.nan, "note": "NaN"}
        self.arrays = build_arrays(index)
        self.narrow_count = None if index == 0 else np.uint8(255)
        self.widened = [np.float32(0.1), 0.1][index % 2]
        self.anything = [1, "one"][index % 2]

    def handle(self, context: Context, sender: Address, message: int) -> None:
        for step in range(message):
            context.emit("scores", {"step": step, "score": self.score, "label": self.label})


@pytest.fixture(scope="module", params=["cluster", "checkpoint"])
def results(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("export")
    with LocalCluster(app) as cluster:
        client = cluster.connect("scores")
        for key in reversed(KEYS):
            client.send(Address(Module, key), 2)
        received = [client.receive() for _ in range(2 * len(KEYS))]
        (directory / "senders.json").write_text(json.dumps([item.sender.key for item in received]))
        if request.param == "cluster":
            paths = client.export_results(directory)
            assert paths == [
                directory / "states/Module.parquet",
                directory / "outputs/scores.parquet",
            ]
            return directory
        client.write_checkpoint(directory, stop=True)
    for arguments in (["audit", "--drained"], ["export", directory]):
        command: list[Any] = [sys.executable, __file__, *arguments, "--checkpoint", directory]
        subprocess.run(command, check=True)
    return directory


def assert_same_bits(found: Any, expected: Any) -> None:
    assert np.asarray(found).dtype == np.float64
    assert np.asarray(found).tobytes() == np.asarray(expected, np.float64).tobytes()


def test_keys_and_integers_keep_all_64_bits(results: Path) -> None:
    states = pd.read_parquet(results / "states/Module.parquet")
    assert states["actor_key"].dtype == np.uint64
    assert states["actor_key"].tolist() == states["key"].tolist() == KEYS
    assert states["count"].tolist() == [pd.NA if n is None else n for n in OPTIONAL_INTEGERS]
    assert states["pose.is_known"].tolist() == [True, False] * 3


def test_floats_keep_every_bit(results: Path) -> None:
    states = pd.read_parquet(results / "states/Module.parquet")
    assert_same_bits(states["score"], FLOATS)
    assert_same_bits(states["pose.best"], [np.nan] * len(KEYS))
    assert_same_bits([np.stack(rows) for rows in states["evidence"]], RANDOM_FLOATS)
    for index, history in enumerate(states["history"]):
        assert_same_bits(history, FLOATS[:index])


def test_arrays_keep_their_dtype_and_shape(results: Path) -> None:
    states = seqmail.read_table(results / "states/Module.parquet")
    for index in range(len(KEYS)):
        for name, expected in build_arrays(index).items():
            actual = states[f"arrays.{name}"][index]
            assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape), name
            assert actual.tobytes() == expected.tobytes(), name
    states = pd.read_parquet(results / "states/Module.parquet")
    assert states["arrays.points"][1][0].dtype == np.float32
    assert states["narrow_count"].dtype == pd.UInt8Dtype()
    assert_same_bits(states["widened"], [np.float32(0.1), 0.1] * 3)


def test_text_stays_text(results: Path) -> None:
    states = pd.read_parquet(results / "states/Module.parquet")
    assert states["label"].tolist() == TEXTS
    assert states["pose.note"].tolist() == ["NaN"] * len(KEYS)
    assert [json.loads(text) for text in states["anything"]] == [1, "one"] * 3


def test_outputs_are_in_the_order_of_their_stream(results: Path) -> None:
    outputs = pd.read_parquet(results / "outputs")
    assert outputs["output_number"].tolist() == list(range(1, 2 * len(KEYS) + 1))
    assert outputs["sender_key"].tolist() == json.loads((results / "senders.json").read_text())
    assert set(outputs["sender_type"]) == {"Module"}
    last_outputs = outputs[outputs["step"] == 1].sort_values("sender_key")
    assert_same_bits(last_outputs["score"], FLOATS)
    assert last_outputs["label"].tolist() == TEXTS


def test_every_table_describes_its_run(results: Path) -> None:
    summary = json.loads((results / "run.json").read_text())
    assert (summary["application"], summary["version"]) == ("export", "2.1")
    assert summary["configuration"]["limits"]["actor_backlog_bytes"] == 128 << 10
    for table in summary.pop("tables"):
        frame = pd.read_parquet(results / table["path"])
        assert (len(frame), frame.attrs) == (table["row_count"], summary)


if __name__ == "__main__":
    app.main()
