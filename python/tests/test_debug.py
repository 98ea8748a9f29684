"""The `debug` subcommand."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import started_application
from seqmail import Address, Run
from seqmail.testing import LocalCluster
from started_application import Cell


def run_debug(*arguments: str, failing_step: int = 9) -> tuple[int, str]:
    result = subprocess.run(
        [sys.executable, started_application.__file__, "debug", *arguments],
        env={**os.environ, "FAILING_STEP": str(failing_step)},
        input="p 'local', marker, self.step_count\nquit\n",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=120,
    )
    return result.returncode, result.stdout


def test_failed_step_is_repeated_without_changing_the_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("FAILING_STEP", "9")
    with LocalCluster(started_application.app) as cluster:
        client = cluster.connect()
        started_application.supply_input(
            Run(cluster.cluster_file, started_application.app, tmp_path)
        )
        failures = cluster.wait_until(client.get_failures, allow_failures=True)
        [marker] = re.findall("ArithmeticError: (.*)", failures[Address(Cell, 5)])
        checkpoint = client.write_checkpoint(tmp_path)
        for source in f"--cluster={cluster.cluster_file}", f"--checkpoint={checkpoint}":
            status, output = run_debug("Cell/5", source)
            assert status == 1, output
            assert "Cell/5 failed in handle_step at step 9" in output
            assert f"(Pdb) ('local', '{marker}', 9)" in output
            status, output = run_debug("Cell/5", source, failing_step=-1)
            assert status == 0, output
            assert "without a failure" in output
            assert "Pdb" not in output
        status, output = run_debug("Cell/99", source)
        assert status == 1
        assert "no message, due timer or complete step" in output
        assert client.get_failures() == failures
        assert client.read(Address(Cell, 5)).step_count == 9


CACHING_MODEL = """
import functools, sys
import numpy as np
import seqmail
from seqmail.testing import LocalCluster

app = seqmail.App("caching")

@functools.cache
def draw_number(index):
    return np.random.default_rng().random()

@app.actor(1)
class Cell:
    def __init__(self, key):
        pass

    def handle(self, context, sender, message):
        raise ArithmeticError(draw_number(0))

if __name__ == "__main__":
    if sys.argv[1] != "test":
        app.main()
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        client.send(seqmail.Address(Cell, 0), None)
        print(*cluster.wait_until(client.get_failures, allow_failures=True).values())
        print(client.write_checkpoint("."))
"""


def test_cached_function_draws_the_numbers_of_the_nodes(tmp_path: Path) -> None:
    def run_model(*arguments: str) -> str:
        command = [sys.executable, "model.py", *arguments]
        result = subprocess.run(
            command, cwd=tmp_path, input="quit\n", capture_output=True, text=True, timeout=120
        )
        return result.stderr + result.stdout

    (tmp_path / "model.py").write_text(CACHING_MODEL)
    output = run_model("test")
    error = re.findall(r"ArithmeticError: 0\.\d+", output)[0]
    assert error in run_model("debug", "Cell/0", f"--checkpoint={output.splitlines()[-1]}")
