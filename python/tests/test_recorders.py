"""Recorders: their rows through failures and forks, their files and their plots."""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import types
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import seqmail
import started_application
from process_support import list_children, wait_until
from seqmail import Batch, Context, StackContext, StackedVotes, Start
from seqmail.testing import Simulation

LOOPS = [(key, key) for key in range(3)]


def record_values(compute_value: Any, step_count: int = 2) -> seqmail.Recording:
    """Records `compute_value(step, key)` for three actors."""
    app = seqmail.App("values")

    @app.actor(1)
    class Cell:
        def __init__(self, key: int) -> None:
            self.key, self.last_step = key, -1

        @property
        def layer(self) -> Any:
            return types.SimpleNamespace(value=compute_value(self.last_step, self.key))

        def handle_start(self, context: Context, start: Start) -> int:
            return 0

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.last_step = context.step
            context.send_vote(Cell, [self.key], 0)

    app.add_recorder("values", Cell, ["layer.value"])
    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        simulation.run_to_step(step_count)
        return simulation.read_recording("values")


def read_curve(run_directory: Path) -> list[Any]:
    path = run_directory / "launch-1/plots.json"
    curves = json.loads(path.read_text())["curves"] if path.exists() else []
    return next((curve["points"] for curve in curves if curve["attribute"] == "loss"), [])


def test_rows_are_exact_through_kills_and_in_a_fork(tmp_path: Path) -> None:
    with Simulation(started_application.app, {"step_count": 400}) as simulation:
        simulation.finish()
        expected = {name: simulation.read_recording(name) for name in ("loss", "values")}
    assert expected["loss"]["loss"].shape == (400, 12)
    values = expected["values"]
    assert (values.keys.tolist(), values.steps.tolist()) == ([1, 7], list(range(0, 400, 4)))
    assert (values.steps + 1 == values["step_count"].T).all()
    assert (values["value"].shape, values["value"].dtype) == ((100, 2, 4), np.dtype(np.float32))

    # Most rows then leave the cluster for files.
    settings = ["limits.client_backlog_bytes=64KiB", "step_count=400", "step_rate=100"]
    command = [sys.executable, started_application.__file__, "launch"]
    command += [f"--set={setting}" for setting in settings]
    arguments = ["--run-dir=base", "--snapshot-every=150"]
    with subprocess.Popen([*command, *arguments], cwd=tmp_path) as launcher:
        try:
            for step, role in (40, "node"), (100, "drive"):
                wait_until(lambda: len(read_curve(tmp_path / "base")) > step)  # noqa: B023
                for process_id in list_children(launcher, role)[:1]:
                    os.kill(process_id, signal.SIGKILL)
            assert launcher.wait(120) == 0
        finally:
            launcher.kill()
    arguments = ["--run-dir=fork", "--from=base", "--from-step=300"]
    subprocess.run([*command, *arguments], cwd=tmp_path, check=True, timeout=120)
    losses = expected["loss"]["loss"]
    for directory in tmp_path / "base", tmp_path / "fork":
        for name, recording in expected.items():
            path = directory / f"results/export/recordings/{name}.parquet"
            assert len(pd.read_parquet(path)) == len(recording.steps) * len(recording.keys)
            np.testing.assert_equal(vars(seqmail.read_recording(path)), vars(recording))
        steps, points = zip(*read_curve(directory), strict=True)
        assert steps == tuple(range(400))
        statistics = np.stack([losses.mean(axis=1), losses.min(axis=1), losses.max(axis=1)], axis=1)
        np.testing.assert_allclose(points, statistics, rtol=1e-12)
    part = seqmail.read_recording(path, steps=range(8, 30, 8))
    assert part.steps.tolist() == [8, 16, 24]
    np.testing.assert_equal(part["value"], values["value"][2:7:2])


