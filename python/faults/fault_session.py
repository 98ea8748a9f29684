"""Client calls that record themselves, in the format of `crates/seqmail-faults/src/history.rs`."""

import contextlib
import json
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from fault_actors import WORKER_COUNT, Message, Worker, app, encode_address

from seqmail import (
    Address,
    Client,
    ClientTimeoutError,
    PendingSend,
    RefusedError,
    UnknownOutcomeError,
)

Result = TypeVar("Result")

# Shorter than many failovers, so that calls time out and their outcomes are unknown at first.
CALL_TIMEOUT_SECONDS = 1.0


class HistoryWriter:
    def __init__(self, directory: Path, name: str, process_number: int) -> None:
        self._file = (directory / f"{name}.{process_number:06}.history").open("x")

    def append(self, kind: str, /, **fields: Any) -> None:
        """Only buffers the record. Call `flush` before an operation that it announces."""
        entry = {"time_us": read_clock_us(), "record": {kind: fields}}
        self._file.write(json.dumps(entry, separators=(",", ":")) + "\n")

    def flush(self) -> None:
        self._file.flush()


class Session:
    """Connects, which fences the name's earlier session. Call `record_start` before using it."""

    def __init__(self, cluster_path: Path, name: str, writer: HistoryWriter) -> None:
        self.cluster_path, self.name, self.writer = cluster_path, name, writer
        self.client = retry_call(lambda: Client(cluster_path, app, name))
        self.accepted_counts = self.read_accepted_counts()
        self.client.set_timeout(CALL_TIMEOUT_SECONDS)
        self.last_number = 0

    def record_start(self) -> "Session":
        addresses = (encode_address(Address(Worker, key)) for key in range(WORKER_COUNT))
        counts = list(zip(addresses, self.accepted_counts, strict=True))
        self.writer.append("Connected", accepted_counts=counts)
        return self

    def read_accepted_counts(self) -> list[int]:
        def read_count(key: int) -> int:
            return retry_call(lambda: self.client.get_accepted_count(Address(Worker, key)))

        with ThreadPoolExecutor(32) as pool:
            return list(pool.map(read_count, range(WORKER_COUNT)))

    def start_sends(self, sends: Sequence[tuple[int, Message]]) -> list[PendingSend]:
        for key, message in sends:
            self.writer.append("SendStarted", key=key, nonce=message.nonce)
        self.writer.flush()
        return [self.client.start_send(Address(Worker, key), message) for key, message in sends]

    def record_outcome(self, key: int, nonce: int, send: PendingSend, timeout: float) -> str:
        """Raises the cause if the session has ended."""
        outcome = "Unknown"
        try:
            send.wait(timeout)
            outcome = "Accepted"
        except RefusedError:
            outcome = "Refused"
        except UnknownOutcomeError as error:
            if not isinstance(error.__cause__, ClientTimeoutError):
                raise error.__cause__ or error from None
        finally:
            self.writer.append("SendEnded", key=key, nonce=nonce, outcome=outcome)
        return outcome

    def resolve_send(self, key: int, nonce: int, send: PendingSend) -> str:
        while (outcome := self.record_outcome(key, nonce, send, CALL_TIMEOUT_SECONDS)) == "Unknown":
            pass
        return outcome

    def receive_messages(self, timeout: float) -> int:
        """Records and counts the messages that are waiting, or the first ones within `timeout`."""
        count = 0
        while count < 10_000 and (received := self.client.poll(0 if count else timeout)):
            count, self.last_number = count + 1, received.number
            sender = encode_address(received.sender)
            self.writer.append(
                "Received", number=received.number, sender=sender, output=received.value
            )
        return count

    def acknowledge_messages(self, *, should_wait: bool) -> None:
        if self.last_number == 0:
            return
        self.writer.append("AcknowledgeStarted", number=self.last_number)
        self.writer.flush()
        with contextlib.suppress(ClientTimeoutError):
            self.client.acknowledge(self.last_number, wait=should_wait)
            if should_wait:
                self.writer.append("Acknowledged", number=self.last_number)


def record_reads(client: Client, writer: HistoryWriter, keys: Sequence[int]) -> bool:
    """Returns false after a timeout."""
    start_time_us = read_clock_us()
    try:
        workers = client.read_many(Worker, keys)
    except ClientTimeoutError:
        return False
    for key, worker in zip(keys, workers, strict=True):
        writer.append(
            "Read",
            key=key,
            start_time_us=start_time_us,
            event_count=worker.event_count if worker else 0,
            fingerprint=worker.compute_fingerprint() if worker else 0,
        )
    writer.flush()
    return True


def retry_call(call: Callable[[], Result]) -> Result:
    """Repeats `call` while it times out. The supervisor reports a process that never ends."""
    while True:
        with contextlib.suppress(ClientTimeoutError):
            return call()


def read_clock_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000
