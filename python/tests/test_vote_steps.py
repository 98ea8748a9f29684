"""A step takes only the votes for that step, however its voters change."""

from collections.abc import Iterator

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context, Timer
from seqmail.testing import LocalCluster

app = seqmail.App("vote-steps")

STEP_COUNT = 100
PRUNED_STEPS = range(20, 60)
MODULE_COUNT = 3
CLOCK_KEY = 1000


@app.actor(1, vote=seqmail.Array(np.float32, 1), voter_groups=[1, 2])
class Module:
    """Each vote's value is the step that it is meant for. Each mode has keys of its own."""

    def __init__(self, key: int) -> None:
        first_key = key - key % MODULE_COUNT
        self.neighbors = np.setdiff1d(np.arange(first_key, first_key + MODULE_COUNT), [key])
        self.steps: dict[int, list[float]] = {}

    def handle(self, context: Context, sender: Address, mode: str) -> None:
        self.mode = mode
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        if self.mode == "duplicate":
            self.neighbors = self.neighbors[[0, 1, 1]]
        elif self.mode == "late":
            context.skip_to_step(PRUNED_STEPS.stop)
        self.prepare_step(context, context.step)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.steps[context.step] = votes.values[:, 0].tolist()
        self.prepare_step(context, context.step + 1)

    def prepare_step(self, context: Context, step: int) -> None:
        is_pruned = self.mode == "prune" and step in PRUNED_STEPS
        voters = self.neighbors[:1] if is_pruned else self.neighbors
        context.set_voters({Module: voters, Clock: [] if is_pruned else [CLOCK_KEY]})
        if step < STEP_COUNT:
            context.send_vote(Module, self.neighbors, [step])


@app.actor(2)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, keys: range) -> None:
        for step in range(0, STEP_COUNT, 2):
            context.send_empty_vote(Module, keys, step=step)
            context.send_vote(Module, keys, [step + 1], step=step + 1)


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app, 2) as cluster:
        yield cluster


@pytest.mark.parametrize(("first_key", "mode"), [(0, "duplicate"), (3, "prune"), (6, "late")])
def test_each_step_takes_its_own_votes(cluster: LocalCluster, first_key: int, mode: str) -> None:
    client, keys = cluster.connect(), range(first_key, first_key + MODULE_COUNT)
    client.send(Address(Clock, CLOCK_KEY), keys)
    for key in keys:
        client.send(Address(Module, key), mode)

    def list_votes(step: int) -> list[int]:
        return [step] * (1 if mode == "prune" and step in PRUNED_STEPS else 2 + step % 2)

    first_step = PRUNED_STEPS.stop if mode == "late" else 0
    expected = {step: list_votes(step) for step in range(first_step, STEP_COUNT)}
    cluster.wait_until(
        lambda: all(
            module and STEP_COUNT - 1 in module.steps for module in client.read_many(Module, keys)
        )
    )
    actual = [module and module.steps for module in client.read_many(Module, keys)]
    assert actual == [expected] * MODULE_COUNT
    cluster.wait_until(lambda: client.audit()["queued"] == 0)
