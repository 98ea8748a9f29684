"""Times one save and one load of states of several shapes, beside `pickle.dumps` of the same."""

import dataclasses
import pickle
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import seqmail
from seqmail.testing import StateRecorder

app = seqmail.App("save-state")
random = np.random.default_rng(0)


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.step_count = 0
        self.neighbors = np.arange(25)
        self.hypotheses = random.random(25)
        self.memory: Any = None

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: None) -> None:
        self.step_count += 1
        self.hypotheses = self.hypotheses + 1


@dataclasses.dataclass
class Graph:
    name: str
    positions: Any
    features: dict[str, Any]


def build_module(hypothesis_count: int, memory: Any) -> Module:
    module = Module(0)
    module.hypotheses, module.memory = random.random(hypothesis_count), memory
    return module


def build_graphs(count: int) -> list[Graph]:
    """Each has 3 arrays and 9 KB."""
    features = [{"color": random.random((80, 3)), "pose": random.random((80, 9))}] * count
    return [
        Graph(f"object {index}", random.random((80, 3)), pickle.loads(pickle.dumps(item)))
        for index, item in enumerate(features)
    ]


def measure_microseconds(function: Callable[[], object], prepare: Callable[[], object]) -> float:
    """Returns the median."""
    durations: list[float] = []
    deadline = time.monotonic() + 0.3
    while len(durations) < 5 or time.monotonic() < deadline:
        prepare()
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return float(np.median(durations)) * 1e6


def print_row(name: str, module: Module) -> None:
    recorder = StateRecorder(app, module)
    recorder.save()

    def change_state() -> None:
        recorder.actor.handle(*[None] * 3)  # type: ignore[arg-type]

    save_time = measure_microseconds(recorder.save, change_state)
    pickle_time = measure_microseconds(lambda: pickle.dumps(module, 5), change_state)
    change_state()
    print(
        f"| {name} | {len(pickle.dumps(module, 5)):,} | {recorder.save():,} | {save_time:,.1f} "
        f"| {pickle_time:,.1f} | {measure_microseconds(recorder.reload, change_state):,.0f} |"
    )


if __name__ == "__main__":
    print("| State | Pickled bytes | Recorded bytes | Save, us | pickle.dumps, us | Load, us |")
    print_row("2 small arrays", build_module(25, None))
    print_row("300 arrays in 100 objects", build_module(14_000, build_graphs(100)))
    print_row("3,000 arrays in 1,000 objects", build_module(140_000, build_graphs(1000)))
    print_row("One array of 64 MB", build_module(25, random.random(8_000_000)))
    print_row("A list of 100,000 floats", build_module(25, random.random(100_000).tolist()))
