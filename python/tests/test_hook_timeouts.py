"""A timeout of the runtime is never stored as the result of a hook's call."""

import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = """
import os, signal, threading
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
    for path in Path(f"/proc/{os.getppid()}/task").glob("*/children"):
        for process_id in set(map(int, path.read_text().split())) - {os.getpid()}:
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
