"""A launch fails if its input waits for outputs that only a later hook could receive."""

import subprocess
import sys
from pathlib import Path

import pytest

import seqmail
from seqmail import Address, Context, Run

app = seqmail.App("launch-deadlock")
CONFIG = """
launch.client_timeout = "15s"

[limits]
client_backlog_bytes = "256KiB"
shard_inbox_bytes = "1MiB"
journal_segment_bytes = "1MiB"
"""


@app.actor(group=1)
class Filter:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: bytes | None) -> None:
        context.emit(Run.CLIENT_NAME, bytes(100_000))
        if frame is None:
            context.send(Address(Filter, context.key), None)


@app.on_start
def supply_input(run: Run) -> None:
    if Path("receive").exists():
        run.send(Address(Filter, 0), None)
        run.receive()
    while True:
        run.send(Address(Filter, 0), bytes(100_000))


def assert_launch_names_full_client(directory: Path, timeout: float) -> None:
    (directory / "config.toml").write_text(CONFIG)
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as launch:
        try:
            _, log = launch.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            launch.terminate()
            _, log = launch.communicate(timeout=300)
    assert launch.returncode == 1, log
    assert 'the client "launch" is full' in log
    assert "The same command resumes the run" in log


def test_send_that_waits_for_the_hooks_client_fails_the_launch(tmp_path: Path) -> None:
    assert_launch_names_full_client(tmp_path, timeout=300)


@pytest.mark.xfail(strict=True, reason="only a hook that waits in a send is monitored")
def test_receive_that_waits_for_the_hooks_client_fails_the_launch(tmp_path: Path) -> None:
    (tmp_path / "receive").touch()
    assert_launch_names_full_client(tmp_path, timeout=30)


if __name__ == "__main__":
    app.main()
