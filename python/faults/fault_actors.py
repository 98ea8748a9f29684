"""The actors of `worker.rs` and `cell.rs` in `crates/seqmail-faults`, with NumPy state.

Events and outputs are dictionaries in the history's JSON format.
"""

import dataclasses
import hashlib
import random
import time
from collections import Counter
from typing import Any

import numpy as np

from seqmail import Address, App, Array, Batch, Context, RefusedError, ReplyTo, Timer, declare_cache

Json = dict[str, Any]

FAST_WORKER_COUNT = 512
WORKER_COUNT = FAST_WORKER_COUNT + 3
CELL_COUNT = 48
AUDITOR_NAME = "auditor"

app = App("seqmail-faults-python")


def choose_worker() -> int:
    return int(random.random() ** 3 * FAST_WORKER_COUNT)


def choose_slow_worker() -> int:
    return random.randrange(FAST_WORKER_COUNT, WORKER_COUNT)


def generate_nonce() -> int:
    return random.getrandbits(64)


def encode_address(address: Address) -> Json:
    return {"group": address.group, "key": address.key}


def list_neighbors(key: int) -> list[int]:
    return sorted((key + offset) % CELL_COUNT for offset in (-5, -1, 0, 1, 5))


@dataclasses.dataclass
class Message:
    nonce: int
    hop_count: int
    needs_reply: bool
    padding: bytes


def build_message(nonce: int, hop_count: int, needs_reply: bool, padding_bytes: int) -> Message:
    return Message(nonce, hop_count, needs_reply, _generate_padding(nonce, padding_bytes))


