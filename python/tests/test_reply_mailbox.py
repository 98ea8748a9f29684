"""Replies wait for a live client, and for no other."""

import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("reply-mailbox")
REQUEST_COUNT = 5
# Five such outputs exceed `shard_inbox_bytes`.
OUTPUT_BYTES = 15 << 20
# Longer than the 10 s for which a full mailbox waits for a disconnected client.
ABSENCE_SECONDS = 13


@app.actor(1)
class Responder:
    def __init__(self, key: int) -> None:
        self.requests: list[tuple[ReplyTo, int]] = []

    def handle_request(self, context: Context, reply_to: ReplyTo, number: int) -> None:
        self.requests.append((reply_to, number))

    def handle(self, context: Context, sender: Address, client_name: str | None) -> None:
        if client_name:
            context.emit(client_name, bytes(OUTPUT_BYTES))
        else:
            context.reply(*self.requests.pop(0))


RESPONDER = Address(Responder, 0)


def run_monitor(cluster_file: str) -> None:
    with seqmail.Client(cluster_file, app, "monitor") as client:
        requests = [client.start_request(RESPONDER, number) for number in range(REQUEST_COUNT)]
        sys.stdin.readline()
        print([request.wait() for request in requests])


def count_requests(client: seqmail.Client) -> int:
    responder = client.read(RESPONDER)
    return len(responder.requests) if responder else 0


def find_shard(cluster: LocalCluster, name: str) -> str:
    with seqmail.Client(cluster.cluster_file, app, name) as client:
        client.set_timeout(0.001)
        with pytest.raises(seqmail.ClientTimeoutError) as error:
            client.receive()
        return str(re.findall(r"shard (\d+)", str(error.value))[0])


def test_few_replies_in_a_full_inbox_wait_for_their_client() -> None:
    with LocalCluster(app, 3) as cluster:
        feeder, shard = cluster.connect("feeder"), find_shard(cluster, "monitor")
        candidates = (f"offline-{index}" for index in range(2000))
        neighbors = (name for name in candidates if find_shard(cluster, name) == shard)
        recipients = ["monitor"] * 3 + [next(neighbors), next(neighbors)]
        command = [sys.executable, __file__, str(cluster.cluster_file)]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as monitor:
            try:
                cluster.wait_until(lambda: count_requests(feeder) == REQUEST_COUNT)
                for key, name in enumerate(recipients, 1):
                    feeder.send(Address(Responder, key), name)
                    time.sleep(1.5)
                monitor.send_signal(signal.SIGSTOP)
                cluster.restart_all()
                for _ in range(REQUEST_COUNT):
                    feeder.send(RESPONDER, None)
                    time.sleep(0.2)
                time.sleep(ABSENCE_SECONDS)
                monitor.send_signal(signal.SIGCONT)
                assert monitor.communicate("\n", 120)[0] == f"{list(range(REQUEST_COUNT))}\n"
            finally:
                monitor.kill()


@pytest.mark.xfail(raises=TimeoutError, reason="the name has another mailbox after the restore")
def test_replies_are_discarded_after_a_restore_onto_other_machines(tmp_path: Path) -> None:
    names = [f"client-{index}" for index in range(8)]
    with LocalCluster(app, 4) as cluster:
        observer = cluster.connect(None)
        requests = [cluster.connect(name).start_request(RESPONDER, 0) for name in names]
        cluster.wait_until(lambda: count_requests(observer) == len(requests))
        checkpoint = observer.write_checkpoint(tmp_path)
    with LocalCluster(app, 3, checkpoint=checkpoint) as cluster:
        client, *_ = [cluster.connect(name) for name in names]
        for _ in names:
            client.send(RESPONDER, None)
        cluster.wait_until(lambda: count_requests(client) == 0)
        deadline = time.monotonic() + ABSENCE_SECONDS
        while client.audit()["queued"]:
            if time.monotonic() > deadline:
                raise TimeoutError("replies stay queued")
            time.sleep(0.2)


if __name__ == "__main__":
    run_monitor(sys.argv[1])
