"""The processes that handlers and hooks start."""

import json
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from process_support import wait_until

# Each handler's process and the hook's process start a forked child and a program. When those
# run, their ids and what they have inherited are in `PARENT.json`.
MODEL = """
import concurrent.futures, functools, json, multiprocessing, os, pathlib, signal, subprocess
import threading
import seqmail

app = seqmail.App("children")

def describe_process(process_id):
    directory = pathlib.Path(f"/proc/{process_id}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    def list_signals(field):
        names = ["SIGINT", "SIGTERM", "SIGUSR1", "SIGUSR2"]
        return [name for name in names if int(status[field], 16) >> (signal.Signals[name] - 1) & 1]
    targets = [os.path.realpath(path) for path in (directory / "fd").iterdir()]
    return {
        "id": process_id,
        "ignored": list_signals("SigIgn") + list_signals("SigBlk"),
        "caught": list_signals("SigCgt"),
        "held": [target for target in targets if "socket:" in target or os.path.isdir(target)],
    }

lock = threading.Lock()

def start_children():
    with lock:
        start_children_once()

@functools.cache
def start_children_once():
    pool = concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    worker_id = pool.submit(os.getpid).result()
    program = subprocess.Popen(["sleep", "600"])
    report = {
        "fork": describe_process(worker_id),
        "exec": describe_process(program.pid),
        "worker_ids": list(pool._processes),
    }
    (path := pathlib.Path(f"{os.getpid()}.partial")).write_text(json.dumps(report))
    path.rename(path.with_suffix(".json"))
    return pool

@app.actor(1)
class Parent:
    def __init__(self, key):
        pass

    def handle(self, context, sender, message):
        start_children()
        context.set_timer(0, 0.05)

    def handle_timer(self, context, timer):
        self.handle(context, None, None)

@app.on_start
def supply_input(run):
    start_children()
    for key in range(100):
        run.send(seqmail.Address(Parent, key), 0)

if __name__ == "__main__":
    app.main()
"""
CLIENT = """
import seqmail
from model import Parent, app
with seqmail.Client("cluster.toml", app, "test") as client:
    for key in range(100):
        client.send(seqmail.Address(Parent, key), 0)
"""

Start = Callable[[str], "subprocess.Popen[bytes]"]


def read_reports() -> dict[int, Any]:
    return {int(path.stem): json.loads(path.read_text()) for path in Path().glob("*.json")}


def list_child_ids(report: Any) -> list[int]:
    return [*report["worker_ids"], report["exec"]["id"]]


def is_running(process_id: int) -> bool:
    """Also false for a zombie, and for another test's process that has taken the id."""
    try:
        return Path(f"/proc/{process_id}/cwd").samefile(".")
    except OSError:
        return False


@pytest.fixture
def start_command(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Start]:
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(MODEL)
    processes: list[subprocess.Popen[bytes]] = []

    def start(arguments: str) -> "subprocess.Popen[bytes]":
        command = [sys.executable, "model.py", *arguments.split()]
        processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()
    for report in read_reports().values():
        for child_id in filter(is_running, list_child_ids(report)):
            os.kill(child_id, signal.SIGKILL)


def test_children_inherit_nothing_and_end_with_their_node(start_command: Start) -> None:
    launcher = start_command("launch --run-dir run --local 3")
    wait_until(lambda: len(read_reports()) == 4)
    reports = read_reports()
    for report in reports.values():
        assert report["fork"] | {"id": 0} == {
            "id": 0,
            "ignored": [],
            "caught": ["SIGINT"],
            "held": [],
        }
        assert (report["exec"]["ignored"], report["exec"]["caught"]) == ([], [])

    # The driver survives a scheduler's signal.
    commands = {each: Path(f"/proc/{each}/cmdline").read_text() for each in reports}
    node_id, driver_id = (
        next(each for each in reports if f"\0{name}\0" in commands[each])
        for name in ("node", "drive")
    )
    os.kill(driver_id, signal.SIGTERM)
    os.kill(node_id, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, list_child_ids(reports[node_id]))))
    # The restarted node runs handlers again.
    wait_until(lambda: len(read_reports()) == 5)
    del reports[node_id]
    assert all(is_running(each) for report in reports.values() for each in list_child_ids(report))

    launcher.kill()
    child_ids = [each for report in read_reports().values() for each in list_child_ids(report)]
    wait_until(lambda: not any(map(is_running, child_ids)))


def test_forked_children_end_with_a_node_that_has_no_launcher(start_command: Start) -> None:
    # An address of this process alone, on which the ports stay free.
    host = f"127.202.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
    addresses = [f"{host}:{port}" for port in (7640, 7641)]
    assert start_command(f"init --cluster cluster.toml --nodes {','.join(addresses)}").wait() == 0
    commands = [
        f"node --cluster cluster.toml --address {address} --machine m{index} --data-dir d{index}"
        for index, address in enumerate(addresses)
    ]
    node, _ = map(start_command, commands)
    assert start_command("create --cluster cluster.toml").wait() == 0
    subprocess.run([sys.executable, "-c", CLIENT], check=True, timeout=120)
    wait_until(lambda: node.pid in read_reports())
    worker_ids = read_reports()[node.pid]["worker_ids"]
    assert list(map(is_running, worker_ids)) == [True, True]
    node.kill()
    node.wait()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((host, 7640))
    wait_until(lambda: not any(map(is_running, worker_ids)))
