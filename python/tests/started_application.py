"""A learning model that starts from a topology, with a sensor, a reduction and random numbers."""

import dataclasses
import hashlib
import os
from typing import Any

import numpy as np

import seqmail
from seqmail import Address, Batch, Context, Run, Start

app = seqmail.App("started", seed=3)
VOTE = seqmail.Array(np.float32, 4)
KEYS = range(12)
FAILING_STEP = int(os.environ.get("FAILING_STEP", "-1"))


@dataclasses.dataclass
class Parameters:
    step_count: int = 30
    learning_rate: float = 0.1
    step_rate: float = 1000.0
    # Beyond what the queues hold, the input hook must wait for the steps.
    padding_bytes: int = 0


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: tuple[float, bytes]) -> None:
        context.send_vote(Cell, KEYS, frame)


@app.actor(2, vote=VOTE, vote_formats={Sensor: None}, placement="graph")
class Cell:
    def __init__(self, key: int) -> None:
        self.value, self.step_count, self.loss = np.full(4, key, np.float32), 0, 0.0

    def handle_start(self, context: Context, start: Start) -> Any:
        self.recipients, self.weights = start.recipients, start.weights
        self.learning_rate = start.parameters
        return self.value

    def handle(self, context: Context, sender: Address, learning_rate: float) -> None:
        self.learning_rate = learning_rate

    def handle_step(self, context: Context, votes: Batch) -> None:
        if (context.key, context.step) == (5, FAILING_STEP):
            marker = f"{np.random.random()} {votes.values.sum()} {self.value.sum()}"
            raise ArithmeticError(marker)
        frame, _ = context.get_votes(Sensor).values[0]
        noise = np.random.random() + context.random.random()
        error = self.weights @ votes.values + frame + noise - self.value
        self.value += self.learning_rate * error / (1 + (context.get_result(TOTAL) or 0) / 1e4)
        self.loss, self.step_count = float(error @ error), self.step_count + 1
        context.contribute(TOTAL, self.loss)
        context.send_vote(Cell, self.recipients, self.value)
        if context.key == 0:
            context.emit(Run.RESULTS_NAME, context.step)


TOTAL = app.add_reduction(3, Cell, combine=np.add, value=seqmail.Array(np.float64, ()))
app.add_recorder("loss", Cell, ["loss"])
app.add_recorder("values", Cell, ["value", "step_count"], every=4, keys=[1, 7])


def compute_digest(cells: list[Any]) -> str:
    return hashlib.sha256(b"".join(cell.value.tobytes() for cell in cells)).hexdigest()


@app.on_start
def supply_input(run: Run) -> None:
    parameters = run.parse_parameters(Parameters)
    matrix = 0.75 * np.roll(np.eye(len(KEYS)), 1, 1) + 0.25 * np.roll(np.eye(len(KEYS)), 5, 1)
    run.start_reduction(TOTAL, KEYS, delay=3)
    run.start_model(
        Cell,
        seqmail.Topology.from_matrix(matrix),
        parameters.learning_rate,
        voters={Sensor: [(0, key) for key in KEYS]},
        reductions=[TOTAL],
        step_rate=parameters.step_rate,
    )
    for step in range(parameters.step_count):
        run.send(Address(Sensor, 0), (step % 7 / 7, bytes(parameters.padding_bytes)))


@app.finish_when
def is_finished(run: Run) -> bool:
    cell = run.client.read(Address(Cell, 0))
    return bool(cell and cell.step_count == run.parse_parameters(Parameters).step_count)


@app.on_finish
def write_digest(run: Run) -> None:
    digest = compute_digest(run.client.read_many(Cell, KEYS))
    (run.results_directory / "digest.txt").write_text(digest)


if __name__ == "__main__":
    app.main()
