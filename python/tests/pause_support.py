"""Launches `pause_application.py`, and compares its checkpoints with a serial computation."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import seqmail
from pause_application import KEYS, Call, Cell, Sensor, app, mix_inputs
from process_support import wait_until
from seqmail import Address

CONFIG = """[limits]
journal_segment_bytes = "1MiB"
actor_backlog_bytes = "16KiB"
shard_inbox_bytes = "1MiB"
"""


class PauseWorkspace:
    def __init__(self, directory: Path, **program: list[Call]) -> None:
        self.directory = directory
        shutil.copy(Path(__file__).with_name("pause_application.py"), directory / "model.py")
        (directory / "config.toml").write_text(CONFIG)
        (directory / "program.json").write_text(json.dumps(program))
        (directory / "faults").mkdir()

    def add_fault(self, point: str, action: str, delay: float = 0) -> None:
        (self.directory / "faults" / point).write_text(f"{action} {delay}")

    def launch_once(self, name: str, *arguments: str) -> tuple[int, str]:
        """Returns the exit status and the output. A run with an origin has its configuration."""
        command = [sys.executable, "model.py", "launch", f"--run-dir={name}", *arguments]
        if not any(argument.startswith("--from") for argument in arguments):
            command.append("--config=config.toml")
        (self.directory / "run-name").write_text(name)
        result = subprocess.run(command, cwd=self.directory, capture_output=True, timeout=300)
        if result.returncode == -signal.SIGKILL:
            path = self.directory / "process-ids"
            ids = path.read_text().split()
            path.unlink()
            wait_until(lambda: not any(Path(f"/proc/{id}/cwd").exists() for id in ids))
        return result.returncode, (result.stdout + result.stderr).decode()

    def launch_run(self, name: str, expected_status: int, *arguments: str) -> str:
        status, output = self.launch_once(name, *arguments)
        assert status == expected_status, output
        return output

    def complete_run(self, name: str, *arguments: str) -> str:
        """Repeats the command after each fault, until the hooks have ended. Returns the output."""
        outputs, ended_path = "", self.directory / name / "results/ended"
        while True:
            status, output = self.launch_once(name, *arguments)
            outputs += output
            # A late kill can follow the outcome.
            if status == 1 and "has finished; pass another --run-dir" in output:
                return outputs
            assert status in (0, 75, -signal.SIGKILL), outputs
            assert "AssertionError" not in output, outputs
            if status == 0 or (status == 75 and self.has_ended(ended_path)):
                return outputs

    def has_ended(self, path: Path) -> bool:
        """Removes the file, which a continuation would otherwise start with."""
        has_file = path.exists()
        path.unlink(missing_ok=True)
        return has_file

    def open_checkpoint(self, name: str, step: int | None = None) -> seqmail.Checkpoint:
        path = "checkpoints" if step is None else f"snapshots/step-{step}.seqmail"
        return seqmail.Checkpoint(self.directory / name / path, app)


def compute_values(step_count: int, gains: dict[int, int], has_sensor: bool) -> list[int]:
    """`gains` are by the first step that has each."""
    values, gain = list(KEYS), 1
    for step in range(step_count):
        gain = gains.get(step, gain)
        inputs = [[values[key - 1], step * (has_sensor and key == 0)] for key in KEYS]
        values = [mix_inputs(values[key], gain, inputs[key]) for key in KEYS]
    return values


def check_values(checkpoint: seqmail.Checkpoint, step_count: int, gains: dict[int, int]) -> None:
    cells, has_sensor = checkpoint.read_all(Cell).values(), bool(checkpoint.read_all(Sensor))
    assert [cell.step_count for cell in cells] == [step_count] * len(KEYS)
    assert [cell.value for cell in cells] == compute_values(step_count, gains, has_sensor)


def read_marked_actors(checkpoint: seqmail.Checkpoint) -> list[Cell | Sensor]:
    cell, sensor = checkpoint.read(Address(Cell, 0)), checkpoint.read(Address(Sensor, 0))
    assert cell is not None
    return [cell, sensor] if sensor and sensor.mode != "chained" else [cell]


def check_marks(
    checkpoint: seqmail.Checkpoint, origin: seqmail.Checkpoint | None = None, origin_step: int = 0
) -> None:
    """The marks of one step have one counter. At `origin_step`, it is that of `origin`."""
    for index, actor in enumerate(read_marked_actors(checkpoint)):
        counters = {origin_step: read_marked_actors(origin)[index].counter} if origin else {}
        assert origin is None or origin_step in dict(actor.marks)
        for step, counter in actor.marks:
            assert counter == counters.setdefault(step, counter), (type(actor), step)
