"""Handlers, formats and the client, on one cluster without faults."""

import dataclasses
import json
import os
import signal
import threading
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context, ReplyTo, Timer
from seqmail.testing import LocalCluster

app = seqmail.App("actors", seed=7)


@dataclasses.dataclass
class Greeting:
    text: str


class Recorder:
    def __init__(self, key: int) -> None:
        self.entries: list[Any] = []

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.entries.append(message)

    def handle_request(self, context: Context, reply_to: ReplyTo, message: None) -> None:
        context.reply(reply_to, self.entries)


@app.actor(1)
class Pickled(Recorder):
    pass


@app.actor(2, message=bytes)
class Raw(Recorder):
    pass


@app.actor(3, message=seqmail.Array(np.int16, 2))
class Pairs(Recorder):
    pass


@app.actor(4, message=seqmail.Array(np.float32, (None, 2)))
class Points(Recorder):
    def handle_batch(self, context: Context, batch: Batch) -> None:
        assert batch.values.shape == (batch.offsets[-1], 2)
        assert batch.keys.tolist() == [sender.key for sender in batch.senders]
        self.entries.extend(value for _, value in batch)


@app.actor(5)
class Script:
    """Calls the function in each request, so that a test can use a context."""

    def __init__(self, key: int) -> None:
        self.timers: list[tuple[int, float]] = []
        self.reply_to: ReplyTo | None = None

    def handle_request(self, context: Context, reply_to: ReplyTo, function: Any) -> None:
        try:
            result = function(self, context, reply_to)
        except (seqmail.SeqmailError, RuntimeError, TypeError, ValueError) as error:
            result = error
        if result is not ...:
            context.reply(reply_to, result)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.timers.append((timer.id, timer.due))


@app.actor(6, placement="graph")
class Vertex(Recorder):
    pass


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster, request: pytest.FixtureRequest) -> Iterator[seqmail.Client]:
    with cluster.connect(request.node.name) as client:
        yield client


def test_pickled_messages_arrive_in_order(client: seqmail.Client) -> None:
    address, messages = Address(Pickled, 1), [None, Greeting("hi"), *range(2000), bytes(40_000)]
    for pending in [client.start_send(address, message) for message in messages]:
        pending.wait()
    assert client.request(address, None) == messages
    actor = client.read(address)
    assert isinstance(actor, Pickled)
    assert actor.entries == messages
    assert client.get_accepted_count(address) == len(messages) + 1
    assert client.read_many(Pickled, [999]) == [None]


def test_bytes_and_array_messages_are_converted(client: seqmail.Client) -> None:
    client.send(Address(Raw, 1), b"")
    assert client.request(Address(Raw, 1), None) == [b""]
    for message in ([1, 2], np.array([3, 0, 4], np.int16)[::2], np.array([5, 6], ">i2")):
        client.send(Address(Pairs, 1), message)
    entries = client.request(Address(Pairs, 1), None)
    assert [entry.tolist() for entry in entries] == [[1, 2], [3, 4], [5, 6]]


def test_batches_of_variable_size_keep_their_order_with_requests(client: seqmail.Client) -> None:
    address, messages = Address(Points, 1), [np.full((count % 4, 2), count) for count in range(99)]
    requests = []
    for message in messages:
        client.start_send(address, message)
        requests.append(client.start_request(address, None))
    assert [len(request.wait()) for request in requests] == list(range(1, 100))
    entries = requests[-1].wait()
    assert [entry.tolist() for entry in entries] == [message.tolist() for message in messages]


@pytest.mark.parametrize(
    ("actor_type", "message", "error_type", "text"),
    [
        (Raw, "text", TypeError, "expected bytes"),
        (Pairs, [1, 2, 3], ValueError, r"Array\(int16, \(2,\)\), not one of shape \(3,\)"),
        (Pairs, [1.5, 2], TypeError, "not one of dtype float64"),
        (Pairs, [1, 1 << 16], ValueError, "does not fit"),
        (Points, np.zeros(2, np.float32), ValueError, r"not one of shape \(2,\)"),
        (Script, 1, TypeError, "Script has no handle or handle_batch method"),
        (99, 1, ValueError, "the application has no group 99"),
        (Raw, bytes(17 << 20), seqmail.RefusedError, "the limit is"),
    ],
    ids=range(8),
)
def test_bad_message_fails_in_the_sender(
    client: seqmail.Client, actor_type: Any, message: Any, error_type: type[Exception], text: str
) -> None:
    with pytest.raises(error_type, match=text):
        client.send(Address(actor_type, 2), message)


