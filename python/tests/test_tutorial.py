"""Writes the tutorial's files, and runs its commands."""

import os
import re
import subprocess
import sys
from pathlib import Path

TUTORIAL_PATH = Path(__file__).parents[2] / "docs/tutorial-python.md"


def test_tutorial_runs(tmp_path: Path) -> None:
    commands = []
    for language, code in re.findall(r"```(\w+)\n(.*?)```", TUTORIAL_PATH.read_text(), re.DOTALL):
        if language == "sh":
            commands.append(code)
            continue
        # The first line names the file.
        with (tmp_path / code.split()[1]).open("a") as file:
            file.write(f"{code}\n\n")
    assert len(commands) == 3
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    for command in [*commands, "python -m mypy --strict model.py test_model.py"]:
        subprocess.run(
            ["bash", "-ec", command],
            cwd=tmp_path,
            env={**os.environ, "PATH": search_path},
            check=True,
            timeout=300,
        )
