"""`launch` exports more outputs than the cluster can hold, across a failure and a checkpoint."""

import subprocess
import sys
import time
from pathlib import Path

import pandas as pd
import pytest

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

app = seqmail.App("emitters")
ACTOR_COUNT, OUTPUT_COUNT = 10, 500
CONFIG = """
launch.suspension_timeout = 0.1
limits = {client_backlog_bytes = "256KiB", journal_segment_bytes = "1MiB"}
"""


@app.actor(group=1)
class Emitter:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, client_name: str) -> None:
        self.client_name = client_name
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        assert (context.key, self.count) != (0, OUTPUT_COUNT // 2) or not Path("bug").exists()
        context.emit(self.client_name, {"index": self.count, "text": "x" * 1000})
        self.count += 1
        if self.count < OUTPUT_COUNT:
            context.set_timer(0, 0, paced=True)


@app.actor(group=2)
class Waiter:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, voter: int) -> None:
        context.set_voters({Waiter: [voter]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        pass


@app.on_start
def supply_input(run: Run) -> None:
    if Path("no-vote").exists():
        return run.send(Address(Waiter, 0), 1)
    client_name = "absent" if Path("absent").exists() else Run.RESULTS_NAME
    for key in range(ACTOR_COUNT):
        run.send(Address(Emitter, key), client_name)


@app.finish_when
def is_finished(run: Run) -> bool:
    emitters = run.client.read_many(Emitter, range(ACTOR_COUNT))
    is_complete = all(emitter and emitter.count == OUTPUT_COUNT for emitter in emitters)
    # A short burst can pass the limit before its senders are paused, and before it is stored.
    return is_complete and count_stored_files(Path()) > 100 and not Path("endless").exists()


def count_stored_files(directory: Path) -> int:
    return len(list(directory.glob("run/outputs/*.outputs")))


def start_launch(directory: Path, *arguments: str, config: str = CONFIG) -> subprocess.Popen[str]:
    (directory / "config.toml").write_text(config)
    command = [sys.executable, __file__, "launch", "--config=config.toml"]
    if not any(argument.startswith("--run-dir") for argument in arguments):
        command.append("--run-dir=run")
    return subprocess.Popen(
        [*command, *arguments], cwd=directory, stderr=subprocess.PIPE, text=True
    )


def test_every_output_is_exported_once_and_in_order(tmp_path: Path) -> None:
    (tmp_path / "bug").touch()
    for arguments, expected_status in [([], 1), (["--local=4"], 0)]:
        launch = start_launch(tmp_path, *arguments)
        _, log = launch.communicate(timeout=300)
        assert launch.returncode == expected_status, log
        (tmp_path / "bug").unlink(missing_ok=True)
    assert count_stored_files(tmp_path) > 100
    outputs = pd.read_parquet(tmp_path / "run/results/export/outputs/launch-results.parquet")
    numbers = outputs["output_number"].dropna().tolist()
    assert numbers == list(range(1, len(numbers) + 1))
    indexes = outputs.groupby("sender_key")["index"].agg(list).tolist()
    assert indexes == [list(range(OUTPUT_COUNT))] * ACTOR_COUNT


def test_unfinished_run_is_exported_with_its_stored_outputs(tmp_path: Path) -> None:
    (tmp_path / "endless").touch()
    with start_launch(tmp_path) as launch:
        while launch.poll() is None and count_stored_files(tmp_path) < 20:
            time.sleep(0.01)
        launch.terminate()
        _, log = launch.communicate(timeout=300)
    assert launch.returncode == 75, log
    command = [sys.executable, __file__, "export", "--run-dir=run", "export"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=300)
    assert_outputs_match_states(tmp_path / "export")


@pytest.mark.parametrize("damage", ["missing", "changed"])
def test_lost_output_file_is_found_at_the_start(tmp_path: Path, damage: str) -> None:
    def run_launch(expected_status: int, *arguments: str, config: str = CONFIG) -> str:
        launch = start_launch(tmp_path, *arguments, config=config)
        _, log = launch.communicate(timeout=300)
        assert launch.returncode == expected_status, log
        return log

    (tmp_path / "endless").touch()
    with start_launch(tmp_path) as launch:
        while launch.poll() is None and count_stored_files(tmp_path) < 20:
            time.sleep(0.01)
        launch.terminate()
        _, log = launch.communicate(timeout=300)
    assert launch.returncode == 75, log
    (tmp_path / "endless").unlink()
    path, next_path = sorted(tmp_path.glob("run/outputs/*.outputs"))[1:3]
    # As a launch that was abandoned leaves it.
    stale_path = path.with_stem(f"{ACTOR_COUNT * OUTPUT_COUNT + 1:012}")
    stale_path.write_bytes(path.read_bytes())
    path.unlink()
    if damage == "changed":
        path.write_bytes(stale_path.read_bytes()[:-1] + b"\xff")

    for arguments in (["--from=run", "--run-dir=fork"], []):
        log = run_launch(1, *arguments)
        assert path.name in log and "all input has been accepted" not in log
    run_launch(0, config=CONFIG + "launch.export = false")
    assert not stale_path.exists()
    command = [sys.executable, __file__, "export", "--run-dir=run", "export"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1 and "--skip-lost-outputs" in result.stderr
    command.append("--skip-lost-outputs")
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    lost_numbers = range(int(path.stem), int(next_path.stem))
    assert f"lacks {len(lost_numbers)} lost outputs" in result.stderr
    outputs = pd.read_parquet(tmp_path / "export/outputs/launch-results.parquet")
    all_numbers = range(1, ACTOR_COUNT * OUTPUT_COUNT + 1)
    assert outputs["output_number"].tolist() == [n for n in all_numbers if n not in lost_numbers]


def assert_outputs_match_states(directory: Path) -> None:
    emitters = pd.read_parquet(directory / "states/Emitter.parquet")
    outputs = pd.read_parquet(directory / "outputs/launch-results.parquet")
    indexes = outputs.groupby("sender_key")["index"].agg(list).tolist()
    assert indexes == [list(range(count)) for count in emitters["count"] if count]


def test_running_launch_is_exported_with_all_outputs_so_far(tmp_path: Path) -> None:
    (tmp_path / "endless").touch()
    with start_launch(tmp_path) as launch:
        while launch.poll() is None and count_stored_files(tmp_path) < 20:
            time.sleep(0.01)
        command = [sys.executable, __file__, "export", "--run-dir=run", "export"]
        export = subprocess.run(command, cwd=tmp_path, timeout=300)
        (tmp_path / "endless").unlink()
        _, log = launch.communicate(timeout=300)
    assert (export.returncode, launch.returncode) == (0, 0), log
    assert_outputs_match_states(tmp_path / "export")


@pytest.mark.parametrize(
    ("file_name", "expected"),
    [("absent", "limits.client_backlog_bytes"), ("no-vote", "waits for vote 1 of actor Waiter/1")],
)
def test_stall_is_reported(tmp_path: Path, file_name: str, expected: str) -> None:
    (tmp_path / file_name).touch()
    with start_launch(tmp_path) as launch:
        assert launch.stderr
        is_reported = any(expected in line for line in launch.stderr)
        launch.terminate()
        launch.communicate(timeout=300)
    assert is_reported


if __name__ == "__main__":
    app.main()
