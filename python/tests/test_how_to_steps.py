"""Writes the files of `docs/how-to-steps.md`, and runs its commands in order."""

import re
from pathlib import Path

import seqmail
from test_tutorial import run_commands

PAGE_PATH = Path(__file__).parents[2] / "docs/how-to-steps.md"


def test_page_runs(tmp_path: Path) -> None:
    commands, file_names = [], set()
    for language, code in re.findall(r"```(\w+)\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL):
        if language == "sh":
            commands.append(code)
        elif language == "python":
            # The first line names the file.
            file_names.add(name := code.split()[1])
            with (tmp_path / name).open("a") as file:
                file.write(f"{code}\n\n")
    for command in [*commands, f"python -m mypy --strict {' '.join(file_names)}"]:
        run_commands(command, tmp_path)
    base, fork = ((tmp_path / name / "results/values.txt") for name in ("base", "rate-0.5"))
    assert base.read_text() != fork.read_text()
    snapshot_names = sorted(path.stem for path in (tmp_path / "base/snapshots").iterdir())
    assert snapshot_names == ["step-200", "step-250", "step-300"]
    # The hook's last limit may differ in a continued run.
    run_commands(
        "python ring.py launch --run-dir longer --from base --set step_count=310", tmp_path
    )
    cells = seqmail.read_table(tmp_path / "longer/results/export/states/Cell.parquet")
    assert set(cells["step_count"]) == {310}
