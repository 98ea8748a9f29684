"""The Python nodes and clients of `seqmail-faults --python-script`.

See `docs/internals/fault-testing.md`.
"""

import functools
import json
import os
import random
import sys
import threading
import time
from pathlib import Path

from fault_actors import (
    CELL_COUNT,
    WORKER_COUNT,
    Cell,
    Worker,
    app,
    build_message,
    choose_worker,
    encode_address,
    generate_nonce,
    list_neighbors,
)
from fault_sender import Sender
from fault_session import (
    CALL_TIMEOUT_SECONDS,
    HistoryWriter,
    Session,
    read_clock_us,
    record_reads,
    retry_call,
)
from fault_settle import record_final_state

from seqmail import (
    Address,
    Client,
    ClientTimeoutError,
    MissingReplyError,
    RefusedError,
    UnknownOutcomeError,
    declare_external,
)

_CALL_INTERVAL_SECONDS = 0.005
_CELL_READ_INTERVAL_SECONDS = 0.1

_stop_event = threading.Event()
declare_external("_stop_event")


def main() -> None:
    match sys.argv[1:]:
        case ["client", name, role, cluster_path, directory, process_number, rate]:
            threading.Thread(target=_wait_for_closed_input, daemon=True).start()
            writer = HistoryWriter(Path(directory), name, int(process_number))
            try:
                _run_role(Path(cluster_path), name, role, writer, int(rate))
            except Exception as error:
                writer.append("Failed", reason=repr(error))
                raise
            finally:
                writer.flush()
        case ["settle", cluster_path, directory, timeout, clients]:
            paths = Path(cluster_path), Path(directory)
            record_final_state(*paths, float(timeout), json.loads(clients))
        case _:
            app.main()


def _wait_for_closed_input() -> None:
    os.read(0, 1)
    _stop_event.set()


def _run_role(cluster_path: Path, name: str, role: str, writer: HistoryWriter, rate: int) -> None:
    if role == "reader":
        _run_reader(Client(cluster_path, app, timeout=CALL_TIMEOUT_SECONDS), writer)
    elif role == "stepper":
        _run_stepper(retry_call(lambda: Client(cluster_path, app, name)), writer)
    else:
        session = Session(cluster_path, name, writer).record_start()
        if role == "auditor":
            _run_auditor(session)
        elif role == "requester":
            _run_requester(session)
        else:
            Sender(session, rate).run(_stop_event, should_fence=role == "fencer")


def _run_auditor(session: Session) -> None:
    while not _stop_event.is_set():
        session.receive_messages(0.1)
        if random.randrange(16) == 0:
            session.acknowledge_messages(should_wait=random.randrange(8) == 0)


def _run_reader(client: Client, writer: HistoryWriter) -> None:
    while not _stop_event.wait(_CALL_INTERVAL_SECONDS):
        record_reads(client, writer, [choose_worker() for _ in range(random.randrange(1, 8))])
    while not record_reads(client, writer, range(WORKER_COUNT)):
        pass


def _resolve_request(session: Session, key: int, nonce: int, message: object) -> object:
    """Waits until the send has an outcome, and raises the cause if the session has ended."""
    wait = functools.partial(session.client.request, Address(Worker, key), message)
    while True:
        try:
            return wait()
        except UnknownOutcomeError as error:
            if not isinstance(error.__cause__, ClientTimeoutError):
                raise error.__cause__ or error from None
            if isinstance(error, MissingReplyError):
                raise
            session.writer.append("SendEnded", key=key, nonce=nonce, outcome="Unknown")
            wait = error.pending.wait


def _run_requester(session: Session) -> None:
    writer = session.writer
    # `request` acknowledges by itself.
    writer.append("AcknowledgeStarted", number=2**64 - 1)
    while True:
        # A lost reply looks like a timeout, so once the faults have ended, one must arrive.
        is_last = _stop_event.wait(_CALL_INTERVAL_SECONDS)
        key, nonce = random.randrange(16), generate_nonce()
        address = Address(Worker, key)
        writer.append("SendStarted", key=key, nonce=nonce)
        writer.flush()
        message = build_message(nonce, random.randrange(2), True, 100)
        try:
            reply = _resolve_request(session, key, nonce, message)
        except RefusedError:
            writer.append("SendEnded", key=key, nonce=nonce, outcome="Refused")
        except MissingReplyError:
            writer.append("SendEnded", key=key, nonce=nonce, outcome="Accepted")
        else:
            writer.append("SendEnded", key=key, nonce=nonce, outcome="Accepted")
            # `request` returns no stream number, and the checker needs only an increasing one.
            number, sender = read_clock_us(), encode_address(address)
            writer.append(
                "Received", number=number, sender=sender, output=reply, request_nonce=nonce
            )
            record_reads(session.client, writer, [key])
            if is_last:
                return


def _run_stepper(client: Client, writer: HistoryWriter) -> None:
    edges = [(key, neighbor) for key in range(CELL_COUNT) for neighbor in list_neighbors(key)]
    retry_call(lambda: client.place_graph(Cell, edges))
    addresses = [Address(Cell, key) for key in range(CELL_COUNT)]
    new_addresses = retry_call(lambda: [a for a in addresses if client.get_accepted_count(a) == 0])
    for send in [client.start_send(address, None) for address in new_addresses]:
        send.wait(24 * 3600)

    def record_cells() -> list[int]:
        time.sleep(_CELL_READ_INTERVAL_SECONDS)
        states = retry_call(lambda: client.read_many(Cell, range(CELL_COUNT)))
        cells = [state or Cell(key) for key, state in enumerate(states)]
        writer.append("CellsRead", cells=[(c.step_count, c.compute_fingerprint()) for c in cells])
        writer.flush()
        return [cell.step_count for cell in cells]

    while not _stop_event.is_set():
        record_cells()
    # A lost vote or timer stops every cell, and the supervisor then reports this client.
    last_step = max(record_cells())
    while min(record_cells()) <= last_step:
        pass


if __name__ == "__main__":
    main()
