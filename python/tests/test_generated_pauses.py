"""Generated hooks are interrupted at their calls, forked and continued, and still equal a serial
computation. No timer or blocked sender runs within a pause.

`PAUSE_SEEDS=100..200` selects other seeds, and `PAUSE_FAULT_COUNT=99` interrupts every call.
"""

import os
import random
from pathlib import Path

import pytest

from pause_application import Call, Cell
from pause_support import PauseWorkspace, check_marks, check_values

SEEDS = range(*map(int, os.environ.get("PAUSE_SEEDS", "0..8").split("..")))
FAULT_COUNT = int(os.environ.get("PAUSE_FAULT_COUNT", "2"))
SENSORS, SNAPSHOT_INTERVAL = ["none", "paced", "retrying", "chained"], 20
ROUTES = ["direct", "dispatcher", "threads"]


class Program:
    """Generates the calls of one hook after another, and tracks the gains that they send."""

    def __init__(self, generator: random.Random) -> None:
        self.generator, self.step, self.gains = generator, 0, dict[int, int]()

    def generate_move(self) -> list[Call]:
        count = self.generator.choice([10, 20])
        self.step += count
        moves: list[list[Call]] = [
            [["run_to_step", self.step]],
            [["set_step_limit", self.step], ["run_to_step", self.step]],
            [["start_waiter", self.step], ["run_to_step", self.step], ["join"]],
            [["pause_steps"], ["advance_steps", count]],
        ]
        return self.generator.choice(moves)

    def generate_pause(self) -> list[Call]:
        self.gains[self.step] = self.generator.randrange(2, 1000)
        calls: list[Call] = [["gain", self.gains[self.step], self.generator.choice(ROUTES)]]
        others: list[Call] = [["flush"], ["request", "Cell"], ["run_to_step", self.step]]
        calls += self.generator.sample(others, self.generator.randrange(3))
        self.generator.shuffle(calls)
        mark: Call = ["mark", self.step]
        return [["read"], mark, *calls, ["sleep", 0.05], ["compare"], mark]


def add_faults(workspace: PauseWorkspace, generator: random.Random, **hooks: list[Call]) -> None:
    points = [f"{name}-{index}" for name, calls in hooks.items() for index in range(len(calls) + 1)]
    # The third failure of a driver ends a launch.
    actions = ["driver"] * 2 + ["terminate", "terminate", "node", "launcher"] * len(points)
    generator.shuffle(actions)
    if generator.random() < 0.5:
        actions.insert(0, actions.pop(actions.index("driver")))
    for point in generator.sample(points, min(FAULT_COUNT, len(points))):
        workspace.add_fault(point, actions.pop(0), generator.choice([0, 0, 0.01, 0.05, 0.3]))


def check_snapshots(workspace: PauseWorkspace, name: str, gains: dict[int, int]) -> list[int]:
    """Returns their steps. None has the gain of its own step."""
    paths = (workspace.directory / name).glob("snapshots/step-*.seqmail")
    steps = sorted(int(path.stem.removeprefix("step-")) for path in paths)
    for step in steps:
        snapshot = workspace.open_checkpoint(name, step)
        check_values(snapshot, step, gains)
        gain = gains.get(max((it for it in gains if it < step), default=0), 1)
        assert {cell.gain for cell in snapshot.read_all(Cell).values()} == {gain}
    return steps


@pytest.mark.parametrize("seed", SEEDS)
def test_interrupted_run_equals_a_serial_computation(tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    program, sensor, is_fork = Program(generator), SENSORS[seed % 4], seed // 4 % 2 == 0
    start = program.generate_move() + program.generate_pause() + program.generate_move()
    if not is_fork and generator.random() < 0.5:
        start += program.generate_pause()
    origin_step, origin_gains = program.step, dict(program.gains)
    change: list[Call] = [["gain", 0, generator.choice(ROUTES)], ["sleep", 0.05]]
    if is_fork:
        origin_step = generator.randrange(SNAPSHOT_INTERVAL, program.step + 1, SNAPSHOT_INTERVAL)
        # The pause of that step follows `on_fork`.
        gains = {origin_step: 1000, **program.gains}
        later = [["mark", origin_step], *change, ["mark", origin_step]]
    else:
        gains = {**program.gains, origin_step: 1000}
        prefixes: list[list[Call]] = [[], [["pause_steps"]], [["run_to_step", origin_step]]]
        later = [*generator.choice(prefixes), *change, ["mark", origin_step]]
        later += program.generate_move()
        if generator.random() < 0.5:
            later = [["start_waiter", origin_step + 1], ["sleep", 0.05], *later, ["join"]]
    hook_name = "fork" if is_fork else "continue"
    workspace = PauseWorkspace(tmp_path, start=start, **{hook_name: later})
    has_operator = str(generator.random() < 0.3).lower()
    arguments = [f"--set=sensor={sensor}", f"--set=has_operator={has_operator}"]
    snapshot_flag = f"--snapshot-every={SNAPSHOT_INTERVAL}"

    add_faults(workspace, generator, start=start)
    workspace.complete_run("base", *arguments, *[snapshot_flag] * is_fork)
    last_step = program.step if is_fork else origin_step
    check_values(workspace.open_checkpoint("base"), last_step, origin_gains)
    check_marks(workspace.open_checkpoint("base"))
    steps = check_snapshots(workspace, "base", origin_gains)
    assert steps == list(range(SNAPSHOT_INTERVAL, last_step + 1, SNAPSHOT_INTERVAL)) * is_fork

    add_faults(workspace, generator, **{hook_name: later})
    flag = f"--from-step={origin_step}" if is_fork else snapshot_flag
    workspace.complete_run("later", "--from=base", flag, "--set=gain=1000")
    check_values(workspace.open_checkpoint("later"), program.step, gains)
    origin = workspace.open_checkpoint("base", origin_step if is_fork else None)
    check_marks(workspace.open_checkpoint("later"), origin, origin_step)
    check_snapshots(workspace, "later", gains)
