"""Each thread of an input hook gets its own recorded values, and skips only its own ended waits."""

import json
import os
import secrets
import shutil
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pytest

import seqmail
from seqmail import Address, Context, Run

if TYPE_CHECKING:
    from launch_support import Workspace

app = seqmail.App("replay-threads")
POOL = ThreadPoolExecutor(1)


@app.actor(group=1)
class Cell:
    def __init__(self, key: int) -> None:
        self.values: list[Any] = []

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.values.append(message)


class Sensor:
    def __init__(self, index: int, next_ended: threading.Event) -> None:
        self.index, self.next_ended, self.started = index, next_ended, threading.Event()

    def read_value(self) -> tuple[int, int]:
        self.started.set()
        self.next_ended.wait()
        return self.index, secrets.randbits(60)


def is_resumed() -> bool:
    return Path("resumed").exists()


def count_values(run: Run, key: int) -> int:
    cell = run.client.read(Address(Cell, key))
    return len(cell.values) if cell else 0


def interrupt_first_launch(run: Run) -> None:
    if not is_resumed():
        run.wait_until(lambda: True)
        Path("resumed").touch()
        os.kill(os.getppid(), signal.SIGTERM)
        threading.Event().wait()


def record_concurrently(run: Run, binding: str, is_reordered: bool) -> None:
    """The calls of the first driver end in the reverse order of their starts."""
    ended = [threading.Event() for _ in range(5)]
    sensors = [Sensor(index, ended[index + 1]) for index in range(4)]
    ended[4].set()

    def record_value(task: Any) -> Any:
        sensor = next(task) if binding == "opaque" else task
        sensor = sensors[task] if binding == "index" else sensor
        value = run.record(sensor.read_value if binding == "object" else hide(sensor.read_value))
        ended[sensor.index].set()
        sensor.started.set()
        return value

    def hide(function: Callable[[], Any]) -> Callable[[], Any]:
        return iter(function, None).__next__

    futures = {}
    with ThreadPoolExecutor(4) as pool:
        for sensor in sensors[1:] + sensors[:1] if is_reordered and is_resumed() else sensors:
            task = {"index": sensor.index, "object": sensor, "opaque": iter([sensor])}[binding]
            futures[sensor.index] = pool.submit(record_value, task)
            sensor.started.wait()
    run.send(Address(Cell, 0), [futures[index].result() for index in range(4)])


def record_under_another_stack(run: Run, change: str) -> None:
    def list_values() -> list[int]:
        return [run.record(lambda: secrets.randbits(60)) + count_values(run, 0) for _ in range(3)]

    def show_progress() -> list[int]:
        return list_values()

    if is_resumed():
        values = list_values()
    elif change == "wrapper":
        values = show_progress()
    else:
        values = ThreadPoolExecutor(1).submit(list_values).result()
    run.send(Address(Cell, 0), values)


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
        run.wait_until(lambda: not is_resumed())
        run.wait_until(is_due)
        reached.set()
        assert poll_results, "the open wait has been skipped"

    def send_values() -> None:
        reached.wait()
        run.send(Address(Cell, 0), 0)
        interrupt_first_launch(run)

    was_resumed = is_resumed()
    main_task, worker_task = [wait_and_send, send_values][:: 1 if waiter == "main" else -1]
    future = ThreadPoolExecutor(1).submit(worker_task)
    main_task()
    future.result()


def wait_with_a_deadline(run: Run) -> None:
    def run_episodes(deadline: float) -> None:
        for episode in range(3):
            for _ in range(2):
                run.wait_until(lambda: not is_resumed())
            run.send(Address(Cell, 0), episode)

    ThreadPoolExecutor(1).submit(run_episodes, time.time() + 3600).result()


