"""Seeded step models, launched on real processes and compared with a serial reference.

A model mixes inferred, declared and explicit leads, layers, rewiring, joiners, pruned actors, a
sensor, a closed loop, a reduction, a long turn, tiny limits and killed nodes.
`STEP_MODEL_SEEDS=100..300` selects other seeds.
"""

import contextlib
import dataclasses
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

STEP_COUNT, SENSOR_KEY, ENVIRONMENT_KEY = 60, 100, 101
ACTIVE, IGNORED, ABSENT = range(3)
TINY_LIMITS = "limits.actor_backlog_bytes = 2048\nlimits.shard_inbox_bytes = 8192\n"


@dataclasses.dataclass(frozen=True)
class CellPlan:
    first_step: int
    end_step: int
    # For each class of recipient, how the cell numbers its votes, and its lead.
    leads: tuple[tuple[str, int], ...]
    voters: tuple[int, ...]
    is_created_late: bool


class Model:
    """Cell `key` has class `key % 2`. Cells 0 and 1 run every step."""

    def __init__(self, seed: int) -> None:
        rng = random.Random(seed)
        self.seed, cell_count = seed, rng.randint(3, 8)
        self.cells = [self.draw_cell(rng, key, cell_count) for key in range(cell_count)]
        self.rewiring_period = rng.choice([1, 7, 1000])
        self.has_sensor, self.has_environment = rng.random() < 0.6, rng.random() < 0.4
        self.reduction_delay = rng.choice([None, 1, 6])
        self.padding = bytes(rng.choice([0, 300, 20_000]))
        self.long_turn = (rng.randrange(2 * cell_count), rng.randrange(STEP_COUNT))
        self.has_tiny_limits, self.kill_count = rng.random() < 0.5, rng.randint(0, 2)

    @staticmethod
    def draw_cell(rng: random.Random, key: int, cell_count: int) -> CellPlan:
        first_step = rng.randint(1, 15) if key > 1 and rng.random() < 0.3 else 0
        end_step = rng.randint(20, 40) if key > 1 and rng.random() < 0.3 else STEP_COUNT
        leads = [
            (numbering, min(rng.choice([1, 1, 2, 3, 30]), end_step - first_step))
            for numbering in rng.choices(["inferred", "declared", "explicit", "mixed"], k=2)
        ]
        if key % 2 == 0 and rng.random() < 0.4:
            leads[1] = (rng.choice(["inferred", "explicit"]), 0)
        voters = tuple(other for other in range(cell_count) if other == key or rng.random() < 0.5)
        is_created_late = first_step > 0 and rng.random() < 0.5
        return CellPlan(first_step, end_step, tuple(leads), voters, is_created_late)

    def get_edge_state(self, voter: int, recipient: int, step: int) -> int:
        source, target = self.cells[voter], self.cells[recipient]
        lead = source.leads[recipient % 2][1]
        if voter not in target.voters or not source.first_step <= step < source.end_step + lead:
            return ABSENT
        if voter == recipient:
            return ACTIVE if step < STEP_COUNT or self.has_sensor else ABSENT
        # All votes before the first step have the same recipients.
        if step < source.first_step + lead:
            if target.is_created_late and source.first_step < target.first_step:
                return ABSENT
            return hash((self.seed, voter, recipient, step // self.rewiring_period)) // 8 % 2
        if target.is_created_late and step < target.first_step:
            return ABSENT
        return hash((self.seed, voter, recipient, step // self.rewiring_period)) % 3

    def list_voters(self, key: int, step: int) -> list[int]:
        """In the order of a step's votes."""
        cells = [
            voter
            for voter in self.cells[key].voters
            if voter == key or self.get_edge_state(voter, key, step) == ACTIVE
        ]
        has_environment = self.has_environment and key == 0 and step > 0
        relays = [SENSOR_KEY] * self.has_sensor + [ENVIRONMENT_KEY] * has_environment
        return sorted(cells, key=lambda voter: voter % 2) + relays

    def list_contributors(self) -> list[int]:
        steps = {key: cell.end_step - cell.first_step for key, cell in enumerate(self.cells)}
        keys = [key for key, count in steps.items() if key % 2 == 0 and count == STEP_COUNT]
        return keys if self.reduction_delay else []

    def list_result_recipients(self) -> list[int]:
        keys = [key for key, cell in enumerate(self.cells) if key % 2 and not cell.is_created_late]
        return keys if self.reduction_delay else []

    def compute_reference(self) -> dict[int, int]:
        """Returns each cell's final value."""
        values: dict[tuple[int, int], int] = {}

        def get_vote(voter: int, key: int, step: int) -> int:
            if voter >= SENSOR_KEY:
                return step if voter == SENSOR_KEY else values[0, step - 1]
            source_step = step - self.cells[voter].leads[key % 2][1]
            return (
                values[voter, source_step] if source_step >= self.cells[voter].first_step else voter
            )

        for step in range(STEP_COUNT):
            for key, cell in sorted(enumerate(self.cells), key=lambda item: item[0] % 2):
                if cell.first_step <= step < cell.end_step:
                    votes = [get_vote(voter, key, step) for voter in self.list_voters(key, step)]
                    if key in self.list_result_recipients():
                        source_step = step - (self.reduction_delay or 0)
                        pairs = [(other, source_step) for other in self.list_contributors()]
                        votes.append(sum(values.get(pair, 0) for pair in pairs))
                    values[key, step] = hash((values.get((key, step - 1), key), step, *votes))
        return {key: values[key, cell.end_step - 1] for key, cell in enumerate(self.cells)}


app = seqmail.App("step-models")
MODEL = Model(int(os.environ.get("STEP_MODEL_SEED", "0")))


class Cell:
    def __init__(self, key: int) -> None:
        self.value = key

    def handle(self, context: Context, sender: Address, message: None) -> None:
        if first_step := MODEL.cells[context.key].first_step:
            context.skip_to_step(first_step)
        context.set_step_rate(30)
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        plan = MODEL.cells[context.key]
        self.set_voters(context, plan.first_step)
        for class_index, (numbering, lead) in enumerate(plan.leads):
            if numbering == "declared":
                context.set_vote_delay(CLASSES[class_index], lead)
            for offset in range(1 if numbering == "declared" else lead):
                is_explicit = numbering in ["explicit", "mixed"]
                self.send_vote(context, class_index, plan.first_step + offset, is_explicit)

    def handle_step(self, context: Context, votes: Batch) -> None:
        key, step, plan = context.key, context.step, MODEL.cells[context.key]
        assert step is not None
        values = [value for value, _ in votes.values]
        if key in MODEL.list_result_recipients():
            values.append(context.get_result(TOTAL) or 0)
        self.value = hash((self.value, step, *values))
        if (key, step) == MODEL.long_turn:
            time.sleep(3)
        if key in MODEL.list_contributors():
            context.contribute(TOTAL, self.value)
        if step + 1 == plan.end_step < STEP_COUNT:
            context.set_voters({})
        else:
            self.set_voters(context, step + 1)
        for class_index, (numbering, lead) in enumerate(plan.leads):
            self.send_vote(context, class_index, step + lead, numbering == "explicit")
        if key == 0:
            context.send(Address(Relay, ENVIRONMENT_KEY), (step + 1, self.value))
        elif key == 1 and MODEL.has_environment:
            context.send(Address(Relay, SENSOR_KEY), None)

    def set_voters(self, context: Context, step: int) -> None:
        voters: dict[type, Any] = {}
        for key in MODEL.list_voters(context.key, step):
            voters.setdefault(Relay if key >= SENSOR_KEY else CLASSES[key % 2], []).append(key)
        is_recipient = context.key in MODEL.list_result_recipients()
        context.set_voters(voters, reductions=[TOTAL] * is_recipient)

    def send_vote(self, context: Context, class_index: int, step: int, is_explicit: bool) -> None:
        candidates = range(class_index, len(MODEL.cells), 2)
        keys = [key for key in candidates if MODEL.get_edge_state(context.key, key, step) != ABSENT]
        vote = (self.value, MODEL.padding)
        context.send_vote(CLASSES[class_index], keys, vote, step=step if is_explicit else None)


@app.actor(1, voter_groups=[1, 2, 3])
class EvenCell(Cell):
    pass


@app.actor(2, voter_groups=[1, 2, 3])
class OddCell(Cell):
    pass


@app.actor(3)
class Relay:
    """The sensor, which also gets empty commands, or the environment, which also creates cells."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: tuple[int, int] | None) -> None:
        if message is None:
            return
        step, vote = message[0], (message[1], MODEL.padding)
        for key, plan in enumerate(MODEL.cells):
            if context.key == SENSOR_KEY:
                if step >= plan.first_step:
                    context.send_vote(CLASSES[key % 2], [key], vote, step=step)
            elif key == 0 and MODEL.has_environment:
                context.send_vote(EvenCell, [0], vote, step=step)
            elif plan.is_created_late and step == 1:
                context.send(Address(Creator, 0), key)


@app.actor(4)
class Creator:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, key: int) -> None:
        context.send(Address(CLASSES[key % 2], key), None)


CLASSES = (EvenCell, OddCell)
TOTAL = app.add_reduction(5, EvenCell, OddCell, combine=int.__add__)


@app.on_start
def supply_input(run: Run) -> None:
    keys = [key for key, plan in enumerate(MODEL.cells) if not plan.is_created_late]
    addresses = [Address(CLASSES[key % 2], key) for key in keys]
    for address in addresses:
        run.send(address, None)
    if MODEL.reduction_delay:
        run.wait_until(lambda: all(map(run.client.read, addresses)))
        members = MODEL.list_contributors(), MODEL.list_result_recipients()
        run.start_reduction(TOTAL, *members, delay=MODEL.reduction_delay)
    for step in range(STEP_COUNT * MODEL.has_sensor):
        run.send(Address(Relay, SENSOR_KEY), (step, step))


@app.finish_when
def is_finished(run: Run) -> bool:
    if MODEL.has_sensor:
        return True
    return all(
        getattr(run.client.read(Address(CLASSES[key % 2], key)), "value", None) == value
        for key, value in MODEL.compute_reference().items()
    )


def kill_node(launcher_pid: int, index: int) -> bool:
    """Returns whether the launcher had a node to kill."""
    with contextlib.suppress(OSError, IndexError):
        paths = Path(f"/proc/{launcher_pid}/task").glob("*/children")
        pids = [int(pid) for path in paths for pid in path.read_text().split()]
        nodes = [pid for pid in pids if "\0node\0" in Path(f"/proc/{pid}/cmdline").read_text()]
        os.kill(nodes[index], signal.SIGKILL)
        return True
    return False


@pytest.mark.parametrize(
    "seed", range(*map(int, os.environ.get("STEP_MODEL_SEEDS", "0..8").split("..")))
)
def test_model_ends_with_the_values_of_the_reference(tmp_path: Path, seed: int) -> None:
    model, rng, log_path = Model(seed), random.Random(seed), tmp_path / "log"
    (tmp_path / "config.toml").write_text(
        'limits.journal_segment_bytes = "4MiB"\ntimeouts.unused_votes = "200ms"\n'
        f'timeouts.park_delay = "200ms"\n{TINY_LIMITS * model.has_tiny_limits}'
    )
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    environment = {**os.environ, "STEP_MODEL_SEED": str(seed)}
    with log_path.open("w") as log:
        launcher = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=log, stderr=log)
    try:
        while launcher.poll() is None and "created a cluster" not in log_path.read_text():
            time.sleep(0.05)
        kill_count = 0
        for _ in range(model.kill_count):
            time.sleep(rng.uniform(0, 1.5))
            kill_count += kill_node(launcher.pid, rng.randrange(2))
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(240)
    finally:
        launcher.terminate()
    assert launcher.wait() == 0, log_path.read_text()
    assert kill_count >= min(model.kill_count, 1)
    paths = (tmp_path / "run/results/export/states").glob("*Cell.parquet")
    states = pd.concat(map(pd.read_parquet, paths))
    assert dict(zip(states["actor_key"], states["value"], strict=True)) == model.compute_reference()


if __name__ == "__main__":
    app.main()
