"""The pipelining client."""

import contextlib
import dataclasses
import math
import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterable

from fault_actors import build_message, choose_slow_worker, choose_worker, generate_nonce
from fault_session import CALL_TIMEOUT_SECONDS, Session

from seqmail import FencedError, PendingSend

_TICK_SECONDS = 0.005
# Below the client's own limit, at which `start_send` would block.
_WINDOW_BYTES = 6 << 20
_SEND_OVERHEAD_BYTES = 256
_MEAN_BURST_INTERVAL_SECONDS = 6
_MEAN_FENCING_INTERVAL_SECONDS = 4


@dataclasses.dataclass
class _Unresolved:
    nonce: int
    send: PendingSend
    size: int
    # When to record the outcome as unknown.
    deadline: float


class Sender:
    def __init__(self, session: Session, rate: int) -> None:
        self._session, self._rate = session, rate
        self._queues: defaultdict[int, deque[_Unresolved]] = defaultdict(deque)
        self._unresolved_bytes = 0

    def run(self, stop_event: threading.Event, *, should_fence: bool) -> None:
        last_tick = time.monotonic()
        while not stop_event.wait(_TICK_SECONDS):
            elapsed, last_tick = min(time.monotonic() - last_tick, 0.1), time.monotonic()
            self._record_outcomes()
            if self._session.receive_messages(0) and random.random() < 0.5:
                self._session.acknowledge_messages(should_wait=random.randrange(64) == 0)
            count = int(self._rate * elapsed + random.random())
            self._start_sends(_draw_send() for _ in range(count))
            if random.random() < elapsed / _MEAN_BURST_INTERVAL_SECONDS:
                self._start_sends([(choose_slow_worker(), 0, 1500)] * 400)
            if should_fence and random.random() < elapsed / _MEAN_FENCING_INTERVAL_SECONDS:
                self._fence_session()
        while self._queues:
            time.sleep(_TICK_SECONDS)
            self._record_outcomes()

    def _start_sends(self, sends: Iterable[tuple[int, int, int]]) -> None:
        """Takes each send's key, hop count and padding bytes. Skips those beyond the window."""
        messages = []
        for key, hop_count, padding_bytes in sends:
            if self._unresolved_bytes + padding_bytes + _SEND_OVERHEAD_BYTES <= _WINDOW_BYTES:
                self._unresolved_bytes += padding_bytes + _SEND_OVERHEAD_BYTES
                needs_reply = random.randrange(4) == 0
                message = build_message(generate_nonce(), hop_count, needs_reply, padding_bytes)
                messages.append((key, message))
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        for (key, message), send in zip(messages, self._session.start_sends(messages), strict=True):
            size = len(message.padding) + _SEND_OVERHEAD_BYTES
            self._queues[key].append(_Unresolved(message.nonce, send, size, deadline))

    def _record_outcomes(self) -> None:
        now = time.monotonic()
        for key, queue in list(self._queues.items()):
            while queue and (queue[0].send.is_resolved or queue[0].deadline <= now):
                first = queue[0]
                first.deadline = math.inf
                if self._session.record_outcome(key, first.nonce, first.send, 0) != "Unknown":
                    self._unresolved_bytes -= queue.popleft().size
            if not queue:
                del self._queues[key]

    def _fence_session(self) -> None:
        """The sends that the old session starts after the new one has connected must not arrive."""
        old_session = self._session
        new_session = Session(old_session.cluster_path, old_session.name, old_session.writer)
        self._start_sends(_draw_send() for _ in range(4))
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        for key, queue in self._queues.items():
            for unresolved in queue:
                timeout = max(deadline - time.monotonic(), 0)
                with contextlib.suppress(FencedError):
                    old_session.record_outcome(key, unresolved.nonce, unresolved.send, timeout)
        old_session.client.close()
        self._queues.clear()
        self._session, self._unresolved_bytes = new_session.record_start(), 0


def _draw_send() -> tuple[int, int, int]:
    choice = random.randrange(10_000)
    if choice < 20:
        return choose_worker(), 1, random.randrange(32 << 10 if choice else 1 << 20)
    if choice < 220:
        return choose_slow_worker(), 0, 200
    return choose_worker(), random.randint(1, 2), random.randrange(400)
