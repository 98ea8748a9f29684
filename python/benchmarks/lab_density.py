"""Python step actors at the lab's density, one core to a node, verified through a crash.

Each actor averages 25 votes of 200 bytes with NumPy, ten times a second. The update is chaotic, so
one wrong vote changes the final values, which must equal a serial computation bit for bit.
"""

import argparse
import os
import sys
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

import seqmail
from seqmail import Address, Batch, Context, Timer
from seqmail.testing import LocalCluster

app = seqmail.App("lab-density")

NEIGHBOR_COUNT = 25
VOTE_LENGTH = 50
PERIOD_SECONDS = 0.1
MODULES_PER_CLOCK = 250
GAIN = np.float32(40)


@app.actor(1, vote=seqmail.Array(np.float32, VOTE_LENGTH), voter_groups=[1, 2], placement="graph")
class Module:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.value, self.voters, self.recipients = message
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.set_voters({Module: self.voters, Clock: [context.key // MODULES_PER_CLOCK]})
        context.send_vote(Module, self.recipients, self.value)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.value = np.sin(votes.values.mean(axis=0) * GAIN + self.value)
        self.step_count += 1
        context.send_vote(Module, self.recipients, self.value)


@app.actor(2)
class Clock:
    """Paces its modules: each step needs one empty vote from it."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        self.modules, start_time, self.remaining_count = message
        context.set_timer_at(0, start_time, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send_empty_vote(Module, self.modules)
        self.remaining_count -= 1
        if self.remaining_count:
            context.set_timer_at(0, timer.due + PERIOD_SECONDS, paced=True)


def run_benchmark(options: argparse.Namespace) -> None:
    count, random = options.nodes * options.actors_per_node, np.random.default_rng(options.seed)
    voters = build_voters(count, options.reach, random)
    values = random.standard_normal((count, VOTE_LENGTH), np.float32)
    step_count = round((WARM_UP_SECONDS + 3 * options.seconds + 1) / PERIOD_SECONDS)
    with LocalCluster(app, options.nodes, command=[sys.executable, __file__]) as cluster:
        client = cluster.connect()
        start_time = start_modules(client, voters, values, step_count)
        time.sleep(max(start_time + WARM_UP_SECONDS - time.time(), 0))
        results = [measure_phase("steady", client, count, start_time, options.seconds)]
        cluster.kill(cluster.find_machine(Address(Module, 0)))
        for name in ("crash", "survivors"):
            results.append(measure_phase(name, client, count, start_time, options.seconds))

        def read_finished_modules() -> list[Any] | None:
            modules: list[Any] = client.read_many(Module, range(count))
            return modules if all(module.step_count == step_count for module in modules) else None

        modules = cluster.wait_until(read_finished_modules)
        client.audit()
    for _ in range(step_count):
        values = np.sin(values[voters].mean(axis=1) * GAIN + values)
    if np.stack([module.value for module in modules]).tobytes() != values.tobytes():
        sys.exit("error: the final values differ from the serial computation")
    print(f"verified {count} actors, {step_count} steps, {count * step_count * 25} votes")
    print(*results, sep="\n")


WARM_UP_SECONDS = 3


def build_voters(count: int, reach: int, random: np.random.Generator) -> NDArray[np.int64]:
    """Returns each module's voters, ascending: random ones among the next `reach` on a ring."""
    distances = [random.choice(reach, NEIGHBOR_COUNT, replace=False) + 1 for _ in range(count)]
    return np.sort((np.arange(count)[:, None] + distances) % count)


def start_modules(
    client: seqmail.Client, voters: NDArray[np.int64], values: NDArray[Any], step_count: int
) -> float:
    """Returns the time of the first step."""
    keys = np.arange(len(voters))
    topology = seqmail.Topology(np.column_stack([voters.ravel(), keys.repeat(NEIGHBOR_COUNT)]))
    client.place_graph(Module, topology)
    messages = ((values[key], voters[key], topology.get_out_neighbors(key)) for key in keys)
    sends = [client.start_send(Address(Module, key), item) for key, item in enumerate(messages)]
    for send in sends:
        send.wait()
    start_time = time.time() + 1
    for key, first_key in enumerate(keys[::MODULES_PER_CLOCK]):
        modules = keys[first_key : first_key + MODULES_PER_CLOCK]
        client.send(Address(Clock, key), (modules, start_time, step_count))
    return start_time


def measure_phase(
    name: str, client: seqmail.Client, count: int, start_time: float, seconds: float
) -> str:
    def take_sample() -> tuple[float, float, dict[str, float]]:
        cpu_seconds = {
            report["address"]: usage["cpu_time"]["secs"] + usage["cpu_time"]["nanos"] / 1e9
            for report in client.get_node_reports()
            if (usage := report["usage"])
        }
        return time.time(), read_step_counts().mean(), cpu_seconds

    def read_step_counts() -> NDArray[np.int64]:
        modules: list[Any] = client.read_many(Module, range(0, count, 97))
        return np.array([module.step_count for module in modules])

    first_time, first_step, first_cpu = take_sample()
    max_lag = 0.0
    while time.time() < first_time + seconds:
        time.sleep(0.23)
        # A module that has completed n steps is waiting for the tick with index n.
        due_time = start_time + read_step_counts().min() * PERIOD_SECONDS
        max_lag = max(max_lag, time.time() - due_time)
    last_time, last_step, last_cpu = take_sample()
    elapsed, steps = last_time - first_time, last_step - first_step
    cores = [(last_cpu[address] - first_cpu[address]) / elapsed for address in last_cpu]
    return (
        f"{name}: {steps / elapsed:.2f} Hz, max lag {max_lag * 1e3:.0f} ms, "
        f"cores per node {np.mean(cores):.2f} mean and {max(cores):.2f} max, "
        f"{sum(cores) * elapsed / (steps * count) * 1e6:.1f} us per step"
    )


def run_pinned_node() -> None:
    cores = sorted(os.sched_getaffinity(0))
    machine = int(sys.argv[sys.argv.index("--machine") + 1].removeprefix("machine-"))
    # Adjacent numbers are often two threads of one core.
    os.sched_setaffinity(0, [cores[-1 - machine * 2 % len(cores)]])
    app.main()


if __name__ == "__main__":
    if sys.argv[1:2] == ["node"]:
        run_pinned_node()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--actors-per-node", type=int, default=1500)
    parser.add_argument("--reach", type=int, default=1500, help="how far away a voter may be")
    parser.add_argument("--seconds", type=float, default=10, help="the length of each phase")
    parser.add_argument("--seed", type=int, default=1)
    run_benchmark(parser.parse_args())
