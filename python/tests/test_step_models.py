"""Seeded step models, launched on real processes and compared with a serial reference.

`crates/seqmail-sim/src/step_model` draws each model, computes its result and describes its actions.
`STEP_MODEL_SEEDS=100..300` selects other seeds.
"""

import contextlib
import json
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
from process_support import list_children, wait_until
from seqmail import Address, Batch, Context, Run, Timer

REPOSITORY = Path(__file__).parents[2]
TINY_LIMITS = """limits.actor_backlog_bytes = 2048
limits.shard_inbox_bytes = 4096
limits.lane_queue_bytes = 4096
"""
# The index of a script, a value and padding.
Command = tuple[int, int, bytes]

app = seqmail.App("step-models")
MODEL_PATH = os.environ.get("STEP_MODEL_PATH")
MODEL: dict[str, Any] = json.loads(Path(MODEL_PATH).read_text()) if MODEL_PATH else {}
SHOULD_STOP_STEPS = MODEL.get("ending") == "stopped_steps"
PADDING = bytes(MODEL.get("padding_bytes", 0))


def get_address(actor: dict[str, int]) -> Address:
    return Address(CLASSES[actor["group"]], actor["key"])


class Interpreter:
    def __init__(self, key: int) -> None:
        self.value = key

    def handle(self, context: Context, sender: Address, command: Command) -> None:
        script, value, _ = command
        if not isinstance(self, Cell):
            self.value = value
        self.run_script(context, script)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        self.run_script(context, timer.id)

    def run_script(self, context: Context, script: int) -> None:
        for action in MODEL["scripts"][script]:
            self.run_action(context, action)

    def run_action(self, context: Context, action: dict[str, Any]) -> None:
        match action["kind"]:
            case "set_voters":
                voters: dict[type, Any] = {}
                for voter in action["voters"]:
                    voters.setdefault(CLASSES[voter["group"]], []).append(voter["key"])
                context.set_voters(voters, reductions=[TOTAL] * action["has_reduction"])
            case "set_vote_delay":
                context.set_vote_delay(CLASSES[action["group"]], action["delay"])
            case "set_step_rate":
                context.set_step_rate(action["rate"])
            case "skip_to_step":
                context.skip_to_step(action["step"])
            case "send_vote":
                recipients, step = (CLASSES[action["group"]], action["keys"]), action["step"]
                if action["is_empty"]:
                    context.send_empty_vote(*recipients, step=step)
                else:
                    context.send_vote(*recipients, (self.value, PADDING), step=step)
            case "contribute":
                context.contribute(TOTAL, self.value)
            case "send":
                command = (action["script"], self.value, PADDING)
                context.send(get_address(action["recipient"]), command)
            case "set_paced_timer":
                context.set_timer(action["script"], action["delay_millis"] / 1000, paced=True)
            case kind:
                assert kind == "hang"
                time.sleep(3)


class Cell(Interpreter):
    def handle_step(self, context: Context, votes: Batch) -> None:
        cell, step = MODEL["cells"][context.key], context.step
        assert step is not None
        inputs = [step, *(vote[0] if vote else 0 for vote in votes.values)]
        if cell["is_result_recipient"]:
            inputs.append(context.get_result(TOTAL) or 0)
        for value in inputs:
            self.value = (self.value * 48_271 + value + 1) % 0x7FFF_FFFF
        self.run_script(context, cell["step_scripts"][step - cell["first_step"]])


@app.actor(11, voter_groups=[11, 12, 13])
class EvenCell(Cell):
    pass


@app.actor(12, voter_groups=[11, 12, 13])
class OddCell(Cell):
    pass


@app.actor(13)
class Relay(Interpreter):
    pass


@app.actor(14)
class Messenger(Interpreter):
    pass


CLASSES: dict[int, type] = {11: EvenCell, 12: OddCell, 13: Relay, 14: Messenger}
TOTAL = app.add_reduction(15, EvenCell, OddCell, combine=int.__add__)


@app.on_start
def supply_input(run: Run) -> None:
    if reduction := MODEL["reduction"]:
        members = reduction["contributor_keys"], reduction["recipient_keys"]
        run.start_reduction(TOTAL, *members, delay=reduction["delay"])
    for recipient, command in MODEL["inputs"]:
        run.send(get_address(recipient), (command["script"], command["value"], PADDING))


@app.finish_when(stop_steps=SHOULD_STOP_STEPS)
def is_finished(run: Run) -> bool:
    return (MODEL["is_driven_by_input"] and not SHOULD_STOP_STEPS) or all(
        getattr(run.client.read(get_address(cell["actor"])), "value", None)
        == cell["expected_values"][-1]
        for cell in MODEL["cells"]
    )


@app.on_finish
def wait_for_kills(run: Run) -> None:
    """Keeps a short model's nodes running. It follows the finish, so a kill can interrupt that."""
    wait_until(Path("kills-done").exists)


def kill_node(launcher: subprocess.Popen[bytes], index: int) -> bool:
    """Returns whether the launcher had a node to kill."""
    with contextlib.suppress(ProcessLookupError, IndexError):
        os.kill(list_children(launcher, "node")[index], signal.SIGKILL)
        return True
    return False


@pytest.mark.parametrize(
    "seed", range(*map(int, os.environ.get("STEP_MODEL_SEEDS", "0..8").split("..")))
)
def test_model_ends_with_the_values_of_the_reference(tmp_path: Path, seed: int) -> None:
    rng, log_path, model_path = random.Random(seed), tmp_path / "log", tmp_path / "model.json"
    command = ["cargo", "run", "--quiet", "--locked", "--package=seqmail-sim"]
    command += ["--example=step_model", str(seed)]
    model_path.write_bytes(subprocess.check_output(command, cwd=REPOSITORY))
    model = json.loads(model_path.read_text())
    (tmp_path / "config.toml").write_text(
        'limits.journal_segment_bytes = "4MiB"\ntimeouts.park_delay = "200ms"\n'
        + 'timeouts.unused_votes = "200ms"\n' * model["should_discard_unused_votes"]
        + TINY_LIMITS * model["has_tiny_limits"]
    )
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    environment = {**os.environ, "STEP_MODEL_PATH": str(model_path)}
    with log_path.open("w") as log:
        launcher = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=log, stderr=log)
    try:
        while launcher.poll() is None and "created a cluster" not in log_path.read_text():
            time.sleep(0.05)
        kill_count, attempt_count = 0, rng.randint(0, 2)
        for _ in range(attempt_count):
            time.sleep(rng.uniform(0, 1.5))
            kill_count += kill_node(launcher, rng.randrange(2))
        (tmp_path / "kills-done").touch()
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(240)
    finally:
        launcher.terminate()
    if model["ending"] == "undeclared_lead":
        assert launcher.wait() == 1 and "stop_steps=True" in log_path.read_text()
        model_path.write_text(json.dumps({**model, "ending": "stopped_steps"}))
        subprocess.run(command, cwd=tmp_path, env=environment, timeout=240, check=True)
    else:
        assert launcher.wait() == 0, log_path.read_text()
    assert kill_count >= min(attempt_count, 1)
    paths = (tmp_path / "run/results/export/states").glob("*Cell.parquet")
    states = pd.concat(map(pd.read_parquet, paths))
    expected = {key: cell["expected_values"][-1] for key, cell in enumerate(model["cells"])}
    assert dict(zip(states["actor_key"], states["value"], strict=True)) == expected


if __name__ == "__main__":
    app.main()
