"""Each handler of the learning benchmark gives the weights of a plain NumPy run, through faults."""

import collections
import contextlib
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import learning_model as model
from learn_seqmail import Parameters, app, list_actors, read_weights, supply_input
from seqmail import Address, read_table
from seqmail.testing import LocalCluster

MODULE_COUNT, WEIGHT_BYTES, STEP_COUNT = 80, 4000, 45


def compute_weights() -> bytes:
    keys = np.arange(MODULE_COUNT)
    weights = np.stack([model.create_weights(int(key), WEIGHT_BYTES) for key in keys])
    votes = np.zeros((MODULE_COUNT, model.VOTE_LENGTH), np.float32)
    errors: collections.deque[int | None] = collections.deque([None] * model.REDUCTION_DELAY)
    for step, frame in enumerate(model.generate_frames(STEP_COUNT)):
        rate = model.compute_rate(Parameters.learning_rate, errors.popleft(), MODULE_COUNT)
        voters, frames = model.list_voters(keys, MODULE_COUNT, step), frame[keys % len(frame)]
        votes, error = model.update_each_module(weights, votes, voters, frames, rate)
        errors.append(error)
    return weights.tobytes()


class FaultyRun(contextlib.ExitStack):
    """Stands for the `Run` of `on_start`, and injects faults while steps are in progress."""

    def __init__(self, parameters: Parameters, checkpoint_path: Path) -> None:
        super().__init__()
        self.parameters, self.checkpoint_path, self.frame_count = parameters, checkpoint_path, 0

    def start_cluster(self, machine_count: int, checkpoint: Path | None = None) -> None:
        self.cluster = self.enter_context(LocalCluster(app, machine_count, checkpoint=checkpoint))
        self.client = self.cluster.connect()
        self.request, self.start_reduction = self.client.request, self.client.start_reduction

    def parse_parameters(self, _: type) -> Parameters:
        return self.parameters

    def send(self, address: Address, message: Any) -> None:
        if address.key == 0 and isinstance(message, np.ndarray):
            self.inject_fault()
            self.frame_count += 1
        self.client.start_send(address, message)

    def inject_fault(self) -> None:
        if self.frame_count == 15:
            self.wait_for_step(10)
            self.client.wait_until_redundant()
        elif self.frame_count == 22:
            self.cluster.kill(1)
        elif self.frame_count == 26:
            self.cluster.wipe(1)
            self.cluster.restart(1)
            self.wait_for_step(24)
            self.client.wait_until_redundant()
        elif self.frame_count == 32:
            self.cluster.restart_all()
        elif self.frame_count == 38:
            self.wait_for_step(38)
            self.client.write_checkpoint(self.checkpoint_path, stop=True)
            self.close()
            self.start_cluster(2, self.checkpoint_path)

    def wait_for_step(self, step: int) -> None:
        self.cluster.wait_until(lambda: all(it and it.done_count >= step for it in self.read_all()))

    def read_all(self) -> list[Any]:
        return self.client.read_many(*list_actors(self.parameters))


@pytest.mark.parametrize(("handler", "is_event_sourced"), [("actor", False), ("batch", True)])
def test_weights_equal_those_of_numpy(handler: Any, is_event_sourced: bool, tmp_path: Path) -> None:
    parameters = Parameters(
        MODULE_COUNT, WEIGHT_BYTES, handler, is_event_sourced, step_count=STEP_COUNT, step_rate=1e3
    )
    run: Any = FaultyRun(parameters, tmp_path / "checkpoint")
    with run:
        run.start_cluster(3)
        supply_input(run)
        run.wait_for_step(STEP_COUNT)
        weights = np.stack([read_weights(actor.weights) for actor in run.read_all()])
        run.client.export_results(tmp_path / "export")
    assert weights.tobytes() == compute_weights()
    [path] = (tmp_path / "export").glob(f"**/{list_actors(parameters)[0].__name__}.parquet")
    assert read_table(path)["done_count"].tolist() == [STEP_COUNT] * MODULE_COUNT
