"""A model whose hook keeps changing its result files while the steps run freely."""

import dataclasses
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run, Start

app = seqmail.App("checkpoint-files")


@dataclasses.dataclass
class Parameters:
    uses_thread: bool = False
    write_seconds: float = 0.1


@app.actor(1)
class Cell:
    def __init__(self, key: int) -> None:
        self.score = 0

    def handle_start(self, context: Context, start: Start) -> int:
        return 0

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.score += 1
        time.sleep(0.005)
        context.emit(Run.CLIENT_NAME, self.score)
        context.send_vote(Cell, [0], 0)


@app.on_start
def train_model(run: Run) -> None:
    if Path("resumed").exists():
        shutil.copytree(run.results_directory, "restored")
    run.start_model(Cell, [(0, 0)])
    if Path("resumed").exists():
        Path("first-score.json").write_text(json.dumps(run.client.receive().value))
    elif run.parse_parameters(Parameters).uses_thread:
        with ThreadPoolExecutor() as pool:
            pool.submit(write_scores, run).result()
    else:
        write_scores(run)


def write_scores(run: Run) -> None:
    directory, write_seconds = run.results_directory, run.parse_parameters(Parameters).write_seconds
    paths = [directory / name / "best" for name in "ab"]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    while True:
        output = run.client.receive()
        with (directory / "scores.txt").open("a") as log:
            print(output.value, file=log)
        content = paths[0].read_bytes()
        paths[0].unlink()
        with (directory / "latest.txt").open("w") as stream:
            time.sleep(write_seconds)
            stream.write(str(output.value))
        paths.reverse()
        paths[0].write_bytes(content)
        run.client.acknowledge(output.number, wait=False)
        Path("held").touch()


@app.finish_when(stop_steps=True)
def is_finished(run: Run) -> bool:
    return run.client.read(Address(Cell, 0)) is not None


if __name__ == "__main__":
    app.main()