def read_beside_an_observer(run: Run, reader: str) -> None:
    def report_progress() -> None:
        print(count_values(run, 0))

    def run_episodes() -> None:
        for episode in range(3):
            run.send(Address(Cell, 0), count_values(run, 0))
            if episode == 0 or not is_resumed():
                for _ in range(1 + 2 * is_resumed()):
                    ThreadPoolExecutor(1).submit(report_progress).result()
            run.wait_until(lambda: count_values(run, 0) > episode)  # noqa: B023

    if reader == "main":
        run_episodes()
    else:
        ThreadPoolExecutor(1).submit(run_episodes).result()


def run_jobs_in_a_pool(run: Run) -> None:
    barrier = threading.Barrier(2, lambda: interrupt_first_launch(run))

    def run_jobs(key: int) -> None:
        for job in range(2):
            run.send(Address(Cell, key), job)
            run.wait_until(lambda: count_values(run, key) > job)  # noqa: B023
            if not is_resumed():
                barrier.wait()

    with ThreadPoolExecutor(1 if Path("one-thread").exists() else 2) as pool:
        list(pool.map(run_jobs, range(2)))


def wait_in_a_new_task(run: Run) -> None:
    """The thread goes on with another task than the one whose wait has followed its message."""
    polled_keys = []

    def is_due(key: int) -> bool:
        polled_keys.append(key)
        return True

    def run_task(key: int) -> None:
        run.wait_until(lambda: is_due(key))
        if key < 2:
            run.send(Address(Cell, key), 0)

    list(ThreadPoolExecutor(1).map(run_task, [0, 2, 1] if is_resumed() else [0, 1]))
    assert polled_keys == ([2] if is_resumed() else [0, 1])


def wait_with_deadlines_in_two_threads(run: Run) -> None:
    barrier = threading.Barrier(3)

    def has_started(episode: int) -> bool:
        if episode == 3 and not was_resumed:
            barrier.wait()
            threading.Event().wait()
        return episode == 3 or not was_resumed

    def run_episodes(key: int, deadline: float) -> None:
        for episode in range(4):
            run.wait_until(lambda: has_started(episode))  # noqa: B023
            run.send(Address(Cell, key), episode)

    was_resumed = is_resumed()
    results = ThreadPoolExecutor(2).map(run_episodes, range(2), [time.time() + 3600] * 2)
    if was_resumed:
        list(results)
    else:
        barrier.wait()


def wait_beside_a_slow_worker(run: Run) -> None:
    def send_late() -> None:
        time.sleep(14)
        run.send(Address(Cell, 1), 0)

    future = ThreadPoolExecutor(1).submit(send_late)
    for episode in range(1 + is_resumed()):
        run.send(Address(Cell, 0), episode)
        run.wait_until(lambda: True)
    future.result()


def report_progress_after_a_pool(run: Run) -> None:
    def set_up_cell(key: int) -> None:
        run.send(Address(Cell, key), 0)
        run.wait_until(lambda: True)

    list(ThreadPoolExecutor(1).map(set_up_cell, [1, 0] if is_resumed() else [0, 1]))
    run.send(Address(Cell, 0), 1)
    if is_resumed():
        print(count_values(run, 0))
    run.send(Address(Cell, 0), 2)


def report_progress_between_waits(run: Run) -> None:
    for index in range(3):
        run.wait_until(lambda: True)
        if (index == 2) == is_resumed():
            print(run.record(time.time))
    run.send(Address(Cell, 0), 0)


def record_beside_a_varying_value(run: Run, variant: str) -> None:
    """The second driver runs the tasks in reverse, and one value of each task differs."""
    values = {}

    class Task:
        def __init__(self, key: int) -> None:
            self.key, self.deadline = key, time.time() + 3600

    def record_task(task: Task, gain: float) -> None:
        values[task.key] = run.record(secrets.token_hex)

    def record_job(job: dict[str, int], worker_index: int) -> None:
        values[job["key"]] = run.record(lambda: secrets.token_hex(8 + job["key"]))

    for index, key in enumerate([2, 1, 0] if is_resumed() else [0, 1, 2]):
        with ThreadPoolExecutor(1) as pool:
            if variant == "attribute":
                pool.submit(record_task, Task(key), 0.5).result()
            else:
                pool.submit(record_job, {"key": key}, index).result()
    run.send(Address(Cell, 0), sorted(values.items()))


