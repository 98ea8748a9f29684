"""What a client reports after an interrupt, a timeout, a fence, a close or a fork."""

import _thread
import math
import operator
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import seqmail
from seqmail import Address, Client, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("client-outcomes")
OVERSIZED_MESSAGE = bytes(17 << 20)


@app.actor(1)
class Account:
    """Replies to its requests when it gets a message."""

    def __init__(self, key: int) -> None:
        self.total = 0
        self.requests: list[ReplyTo] = []

    def handle_request(self, context: Context, reply_to: ReplyTo, amount: int) -> None:
        self.total += amount
        self.requests.append(reply_to)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        while self.requests:
            context.reply(self.requests.pop(), self.total)


@app.actor(2, placement="graph")
class Vertex(Account):
    pass


@app.actor(3, message=bytes)
class ByteSink:
    def __init__(self, key: int) -> None:
        self.lengths: list[int] = []

    def handle(self, context: Context, sender: Address, message: bytes) -> None:
        self.lengths.append(len(message))

    def handle_request(self, context: Context, reply_to: ReplyTo, data: bytes) -> None:
        context.reply(reply_to, [*self.lengths, len(data)])


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster, request: pytest.FixtureRequest) -> Iterator[Client]:
    with cluster.connect(request.node.name) as client:
        yield client


def interrupt_call(call: Callable[[], object]) -> Any:
    """Returns the exception of a SIGINT that is due, and not yet handled, as `call` starts."""
    calls: list[Callable[[], object]] = [_thread.interrupt_main, call]
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt) as error:
            # No bytecode runs between the two calls.
            list(map(operator.call, calls))
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    return error.value


def interrupt_wait(call: Callable[[], object]) -> Any:
    """Returns the exception of a signal that arrives while the native `call` blocks."""
    own_frame, signal_count = sys._getframe(), 0

    def handle_signal(_: int, frame: Any) -> None:
        nonlocal signal_count
        # The first may precede the call.
        signal_count += frame is own_frame
        if signal_count == 5:
            raise KeyboardInterrupt
        signal.setitimer(signal.ITIMER_REAL, 0.02)

    previous_handler = signal.signal(signal.SIGALRM, handle_signal)
    try:
        with pytest.raises(KeyboardInterrupt) as error:
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            call()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    return error.value


def fill_inbox(client: Client, count: int) -> None:
    """Returns once the outputs are in the client's memory, since a reply follows them."""
    assert client.address
    for value in range(count):
        client.send(client.address, value)
    request = client.start_request(Address(Account, 0), 0)
    client.send(Address(Account, 0), None)
    request.wait()


def test_interrupt_loses_no_output(client: Client) -> None:
    fill_inbox(client, 3)
    interrupt_call(client.receive)
    interrupt_call(client.poll)
    assert client.receive().value == 0


def test_interrupt_between_a_call_and_its_assignment_loses_no_output(client: Client) -> None:
    fill_inbox(client, 2)
    calls: list[Callable[[], object]] = [client.poll, _thread.interrupt_main]
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            # The handler runs once `list` has returned, while only the stack has its result.
            _ = list(map(operator.call, calls))
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert client.receive().value == 0
    client.receive()
    assert client.poll() is None


