"""Writes the files of the Python tutorials and the README, and runs their commands."""

import os
import re
import subprocess
import sys
from pathlib import Path

README_PATH = Path(__file__).parents[2] / "README.md"
# The second tutorial uses the files of the first.
TUTORIAL_PATHS = [
    Path(__file__).parents[2] / "docs" / name
    for name in ("tutorial-steps.md", "tutorial-python.md")
]


def test_tutorials_run(tmp_path: Path) -> None:
    commands = []
    text = "".join(path.read_text() for path in TUTORIAL_PATHS)
    for language, code in re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL):
        if language == "sh":
            commands.append(code)
            continue
        # The first line names the file.
        with (tmp_path / code.split()[1]).open("a") as file:
            file.write(f"{code}\n\n")
    assert len(commands) == 4
    for command in [*commands, "python -m mypy --strict model.py test_model.py counter.py"]:
        run_commands(command, tmp_path)


def test_readme_example_runs(tmp_path: Path) -> None:
    _, example = README_PATH.read_text().split("```python\n", 1)
    code, _, commands, *_ = example.split("```")
    (tmp_path / "counter.py").write_text(code)
    assert "5050" in run_commands(commands.removeprefix("sh"), tmp_path)


def run_commands(commands: str, directory: Path) -> str:
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = {**os.environ, "PATH": search_path}
    return subprocess.check_output(
        ["bash", "-ec", commands], cwd=directory, env=environment, text=True, timeout=300
    )
