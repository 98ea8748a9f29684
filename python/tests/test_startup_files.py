"""A run keeps the configuration files that its script reads as it starts."""

import re
from pathlib import Path

import pytest

from process_support import kill_children
from test_code_versions import LAUNCH, read_values, run_python, start_held_launch, write_files

SCRIPT = """
import importlib.util, json, multiprocessing, os, pathlib, runpy, sys, tempfile, tomllib, warnings
warnings.warn("this reads the script's source")
import seqmail

app = seqmail.App("script")

def load_module(name, is_registered):
    spec = importlib.util.spec_from_file_location(name, f"experiments/{name}.py")
    module = importlib.util.module_from_spec(spec)
    if is_registered:
        sys.modules[name] = module
    spec.loader.exec_module(module)
    return module

with open("../outside.toml", "rb") as file:
    assert file.name == "../outside.toml"
    VALUES = [
        tomllib.load(file)["VALUE"],
        tomllib.loads(pathlib.Path(__file__).with_name("beside.toml").read_text())["VALUE"],
        runpy.run_path("experiments/executed.py")["VALUE"],
        load_module("loaded", False).VALUE,
        load_module("registered", True).VALUE,
    ]

# A file that each process writes for itself is not code.
own_path = pathlib.Path(f"process-{os.getpid()}.json")
own_path.write_text(str(os.getpid()))
assert own_path.read_text() == str(os.getpid())

@app.actor(1)
class Cell:
    def __init__(self, key):
        self.values = None

    def handle(self, context, sender, message):
        self.values = list(VALUES)

@app.on_start
def supply_input(run):
    run.wait_until(lambda: pathlib.Path("waiting").touch() or not pathlib.Path("hold").exists())
    for key in range(24):
        run.send(seqmail.Address(Cell, key), None)

@app.finish_when
def is_finished(run):
    return all(cell and cell.values for cell in run.client.read_many(Cell, range(24)))

def get_values():
    return VALUES

@app.on_finish
def write_results(run):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        rows = [VALUES, pool.apply(get_values)]
    rows += [cell.values for cell in run.client.read_many(Cell, range(24))]
    (run.results_directory / "values.json").write_text(json.dumps(rows))

if __name__ == "__main__":
    app.main()
"""
MODULE_NAMES = [f"experiments/{name}.py" for name in ("executed", "loaded", "registered")]
FILES = dict.fromkeys(["../outside.toml", "beside.toml", *MODULE_NAMES], "VALUE = 1")
PROJECT_FILES = {"model.py": SCRIPT} | FILES
ROW_COUNT = 26


@pytest.mark.parametrize("target", ["model.py", "-m model"])
def test_restarted_nodes_and_driver_read_the_original_files(tmp_path: Path, target: str) -> None:
    directory = tmp_path / "project"
    with start_held_launch(directory, *target.split(), files=PROJECT_FILES) as launcher:
        write_files(directory, FILES, value=1000)
        kill_children(launcher)
        (directory / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(directory) == [[1] * 5] * ROW_COUNT


def test_interrupted_run_takes_a_changed_file_only_on_request(tmp_path: Path) -> None:
    directory = tmp_path / "project"
    with start_held_launch(directory, "model.py", files=PROJECT_FILES) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (directory / "hold").unlink()
    write_files(directory, {"beside.toml": "VALUE = 2"})
    result = run_python(directory, "model.py", *LAUNCH)
    assert result.returncode == 1
    pattern = r"differs in startup-files/beside.toml from .*`--upgrade-from (\w+)`"
    match = re.search(pattern, result.stderr)
    assert match, result.stderr
    result = run_python(directory, "model.py", *LAUNCH, "--upgrade-from", match[1])
    assert result.returncode == 0, result.stderr
    assert read_values(directory) == [[1, 2, 1, 1, 1]] * ROW_COUNT


POOL_SCRIPT = SCRIPT.replace(
    "@app.actor(1)",
    """
import signal
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor(1) as threads:
    VALUES.append(int(threads.submit(pathlib.Path("thread.txt").read_text).result()))
del threads
if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(1) as processes:
        VALUES.append(int(processes.apply(pathlib.Path("process.txt").read_text)))
        # `terminate` would otherwise hang in some runs.
        assert processes.apply(signal.getsignal, [signal.SIGTERM]) is signal.SIG_DFL
    del processes
else:
    VALUES.append(1)

@app.actor(1)""",
)


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_files_that_threads_and_worker_processes_read_are_kept(tmp_path: Path, method: str) -> None:
    directory, names = tmp_path / "project", ["thread.txt", "process.txt"]
    files = (
        FILES
        | {"model.py": POOL_SCRIPT.replace('"fork"', repr(method))}
        | dict.fromkeys(names, "1")
    )
    with start_held_launch(directory, "model.py", files=files) as launcher:
        write_files(directory, dict.fromkeys(names, "1000") | {"model.py": "raise SystemExit(1)"})
        kill_children(launcher)
        (directory / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(directory) == [[1] * 7] * ROW_COUNT


def test_module_beside_an_installed_library_is_kept(tmp_path: Path) -> None:
    script = SCRIPT.replace(
        "@app.actor(1)", "import helper, library\nVALUES.append(helper.VALUE)\n@app.actor(1)"
    )
    files = FILES | {
        "model.py": script,
        "helper.py": "VALUE = 1",
        "library/__init__.py": "",
        "library-1.dist-info/RECORD": "library/__init__.py,,\n",
    }
    with start_held_launch(directory := tmp_path / "project", "model.py", files=files) as launcher:
        write_files(directory, {"helper.py": "VALUE = 1000"})
        kill_children(launcher)
        (directory / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(directory) == [[1] * 6] * ROW_COUNT
    assert not list(directory.glob("run/code/*/library"))


def test_file_that_is_read_before_the_import_of_seqmail_is_refused(tmp_path: Path) -> None:
    script = "import pathlib; pathlib.Path('early.json').read_text()" + SCRIPT
    write_files(directory := tmp_path / "project", {"model.py": script, "early.json": "1"} | FILES)
    result = run_python(directory, "model.py", *LAUNCH)
    assert result.returncode == 1
    assert "early.json before `import seqmail`" in result.stderr
