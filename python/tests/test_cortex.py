"""The cortex example gives the same bits on any cluster, and when it is extended."""

import subprocess
import sys
from pathlib import Path

import numpy as np

import seqmail

MODEL_PATH = Path(__file__).parents[1] / "examples/cortex.py"
# The columns fill more than one block of the reduction, and the sensors run out of room.
CONFIG = """
limits = {actor_backlog_bytes = 1000}
application.column_count = 300
"""


def run_model(directory: Path, step_count: int, *arguments: str) -> tuple[str, bytes]:
    """Returns the digest of the states, and the mean evidence of each episode."""
    config_path = directory.with_suffix(".toml")
    config_path.write_text(f"{CONFIG}application.step_count = {step_count}")
    options = [f"--run-dir={directory}", f"--config={config_path}", *arguments]
    subprocess.run([sys.executable, MODEL_PATH, "launch", *options], check=True, timeout=600)
    outputs = seqmail.read_table(directory / "results/export/outputs/launch-results.parquet")
    means = np.stack(list(outputs["mean"]))
    return (directory / "results/digest.txt").read_text(), means.tobytes()


def test_extended_run_on_other_cluster_sizes_equals_an_uninterrupted_one(tmp_path: Path) -> None:
    expected = run_model(tmp_path / "whole", 240, "--local=3")
    assert run_model(tmp_path / "first", 123, "--local=2") != expected
    assert run_model(tmp_path / "second", 240, "--local=4", f"--from={tmp_path}/first") == expected