def record_on_other_workers(run: Run, variant: str) -> None:
    """The jobs start in the same order in each driver."""

    class Probe:
        key = 0

        def measure_gain(self) -> str:
            return secrets.token_hex(8 + self.key)

    def record_gain(probe: Probe, device: int) -> str:
        key = probe.key
        if variant == "object":
            return run.record(probe.measure_gain)
        return run.record(lambda: secrets.token_hex(8 + key + device))

    probes, gains = [Probe(), Probe()], []
    for key, device in enumerate([0, 1, 1, 0] if is_resumed() else [0, 1, 0, 1]):
        probes[device].key = key
        gains.append(POOL.submit(record_gain, probes[device], device).result())
    run.send(Address(Cell, 0), gains)


def record_with_shared_objects(run: Run, variant: str) -> None:
    """The second driver runs the tasks in reverse. A job has another thread in each round."""

    class Settings:
        def __init__(self, value: int) -> None:
            self.value = value

    def record_job(job: Settings, shared: Settings, round_index: int) -> list[str]:
        shared.value += variant == "counter"
        return [
            run.record(lambda: secrets.token_hex(8 + job.value + shared.value + round_index))
            for _ in range(2)
        ]

    jobs, shared, values = [Settings(key) for key in range(3)], Settings(0), {}
    pools = [ThreadPoolExecutor(1) for _ in range(4)]
    for round_index in range(2):
        for job in jobs[:: -1 if is_resumed() else 1]:
            future = pools[job.value + round_index].submit(record_job, job, shared, round_index)
            values[job.value, round_index] = future.result()
    run.send(Address(Cell, 0), sorted(values.items()))


def wait_with_the_results_directory(run: Run, has_random_name: bool) -> None:
    """The wait of task 0 is open, and that of task 1 has ended and no longer holds."""
    is_polled = threading.Event()

    def is_due(key: int) -> bool:
        is_polled.set()
        return (key == 0) == was_resumed

    def train_cell(key: int, log_directory: Path) -> None:
        run.send(Address(Cell, key), 0)
        run.wait_until(lambda: is_due(key))

    was_resumed = is_resumed()
    directory = run.results_directory / (secrets.token_hex() if has_random_name else "logs")
    ThreadPoolExecutor(1).submit(train_cell, 0, directory)
    is_polled.wait()
    POOL.submit(train_cell, 1, directory).result()
    run.send(Address(Cell, 1), 1)
    interrupt_first_launch(run)
    POOL.submit(run.send, Address(Cell, 2), 0).result()


def record_around_a_timed_wait(run: Run) -> None:
    values = []
    for index in range(4):
        values.append(run.record(secrets.token_hex))
        if index == 2 - is_resumed():
            run.wait_until(lambda: True)
    run.send(Address(Cell, 0), values)


def wait_after_another_task(run: Run) -> None:
    """The open wait follows a message to an actor that gets further input from another task."""
    is_polled = threading.Event()

    def is_due(key: int) -> bool:
        is_polled.set()
        return key == 1 or was_resumed

    def wait_for_cell(key: int, deadline: float) -> None:
        run.wait_until(lambda: is_due(key))

    was_resumed, deadline = is_resumed(), time.time() + 3600
    POOL.submit(run.send, Address(Cell, 1), 0).result()
    POOL.submit(wait_for_cell, 0 if was_resumed else 1, deadline).result()
    if not was_resumed:
        is_polled.clear()
        POOL.submit(wait_for_cell, 0, deadline)
        is_polled.wait()
    run.send(Address(Cell, 1), 1)
    interrupt_first_launch(run)
    POOL.submit(run.send, Address(Cell, 0), 0).result()
    assert is_polled.is_set(), "the open wait has been skipped"