def test_dashboard_shows_only_the_new_run_in_a_reused_directory(tmp_path: Path) -> None:
    command = [sys.executable, started_application.__file__]

    def read_page() -> Any:
        with contextlib.suppress(urllib.error.HTTPError), urllib.request.urlopen(url) as response:
            return json.load(response)
        return {"totals": None, "recorded_runs": []}

    def count_steps() -> int:
        return int((read_page()["totals"] or {}).get("step_count", 0))

    def launch_run(stack: contextlib.ExitStack, step_rate: float) -> None:
        options = ["--run-dir=run", "--set=step_count=100000", f"--set=step_rate={step_rate}"]
        launcher = subprocess.Popen([*command, "launch", *options], cwd=tmp_path)
        stack.enter_context(launcher)
        stack.callback(launcher.terminate)
        wait_until((tmp_path / "run/cluster.toml").exists)

    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as first_stack:
            launch_run(first_stack, 1000)
            options = ["dashboard", "--cluster=run/cluster.toml", "--listen=127.0.0.1:0"]
            dashboard = subprocess.Popen([*command, *options], cwd=tmp_path, stdout=subprocess.PIPE)
            stack.enter_context(dashboard)
            stack.callback(dashboard.kill)
            assert dashboard.stdout is not None
            url = dashboard.stdout.readline().decode().split()[1] + "data"
            wait_until(lambda: count_steps() > 1000)
        shutil.rmtree(tmp_path / "run")
        launch_run(stack, 0.1)
        wait_until(lambda: 0 < count_steps() < 1000)


@pytest.mark.parametrize(
    "dtype", ["?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8", ">i4", "f2"]
)
def test_arrays_and_scalars_keep_their_values(dtype: str) -> None:
    # Negative integers become the largest unsigned ones.
    table = (np.arange(36).reshape(2, 3, 2, 3) - 9).astype(dtype)
    expected_dtype = {">i4": "i4", "f2": "f4"}.get(dtype, dtype)
    arrays = record_values(lambda step, key: table[step, key].T)["layer.value"]
    np.testing.assert_array_equal(arrays, table.swapaxes(2, 3).astype(expected_dtype), strict=True)
    scalars = record_values(lambda step, key: table[step, key, 0, 0])["layer.value"]
    np.testing.assert_array_equal(scalars, table[..., 0, 0].astype(expected_dtype), strict=True)


def test_missing_mixed_and_ragged_values_load() -> None:
    mixed = record_values(lambda step, key: [None, 2, 0.5][(step + key) % 3])["layer.value"]
    assert mixed.tolist() == [[None, 2.0, 0.5], [2.0, 0.5, None]]
    vectors = record_values(lambda step, key: [key, 2**60] if step else None)["layer.value"]
    assert vectors.tolist() == [[[None, None]] * 3, [[key, 2**60] for key in range(3)]]
    ragged = record_values(lambda step, key: np.ones((key, 2)) if step else None)["layer.value"]
    assert ragged[0].tolist() == [None] * 3
    assert [cell.shape for cell in ragged[1]] == [(0, 2), (1, 2), (2, 2)]
    assert record_values(lambda step, key: np.empty(0))["layer.value"].shape == (2, 3, 0)
    assert record_values(lambda step, key: 1, step_count=0).steps.shape == (0,)


LARGE = 2**63 - 1025


@pytest.mark.parametrize(
    ("first", "later", "dtype"),
    [
        (LARGE, 2**63 + 1, "u8"),
        (0, np.uint64(2**64 - 1), "u8"),
        (-1, np.uint64(LARGE), "i8"),
        (0.0, LARGE, "i8"),
        (True, 1, "i8"),
        (0, np.float32(0.1), "f4"),
        (0.1, np.float32(0.1), "f8"),
        (2**24 + 1, np.float32(0.5), "f8"),
        (-1, np.uint8(200), "i8"),
        (float("nan"), LARGE, "O"),
        (1e300, 2**53 + 1, "O"),
        (-1, 2**63 + 1, "O"),
        ([], np.array([LARGE]), "i8"),
        ([], np.array([True]), "?"),
        (0, np.array([True]), "?"),
        ([0, 0], np.array([0.1, 2], "f4"), "f4"),
        ([0, 1], [1, 2**63 + 1], "u8"),
        ([0.0, LARGE], [np.uint64(LARGE), -1], "i8"),
        ([0.5, 2**60], [float("inf"), float("nan")], "f8"),
        ([0.5, 1.0], [LARGE, 1], "O"),
    ],
)
def test_column_holds_values_of_several_types_exactly(first: Any, later: Any, dtype: str) -> None:
    column = record_values(lambda step, key: later if step else first)["layer.value"]
    for cell, value in zip(column[:, 0], [first, later], strict=True):
        assert getattr(cell, "dtype", column.dtype) == dtype
        actual, expected = (np.array(it, object).ravel().tolist() for it in (cell, value))
        for number, original in zip(actual, expected, strict=True):
            number, original = (
                getattr(it, "item", lambda it=it: it)() for it in (number, original)
            )
            assert number == original or (math.isnan(number) and math.isnan(original))


