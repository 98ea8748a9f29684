"""A launch fails if its input waits for outputs that only a later hook could receive."""

import subprocess
import sys
import time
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


@app.actor(group=2)
class SlowSink:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: bytes | None) -> None:
        if frame is None:
            time.sleep(25)


@app.actor(group=3)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, uses_messages: bool) -> None:
        if uses_messages:
            time.sleep(0.05)
            context.send(Address(Clock, context.key), True)
        else:
            context.set_timer(0, 0.01)

    def handle_timer(self, context: Context, timer: int) -> None:
        time.sleep(0.05)
        context.set_timer(0, 0.01)


@app.finish_when
def is_finished(run: Run) -> bool:
    raise RuntimeError("all input was accepted")


@app.on_start
def supply_input(run: Run) -> None:
    if Path("slow").exists():
        run.send(Address(Filter, 0), None)
        for frame in [None] + [bytes(100_000)] * 500:
            run.send(Address(SlowSink, 0), frame)
        return
    if Path("timer").exists() or Path("messages").exists():
        run.send(Address(Clock, 0), Path("messages").exists())
    if Path("receive").exists():
        run.send(Address(Filter, 0), None)
        run.receive()
    while True:
        run.send(Address(Filter, 0), bytes(100_000))


def run_failing_launch(directory: Path, timeout: float) -> str:
    (directory / "config.toml").write_text(CONFIG)
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as launch:
        try:
            _, log = launch.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            launch.terminate()
            _, log = launch.communicate(timeout=300)
    assert launch.returncode == 1, log
    return log


def assert_launch_names_full_client(directory: Path, timeout: float) -> None:
    log = run_failing_launch(directory, timeout)
    assert 'the client "launch" is full' in log
    assert "The same command resumes the run" in log


def test_send_that_waits_for_the_hooks_client_fails_the_launch(tmp_path: Path) -> None:
    assert_launch_names_full_client(tmp_path, timeout=300)


def test_send_that_waits_for_a_long_turn_is_no_deadlock(tmp_path: Path) -> None:
    (tmp_path / "slow").touch()
    assert "all input was accepted" in run_failing_launch(tmp_path, timeout=300)


# These two pass if several statuses in a row miss the turns.
@pytest.mark.xfail(strict=False, reason="any turn may make room")
def test_short_turns_of_a_timer_hide_no_deadlock(tmp_path: Path) -> None:
    (tmp_path / "timer").touch()
    assert_launch_names_full_client(tmp_path, timeout=25)


@pytest.mark.xfail(strict=False, reason="any turn that handles a message may make room")
def test_unrelated_messages_hide_no_deadlock(tmp_path: Path) -> None:
    (tmp_path / "messages").touch()
    assert_launch_names_full_client(tmp_path, timeout=25)


@pytest.mark.xfail(strict=True, reason="only a hook that waits in a send is monitored")
def test_receive_that_waits_for_the_hooks_client_fails_the_launch(tmp_path: Path) -> None:
    (tmp_path / "receive").touch()
    assert_launch_names_full_client(tmp_path, timeout=30)


if __name__ == "__main__":
    app.main()
