"""Waits for, lists and kills the processes that a test has started."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def list_children(launcher: subprocess.Popen[bytes], subcommand: str) -> list[int]:
    paths = Path(f"/proc/{launcher.pid}/task").glob("*/children")
    ids = [int(word) for path in paths for word in _read_process_file(path).split()]
    return [
        id for id in ids if f"\0{subcommand}\0" in _read_process_file(Path(f"/proc/{id}/cmdline"))
    ]


def kill_children(launcher: subprocess.Popen[bytes]) -> None:
    """Kills the driver and every node."""
    [driver_id], node_ids = list_children(launcher, "drive"), list_children(launcher, "node")
    assert node_ids
    for process_id in [driver_id, *node_ids]:
        os.kill(process_id, signal.SIGKILL)


def _read_process_file(path: Path) -> str:
    """Returns no text if the thread or process has ended meanwhile."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return path.read_text()
    return ""
