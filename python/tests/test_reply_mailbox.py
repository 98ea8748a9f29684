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
BULK_REQUEST_COUNT, BULK_REPLY_BYTES = 400, 100_000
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


@app.actor(2)
class BulkResponder(Responder):
    def handle(self, context: Context, sender: Address, client_name: str | None) -> None:
        time.sleep(0.005)
        context.reply(self.requests.pop(0)[0], bytes(BULK_REPLY_BYTES))


RESPONDER, BULK_RESPONDER = Address(Responder, 0), Address(BulkResponder, 0)


def run_monitor(cluster_file: str) -> None:
    with seqmail.Client(cluster_file, app, "monitor") as client:
        requests = [client.start_request(RESPONDER, number) for number in range(REQUEST_COUNT)]
        sys.stdin.readline()
        print([request.wait() for request in requests])


def run_bulk_requester(cluster_file: str) -> None:
    with seqmail.Client(cluster_file, app, "requester") as client:
        requests = [client.start_request(BULK_RESPONDER, 0) for _ in range(BULK_REQUEST_COUNT)]
        sys.stdin.readline()
        print(len(requests))


def count_requests(client: seqmail.Client, address: Address = RESPONDER) -> int:
    responder = client.read(address)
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
        command = [sys.executable, __file__, "monitor", str(cluster.cluster_file)]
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


def test_client_that_dies_after_some_replies_does_not_block_their_sender() -> None:
    with LocalCluster(app, 3) as cluster:
        feeder = cluster.connect("feeder")

        def count_reply_bytes() -> int:
            count: int = feeder.audit()["queued"] - count_requests(feeder, BULK_RESPONDER)
            return count * BULK_REPLY_BYTES

        command = [sys.executable, __file__, "requester", str(cluster.cluster_file)]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as requester:
            try:
                cluster.wait_until(
                    lambda: count_requests(feeder, BULK_RESPONDER) == BULK_REQUEST_COUNT
                )
                time.sleep(0.5)
                requester.send_signal(signal.SIGSTOP)
                for send in [
                    feeder.start_send(BULK_RESPONDER, None) for _ in range(BULK_REQUEST_COUNT)
                ]:
                    send.wait()
                time.sleep(4)
                # Leaves the mailbox under its limit, and over the half at which senders resume.
                while count_reply_bytes() > 15 << 20:
                    requester.send_signal(signal.SIGCONT)
                    time.sleep(0.001)
                    requester.send_signal(signal.SIGSTOP)
                    time.sleep(0.1)
            finally:
                requester.kill()
        cluster.wait_until(lambda: count_requests(feeder, BULK_RESPONDER) == 0)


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
    {"monitor": run_monitor, "requester": run_bulk_requester}[sys.argv[1]](sys.argv[2])
