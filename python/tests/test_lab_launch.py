"""The benchmark of the lab's whole model matches its serial computation at a small size."""

import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[1] / "benchmarks/lab_launch.py"


def test_launch_matches_the_serial_computation_through_a_crash_and_a_stop(tmp_path: Path) -> None:
    options = ["--actors=2000", "--steps=60", f"--directory={tmp_path / 'benchmark'}"]
    result = subprocess.run([sys.executable, SCRIPT_PATH, *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.endswith("verified 2000 actors, 50000 edges and 60 steps\n")
