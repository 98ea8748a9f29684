"""A thread of the input hook that waits for room does not stop the thread that would make it."""

import shutil
from pathlib import Path

import pytest

from launch_support import Workspace

LIMITS = """
[limits]
actor_backlog_bytes = "256KiB"
client_backlog_bytes = "256KiB"
shard_inbox_bytes = "2MiB"
journal_segment_bytes = "1MiB"
"""


@pytest.mark.parametrize("mode", ["sensors", "receive", "deferred"])
def test_thread_that_waits_for_room_stops_no_other(tmp_path: Path, mode: str) -> None:
    workspace = Workspace(tmp_path)
    shutil.copy(Path(__file__).with_name("hook_threads_application.py"), tmp_path / "model.py")
    (tmp_path / "mode").write_text(mode)
    (tmp_path / "config.toml").write_text(LIMITS)
    if mode == "deferred":
        (tmp_path / "hold").touch()
        workspace.interrupt_run("run")
        (tmp_path / "hold").unlink()
    assert "The audit passed" in workspace.launch_run("run", 0)
