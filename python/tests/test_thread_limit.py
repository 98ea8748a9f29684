"""Nodes that cannot start a thread for a while, as at `ulimit -u` or a cgroup's `pids.max`."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import seqmail
from process_support import wait_until
from seqmail import Address, Context

THREAD_LIMIT = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *options, void *(*run)(void *),
                   void *argument) {
    if (access("limit", F_OK) == 0) return EAGAIN;
    __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
    return create_thread(thread, options, run, argument);
}
"""
ACTOR_COUNT = 60
WARNING = "cannot start a thread"

app = seqmail.App("threads")


@app.actor(group=1)
class Counter:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, is_blocking: bool) -> None:
        if is_blocking:
            # The watchdog no longer samples a turn after about 2 s.
            time.sleep(4)
            Path("blocked").touch()
            while not Path("released").exists():
                time.sleep(0.05)
        self.count += 1


@pytest.fixture
def client(tmp_path: Path) -> Iterator[seqmail.Client]:
    library = tmp_path / "limit.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", str(library), "-", "-ldl"]
    subprocess.run(compiler, input=THREAD_LIMIT, text=True, check=True)
    command = [sys.executable, __file__, "launch", "--run-dir=run"]
    environment = os.environ | {"LD_PRELOAD": str(library)}
    with subprocess.Popen(command, cwd=tmp_path, env=environment, stderr=subprocess.PIPE) as launch:
        try:
            assert launch.stderr
            assert any(b"all input has been accepted" in line for line in launch.stderr)
            with seqmail.Client(tmp_path / "run/cluster.toml", app, "input") as client:
                yield client
        finally:
            launch.kill()


def send_messages(client: seqmail.Client) -> None:
    for key in range(ACTOR_COUNT):
        client.send(Address(Counter, key), False)


def count_messages(client: seqmail.Client) -> int:
    counters = client.read_many(Counter, range(ACTOR_COUNT))
    return sum(counter.count for counter in counters if counter)


def test_idle_node_runs_turns_without_a_new_thread(tmp_path: Path, client: seqmail.Client) -> None:
    (tmp_path / "limit").touch()
    for round_count in (1, 2):
        # A surplus worker exits after a second.
        time.sleep(1.5)
        send_messages(client)
        wait_until(lambda: count_messages(client) == round_count * ACTOR_COUNT)  # noqa: B023


def test_turns_behind_a_blocked_one_run_once_a_thread_can_start(
    tmp_path: Path, client: seqmail.Client
) -> None:
    def count_warnings() -> int:
        return sum(path.read_text().count(WARNING) for path in tmp_path.glob("run/*/logs/*"))

    client.send(Address(Counter, ACTOR_COUNT), True)
    wait_until((tmp_path / "blocked").exists)
    (tmp_path / "limit").touch()
    send_messages(client)
    wait_until(count_warnings)
    assert count_messages(client) < ACTOR_COUNT
    (tmp_path / "limit").unlink()
    wait_until(lambda: count_messages(client) == ACTOR_COUNT)
    (tmp_path / "released").touch()


if __name__ == "__main__":
    app.main()