def test_interrupt_loses_no_output_of_a_run(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    run = seqmail.Run(cluster.cluster_file, app, tmp_path)
    for value in range(3):
        client.send(Address.for_client(run.INPUT_NAME), value)
    assert run.receive().value == 0
    interrupt_call(run.receive)
    assert run.receive().value == 1


def test_interrupt_hides_no_refusal(client: Client) -> None:
    address = Address(Account, 1)
    pending = interrupt_call(partial(client.send, address, OVERSIZED_MESSAGE)).pending
    assert interrupt_call(pending.wait).pending is pending
    with pytest.raises(seqmail.RefusedError):
        client.send(address, None)
    with pytest.raises(seqmail.RefusedError):
        pending.wait()
    client.send(address, None)
    assert client.get_accepted_count(address) == 1


def test_interrupted_request_keeps_its_reply(client: Client) -> None:
    address = Address(Account, 2)
    error = interrupt_call(partial(client.request, address, 100))
    client.send(address, None)
    assert error.pending.wait() == 100


def test_interrupted_request_of_a_run_keeps_its_reply(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    run, address = seqmail.Run(cluster.cluster_file, app, tmp_path), Address(Account, 100)

    def interrupt_after_delivery() -> None:
        while client.read(address) is None:
            time.sleep(0.01)
        _thread.interrupt_main()

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt) as error:
            threading.Thread(target=interrupt_after_delivery, daemon=True).start()
            run.request(address, 100)
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    pending = vars(error.value)["pending"]
    client.send(address, None)
    assert pending.wait() == 100
    assert interrupt_call(pending.wait).pending.wait() == 100


def test_interrupted_wait_for_room_keeps_the_input_of_a_run(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        run, address = seqmail.Run(cluster.cluster_file, app, tmp_path), Address(ByteSink, 0)
        for machine in range(2):
            cluster.pause(machine)
        run.send(address, bytes(9 << 20))
        interrupt_wait(partial(run.send, address, bytes(1)))
        pending = interrupt_wait(partial(run.request, address, bytes(2))).pending
        pending = interrupt_wait(pending.wait).pending
        for machine in range(2):
            cluster.unpause(machine)
        run.send(address, bytes(3))
        assert pending.wait() == [9 << 20, 1, 2]
        assert run.request(address, b"") == [9 << 20, 1, 3, 0]


def test_late_reply_is_not_reported_as_repeatable(client: Client) -> None:
    address = Address(Account, 3)
    client.set_timeout(0.01)
    with pytest.raises(seqmail.UnknownOutcomeError) as error:
        client.request(address, 100)
    while not isinstance(error.value, seqmail.MissingReplyError):
        pending = error.value.pending
        with pytest.raises(seqmail.UnknownOutcomeError) as error:
            pending.wait()
    assert not isinstance(error.value, TimeoutError)
    assert "was accepted" in str(error.value)
    client.set_timeout(60)
    client.send(address, None)
    assert error.value.pending.wait() == 100


def test_blocking_call_opens_no_gap_in_a_pipeline(client: Client) -> None:
    address = Address(Account, 4)
    first = client.start_send(address, OVERSIZED_MESSAGE)
    with pytest.raises(seqmail.RefusedError):
        client.request(address, 0)
    for pending in [first, client.start_send(address, None)]:
        with pytest.raises(seqmail.RefusedError):
            pending.wait()
    client.start_send(address, None).wait()


def test_close_ends_the_calls_of_other_threads(cluster: LocalCluster, client: Client) -> None:
    with ThreadPoolExecutor() as executor:
        polling = executor.submit(client.poll, 60)
        cluster.wait_until(polling.running)
        client.send(Address(Account, 5), None)
        client.close()
        with pytest.raises(seqmail.ClientError, match="closed"):
            polling.result()


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_process_replaces_the_inherited_client(cluster: LocalCluster) -> None:
    client = Client(cluster.cluster_file, app, "parent", timeout=60)
    fill_inbox(client, 1)
    if (process_id := os.fork()) == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(120)
            with pytest.raises(seqmail.ClientError, match="after a fork"):
                client.poll(math.inf)
            client.close()
            client = Client(cluster.cluster_file, app, "child", timeout=60)
            client.send(Address.for_client("parent"), 1)
            os._exit(0)
        finally:
            os._exit(1)
    with client:
        assert os.waitpid(process_id, 0)[1] == 0
        assert [client.receive().value for _ in range(2)] == [0, 1]


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_process_drops_an_inherited_run(cluster: LocalCluster, tmp_path: Path) -> None:
    run = seqmail.Run(cluster.cluster_file, app, tmp_path)
    if (process_id := os.fork()) == 0:
        try:
            del run
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0


@pytest.mark.parametrize("convert", [list, np.array, pd.Series, lambda mask: list(np.array(mask))])
def test_boolean_mask_is_rejected_as_keys(client: Client, convert: Callable[[Any], Any]) -> None:
    with pytest.raises(ValueError, match="a key must be an integer"):
        client.read_many(Account, convert([False, True]))
    assert client.read_many(Account, convert([98, 99])) == [None, None]


@pytest.mark.parametrize("length", [0, 256])
def test_name_that_no_client_can_have_is_rejected(length: int) -> None:
    with pytest.raises(ValueError, match="1 to 255 bytes"):
        Address.for_client("n" * length)


def test_calls_time_out_if_no_node_answers(tmp_path: Path) -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        client.place_graph(Vertex, [(0, 1)])
        cluster.kill(0)
        cluster.kill(1)
        client.set_timeout(0.2)
        calls: list[Callable[[], object]] = [
            client.get_failures,
            client.audit,
            partial(client.place_graph, Vertex, [(0, 1)]),
            partial(client.write_checkpoint, tmp_path / "checkpoints"),
            partial(client.export_results, tmp_path / "results"),
        ]
        for call in calls:
            with pytest.raises(seqmail.ClientTimeoutError):
                call()


def test_bytes_message_of_16_mib_is_accepted(client: Client) -> None:
    address, data = Address(ByteSink, 0), bytes(16 << 20)
    client.send(address, data)
    assert client.request(address, data) == [len(data)] * 2
    with pytest.raises(seqmail.RefusedError, match="the limit is"):
        client.send(address, data + bytes(1024))


def test_suspended_actor_is_listed_in_a_stopped_cluster(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client, address = cluster.connect(), Address(Account, 0)
        client.start_request(address, "not an amount")
        with pytest.raises(seqmail.SeqmailError, match="1 actors are suspended"):
            cluster.wait_until(lambda: None)
        client.write_checkpoint(tmp_path, stop=True)
        assert list(client.get_failures()) == [address]
