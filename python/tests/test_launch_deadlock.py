"""A launch fails once an actor has waited `client_timeout` for room at a hook's client."""

import subprocess
import sys
from pathlib import Path

import pytest

APPLICATION_PATH = Path(__file__).with_name("deadlock_application.py")
CONFIG = """
launch.client_timeout = "10s"

[limits]
client_backlog_bytes = "256KiB"
shard_inbox_bytes = "1MiB"
journal_segment_bytes = "1MiB"
"""


@pytest.mark.parametrize("mode", ["send", "timer", "messages", "receive", "finish"])
def test_full_client_of_the_hooks_fails_the_launch(tmp_path: Path, mode: str) -> None:
    (tmp_path / "mode").write_text(mode)
    (tmp_path / "config.toml").write_text(CONFIG)
    arguments = ["launch", "--run-dir=run", "--config=config.toml"]
    command = [sys.executable, str(APPLICATION_PATH), *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    name = "launch-input" if mode == "finish" else "launch"
    assert result.returncode == 1, result.stderr
    assert f'the client "{name}" is full' in result.stderr
    assert "The same command resumes the run" in result.stderr