@pytest.mark.parametrize(
    "value",
    [
        "text",
        1j,
        2**70,
        np.ma.masked_equal([1, 2], 1),
        [-1, 2**63 + 1],
        [0.5, LARGE],
        pd.DataFrame({"id": [LARGE], "weight": [0.5]}),
        pd.Series([LARGE, None], dtype="Int64"),
    ],
)
def test_other_values_fail_the_step(value: Any) -> None:
    with pytest.raises((TypeError, ValueError), match=r"recorded attribute layer\.value"):
        record_values(lambda step, key: value)


@pytest.mark.parametrize(
    "draw",
    [lambda: np.random.random(), lambda: np.random.default_rng().random()],
)
def test_property_that_would_vary_between_runs_fails_the_step(draw: Any) -> None:
    with pytest.raises(RuntimeError, match="recorded property has drawn"):
        record_values(lambda step, key: draw())


def add_number(value: Any, numbers: Any) -> None:
    value += numbers[..., None]


def test_stacked_and_event_sourced_attributes_are_recorded() -> None:
    app = seqmail.App("stacks")

    @app.actor(1, vote=seqmail.Array(np.float64, ()), stacked=["total", "weights", "recipients"])
    class Cell:
        def __init__(self, key: int) -> None:
            self.total, self.weights = 0.0, seqmail.EventSourced(np.zeros(2), add_number)

        def handle_start(self, context: Context, start: Start) -> float:
            self.recipients = start.recipients
            return context.key

        @staticmethod
        def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
            state.total += votes.values[:, 0]
            state.weights.apply(votes.values[:, 0])
            context.send_vote(Cell, state.recipients, votes.values[:, 0])

    app.add_recorder("all", Cell, ["total", "weights"], every=2)
    with Simulation(app) as simulation:
        simulation.start_model(Cell, [(key, key) for key in range(100)])
        simulation.run_to_step(9)
        recording = simulation.read_recording("all")
    expected = np.outer([1, 3, 5, 7, 9], np.arange(100))
    np.testing.assert_equal(recording["total"], expected)
    np.testing.assert_equal(recording["weights"], np.stack([expected] * 2, axis=2))


def test_changes_by_a_recorded_property_of_a_stacked_actor_are_saved() -> None:
    app = seqmail.App("stacked-property")

    @app.actor(1, vote=seqmail.Array(np.float64, ()), stacked=["total"])
    class Cell:
        def __init__(self, key: int) -> None:
            self.total, self.row_count = np.zeros(()), 0

        def handle_start(self, context: Context, start: Start) -> float:
            return 0

        @property
        def interval_total(self) -> float:
            total, self.total = float(self.total), np.zeros(())
            self.row_count += 1
            return total

        @staticmethod
        def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
            state.total += 1
            context.send_vote(Cell, context.keys[:, None], state.total)

    app.add_recorder("all", Cell, ["interval_total"], every=3)
    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        simulation.run_to_step(11)
        assert simulation.read_recording("all")["interval_total"][:, 0].tolist() == [1, 3, 3, 3]
        cell = simulation.read(seqmail.Address(Cell, 0))
        assert (cell.total, cell.row_count) == (1, 4)


def test_invalid_recorders_are_refused() -> None:
    app = seqmail.App("invalid")

    @app.actor(1)
    class Cell:
        def __init__(self, key: int) -> None:
            pass

        def handle_start(self, context: Context, start: Start) -> int:
            return 0

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.loss = 1

    cases: list[tuple[dict[str, Any], str]] = [
        ({"name": "../a"}, "ASCII letters"),
        ({"attributes": "loss"}, "list of attribute names"),
        ({"attributes": ["a b"]}, "list of attribute names"),
        ({"every": 0}, "every must be"),
        ({"keys": []}, "keys are empty"),
        ({"actor_class": int}, "not a step actor class"),
    ]
    for options, message in cases:
        with pytest.raises((TypeError, ValueError), match=message):
            app.add_recorder(**{"name": "a", "actor_class": Cell, "attributes": ["b"], **options})
    app.add_recorder("typo", Cell, ["los"])
    with Simulation(app) as simulation:
        simulation.start_model(Cell, LOOPS)
        with pytest.raises(AttributeError, match="los") as error:
            simulation.run_to_step(1)
    assert "failed in recording its attributes at step 0" in error.value.__notes__[0]
