"""Times the client and each kind of handler, on three local nodes."""

import time
from collections.abc import Callable
from typing import Any

import numpy as np
from save_state import build_graphs

import seqmail
from seqmail import Address, Batch, Context, ReplyTo, Timer
from seqmail.testing import LocalCluster

app = seqmail.App("messages")

MODULE_COUNT = 12


@app.actor(1)
class Counter:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.count += 1

    def handle_request(self, context: Context, reply_to: ReplyTo, message: None) -> None:
        context.reply(reply_to, self.count)


@app.actor(2, message=seqmail.Array(np.float32, 50))
class BatchCounter(Counter):
    def handle_batch(self, context: Context, batch: Batch) -> None:
        self.count += len(batch.values)


@app.actor(3)
class LargeModule:
    """It has 1 MB in 300 arrays, rewrites 112 KB in each step, and sends pickled votes."""

    def __init__(self, key: int) -> None:
        self.memory, self.hypotheses = build_graphs(100), np.zeros(14_000)
        self.neighbors = (key + np.array([-2, -1, 1, 2])) % MODULE_COUNT

    def handle(self, context: Context, sender: Address, message: tuple[int, int]) -> None:
        self.remaining_count, self.vote_length = message
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.set_voters({LargeModule: self.neighbors})
        self.send_vote(context)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.hypotheses += sum(vote["evidence"][0] for vote in votes.values) / 8 + np.pi
        self.hypotheses *= np.e / 3
        self.remaining_count -= 1
        if self.remaining_count:
            self.send_vote(context)
        else:
            context.emit("test", None)

    def send_vote(self, context: Context) -> None:
        vote = {"evidence": self.hypotheses[: self.vote_length] + context.step}
        context.send_vote(LargeModule, self.neighbors, vote)


def print_rate(client: seqmail.Client, name: str, count: int, run: Callable[[], object]) -> None:
    def get_node_seconds() -> float:
        times = [report["usage"]["cpu_time"] for report in client.get_node_reports()]
        return float(sum(item["secs"] + item["nanos"] / 1e9 for item in times))

    node_start, client_start = get_node_seconds(), time.process_time()
    start_time = time.perf_counter()
    run()
    rate = count / (time.perf_counter() - start_time)
    client_time = (time.process_time() - client_start) / count * 1e6
    node_time = (get_node_seconds() - node_start) / count * 1e6
    print(f"| {name} | {rate:,.0f} | {client_time:,.1f} | {node_time:,.1f} |")


def send_messages(client: seqmail.Client, actor_type: type, message: Any, count: int) -> None:
    addresses = [Address(actor_type, key) for key in range(100)]
    expected_count = count + sum(client.request(address, None) for address in addresses)
    for send in [client.start_send(addresses[index % 100], message) for index in range(count)]:
        send.wait()
    requests = [client.start_request(address, None) for address in addresses]
    assert sum(request.wait() for request in requests) == expected_count


def run_steps(client: seqmail.Client, step_count: int, vote_length: int) -> None:
    for key in range(MODULE_COUNT):
        client.send(Address(LargeModule, key), (step_count, vote_length))
    for _ in range(MODULE_COUNT):
        client.acknowledge(client.receive().number)


if __name__ == "__main__":
    with LocalCluster(app) as cluster:
        client, array = cluster.connect(), np.ones(50, np.float32)
        rows: list[tuple[str, int, Callable[[], object]]] = [
            ("integer, handle", 10**6, lambda: send_messages(client, Counter, 1, 10**6)),
            ("array, batch", 10**6, lambda: send_messages(client, BatchCounter, array, 10**6)),
            ("request", 500, lambda: [client.request(Address(1, 0), None) for _ in range(500)]),
            ("read_many", 10**5, lambda: client.read_many(Counter, np.arange(10**5) % 100)),
            ("1 MB state, 1 KB votes", 200 * MODULE_COUNT, lambda: run_steps(client, 200, 110)),
            ("1 MB state, 35 KB votes", 200 * MODULE_COUNT, lambda: run_steps(client, 200, 4400)),
        ]
        print("| Operation | Per second | Client CPU, us | Node CPU, us |")
        for row in rows:
            print_rate(client, *row)