@app.actor(1)
class Worker:
    def __init__(self, key: int) -> None:
        self.event_count = self.handled_count = self.worker_send_count = self.chain = 0
        self.unemitted_events: list[Json] = []
        self.timers: dict[int, int] = {}
        self.client_send_counts: Counter[int] = Counter()
        self.memory = np.zeros(4096 if key % 64 == 63 else 64, np.uint64)
        # Events write through this view, so it must still share `memory` after a failover.
        self.columns = self.memory.reshape(-1, 64).T

    def handle(self, context: Context, sender: Address, message: Message) -> None:
        self._handle_message(context, sender, message, None)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: Message) -> None:
        self._handle_message(context, reply_to.client, message, reply_to)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        due_us, fired_us = round(timer.due * 1000) * 1000, time.time_ns() // 1000
        event = _start_event({"Timer": {"id": timer.id, "due_us": due_us, "fired_us": fired_us}})
        self.timers.pop(timer.id, None)
        if random.random() < 0.5:
            self._relay_message(context, event, 0)
        self._finish_event(context, event)

    def compute_fingerprint(self) -> int:
        fingerprint = self.chain
        for index, word in enumerate(np.bitwise_xor.reduce(self.memory.reshape(-1, 64)).tolist()):
            fingerprint ^= _rotate_left(word, index)
        return fingerprint

    def encode_state(self) -> Json:
        state = {name: value for name, value in vars(self).items() if name != "columns"}
        return state | {"memory": self.memory.tolist()}

    def _handle_message(
        self, context: Context, sender: Address, message: Message, reply_to: ReplyTo | None
    ) -> None:
        is_intact = message.padding == _generate_padding(message.nonce, len(message.padding))
        fields = {"sender": encode_address(sender), "nonce": message.nonce, "is_intact": is_intact}
        event = _start_event({"Message": fields})
        self.handled_count += 1
        if context.key >= FAST_WORKER_COUNT:
            time.sleep(_SLOW_HANDLER_SECONDS)
        if message.needs_reply:
            reply = {"Reply": {"nonce": event["nonce"], "request_nonce": message.nonce}}
            try:
                if reply_to is None:
                    context.send(sender, reply)
                else:
                    context.reply(reply_to, reply)
            except RefusedError:
                _add_send(event, sender, is_refused=True)
            else:
                _add_send(event, sender, is_refused=False)
                self.client_send_counts[sender.key] += reply_to is None
        if message.hop_count > 0:
            self._relay_message(context, event, message.hop_count - 1)
            self._change_timer(context, event)
        self._finish_event(context, event)

    def _relay_message(self, context: Context, event: Json, hop_count: int) -> None:
        keys = {choose_worker() for _ in range(random.randrange(3))}
        keys.add((context.key + random.randrange(3)) % FAST_WORKER_COUNT)
        if hop_count == 0 and random.randrange(200) == 0:
            keys.add(choose_slow_worker())
        message = build_message(event["nonce"], hop_count, False, random.randrange(400))
        recipients = [Address(Worker, key) for key in keys]
        refusals = {}
        try:
            if len(recipients) == 1:
                context.send(recipients[0], message)
            else:
                context.multicast(Worker, keys, message)
        except RefusedError as error:
            refusals = error.refusals
        for recipient in recipients:
            self.worker_send_count += recipient not in refusals
            _add_send(event, recipient, is_refused=recipient in refusals)

    def _change_timer(self, context: Context, event: Json) -> None:
        timer_id, choice = random.randrange(4), random.randrange(16)
        if choice < 3:
            due_us = (time.time_ns() // 1_000_000 + random.randrange(700)) * 1000
            # The extra microsecond keeps the float from rounding to an earlier time.
            context.set_timer_at(timer_id, (due_us + 1) / 1e6)
            self.timers[timer_id] = due_us
            event["effects"].append({"SetTimer": {"id": timer_id, "due_us": due_us}})
        elif choice == 3:
            context.cancel_timer(timer_id)
            self.timers.pop(timer_id, None)
            event["effects"].append({"CancelTimer": {"id": timer_id}})

    def _finish_event(self, context: Context, event: Json) -> None:
        nonce = event["nonce"]
        self.columns[nonce % 64, nonce % len(self.memory) // 64] ^= np.uint64(nonce)
        self.chain = _extend_chain(self.chain, nonce)
        self.event_count += 1
        self.unemitted_events.append(event)
        if len(self.unemitted_events) >= 16 or random.randrange(16) == 0:
            first_index = self.event_count - len(self.unemitted_events)
            output = {"first_index": first_index, "events": self.unemitted_events[:256]}
            try:
                context.emit(AUDITOR_NAME, {"Events": output})
            except RefusedError:
                pass
            else:
                self.client_send_counts[Address.for_client(AUDITOR_NAME).key] += 1
                del self.unemitted_events[:256]
        if random.randrange(10_000) == 0:
            _inject_failure()


@app.actor(2, vote=Array(np.uint64, ()), placement="graph")
class Cell:
    def __init__(self, key: int) -> None:
        self.step_count, self.value = 0, key
        self.memory = np.zeros(_CELL_WORD_COUNT, np.uint64)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Cell: list_neighbors(context.key)})
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send_vote(Cell, list_neighbors(context.key), np.uint64(self.value))

    def handle_step(self, context: Context, votes: Batch) -> None:
        for key, vote in zip(votes.keys.tolist(), votes.values.tolist(), strict=True):
            self.value = _extend_chain(_extend_chain(self.value, key), vote)
        self.memory[self.value % _CELL_WORD_COUNT] ^= np.uint64(self.value)
        self.step_count += 1
        if context.key % 8 == 0:
            context.set_timer(0, _STEP_INTERVAL_SECONDS, paced=True)
        else:
            context.send_vote(Cell, list_neighbors(context.key), np.uint64(self.value))

    def compute_fingerprint(self) -> int:
        weights = np.arange(1, 2 * _CELL_WORD_COUNT, 2, dtype=np.uint64)
        return self.value ^ int(self.memory @ weights)


_SLOW_HANDLER_SECONDS = 0.01
_STEP_INTERVAL_SECONDS = 0.02
_CELL_WORD_COUNT = 2048
_MIN_FAILURE_INTERVAL_SECONDS = 5
_WORD_MASK = 2**64 - 1

_next_failure_time = 0.0
declare_cache("_next_failure_time")


def _inject_failure() -> None:
    """The interval keeps one actor from failing three times in a row, which would suspend it."""
    global _next_failure_time
    if time.monotonic() >= _next_failure_time:
        _next_failure_time = time.monotonic() + _MIN_FAILURE_INTERVAL_SECONDS
        raise RuntimeError("injected handler failure")


def _start_event(event_input: Json) -> Json:
    return {"nonce": generate_nonce(), "input": event_input, "effects": []}


def _add_send(event: Json, recipient: Address, *, is_refused: bool) -> None:
    fields = {"recipient": encode_address(recipient), "is_refused": is_refused}
    event["effects"].append({"Send": fields})


def _generate_padding(nonce: int, length: int) -> bytes:
    return hashlib.shake_128(nonce.to_bytes(8)).digest(length)


def _extend_chain(chain: int, nonce: int) -> int:
    return _rotate_left((chain ^ nonce) * 0x9E3779B97F4A7C15 & _WORD_MASK, 29)


def _rotate_left(word: int, bit_count: int) -> int:
    return (word << bit_count | word >> 64 - bit_count) & _WORD_MASK
