"""A run keeps its script and the user's modules, whatever happens to their files."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from process_support import kill_children, wait_until

ACTOR_COUNT = 24

# Each file contributes one value to what an actor records. Only the script is loaded at the start.
FILES = {
    "model.py": """
import importlib, json, multiprocessing, pathlib, sys
assert "numpy" not in sys.modules or __name__ != "__main__"
import seqmail

app = seqmail.App("script")
VALUE = 1

@app.actor(1)
class Cell:
    def __init__(self, key):
        self.values = None

    def handle(self, context, sender, name):
        import late
        from namespace.nested import leaf
        plugin = importlib.import_module(name)
        data = pathlib.Path(__file__).with_name("data.txt").read_text()
        self.values = [VALUE, late.VALUE, leaf.VALUE, plugin.VALUE, int(data)]

@app.on_start
def supply_input(run):
    run.wait_until(lambda: pathlib.Path("waiting").touch() or not pathlib.Path("hold").exists())
    for key in range(24):
        run.send(seqmail.Address(Cell, key), "plugins.first")

@app.finish_when
def is_finished(run):
    return all(cell and cell.values for cell in run.client.read_many(Cell, range(24)))

def read_value():
    import late
    return VALUE * late.VALUE

@app.on_finish
def write_results(run):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        value = pool.apply(read_value)
    values = [[VALUE * value, *cell.values] for cell in run.client.read_many(Cell, range(24))]
    (run.results_directory / "values.json").write_text(json.dumps(values))

if __name__ == "__main__":
    app.main()
""",
    "late.py": "VALUE = 1",
    "namespace/nested/leaf.py": "VALUE = 1",
    "plugins/__init__.py": "",
    "plugins/first.py": "VALUE = 1",
    "data.txt": "1",
}
LAUNCH = ["launch", "--run-dir", "run"]


def write_files(directory: Path, files: dict[str, str], value: int = 1) -> None:
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text.replace("VALUE = 1", f"VALUE = {value}"))


def run_python(directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)


@contextmanager
def start_held_launch(
    directory: Path, *target: str, files: dict[str, str] = FILES
) -> Iterator[subprocess.Popen[bytes]]:
    write_files(directory, files | {"hold": ""})
    with subprocess.Popen([sys.executable, *target, *LAUNCH], cwd=directory) as launcher:
        try:
            wait_until(lambda: (directory / "waiting").exists() or launcher.poll() is not None)
            yield launcher
        finally:
            launcher.kill()


def read_values(directory: Path) -> object:
    return json.loads((directory / "run/results/values.json").read_text())


def get_code_id(directory: Path, *target: str) -> str:
    """Returns the id that a node logs at its start."""
    cluster = ["--cluster", "cluster.toml"]
    address = f"127.1.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    run_python(directory, *target, "init", *cluster, "--nodes", f"{address}:9290,{address}:9291")
    command = [sys.executable, *target, "node", *cluster, "--data-dir", "data"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as node:
        assert node.stderr is not None
        line = node.stderr.readline()
        node.kill()
    match = re.search(r'node started.* code="(\w+)"', line)
    assert match, line
    return match[1]


@pytest.mark.parametrize("target", ["model.py", "-X utf8 -m model"])
def test_restarted_nodes_and_driver_run_the_original_files(tmp_path: Path, target: str) -> None:
    with start_held_launch(tmp_path, *target.split()) as launcher:
        write_files(tmp_path, FILES, value=1000)
        shutil.rmtree(tmp_path / "namespace")
        kill_children(launcher)
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == [[1] * 6] * ACTOR_COUNT


def test_interrupted_run_changes_its_code_only_on_request(tmp_path: Path) -> None:
    with start_held_launch(tmp_path, "model.py") as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    write_files(tmp_path, {"late.py": FILES["late.py"]}, value=2)
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 1
    match = re.search(r"differs in late.py from .*`--upgrade-from (\w+)`", result.stderr)
    assert match, result.stderr

    shutil.copytree(tmp_path / "run", tmp_path / "copy", symlinks=True)
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == [[1] * 6] * ACTOR_COUNT

    shutil.rmtree(tmp_path / "run")
    (tmp_path / "copy").rename(tmp_path / "run")
    result = run_python(tmp_path, "model.py", *LAUNCH, "--upgrade-from", match[1])
    assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == [[2, 1, 2, 1, 1, 1]] * ACTOR_COUNT
    assert (tmp_path / "run/results/code.txt").read_text().endswith("changed in late.py\n")


def test_code_id_covers_what_the_script_can_import_and_not_its_path(tmp_path: Path) -> None:
    script = FILES["model.py"].replace("importlib.import_module(name)", "__import__('plugins')")
    files = FILES | {"model.py": script, "analyze.py": "VALUE = 1"}
    for name in ("a", "b"):
        write_files(tmp_path / name, files)
    expected_id = get_code_id(tmp_path, "a/model.py")
    assert get_code_id(tmp_path / "b", "-m", "model") == expected_id
    for name in (
        "analyze.py",
        "model.py",
        "late.py",
        "namespace/nested/leaf.py",
        "plugins/first.py",
    ):
        write_files(tmp_path / "a", files)
        write_files(tmp_path / "a", {name: files[name]}, value=2)
        assert (get_code_id(tmp_path, "a/model.py") == expected_id) == (name == "analyze.py"), name

    script = script.replace('App("script")', 'App("script", code_version="abc")')
    for value, name in enumerate(("a", "b")):
        write_files(tmp_path / name, {"model.py": script}, value)
    assert get_code_id(tmp_path, "a/model.py") == get_code_id(tmp_path, "b/model.py")


def test_node_without_a_launcher_imports_the_files_of_its_start(tmp_path: Path) -> None:
    script = """
import pathlib, pkgutil, seqmail, seqmail.testing

app = seqmail.App("script")

@app.actor(1)
class Reader:
    def __init__(self, key):
        pass

    def handle_request(self, context, reply_to, name):
        try:
            import late
            context.reply(reply_to, pkgutil.resolve_name(name).VALUE)
        except ImportError as error:
            context.reply(reply_to, str(error))

if __name__ == "__main__":
    with seqmail.testing.LocalCluster(app) as cluster:
        client, address = cluster.connect(), seqmail.Address(Reader, 1)
        pathlib.Path("late.py").write_text("VALUE = 1000")
        assert client.request(address, "late") == 1
        assert "add `import other` to the script" in client.request(address, "other")
        client.wait_until_redundant()
        cluster.restart(0)
        cluster.wait_until(lambda: "differs in late.py from" in cluster.format_logs())
        assert {client.request(seqmail.Address(Reader, key), "late") for key in range(24)} == {1}
        cluster.restart_all()
        assert client.request(address, "late") == 1000
"""
    write_files(tmp_path, {"model.py": script, "late.py": "VALUE = 1", "other.py": "VALUE = 1"})
    result = run_python(tmp_path, "model.py")
    assert result.returncode == 0, result.stderr
