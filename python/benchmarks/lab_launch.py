"""The lab's whole model through `launch` on one host, with default settings, timed by phase.

Each module averages 25 votes of 200 bytes, contributes to a reduction and is recorded. The script
kills a node, writes a checkpoint, and stops and resumes the launch. The update is chaotic, so one
wrong vote or result changes the export, which must equal a serial computation bit for bit.
"""

import argparse
import contextlib
import dataclasses
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import seqmail
from seqmail import Batch, Context, Run, Start

app = seqmail.App("lab-launch", seed=1)

VOTER_COUNT = 25
VOTE_LENGTH = 50
GAIN = np.float32(40)
REDUCTION_DELAY = 2
RECORDING_INTERVAL = 4
# The launch does not finish before this file exists, so every fault precedes the finish.
FINISH_FILE_NAME = "may-finish"
STOPPED_EXIT_STATUS = 75
SAMPLE_COUNT = 200


@dataclasses.dataclass
class Parameters:
    actor_count: int
    reach: int
    step_count: int


@app.actor(1, vote=seqmail.Array(np.float32, VOTE_LENGTH), placement="graph")
class Module:
    def __init__(self, key: int) -> None:
        self.value, self.step_count, self.activity = build_values(np.array(key)), 0, 0

    def handle_start(self, context: Context, start: Start) -> NDArray[np.float32]:
        self.recipients, self.final_step_count = start.recipients, start.parameters
        return self.value

    def handle_step(self, context: Context, votes: Batch) -> None:
        total = context.get_result(TOTAL_ACTIVITY)
        self.value = update_values(self.value, votes.values.mean(axis=0), total)
        self.activity = int(np.count_nonzero(self.value > 0))
        self.step_count += 1
        context.contribute(TOTAL_ACTIVITY, self.activity)
        if self.step_count < self.final_step_count:
            context.send_vote(Module, self.recipients, self.value)


TOTAL_ACTIVITY = app.add_reduction(2, Module, combine=np.add, value=seqmail.Array(np.int64, ()))
app.add_recorder("modules", Module, ["activity"], every=RECORDING_INTERVAL)


@app.on_start
def supply_input(run: Run) -> None:
    parameters = run.parse_parameters(Parameters)
    keys = np.arange(parameters.actor_count)
    edges = np.column_stack([build_voters(parameters).ravel(), keys.repeat(VOTER_COUNT)])
    run.start_reduction(TOTAL_ACTIVITY, keys, delay=REDUCTION_DELAY)
    topology = seqmail.Topology(edges)
    run.start_model(Module, topology, parameters.step_count, reductions=[TOTAL_ACTIVITY])


@app.finish_when
def is_finished(run: Run) -> bool:
    parameters = run.parse_parameters(Parameters)
    return (
        Path(FINISH_FILE_NAME).exists()
        and read_step_counts(run.client, parameters).min() == parameters.step_count
    )


def build_voters(parameters: Parameters) -> NDArray[np.int64]:
    """Returns each module's voters, ascending: random ones among the next `reach` on a ring."""
    count, stride = parameters.actor_count, parameters.reach // VOTER_COUNT
    offsets = np.random.default_rng(1).integers(1, stride, (count, VOTER_COUNT))
    return np.sort((np.arange(count)[:, None] + offsets + np.arange(VOTER_COUNT) * stride) % count)


def build_values(keys: NDArray[np.int64]) -> NDArray[np.float32]:
    integers = (keys[..., None] + 1) * np.arange(1, VOTE_LENGTH + 1) * 7919 % 65521
    return integers.astype(np.float32) / np.float32(65521)


def update_values(values: NDArray[Any], means: NDArray[Any], total: Any) -> NDArray[np.float32]:
    bias = np.float32(0 if total is None else int(total) % 1000 / 1000)
    result: NDArray[np.float32] = np.sin(means * GAIN + values + bias)
    return result


