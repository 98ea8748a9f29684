"""The `check-reloads` subcommand."""

import dataclasses
import io
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from sklearn.tree import DecisionTreeRegressor

from seqmail._differences import find_difference

MODEL = """
import dataclasses, functools, os, random, sys
import numpy as np
import seqmail
from seqmail.testing import LocalCluster

app = seqmail.App("checked")

@dataclasses.dataclass(eq=False)
class Hypothesis:
    score: int

@app.actor(1, vote=seqmail.Array(np.float64, 2))
class Cell:
    def __init__(self, key):
        self.total, self.weights = 0, np.zeros(3)
        self.hypotheses = [Hypothesis(score) for score in range(200)]
        {initialization}

    @functools.cache
    def get_baseline(self):
        return self.total

    def handle(self, context, sender, message):
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context, timer):
        context.set_voters({{Cell: iter([1 - context.key])}})
        context.send_vote(Cell, [1 - context.key], [timer.id, 1])

    def handle_step(self, context, votes):
        self.total += 1
        votes.values[:] += context.random.random() + random.random() + np.random.rand()
        self.weights[:2] += votes.values[0]
        {statement}
        if self.total < 6:
            context.send_vote(Cell, (key for key in [1 - context.key]), self.weights[:2])

TOTAL = app.add_reduction(2, Cell, combine=lambda left, right: left + right)

@app.on_start
def supply_input(run):
    for key in range(2):
        run.send(seqmail.Address(Cell, key), None)

@app.finish_when
def is_finished(run):
    return all(cell and cell.total == 6 for cell in run.client.read_many(Cell, range(2)))

if __name__ == "__main__":
    if sys.argv[1] == "test":
        with LocalCluster(app, 2) as cluster:
            run = seqmail.Run(cluster.cluster_file, app, ".")
            supply_input(run)
            cluster.wait_until(lambda: is_finished(run))
    else:
        app.main()
"""


def check_model(
    directory: Path, *arguments: str, initialization: str = "", statement: str = ""
) -> tuple[int, str]:
    text = MODEL.format(initialization=initialization, statement=statement)
    (directory / "model.py").write_text(text)
    command = [sys.executable, "model.py", "check-reloads", "--timeout", "600", *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout + result.stderr


@pytest.mark.parametrize("arguments", [[], ["--", sys.executable, "model.py", "test"]])
def test_model_that_survives_reloads_passes(tmp_path: Path, arguments: list[str]) -> None:
    # A load changes how a tree is encoded, and not how it behaves.
    objects = "self.tree = scipy.spatial.KDTree(np.eye(20))"
    initialization = f"import scipy.spatial; {objects}"
    statement = "self.total == 6 and context.set_voters({}, reductions=[TOTAL])"
    status, output = check_model(
        tmp_path, *arguments, initialization=initialization, statement=statement
    )
    assert status == 0, output
    assert "Compared 16 handler calls of 2 actors" in output


@pytest.mark.parametrize(
    ("initialization", "statement", "expected"),
    [
        (
            "",
            "self.baseline = self.get_baseline()",
            "step 1: self.baseline is 1 without a reload, and 2 with",
        ),
        (
            "",
            "context.emit('out', [item.score for item in set(self.hypotheses)])",
            "step 0: context.emit (call 1)",
        ),
        (
            "sys.setrecursionlimit(20_000)",
            "self.weights[2] = 1 + (sys.getrecursionlimit() >= 20_000)",
            "step 0: self.weights[2] is 2.0 without a reload, and 1.0 with",
        ),
    ],
    ids=["stale cache", "set order", "library setting"],
)
def test_first_difference_is_shown(
    tmp_path: Path, initialization: str, statement: str, expected: str
) -> None:
    status, output = check_model(tmp_path, initialization=initialization, statement=statement)
    assert status == 1
    assert f"Cell/0 in handle_step at {expected}" in output


@dataclasses.dataclass(eq=False)
class Agent:
    index: int


@pytest.mark.parametrize(
    "create",
    [
        lambda value: set(np.array([value, 7])),
        lambda value: frozenset(map(Agent, [value, *range(7, 20)])),
        lambda value: DecisionTreeRegressor(random_state=0).fit([[0], [1]], [value, 7]),
        lambda value: pd.DataFrame({"score": [value, 7]}, index=[0, 0]),
        lambda value: io.BytesIO(bytes([value])),
    ],
    ids=["NumPy integers", "address hashes", "tree", "repeated index", "stream"],
)
def test_values_are_compared_by_their_content(create: Any) -> None:
    assert find_difference("value", create(1), create(1)) is None
    assert find_difference("value", create(1), create(2))


def test_run_without_handler_calls_does_not_pass(tmp_path: Path) -> None:
    status, output = check_model(tmp_path, "--", sys.executable, "-c", "pass")
    assert (status, "no handler was called" in output) == (1, True)


STACKED_MODEL = """
import numpy as np
import seqmail

app, RATES = seqmail.App("stacked"), {{}}
seqmail.declare_cache("RATES")

def add(value, change):
    value += change

@app.actor(1, vote=seqmail.Array(np.float64, ()), stacked=["value", "total", "step_count"])
class Cell:
    def __init__(self, key):
        self.value, self.step_count = float(key), 0
        self.total = seqmail.EventSourced(np.zeros(2), add)

    def handle_start(self, context, start):
        return 1.0

    @staticmethod
    def handle_steps(context, state, votes):
        state.value += votes.values.sum(axis=1) * votes.counts + context[0].random.random()
        state.total.apply(state.value[:, None] * {rate})
        state.step_count += 1
        context[0].emit("out", context[0].key)
        if context.step < 3:
            context.send_vote(Cell, (iter([key]) for key in context.keys), state.value)

app.on_start(lambda run: run.start_model(Cell, [(0, 0), (1, 1)]))
app.finish_when(
    lambda run: all(it and it.step_count == 4 for it in run.client.read_many(Cell, [0, 1]))
)
app.main()
"""


@pytest.mark.parametrize(
    ("rate", "expected"),
    [
        ("2", "Compared 10 handler calls of 2 actors with and without a reload.\nNo call differs"),
        ("RATES.setdefault(0, context.step)", "in handle_steps at step 1: self.total"),
    ],
)
def test_stacked_steps_are_compared(tmp_path: Path, rate: str, expected: str) -> None:
    (tmp_path / "model.py").write_text(STACKED_MODEL.format(rate=rate))
    command = [sys.executable, "model.py", "check-reloads", "--timeout", "600"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert expected in result.stdout, result.stdout + result.stderr
    assert result.returncode == (rate != "2")


def test_stacked_rows_are_checked(tmp_path: Path) -> None:
    model = STACKED_MODEL.format(rate="state.value.mean()")
    model = model.replace("[(0, 0), (1, 1)]", "[(key, key) for key in range(600)]")
    model = model.replace("read_many(Cell, [0, 1])", "read_many(Cell, range(600))")
    (tmp_path / "model.py").write_text(model.replace(" + context[0].random.random()", ""))
    command = [sys.executable, "model.py", "check-reloads", "--timeout", "600"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "depends on the other actors" in result.stderr, result.stdout + result.stderr
    assert result.returncode == 1
