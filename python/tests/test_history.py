"""The history checker of `seqmail-faults`, on Python actors and clients."""

import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def test_short_run_with_faults_has_no_violation(tmp_path: Path) -> None:
    command = ["cargo", "run", "--quiet", "--locked", "--package", "seqmail-faults", "--", "run"]
    command += ["--python", sys.executable, "--python-script", "python/faults/fault_workload.py"]
    command += ["--unprivileged", "--machines", "3", "--rate", "300"]
    command += ["--faults", "7", "--kinds", "kill,pause,wipe,restart-all,restore"]
    command += ["--data-dir", str(tmp_path), "--history-dir", str(tmp_path / "history")]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "No violation." in result.stdout
