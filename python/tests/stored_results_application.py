"""A model with outputs, a recorder and result files, for `test_stored_results.py`."""

import dataclasses
import os
import time
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Start

app = seqmail.App("stored-results")
KEYS, STEP_COUNT = range(3), 40


@dataclasses.dataclass
class Parameters:
    rate: int = 1
    # The cells skip from this step to step 20.
    first_skipped_step: int = 20


@app.actor(1)
class Cell:
    def __init__(self, key: int) -> None:
        self.score, self.parameters = 0, Parameters()

    def handle_start(self, context: Context, start: Start) -> int:
        self.recipients = start.recipients
        return 0

    def handle(self, context: Context, sender: Address, parameters: tuple[int, int]) -> None:
        self.parameters = Parameters(*parameters)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.score += self.parameters.rate
        context.emit(Run.RESULTS_NAME, {"score": self.score, "padding": "x" * 200})
        next_step = context.step + 1
        if next_step == self.parameters.first_skipped_step:
            context.skip_to_step(next_step := 20)
        context.send_vote(Cell, self.recipients, 0, step=next_step)


app.add_recorder("scores", Cell, ["score"])


@app.on_fork("rate")
def send_parameters(run: Run) -> None:
    for key in KEYS:
        run.send_with_parameters(Address(Cell, key), Parameters, dataclasses.astuple)


@app.on_start
def train_model(run: Run) -> None:
    run.pause_steps()
    run.start_model(Cell, [(key, (key + 1) % len(KEYS)) for key in KEYS])
    send_parameters(run)
    for step in 10, 20, 30, STEP_COUNT:
        run.run_to_step(step)
        write_score(run.results_directory, step, run.read(Address(Cell, 0)).score)
        while step == 10 and Path(f"hold-{run.results_directory.parents[1].name}").exists():
            Path("held").touch()
            time.sleep(0.02)


def write_score(directory: Path, step: int, score: int) -> None:
    """A new driver repeats the hook, so it skips a step that the log has."""
    log_path = directory / "scores.csv"
    if log_path.exists() and f"{step}," in log_path.read_text():
        return
    with log_path.open("a") as log:
        print(f"{step},{score}", file=log)
    (directory / "latest.txt").write_text(str(step))
    (directory / "weights").mkdir(exist_ok=True)
    (directory / f"weights/{step}").write_text(str(score))
    (directory / f"weights/{step - 20}").unlink(missing_ok=True)
    if step == 10:
        (directory / "weights/absolute").symlink_to(directory / "latest.txt")
        (directory / "outside").symlink_to(os.path.relpath("notes.txt", directory))


@app.finish_when(stop_steps=True)
def is_finished(run: Run) -> bool:
    return True


if __name__ == "__main__":
    app.main()
