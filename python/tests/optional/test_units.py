"""Quantities of real libraries keep their unit, or are refused."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail

MODEL = """
import sys
import numpy as np
import seqmail

{definitions}
app = seqmail.App("model")

@app.actor(1, verify_every_save=True)
class Cell:
    def __init__(self, key):
        self.times, self.delay = np.array([1.0, 2.0]) * unit, 2.0 * unit

    def handle(self, context, sender, duration):
        self.times = self.times + duration + 1.0 * unit

@app.on_start
def supply_input(run):
    run.send(seqmail.Address(Cell, 0), 10.0 * unit)

@app.on_continue
def supply_more_input(run):
    run.send(seqmail.Address(Cell, 0), 100.0 * unit)

@app.on_finish
def print_result(run):
    times = run.client.read(seqmail.Address(Cell, 0)).times
    print("result", [float(time / unit) for time in times])

app.finish_when(lambda run: True)
app.main()
"""
PINT = "import pint\nregistry = pint.UnitRegistry()\nunit = registry.ms\n"
DEFINITIONS = {
    "quantities": "import quantities\nunit = quantities.ms",
    "astropy": "import astropy.units\nunit = astropy.units.ms",
    "pint": f"{PINT}pint.set_application_registry(registry)",
}


def run_model(directory: Path, *arguments: Any) -> tuple[int, str]:
    command = [sys.executable, "model.py", *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)
    return result.returncode, result.stdout + result.stderr


@pytest.mark.parametrize("library", DEFINITIONS)
def test_conversion_refuses_a_quantity(library: str) -> None:
    pytest.importorskip(library)
    variables: dict[str, Any] = {}
    exec(DEFINITIONS[library], variables)
    vector, scalar = np.ones(2) * variables["unit"], 2.0 * variables["unit"]
    for array_format, value in [
        (seqmail.Array(np.float64, None), vector),
        (seqmail.Array(np.float64, None), [scalar, scalar]),
        (seqmail.Array(np.float64), scalar),
        (seqmail.Array([("time", "f8")]), (scalar,)),
    ]:
        with pytest.raises(TypeError, match="has the unit"):
            array_format.convert_value(value)


@pytest.mark.parametrize("library", DEFINITIONS)
def test_state_keeps_its_unit_through_a_checkpoint_and_an_export(
    tmp_path: Path, library: str
) -> None:
    pytest.importorskip(library)
    (tmp_path / "model.py").write_text(MODEL.format(definitions=DEFINITIONS[library]))
    status, output = run_model(tmp_path, "launch", "--local", "2", "--run-dir", "first")
    assert (status, "result [12.0, 13.0]" in output) == (0, True), output
    options = "--local", "2", "--run-dir", "second", "--from", "first"
    status, output = run_model(tmp_path, "launch", *options)
    assert (status, "result [113.0, 114.0]" in output) == (0, True), output
    (path,) = (tmp_path / "second" / "results" / "export").rglob("Cell*")
    text = str(seqmail.read_table(path).to_dict())
    assert "millisecond" in text and "113." in text, text


def test_quantity_of_another_registry_fails_the_first_save(tmp_path: Path) -> None:
    pytest.importorskip("pint")
    model = MODEL.format(definitions=PINT).replace("10.0 * unit", "0.0").replace("+ duration", "")
    (tmp_path / "model.py").write_text(model)
    status, output = run_model(tmp_path, "launch", "--local", "2", "--run-dir", "run")
    assert (status, "self.times cannot be saved" in output) == (1, True), output
    assert "pint.set_application_registry" in output


def test_declared_registry_may_define_units_in_a_handler(tmp_path: Path) -> None:
    pytest.importorskip("pint")
    definitions = f"{DEFINITIONS['pint']}\nseqmail.declare_cache('registry')"
    model = MODEL.format(definitions=definitions).replace("+ 1.0 * unit", "+ 0.0 * registry.us")
    (tmp_path / "model.py").write_text(model)
    status, output = run_model(tmp_path, "launch", "--local", "2", "--run-dir", "run")
    assert (status, "result [11.0, 12.0]" in output) == (0, True), output
