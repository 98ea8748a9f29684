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
import os, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import seqmail

app = seqmail.App("signals")
if sys.argv[1] == "node":
    os.mkdir(f"node-{os.getpid()}")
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
        if IS_CHILD_FIRST:
            command = "kill -USR1 $$"
    return subprocess.run(command, shell=True, check=CHECK, stdout=subprocess.PIPE).stdout

@app.on_start
def send_frames(run):
    if HAS_LATE_HANDLER:
        signal.signal(signal.SIGUSR1, lambda *_: None)
    function = (lambda: "read") if IS_IN_ACTOR else read_camera
    future = ThreadPoolExecutor().submit(run.record, function, key=1)
    future.exception()
    run.send(seqmail.Address(Agent, 1), None)
    run.wait_until(lambda: True)
    Path("recorded").touch()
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


SIGNAL_OPTIONS = "CHECK", "HAS_HANDLER", "HAS_LATE_HANDLER", "IS_IN_ACTOR"
EARLY_SIGNAL_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no hold has begun"
)


@pytest.mark.parametrize(
    "option", ["", *SIGNAL_OPTIONS, pytest.param("IS_CHILD_FIRST", marks=EARLY_SIGNAL_MARK)]
)
def test_child_that_a_stop_signal_kills_changes_no_result(tmp_path: Path, option: str) -> None:
    options = "".join(
        f"{name} = {name == option}\n" for name in (*SIGNAL_OPTIONS, "IS_CHILD_FIRST")
    )
    (tmp_path / "model.py").write_text(options + SIGNAL_SCRIPT)
    command = [sys.executable, "model.py", "launch", "--run-dir=run", "--local=3"]
    with subprocess.Popen(command, cwd=tmp_path) as launcher:
        try:
            wait_until(lambda: (tmp_path / "signaled").exists() or launcher.poll() is not None)
            # The child's end can take effect meanwhile.
            time.sleep(2)
            if option == "IS_CHILD_FIRST":
                wait_until(lambda: (tmp_path / "recorded").exists() or launcher.poll() is not None)
        finally:
            launcher.terminate()
    assert launcher.returncode == 75
    # The checkpoint has needed no restart.
    assert len(list(tmp_path.glob("node-*"))) == 3
    (tmp_path / "resumed").touch()
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "frames").read_text() == "frame\n"


TERMINATION_SCRIPT = """
import os, signal, time
import seqmail

app = seqmail.App("termination")

@app.actor(1)
class Agent:
    def __init__(self, key): pass
    def handle(self, context, sender, message): pass

@app.on_start
def terminate_children(run):
    for _ in range(30):
        if (child_id := os.fork()) == 0:
            time.sleep(30)
            os._exit(0)
        os.kill(child_id, signal.SIGTERM)
        assert os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]) == -signal.SIGTERM

app.finish_when(lambda run: True)
app.main()
"""


def test_signal_directly_after_a_fork_ends_the_child(tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(TERMINATION_SCRIPT)
    command = [sys.executable, "model.py", "launch", "--run-dir=run"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0 and "AssertionError" not in result.stderr, result.stderr
