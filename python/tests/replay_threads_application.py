"""Input hooks that force another schedule after a resumption. `hook.json` selects one."""

import json
import os
import secrets
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import seqmail
from seqmail import Address, Client, Context, Run

app = seqmail.App("replay-threads")
# Only a driver creates it.
POOL: ThreadPoolExecutor


@app.actor(group=1)
class Cell:
    def __init__(self, key: int) -> None:
        self.values: list[Any] = []

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.values.append(message)


def is_resumed() -> bool:
    return Path("resumed").exists()


def count_values(reader: Run | Client, key: int) -> int:
    cell = reader.read(Address(Cell, key))
    return len(cell.values) if cell else 0


def interrupt_first_launch(run: Run) -> None:
    if not is_resumed():
        run.wait_until(lambda: True, key="interruption")
        Path("resumed").touch()
        os.kill(os.getppid(), signal.SIGTERM)
        threading.Event().wait()


def record_concurrently(run: Run) -> None:
    """Only the keys tell the calls apart. They end in the reverse order, and start in another."""
    started, ended = [[threading.Event() for _ in range(5)] for _ in range(2)]
    ended[4].set()

    def read_sensor(index: int) -> int:
        started[index].set()
        ended[index + 1].wait()
        return secrets.randbits(60)

    def record_value(task: Iterator[int]) -> int:
        index = next(task)
        value = run.record(lambda: read_sensor(index), key=(Address(Cell, 0), np.int64(index)))
        ended[index].set()
        started[index].set()
        return value

    futures = {}
    with ThreadPoolExecutor(4) as pool:
        for index in [1, 2, 3, 0] if is_resumed() else range(4):
            futures[index] = pool.submit(record_value, iter([index]))
            started[index].wait()
    run.send(Address(Cell, 0), [futures[index].result() for index in range(4)])


def record_in_another_thread(run: Run) -> None:
    def list_values() -> list[Any]:
        values = [run.record(secrets.token_hex, key=index) for index in range(3)]
        return values + run.read_many(Cell, [0], key="cells")

    run.send(Address(Cell, 0), list_values() if is_resumed() else POOL.submit(list_values).result())


def record_around_a_timed_wait(run: Run) -> None:
    values = []
    for index in range(4):
        values.append(run.record(secrets.token_hex))
        if index == 2 - is_resumed():
            run.wait_until(lambda: True)
    run.send(Address(Cell, 0), values)


def read_score_after_timed_reports(run: Run, reports_live: bool) -> None:
    """One line reads for the score, and for a report that only the first driver makes."""
    for index in range(4):
        run.send(Address(Cell, 0), index)
    run.wait_until(lambda: count_values(run.client, 0) == 4)
    for is_score in [True] if is_resumed() else [False, True]:
        count = count_values(run.live_client if reports_live and not is_score else run, 0)
    run.send(Address(Cell, 0), count)


def wait_beside_a_sender(run: Run, waiter: str, has_own_message: bool) -> None:
    """The second wait ends only in the second driver, and the first one only in the first."""
    reached = threading.Event()
    poll_results = []

    def is_due() -> bool:
        poll_results.append(was_resumed)
        reached.set()
        return was_resumed

    def wait_and_send() -> None:
        if has_own_message:
            run.send(Address(Cell, 1), 0)
        run.wait_until(lambda: not is_resumed(), key=None if waiter == "main" else 0)
        run.wait_until(is_due, key=None if waiter == "main" else 1)
        reached.set()
        assert poll_results, "the open wait has been skipped"

    def send_values() -> None:
        reached.wait()
        run.send(Address(Cell, 0), 0)
        interrupt_first_launch(run)

    was_resumed = is_resumed()
    main_task, worker_task = [wait_and_send, send_values][:: 1 if waiter == "main" else -1]
    future = POOL.submit(worker_task)
    main_task()
    future.result()


def wait_early_in_a_pool(run: Run) -> None:
    """The first driver does not reach wait 0. The second runs it where the first ran wait 1."""
    polled_keys = []

    def wait_for_task(key: int) -> None:
        def is_due() -> bool:
            polled_keys.append(key)
            return True

        run.wait_until(is_due, key=key)

    POOL.submit(run.send, Address(Cell, 1), 0).result()
    list(POOL.map(wait_for_task, [0, 1] if is_resumed() else [1]))
    POOL.submit(run.send, Address(Cell, 1), 1).result()
    assert polled_keys == ([0] if is_resumed() else [1])


def wait_beside_an_open_wait(run: Run) -> None:
    """The wait of task 0 is open, and that of task 1 has ended and no longer holds."""
    is_polled = threading.Event()

    def is_due(key: int) -> bool:
        is_polled.set()
        return (key == 0) == was_resumed

    def train_cell(key: int) -> None:
        run.send(Address(Cell, key), 0)
        run.wait_until(lambda: is_due(key), key=key)

    was_resumed = is_resumed()
    future = ThreadPoolExecutor(1).submit(train_cell, 0)
    is_polled.wait()
    POOL.submit(train_cell, 1).result()
    run.send(Address(Cell, 1), 1)
    interrupt_first_launch(run)
    future.result()
    POOL.submit(run.send, Address(Cell, 2), 0).result()


def wait_between_pools(run: Run) -> None:
    """The hook's thread sends nothing, and its conditions no longer hold."""
    for episode in range(3):
        POOL.submit(run.send, Address(Cell, 0), episode).result()
        run.wait_until(lambda: count_values(run.client, 0) == episode + 1)  # noqa: B023


