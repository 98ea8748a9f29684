"""Neither a timeout of the runtime nor the effect of a stop signal becomes a hook's input."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from process_support import wait_until

SCRIPT = """
import contextlib, os, signal, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import seqmail

app = seqmail.App("timeouts")

@app.actor(1)
class Agent:
    def __init__(self, key):
        pass

    def handle(self, context, sender, message):
        pass

def signal_nodes(number):
    for name in os.listdir(tasks := f"/proc/{os.getppid()}/task"):
        # A thread of the launcher can end after the listing.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_ids = Path(tasks, name, "children").read_text().split()
            for process_id in set(map(int, process_ids)) - {os.getpid()}:
                os.kill(process_id, number)

@app.on_start
def read_in_thread(run):
    address = seqmail.Address(Agent, 0)
    run.send(address, None)
    run.wait_until(lambda: run.client.read(address))
    signal_nodes(signal.SIGSTOP)
    threading.Timer(2, signal_nodes, [signal.SIGCONT]).start()
    run.client.set_timeout(0.2)
    future = ThreadPoolExecutor().submit(lambda: CALL)
    future.exception()
    run.client.set_timeout(60)
    run.send(address, None)
    run.wait_until(lambda: True)
    future.result()

@app.finish_when
def is_finished(run):
    return True

app.main()
"""


@pytest.mark.parametrize(
    "call",
    [
        "run.read(address, key=1)",
        "run.record(lambda: bool(run.client.read(address)), key=1)",
    ],
)
def test_stored_read_outlasts_the_timeout_of_the_client(tmp_path: Path, call: str) -> None:
    (tmp_path / "model.py").write_text(SCRIPT.replace("CALL", call))
    command = [sys.executable, "model.py", "launch", "--run-dir=run"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0 and "ClientTimeoutError" not in result.stderr, result.stderr


SIGNAL_SCRIPT = """
import os, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import seqmail

app = seqmail.App("signals")
if HAS_HANDLER:
    signal.signal(signal.SIGUSR1, lambda *_: None)

@app.actor(1)
class Agent:
    def __init__(self, key):
        self.frames = []

    def handle(self, context, sender, frame):
        self.frames.append(read_camera() if frame == "read" else frame)

def read_camera():
    command = "echo frame"
    if not Path("signaled").exists():
        Path("signaled").touch()
        # Like Slurm, it signals each process. The test signals the launcher later.
        command = f"kill -USR1 {os.getpid()}; sleep 0.5; kill -USR1 $$"
    return subprocess.run(command, shell=True, check=CHECK, stdout=subprocess.PIPE).stdout

@app.on_start
def send_frames(run):
    function = (lambda: "read") if IS_IN_ACTOR else read_camera
    future = ThreadPoolExecutor().submit(run.record, function, key=1)
    future.exception()
    run.send(seqmail.Address(Agent, 1), None)
    run.wait_until(lambda: True)
    run.send(seqmail.Address(Agent, 0), future.result())
    while not Path("resumed").exists():
        time.sleep(0.05)

@app.finish_when
def is_finished(run):
    return run.client.read(seqmail.Address(Agent, 0)) is not None

@app.on_finish
def write_frames(run):
    Path("frames").write_bytes(b"".join(run.client.read(seqmail.Address(Agent, 0)).frames))

app.main()
"""


@pytest.mark.parametrize("option", ["", "CHECK", "HAS_HANDLER", "IS_IN_ACTOR"])
def test_child_that_a_stop_signal_kills_changes_no_result(tmp_path: Path, option: str) -> None:
    options = "".join(
        f"{name} = {name == option}\n" for name in ("CHECK", "HAS_HANDLER", "IS_IN_ACTOR")
    )
    (tmp_path / "model.py").write_text(options + SIGNAL_SCRIPT)
    command = [sys.executable, "model.py", "launch", "--run-dir=run"]
    with subprocess.Popen(command, cwd=tmp_path) as launcher:
        try:
            wait_until(lambda: (tmp_path / "signaled").exists() or launcher.poll() is not None)
            # The child's end can take effect meanwhile.
            time.sleep(2)
        finally:
            launcher.terminate()
    assert launcher.returncode == 75
    (tmp_path / "resumed").touch()
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "frames").read_text() == "frame\n"