def wait_behind_a_faster_worker(run: Run) -> None:
    """In the second driver, the worker reaches new input before the hook's thread starts."""
    is_ahead = threading.Event()

    def stream_values() -> None:
        for index in range(1 + is_resumed()):
            run.send(Address(Cell, 1), index)
        is_ahead.set()
        run.wait_until(lambda: True)

    future = POOL.submit(stream_values)
    is_ahead.wait()
    for index in range(3):
        run.send(Address(Cell, 0), index)
        run.wait_until(lambda: not is_resumed() or index == 2)  # noqa: B023
    future.result()


def report_progress_beside_a_pool(run: Run) -> None:
    """The workers' order differs between the drivers. Each read starts between their messages."""

    def send_late(key: int) -> None:
        has_read.wait(timeout=20)
        run.send(Address(Cell, key), 0)

    has_read = threading.Event()
    POOL.submit(run.send, Address(Cell, int(is_resumed())), 0).result()
    future = POOL.submit(send_late, 1 - is_resumed())
    try:
        count_values(run, 0)
    finally:
        has_read.set()
    future.result()


@app.on_start
def supply_input(run: Run) -> None:
    name, *arguments = json.loads(Path("hook.json").read_text())
    globals()[name](run, *arguments)
    interrupt_first_launch(run)


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


def interrupt_hook(directory: Path, hook: Callable[..., None], *arguments: object) -> "Workspace":
    """The hooks send the values that they get, so a launch that resumes fails on any other."""
    from launch_support import Workspace

    workspace = Workspace(directory)
    shutil.copy(__file__, directory / "model.py")
    workspace.write_json("hook", [hook.__name__, *arguments])
    workspace.launch_run("run", 75)
    return workspace


OPAQUE_TASKS = pytest.mark.xfail(strict=True, reason="only their order tells the calls apart")


@pytest.mark.parametrize(
    ("binding", "is_reordered"),
    [
        *[("index", True), ("object", True), ("opaque", False)],
        pytest.param("opaque", True, marks=OPAQUE_TASKS),
    ],
)
def test_concurrent_records_keep_their_values(
    tmp_path: Path, binding: str, is_reordered: bool
) -> None:
    interrupt_hook(tmp_path, record_concurrently, binding, is_reordered).launch_run("run", 0)


@pytest.mark.parametrize("change", ["wrapper", "thread"])
def test_call_under_another_stack_gets_its_value(tmp_path: Path, change: str) -> None:
    interrupt_hook(tmp_path, record_under_another_stack, change).launch_run("run", 0)


@pytest.mark.parametrize("has_own_message", [False, True])
@pytest.mark.parametrize("waiter", ["main", "worker"])
def test_only_an_ended_wait_is_skipped(tmp_path: Path, waiter: str, has_own_message: bool) -> None:
    interrupt_hook(tmp_path, wait_beside_a_sender, waiter, has_own_message).launch_run("run", 0)


@pytest.mark.parametrize("hook", [wait_with_a_deadline, wait_with_deadlines_in_two_threads])
def test_ended_wait_of_a_task_with_varying_arguments_is_skipped(
    tmp_path: Path, hook: Callable[..., None]
) -> None:
    workspace = interrupt_hook(tmp_path, hook)
    workspace.write_config('launch.client_timeout = "10s"')
    workspace.launch_run("run", 0)


@pytest.mark.parametrize("hook", [wait_in_a_new_task, wait_after_another_task])
def test_wait_of_a_new_pool_task_is_not_skipped(tmp_path: Path, hook: Callable[..., None]) -> None:
    interrupt_hook(tmp_path, hook).launch_run("run", 0)