def catch_errors_of_waits(run: Run) -> None:
    def time_out() -> bool:
        raise TimeoutError(secrets.token_hex())

    def describe_wait(key: str | None) -> str:
        try:
            run.wait_until(time_out, key=key)
        except TimeoutError as error:
            return str(error)
        return "ended"

    run.send(Address(Cell, 0), [describe_wait(None), POOL.submit(describe_wait, "key").result()])


def wait_behind_a_faster_worker(run: Run) -> None:
    """In the second driver, the worker reaches new input before the hook's thread starts."""
    is_ahead = threading.Event()

    def stream_values() -> None:
        run.send(Address(Cell, 1), 0)
        is_ahead.set()
        if not was_resumed:
            threading.Event().wait()
        run.send(Address(Cell, 1), 1)
        run.wait_until(lambda: count_values(run.client, 1) == 2, key="worker")

    was_resumed = is_resumed()
    future = POOL.submit(stream_values)
    is_ahead.wait()
    time.sleep(was_resumed)
    for index in range(3):
        run.send(Address(Cell, 0), index)
        run.wait_until(lambda: not is_resumed() or index == 2)  # noqa: B023
    interrupt_first_launch(run)
    future.result()


def read_beside_a_pool(run: Run) -> None:
    """The workers' order differs between the drivers. The reads are between their messages."""
    POOL.submit(run.send, Address(Cell, int(is_resumed())), 0).result()
    print(count_values(run.live_client, 0))
    count = count_values(run, 1)
    POOL.submit(run.send, Address(Cell, 1 - is_resumed()), 0).result()
    run.send(Address(Cell, 2), count)


def read_beside_an_observer(run: Run) -> None:
    for episode in range(3):
        run.send(Address(Cell, 0), count_values(run, 0))
        for _ in range(1 + 2 * is_resumed()):
            print(POOL.submit(count_values, run.live_client, 0).result())
        run.wait_until(lambda: count_values(run.client, 0) > episode)  # noqa: B023


def run_jobs_in_a_pool(run: Run) -> None:
    barrier = threading.Barrier(2, lambda: interrupt_first_launch(run))

    def run_jobs(key: int) -> None:
        for job in range(2):
            run.send(Address(Cell, key), job)
            run.wait_until(lambda: count_values(run.client, key) > job, key=(key, job))  # noqa: B023
            if not is_resumed():
                barrier.wait()

    with ThreadPoolExecutor(1 if Path("one-thread").exists() else 2) as pool:
        list(pool.map(run_jobs, range(2)))


def record_under_a_timestamp(run: Run) -> None:
    run.record(secrets.token_hex, key=time.time_ns())
    run.send(Address(Cell, 0), 0)


def wait_after_samples(run: Run, sender: str, waiter: str) -> None:
    """Each role is "main" or "worker". The file `grown` adds a sample."""
    sample_count = 2 + Path("grown").exists()

    def send_samples() -> None:
        for sample in range(sample_count):
            run.send(Address(Cell, 0), sample)

    def wait_for_samples() -> None:
        key = None if (sender, waiter) == ("worker", "main") else "samples"
        run.wait_until(lambda: count_values(run.client, 0) == sample_count, key=key)

    for role, function in [(sender, send_samples), (waiter, wait_for_samples)]:
        function() if role == "main" else POOL.submit(function).result()
    run.send(Address(Cell, 1), "test")


def measure_gain() -> int:
    return 2


def measure_offset() -> int:
    return 100


def record_two_values(run: Run, uses_lambdas: bool) -> None:
    """The file `exchanged` stands for an edit that exchanges the two records."""
    functions = [measure_gain, measure_offset]
    if uses_lambdas:
        functions = [lambda: measure_gain() + 1, lambda: measure_offset() + 1]
    for function in functions[:: -1 if Path("exchanged").exists() else 1]:
        run.record(function)
    run.send(Address(Cell, 0), 0)


def record_methods_of_two_objects(run: Run) -> None:
    run.record(time.time)
    run.record(time.time)
    print("one function needs no key", flush=True)
    first, second = np.random.default_rng(), np.random.default_rng()
    run.record(first.random)
    run.record(second.random)


def make_invalid_calls(run: Run) -> None:
    """Prints each error, without any fault."""
    address = Address(Cell, 0)
    keys: list[Any] = [1, "1", (1,), np.int8(1)]
    calls = [
        lambda: run.client.read(address),
        lambda: POOL.submit(run.client.read_many, Cell, [0]).result(),
        lambda: POOL.submit(run.read, address).result(),
        lambda: POOL.submit(run.record, int).result(),
        lambda: POOL.submit(run.wait_until, lambda: True).result(),
        lambda: POOL.submit(run.receive).result(),
        lambda: [run.record(int, key=key) for key in keys],
        lambda: run.record(int, key=("time", time.time())),  # type: ignore[arg-type]
        lambda: run.live_client.send(address, 0),
    ]
    for call in calls:
        try:
            call()  # type: ignore[no-untyped-call]
        except (seqmail.SeqmailError, TypeError) as error:
            print("refused:", error, flush=True)


@app.on_start
def supply_input(run: Run) -> None:
    global POOL
    POOL = ThreadPoolExecutor(1)
    name, *arguments = json.loads(Path("hook.json").read_text())
    globals()[name](run, *arguments)
    interrupt_first_launch(run)


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


if __name__ == "__main__":
    app.main()
