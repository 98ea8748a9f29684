"""An upgrade that would read queued values in another format is refused."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import seqmail
from test_code_versions import LAUNCH, run_python

SCRIPT = """
import numpy as np
import seqmail

app = seqmail.App("formats")

@app.actor(1, vote=seqmail.Array(np.int64, 2), message=None)
class Cell:
    def __init__(self, key):
        self.sums = []

    def handle_start(self, context, start):
        self.recipients = start.recipients
        return [3, 7]

    def handle(self, context, sender, message):
        pass

    def handle_step(self, context, votes):
        self.sums.append(float(votes.values.sum()))
        context.contribute(total, 1)
        context.send_vote(Cell, self.recipients, [3, 7])

total = app.add_reduction(2, Cell, Cell, value=seqmail.Array(np.int32), combine=np.add)

@app.on_start
def supply_input(run):
    run.start_reduction(total, range(2), delay=2)
    run.start_model(Cell, [(0, 1), (1, 0)], reductions=[total])

if __name__ == "__main__":
    app.main()
"""


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected"),
    [
        ("np.int64", "np.float64", "vote of Cell was Array(int64, (2,)), and is Array(float64"),
        ("np.int32", "np.float32", "was Array(int32, ()), and is Array(float32, ())"),
    ],
)
def test_run_refuses_another_format_of_its_votes_and_continues_without_it(
    tmp_path: Path, old_text: str, new_text: str, expected: str
) -> None:
    def launch(script: str, *arguments: str) -> tuple[int, str]:
        (tmp_path / "model.py").write_text(script)
        result = run_python(tmp_path, "model.py", *LAUNCH, *arguments)
        return result.returncode, result.stderr

    status, output = launch(SCRIPT, "--stop-at-step", "3")
    assert status == 0, output
    (code_directory,) = (tmp_path / "run/code").iterdir()
    arguments = "--stop-at-step", "6", "--upgrade-from", code_directory.name
    status, output = launch(SCRIPT.replace(old_text, new_text), *arguments)
    assert status == 1 and expected in output, output

    # No message is queued, so their format can change.
    status, output = launch(SCRIPT.replace("message=None", "message=bytes"), *arguments)
    assert status == 0, output
    result = run_python(tmp_path, "model.py", "export", "--checkpoint", "run/checkpoints", "export")
    assert result.returncode == 0, result.stderr
    cells = pd.read_parquet(tmp_path / "export/states/Cell.parquet")
    assert [list(sums) for sums in cells["sums"]] == [[10] * 6] * 2


def test_stored_name_has_the_layout_of_an_array() -> None:
    formats = [
        seqmail.Array(np.float32, (2, 3)),
        seqmail.Array(">f4", (None, 2)),
        seqmail.Array([("a", "u1"), ("b", "i2", (2,))]),
        seqmail.Array("datetime64[ms]"),
    ]
    assert [array._get_stored_name() for array in formats] == [
        "Array(float32, (2, 3))",
        "Array(>f4, (None, 2))",
        "Array({a: uint8 at 0, b: int16(2,) at 1} in 5 bytes, ())",
        "Array(<M8[ms], ())",
    ]


def test_format_of_a_reduction_changes_while_its_results_are_empty(tmp_path: Path) -> None:
    script = SCRIPT.replace("(total, 1)", "(total, 1 if context.step > 20 else None)")
    (tmp_path / "model.py").write_text(script)
    result = run_python(tmp_path, "model.py", *LAUNCH, "--stop-at-step", "3")
    assert result.returncode == 0, result.stderr
    (code_directory,) = (tmp_path / "run/code").iterdir()
    (tmp_path / "model.py").write_text(script.replace("np.int32", "np.float32"))
    arguments = "--stop-at-step", "30", "--upgrade-from", code_directory.name
    result = run_python(tmp_path, "model.py", *LAUNCH, *arguments)
    assert result.returncode == 0, result.stderr
