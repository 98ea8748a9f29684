"""Runs a copy of `replay_application.py` in a temporary working directory."""

import json
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from process_support import list_children, wait_until
from replay_application import MODULUS, Operation

SMALL_LIMITS = 'limits = {client_backlog_bytes = "32KiB", journal_segment_bytes = "1MiB"}'


class Workspace:
    def __init__(self, directory: Path, operations: Sequence[Operation] = (("send", 0),)) -> None:
        self.directory, self.command = directory, [sys.executable, "model.py"]
        shutil.copy(Path(__file__).with_name("replay_application.py"), directory / "model.py")
        self.write_json("operations", operations)
        self.write_config()

    def write_json(self, name: str, value: object) -> None:
        (self.directory / f"{name}.json").write_text(json.dumps(value))

    def write_config(self, *lines: str) -> None:
        (self.directory / "config.toml").write_text("\n".join([SMALL_LIMITS, *lines]))

    def edit_model(self, old_text: str, new_text: str) -> None:
        path = self.directory / "model.py"
        assert old_text in path.read_text()
        path.write_text(path.read_text().replace(old_text, new_text))

    def run_command(self, *arguments: str) -> tuple[int, str]:
        result = subprocess.run(
            [*self.command, *arguments], cwd=self.directory, capture_output=True, timeout=300
        )
        return result.returncode, (result.stdout + result.stderr).decode()

    def launch_run(self, name: str, expected_status: int, *arguments: str) -> str:
        """Returns the output."""
        status, output = self.run_command(*build_launch_arguments(name), *arguments)
        assert status == expected_status, output
        return output

    @contextmanager
    def start_run(self, name: str, *arguments: str) -> Iterator[subprocess.Popen[bytes]]:
        """Yields a launcher whose input is accepted and whose run does not finish, and kills it."""
        hold_path, held_path = self.directory / f"hold-{name}", self.directory / "held"
        hold_path.touch()
        held_path.unlink(missing_ok=True)
        command = [*self.command, *build_launch_arguments(name), *arguments]
        with (self.directory / "launcher.log").open("w") as log:
            launcher = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        try:
            wait_until(lambda: held_path.exists() or launcher.poll() is not None)
            assert launcher.poll() is None, self.read_log()
            yield launcher
        finally:
            launcher.kill()
            launcher.wait()
            hold_path.unlink(missing_ok=True)

    def interrupt_run(self, name: str) -> None:
        with self.start_run(name) as launcher:
            launcher.terminate()
            assert launcher.wait(120) == 75, self.read_log()

    def kill_run(self, name: str, *arguments: str) -> None:
        with self.start_run(name, *arguments) as launcher:
            process_ids = list_children(launcher, "node") + list_children(launcher, "drive")
        wait_until(lambda: not any(Path(f"/proc/{id}/cwd").exists() for id in process_ids))

    def read_log(self) -> str:
        return (self.directory / "launcher.log").read_text()

    def read_result(self, name: str) -> Any:
        """Returns what the hook has seen and each cell has handled, without the random parts."""
        lists = json.loads((self.directory / name / "results/result.json").read_text())
        return [[value % MODULUS for value in values] for values in lists]

    def read_code_id(self, name: str) -> str:
        return str(json.loads((self.directory / name / "launch-1/code.json").read_text())["id"])

    def count_accepted(self, name: str) -> int:
        status, output = self.run_command("audit", f"--run-dir={name}")
        assert status == 0, output
        return int(output.split("\naccepted")[1].split()[0])


def build_launch_arguments(name: str) -> list[str]:
    return ["launch", "--run-dir", name, "--config", "config.toml"]