def send_everywhere(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.multicast(Pickled, np.array([10, 11]), "multicast")
    context.multicast(Pickled, iter([11]), context.address)
    context.send(Address(Pickled, 10), context.key)
    context.emit("outputs", Greeting("output"))


def test_handler_sends_multicasts_and_emits(cluster: LocalCluster, client: seqmail.Client) -> None:
    client.request(Address(Script, 1), send_everywhere)
    expected = [["multicast", 1], ["multicast", Address(Script, 1)]]
    cluster.wait_until(
        lambda: [client.request(Address(Pickled, key), None) for key in (10, 11)] == expected
    )
    first_reader = cluster.connect("outputs")
    assert first_reader.receive().value == Greeting("output")
    reader = cluster.connect("outputs")
    with pytest.raises(seqmail.FencedError):
        first_reader.receive()
    # Before the client knew of its successor, this send's outcome could have been unknown.
    with pytest.raises(seqmail.FencedError):
        first_reader.send(Address(Pickled, 12), None)
    received = reader.receive()
    assert (received.number, received.sender) == (1, Address(Script, 1))
    reader.acknowledge(received.number)
    assert cluster.connect("outputs").poll(0.1) is None


def set_timers(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.set_timer_at(1, 1000.25)
    context.set_timer(2, 0.0)
    context.cancel_timer(2)
    context.set_timer(3, float("inf"))
    context.set_timer(4, 0.05, paced=True)
    context.wake_when_room(5, Address(Pickled, 1))


def test_timers_fire_once(cluster: LocalCluster, client: seqmail.Client) -> None:
    client.request(address := Address(Script, 2), set_timers)
    cluster.wait_until(lambda: len(client.read(address).timers) >= 3)
    timers = client.read(address).timers
    assert sorted(timer_id for timer_id, _ in timers) == [1, 4, 5]
    assert (1, 1000.25) in timers


def defer_reply(actor: Script, context: Context, reply_to: ReplyTo) -> Any:
    actor.reply_to = reply_to
    return ...


def reply_late(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    assert actor.reply_to is not None
    context.reply(actor.reply_to, "late")


def test_reply_can_come_from_a_later_turn(client: seqmail.Client) -> None:
    pending = client.start_request(Address(Script, 3), defer_reply)
    client.request(Address(Script, 3), reply_late)
    assert pending.wait() == "late"
    assert client.read(Address(Script, 3)).reply_to.client == client.address


def send_too_much(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.multicast(Raw, [20, 21], bytes(17 << 20))


def use_negative_key(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.multicast(Raw, np.array([1, -1]), b"")


def use_negative_delay(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.set_timer(0, -1)


def vote_for_ordinary_actor(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    context.send_vote(Pickled, [1], 1)


KEPT_CONTEXTS: list[Context] = []
seqmail.declare_cache("KEPT_CONTEXTS")


def use_first_context(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    KEPT_CONTEXTS.append(context)
    KEPT_CONTEXTS[0].cancel_timer(0)


def test_refusals_and_misuse_are_exceptions_in_the_handler(client: seqmail.Client) -> None:
    address = Address(Script, 4)
    error = client.request(address, send_too_much)
    assert type(error) is seqmail.RefusedError
    assert list(error.refusals) == [Address(Raw, 20), Address(Raw, 21)]
    assert "a key must be an integer" in str(client.request(address, use_negative_key))
    assert "delay must be at least 0" in str(client.request(address, use_negative_delay))
    assert "not registered as a step actor" in str(client.request(address, vote_for_ordinary_actor))
    assert client.request(address, use_first_context) is None
    assert "turn has ended" in str(client.request(address, use_first_context))


def fill_outbox(actor: Script, context: Context, reply_to: ReplyTo) -> Any:
    try:
        for _ in range(100):
            context.emit("absent", bytes(1 << 20))
    except seqmail.BackloggedError as error:
        actor.timers.append((len(error.refusals), 0.0))
    return ...


def test_lack_of_room_is_its_own_exception() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        client.start_request(address := Address(Script, 5), fill_outbox)
        assert cluster.wait_until(lambda: client.read(address)).timers == [(1, 0.0)]


def test_graph_is_placed_before_sends(client: seqmail.Client) -> None:
    with pytest.raises(seqmail.RefusedError, match="no graph has been declared"):
        client.send(Address(Vertex, 0), 1)
    with pytest.raises(ValueError, match=r"edge 0 is \[0, -1\]"):
        client.place_graph(Vertex, [(0, -1)])
    client.place_graph(Vertex, np.array([[0, 1], [1, 2]], np.int32))
    client.place_graph(Vertex, [(2, 1), (1, 0)])
    client.send(Address(Vertex, 0), 2)
    assert client.request(Address(Vertex, 0), None) == [2]


def sleep_for_long(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    time.sleep(3600)


def compute_forever(actor: Script, context: Context, reply_to: ReplyTo) -> None:
    while True:
        pass


def test_slow_handlers_do_not_stop_other_actors() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for key in range(30):
            client.start_request(Address(Script, key), sleep_for_long if key else compute_forever)
        requests = [client.start_request(Address(Pickled, key), None) for key in range(200)]
        assert [request.wait() for request in requests] == [[]] * 200


def test_blocking_call_ends_on_ctrl_c_and_on_its_timeout(client: seqmail.Client) -> None:
    client.set_timeout(3600)
    interrupter = threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT))
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        interrupter.start()
        client.receive()
    signal.signal(signal.SIGINT, previous_handler)
    client.set_timeout(0.05)
    with pytest.raises(TimeoutError, match="receive timed out"):
        client.receive()
    client.close()
    with pytest.raises(seqmail.ClientError, match="closed"):
        client.receive()


@pytest.mark.parametrize(("version", "seed"), [(2, 7), (1, 8)])
def test_client_with_another_version_or_seed_is_rejected(
    cluster: LocalCluster, version: int, seed: int
) -> None:
    other_app = seqmail.App("actors", version, seed=seed)
    other_app.actor(1)(type("Pickled", (Recorder,), {}))
    with pytest.raises(seqmail.ClientError, match="the peer runs application"):
        seqmail.Client(cluster.cluster_file, other_app, "rejected")


def test_subcommands_run_against_the_cluster(cluster: LocalCluster) -> None:
    def get_healthy_status() -> Any:
        # Each node has a second to answer, which a busy host may miss.
        result = cluster.run_command("status", "--json")
        return result.returncode == 0 and result

    result = cluster.wait_until(get_healthy_status)
    assert len(json.loads(result.stdout)["nodes"]) == 3
    assert cluster.run_command("no-such-subcommand").returncode == 2