def read_step_counts(client: seqmail.Client, parameters: Parameters) -> NDArray[np.int64]:
    """Returns those of a sample, with -1 for a module that has not started."""
    keys = range(0, parameters.actor_count, max(parameters.actor_count // SAMPLE_COUNT, 1))
    return np.array([it.step_count if it else -1 for it in client.read_many(Module, keys)])


def verify_export(export_directory: Path, parameters: Parameters) -> None:
    voters, values = build_voters(parameters), build_values(np.arange(parameters.actor_count))
    totals: list[int | None] = [None] * REDUCTION_DELAY
    activities = []
    for step in range(parameters.step_count):
        blocks = np.array_split(voters, len(voters) // 1000 + 1)
        means = np.concatenate([values[block].mean(axis=1) for block in blocks])
        values = update_values(values, means, totals[step])
        activities.append(np.count_nonzero(values > 0, axis=1))
        totals.append(int(activities[-1].sum()))
    table = seqmail.read_table(export_directory / "states/Module.parquet")
    if np.stack(table.sort_values("actor_key")["value"].tolist()).tobytes() != values.tobytes():
        raise RuntimeError("the exported values differ from the serial computation")
    recording = seqmail.read_recording(export_directory / "recordings/modules.parquet")
    if not np.array_equal(recording["activity"], activities[::RECORDING_INTERVAL]):
        raise RuntimeError("the recording differs from the serial computation")


class Launch:
    """One `launch` command and a client of its cluster."""

    def __init__(self, directory: Path, parameters: Parameters, timeout: float) -> None:
        self.parameters, self.timeout = parameters, timeout
        self.run_directory, self.log_path = directory / "run", directory / "launcher.log"
        command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)

    def connect_client(self, log_text: str) -> None:
        """Connects once the launcher has printed `log_text`."""
        self.wait_until(lambda: log_text in self.log_path.read_text())
        cluster_path = self.run_directory / f"launch-{self.count_launches()}/cluster.toml"
        self.client = seqmail.Client(cluster_path, app, timeout=self.timeout)

    def count_launches(self) -> int:
        return len(list(self.run_directory.glob("launch-[0-9]")))

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + self.timeout
        while not condition():
            if self.process.poll() is not None and not condition():
                raise RuntimeError(f"the launch has ended:\n{self.log_path.read_text()}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"no progress in {self.timeout} s:\n{self.log_path.read_text()}")
            time.sleep(0.2)

    def read_step_counts(self) -> NDArray[np.int64]:
        return read_step_counts(self.client, self.parameters)

    def is_graph_placed(self) -> bool:
        with contextlib.suppress(seqmail.SeqmailError):
            self.client.read(seqmail.Address(Module, 0))
            return True
        return False

    def wait_for_step(self, step_count: int) -> None:
        step_count = min(step_count, self.parameters.step_count)
        self.wait_until(lambda: self.read_step_counts().min() >= step_count)

    def wait_for_exit(self, expected_status: int) -> None:
        self.wait_until(lambda: self.process.poll() == expected_status)

    def list_node_ids(self) -> list[int]:
        paths = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        ids = [int(word) for path in paths for word in read_process_file(path).split()]
        return [id for id in ids if "\0node\0" in read_process_file(Path(f"/proc/{id}/cmdline"))]

    def get_node_bytes(self) -> int:
        """Returns the sum of the running nodes' peak resident sizes."""
        texts = [read_process_file(Path(f"/proc/{id}/status")) for id in self.list_node_ids()]
        return sum(int(it.split("VmHWM:")[1].split()[0]) << 10 for it in texts if "VmHWM:" in it)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


def read_process_file(path: Path) -> str:
    """Returns no text if the thread or process has ended meanwhile."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return path.read_text()
    return ""


@contextlib.contextmanager
def measure_phase(name: str, launch: Launch) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    node_bytes = launch.get_node_bytes()
    memory = f", nodes' peak {node_bytes / 1e9:.1f} GB" if node_bytes else ""
    print(f"{name}: {time.monotonic() - start_time:.1f} s{memory}", flush=True)


def run_first_launch(launch: Launch, directory: Path, phase_step_count: int) -> None:
    with measure_phase("cluster", launch):
        launch.connect_client("created a cluster")
    with measure_phase("graph", launch):
        launch.wait_until(launch.is_graph_placed)
    with measure_phase("start", launch):
        launch.wait_for_step(0)
    with measure_phase("first step", launch):
        launch.wait_for_step(1)
    with measure_phase(f"next {phase_step_count} steps", launch):
        launch.wait_for_step(1 + phase_step_count)
    with measure_phase("killed node, until a new step has ended", launch):
        os.kill(launch.list_node_ids()[0], signal.SIGKILL)
        launch.wait_for_step(launch.read_step_counts().max() + 2)
    with measure_phase("until redundant", launch):
        launch.client.wait_until_redundant()
    with measure_phase(f"next {phase_step_count} steps", launch):
        launch.wait_for_step(launch.read_step_counts().min() + phase_step_count)
    with measure_phase("checkpoint beside the steps", launch):
        launch.client.write_checkpoint(directory / "checkpoints").unlink()
    with measure_phase(f"stop after step {launch.read_step_counts().min()}", launch):
        launch.client.close()
        launch.process.terminate()
        launch.wait_for_exit(STOPPED_EXIT_STATUS)


def run_second_launch(launch: Launch, directory: Path) -> None:
    with measure_phase("restore", launch):
        launch.connect_client("restored ")
    with measure_phase("until a new step has ended", launch):
        launch.wait_for_step(launch.read_step_counts().max() + 2)
    step_count = launch.parameters.step_count
    with measure_phase(f"last {step_count - launch.read_step_counts().min()} steps", launch):
        launch.wait_for_step(step_count)
    with measure_phase("finish, audit and export", launch):
        launch.client.close()
        (directory / FINISH_FILE_NAME).touch()
        launch.wait_for_exit(0)


def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    parameters = Parameters(options.actors, options.reach or options.actors, options.steps)
    lines = [f"{name} = {value}\n" for name, value in dataclasses.asdict(parameters).items()]
    (directory / "config.toml").write_text("".join(["[application]\n", *lines]))
    with contextlib.closing(Launch(directory, parameters, options.timeout)) as launch:
        run_first_launch(launch, directory, max(options.steps // 6, 1))
    with contextlib.closing(Launch(directory, parameters, options.timeout)) as launch:
        run_second_launch(launch, directory)
    verify_export(directory / "run/results/export", parameters)
    edge_count = options.actors * VOTER_COUNT
    print(f"verified {options.actors} actors, {edge_count} edges and {options.steps} steps")


if __name__ == "__main__":
    if sys.argv[1:] and not sys.argv[1].startswith("-"):
        app.main()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--actors", type=int, default=300_000)
    parser.add_argument("--reach", type=int, help="how far away a voter may be; default: any")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--timeout", type=float, default=600, help="seconds for each phase")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        if options.directory:
            options.directory.mkdir()
        run_benchmark(options, Path(options.directory or temporary_directory).resolve())
