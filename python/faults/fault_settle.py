"""The end of a run: waits until nothing is in flight, and records what is left in the cluster."""

import time
from pathlib import Path

from fault_actors import WORKER_COUNT, Worker, app, build_message, generate_nonce
from fault_session import HistoryWriter, Session, retry_call

from seqmail import Address, Client

# Longer than the delay with which a turn without sends is recorded.
_QUIET_SECONDS = 0.3


def record_final_state(
    cluster_path: Path, directory: Path, timeout: float, clients: list[tuple[str, str, int]]
) -> None:
    """`clients` has the name, role and next process number of each client with a session."""
    deadline = time.monotonic() + timeout
    sessions, stream_sessions, client_send_count = [], [], 0
    for name, role, process_number in clients:
        session = Session(cluster_path, name, HistoryWriter(directory, name, process_number))
        sessions.append(session.record_start())
        client_send_count += sum(session.accepted_counts)
        if role != "requester":
            # The number of the reply shows how long the stream is, even if the rest is consumed.
            _send_probe(session)
            client_send_count += 1
            stream_sessions.append(session)

    client = Client(cluster_path, app)
    workers: list[Worker] = []
    is_settled = False
    while not is_settled and (not workers or time.monotonic() < deadline):
        _drain_inboxes(sessions)
        previous_count = _count_events(workers)
        states = retry_call(lambda: client.read_many(Worker, range(WORKER_COUNT)))
        workers = [state or Worker(key) for key, state in enumerate(states)]
        # The reads are not a snapshot, but two equal rounds are.
        is_settled = (
            _count_events(workers) == previous_count
            and sum(w.handled_count - w.worker_send_count for w in workers) >= client_send_count
            and not any(worker.timers for worker in workers)
            and all(_is_inbox_complete(workers, session) for session in stream_sessions)
        )
    writer = HistoryWriter(directory, "final-states", 0)
    for key, worker in enumerate(workers):
        writer.append("FinalState", key=key, state=worker.encode_state())
    writer.flush()
    # A message that should not exist may follow the expected ones.
    _drain_inboxes(sessions)
    if not is_settled:
        raise TimeoutError(f"messages or timers are outstanding after {timeout} s")


def _send_probe(session: Session) -> None:
    while True:
        nonce = generate_nonce()
        [send] = session.start_sends([(0, build_message(nonce, 0, True, 0))])
        if session.resolve_send(0, nonce, send) == "Accepted":
            return
        time.sleep(0.01)


def _drain_inboxes(sessions: list[Session]) -> None:
    time.sleep(_QUIET_SECONDS)
    for session in sessions:
        while session.receive_messages(0.01):
            session.acknowledge_messages(should_wait=False)
        session.writer.flush()


def _count_events(workers: list[Worker]) -> int:
    return sum(worker.event_count for worker in workers)


def _is_inbox_complete(workers: list[Worker], session: Session) -> bool:
    key = Address.for_client(session.name).key
    return session.last_number >= sum(worker.client_send_counts[key] for worker in workers)