@pytest.mark.parametrize("variant", ["object", "device"])
def test_record_follows_its_job_to_another_worker(tmp_path: Path, variant: str) -> None:
    interrupt_hook(tmp_path, record_on_other_workers, variant).launch_run("run", 0)


@pytest.mark.parametrize("variant", ["constant", "counter"])
def test_shared_object_does_not_swap_records(tmp_path: Path, variant: str) -> None:
    interrupt_hook(tmp_path, record_with_shared_objects, variant).launch_run("run", 0)


def test_results_directory_does_not_hide_the_task_of_a_wait(tmp_path: Path) -> None:
    interrupt_hook(tmp_path, wait_with_the_results_directory, False).launch_run("run", 0)


@pytest.mark.xfail(strict=True, reason="the ended wait cannot be told from the open one")
def test_ended_wait_of_an_unidentified_task_needs_no_true_condition(tmp_path: Path) -> None:
    interrupt_hook(tmp_path, wait_with_the_results_directory, True).launch_run("run", 0)


def test_unconfirmed_skip_is_refused_and_the_run_stays_resumable(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, wait_with_the_results_directory, True)
    assert "conditions that stay true" in workspace.launch_run("run", 1)
    assert workspace.count_accepted("run") == 3
    workspace.edit_model("(key == 0) == was_resumed", "key == 1 or was_resumed")
    workspace.launch_run("run", 0, "--upgrade-from", workspace.read_code_id("run"))
    assert workspace.count_accepted("run") == 4


def test_replay_waits_for_a_slow_worker(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, wait_beside_a_slow_worker)
    workspace.write_config('launch.client_timeout = "10s"')
    workspace.launch_run("run", 0)
    assert workspace.count_accepted("run") == 3


@pytest.mark.parametrize(
    "hook",
    [report_progress_after_a_pool, report_progress_between_waits, record_around_a_timed_wait],
)
def test_timed_report_does_not_block_a_resumption(
    tmp_path: Path, hook: Callable[..., None]
) -> None:
    interrupt_hook(tmp_path, hook).launch_run("run", 0)


@pytest.mark.parametrize("variant", ["attribute", "worker index"])
def test_varying_value_does_not_swap_records(tmp_path: Path, variant: str) -> None:
    interrupt_hook(tmp_path, record_beside_a_varying_value, variant).launch_run("run", 0)


@pytest.mark.parametrize("reader", ["main", "worker"])
def test_changed_code_resumes_with_a_progress_thread(tmp_path: Path, reader: str) -> None:
    workspace = interrupt_hook(tmp_path, read_beside_an_observer, reader)
    workspace.edit_model("self.values.append(message)", "self.values += [message]")
    workspace.launch_run("run", 0, "--upgrade-from", workspace.read_code_id("run"))


def test_smaller_pool_is_refused_and_the_run_stays_resumable(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, run_jobs_in_a_pool)
    workspace.write_config('launch.client_timeout = "10s"')
    (tmp_path / "one-thread").touch()
    assert "the number of threads" in workspace.launch_run("run", 1)
    assert workspace.count_accepted("run") == 2
    (tmp_path / "one-thread").unlink()
    workspace.write_config()
    workspace.launch_run("run", 0)
    assert workspace.count_accepted("run") == 4


@pytest.mark.xfail(strict=True, reason="the new message may be a joined pool's changed input")
def test_new_message_of_a_worker_does_not_block_the_main_thread(tmp_path: Path) -> None:
    workspace = interrupt_hook(tmp_path, wait_behind_a_faster_worker)
    workspace.write_config('launch.client_timeout = "2s"')
    workspace.launch_run("run", 0)


@pytest.mark.xfail(strict=True, reason="later input may depend on the value of the read")
def test_main_thread_reports_progress_beside_a_pool(tmp_path: Path) -> None:
    interrupt_hook(tmp_path, report_progress_beside_a_pool).launch_run("run", 0)


if __name__ == "__main__":
    app.main()
