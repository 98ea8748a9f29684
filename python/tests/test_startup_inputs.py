"""A run keeps or compares the environment variables and data files that its script uses."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from process_support import kill_children, wait_until
from test_code_versions import LAUNCH, read_values, run_python, write_files

SCRIPT = """
import json, os, pathlib
os.environ["FLAGS"] = os.environ.get("FLAGS", "") + " --appended"
import numpy as np
import seqmail

app = seqmail.App("script", host_inputs=["SCRATCH", "host.txt"])

def get_setting(name):
    return int(os.getenv(f"MODEL_{name}", 1))

if not os.path.exists("cache.npy"):
    np.save("cache.npy", np.arange(3))
else:
    np.load("cache.npy")
UNUSED = os.getenv("SCRATCH"), os.getenv("API_TOKEN"), pathlib.Path("host.txt").read_text()
VALUES = [
    get_setting("GAIN"),
    int(np.loadtxt("rate.txt")),
    int(np.load("weights.npy")[0]),
    int(np.load("large.npy", mmap_mode="r")[-1]),
    max(int(path.read_text()) for path in pathlib.Path("samples").iterdir()),
    sum(int(path.read_text()) for path in pathlib.Path().glob("*.term")),
]

@app.actor(1)
class Cell:
    def __init__(self, key):
        self.values = None

    def handle(self, context, sender, message):
        self.values = [*VALUES, int(os.environ["RATE"])]

@app.on_start
def supply_input(run):
    run.wait_until(lambda: pathlib.Path("waiting").touch() or not pathlib.Path("hold").exists())
    for key in range(24):
        run.send(seqmail.Address(Cell, key), None)

@app.finish_when
def is_finished(run):
    return all(cell and cell.values for cell in run.client.read_many(Cell, range(24)))

@app.on_finish
def write_results(run):
    rows = [cell.values for cell in run.client.read_many(Cell, range(24))]
    (run.results_directory / "values.json").write_text(json.dumps(rows))

if __name__ == "__main__":
    app.main()
"""
EXPECTED_VALUES = [[1] * 7] * 24
LARGE_BYTE_COUNT = 17 << 20


@pytest.fixture(autouse=True)
def set_variables(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("RATE", "MODEL_GAIN", "SCRATCH", "API_TOKEN"):
        monkeypatch.setenv(name, "1")


def write_input_files(directory: Path) -> None:
    names = ["rate.txt", "host.txt", "first.term", *(f"samples/{index}" for index in range(101))]
    write_files(directory, dict.fromkeys(names, "1"))
    np.save(directory / "weights.npy", [1])
    np.save(directory / "large.npy", np.ones(LARGE_BYTE_COUNT, np.uint8))


@contextmanager
def start_held_launch(directory: Path, script: str = SCRIPT) -> Iterator[subprocess.Popen[bytes]]:
    write_input_files(directory)
    write_files(directory, {"model.py": script, "hold": ""})
    with subprocess.Popen([sys.executable, "model.py", *LAUNCH], cwd=directory) as launcher:
        try:
            wait_until(lambda: (directory / "waiting").exists() or launcher.poll() is not None)
            yield launcher
        finally:
            launcher.kill()


def interrupt_launch(directory: Path) -> None:
    with start_held_launch(directory) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (directory / "hold").unlink()


def test_restarted_nodes_read_the_original_data_files(tmp_path: Path) -> None:
    with start_held_launch(tmp_path) as launcher:
        write_files(tmp_path, {"rate.txt": "1000", "host.txt": "other"})
        np.save(tmp_path / "weights.npy", [1000])
        kill_children(launcher)
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == EXPECTED_VALUES


def test_next_launch_names_changed_variables_or_keeps_their_values(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    interrupt_launch(tmp_path)
    for name in ("RATE", "SCRATCH", "API_TOKEN"):
        monkeypatch.setenv(name, "1000")
    monkeypatch.delenv("MODEL_GAIN")
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 1
    names = "environment-variables/MODEL_GAIN, environment-variables/RATE, startup-files/cache.npy"
    assert f"differs in {names} from" in result.stderr
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == EXPECTED_VALUES
    assert not list((tmp_path / "run").rglob("API_TOKEN"))


def test_change_of_what_the_run_cannot_keep_stops_its_nodes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    interrupt_launch(tmp_path)
    monkeypatch.setenv("MODEL_BIAS", "1000")
    np.save(tmp_path / "large.npy", [1000])
    write_files(tmp_path, {"samples/7": "1000", "second.term": "1000"})
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    names = "environment-variables/MODEL_BIAS, startup-data/large.npy, startup-data/samples/*"
    assert f"differs in {names}, startup-files/second.term from code" in result.stderr


def test_removed_and_moved_files_stop_the_nodes(tmp_path: Path) -> None:
    write_files(tmp_path, {"spare/old.txt": "1000", "other.term": "0"})
    interrupt_launch(tmp_path)
    (tmp_path / "other.term").unlink()
    (tmp_path / "spare/old.txt").rename(tmp_path / "moved.term")
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    assert "differs in startup-files/moved.term, startup-files/other.term from" in result.stderr


def test_nodes_read_a_cache_in_place_of_its_source(tmp_path: Path) -> None:
    cache_code = """
if not os.path.exists("renamed.txt"):
    pathlib.Path("partial.txt").write_text(pathlib.Path("source.txt").read_text())
    os.replace("partial.txt", "renamed.txt")
else:
    pathlib.Path("renamed.txt").read_text()
UNUSED ="""
    write_files(tmp_path, {"source.txt": "1"})
    with start_held_launch(tmp_path, SCRIPT.replace("UNUSED =", cache_code)) as launcher:
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == EXPECTED_VALUES


def extend_script(code: str) -> str:
    return SCRIPT.replace("UNUSED =", f"{code}\nUNUSED =")


def test_nodes_restart_without_a_source_that_they_do_not_read(tmp_path: Path) -> None:
    cache_code = """
if not os.path.exists("derived.npy"):
    np.save("derived.npy", np.loadtxt("raw/source.txt"))
np.load("derived.npy")"""
    write_files(tmp_path, {"raw/source.txt": "1"})
    with start_held_launch(tmp_path, extend_script(cache_code)) as launcher:
        (tmp_path / "raw/source.txt").unlink()
        kill_children(launcher)
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == EXPECTED_VALUES


def test_replaced_cache_updated_file_and_missed_file_stop_the_nodes(tmp_path: Path) -> None:
    code = """
np.memmap("mapped.bin")
if os.path.exists("optional/rate.txt"):
    np.loadtxt("optional/rate.txt")
with open("counter.txt", "r+") as file:
    file.write(str(os.getpid()))
del file"""
    write_files(tmp_path, dict.fromkeys(["mapped.bin", "optional/rate.txt", "counter.txt"], "1"))
    np.save(tmp_path / "older.npy", [1000])
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    (tmp_path / "older.npy").replace(tmp_path / "cache.npy")
    write_files(tmp_path, {"mapped.bin": "2"})
    shutil.rmtree(tmp_path / "optional")
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    names = ", ".join(
        f"startup-files/{name}" for name in ("cache.npy", "mapped.bin", "optional/rate.txt")
    )
    assert f"differs in {names} from code" in result.stderr.rpartition("keeps its code")[2]


def test_progress_of_a_background_thread_is_not_part_of_the_code(tmp_path: Path) -> None:
    # Each process has read another number of files when it calls `app.main()`.
    code = """
import sys, threading
def start_prefetch(file_count):
    def prefetch_files():
        for index in range(file_count):
            pathlib.Path(f"prefetched/{index}").read_text()
        is_read.set()
        threading.Event().wait()
    is_read = threading.Event()
    threading.Thread(target=prefetch_files, daemon=True).start()
    is_read.wait()
start_prefetch({"node": 4, "drive": 1}.get(sys.argv[1], 2 + os.path.exists("hold")))"""
    write_files(tmp_path, {f"prefetched/{index}": "1" for index in range(4)})
    np.save(tmp_path / "cache.npy", [1])
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == EXPECTED_VALUES


SESSIONS_CODE = """
import concurrent.futures, threading
def start_threads():
    def prefetch_file():
        pathlib.Path("prefetched.txt").read_text()
        is_read.set()
        threading.Event().wait()
    is_read = threading.Event()
    threading.Thread(target=prefetch_file, daemon=True).start()
    is_read.wait()
    return concurrent.futures.ThreadPoolExecutor(2)
seqmail.declare_external("POOL")
POOL = start_threads()
TEXTS = list(POOL.map(pathlib.Path.read_text, pathlib.Path().glob("sessions/*/gain.txt")))"""
SESSIONS_SCRIPT = extend_script(SESSIONS_CODE).replace('get_setting("GAIN")', "int(max(TEXTS))")
SESSION_FILES = {"prefetched.txt": "1", "sessions/first/gain.txt": "1", "spare/gain.txt": "1000"}


@pytest.mark.parametrize("change", ["move", "move and write", "link"])
def test_directory_that_is_moved_in_stops_the_nodes(tmp_path: Path, change: str) -> None:
    write_files(tmp_path, SESSION_FILES)
    with start_held_launch(tmp_path, SESSIONS_SCRIPT) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    if change == "link":
        (tmp_path / "sessions/later").symlink_to("../spare")
    else:
        (tmp_path / "spare").rename(tmp_path / "sessions/later")
    if change == "move and write":
        (tmp_path / "sessions/later/notes").touch()
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    assert "differs in startup-files/sessions/later/gain.txt from" in result.stderr


def test_files_of_an_idle_pool_are_kept_beside_a_busy_thread(tmp_path: Path) -> None:
    write_files(tmp_path, SESSION_FILES)
    with start_held_launch(tmp_path, SESSIONS_SCRIPT) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    write_files(tmp_path, {"sessions/first/gain.txt": "1000"})
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == EXPECTED_VALUES


@pytest.mark.parametrize(
    "expression",
    [
        "joblib.Parallel(2)([joblib.delayed(pathlib.Path('gain.txt').read_text)()])[0]",
        "joblib.Parallel(2)([joblib.delayed(__import__('reader').read_gain)()])[0]",
        "subprocess.check_output([sys.executable, '-c', 'print(open(\"gain.txt\").read())'])",
        "subprocess.check_output([sys.executable, 'main.py', 'gain.txt'])",
    ],
)
def test_files_that_other_python_processes_read_are_kept(tmp_path: Path, expression: str) -> None:
    reader = "def read_gain():\n    return open('gain.txt').read()"
    main = "import reader; print(reader.read_gain())"
    write_files(tmp_path, {"gain.txt": "1", "reader.py": reader, "main.py": main})
    script = extend_script("import joblib, subprocess, sys")
    with start_held_launch(
        tmp_path, script.replace('get_setting("GAIN")', f"int({expression})")
    ) as launcher:
        write_files(tmp_path, {"gain.txt": "1000", "reader.py": "def read_gain(): return 2000"})
        kill_children(launcher)
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == EXPECTED_VALUES


def test_change_of_a_file_in_the_command_of_a_child_stops_the_nodes(tmp_path: Path) -> None:
    code = """
import subprocess, sys
subprocess.run(["sort", "--output=sorted.txt", "first.txt"], cwd="data", check=True)
os.system("cat 'data/second file.txt'>/dev/null")
subprocess.run(["bash", "-c", "cd data && cat $PWD/../data/third* >/dev/null"], check=True)
subprocess.run([sys.executable, "-I", "-c", "", "isolated.txt"], check=True)
subprocess.run([sys.executable, "main.py"], check=True)"""
    names = ["data/first.txt", "data/second file.txt", "data/third.txt", "isolated.txt", "main.py"]
    write_files(tmp_path, dict.fromkeys([*names, "data/sorted.txt"], "1"))
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    write_files(tmp_path, dict.fromkeys(names, "2"))
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    keys = ", ".join(f"startup-files/{name}" for name in names)
    assert f"differs in {keys} from code" in result.stderr.rpartition("keeps its code")[2]


@pytest.mark.parametrize(
    "command", [r"""echo '*.csv' "*.csv" \*.csv $((2 * 3))""", "ls launch* other*"]
)
def test_logs_and_quoted_patterns_are_not_compared(tmp_path: Path, command: str) -> None:
    write_input_files(tmp_path)
    # Both files grow between the launcher's start and a node's, without an observed access.
    code = f"""
os.spawnlp(os.P_WAIT, "sh", "sh", "-c", "echo 1 | tee -a other.log progress.csv >/dev/null")
os.system({command!r})"""
    write_files(tmp_path, {"model.py": extend_script(code)})
    with (tmp_path / "launch.txt").open("w") as log:
        arguments = [sys.executable, "model.py", *LAUNCH]
        result = subprocess.run(arguments, cwd=tmp_path, stdout=log, stderr=log, timeout=300)
    assert result.returncode == 0, (tmp_path / "launch.txt").read_text()


def test_script_whose_children_build_files_resumes(tmp_path: Path) -> None:
    code = """
import tempfile
os.system("test -e built.txt || cp rate.txt built.txt")
os.system("cp rate.txt partial.$$ && mv partial.$$ table.txt")
pathlib.Path("table.txt").read_text()
DIRECTORY = tempfile.mkdtemp()
os.system(f"cp rate.txt {DIRECTORY}/tool")
os.system(f"cat {DIRECTORY}/tool >/dev/null")"""
    np.save(tmp_path / "cache.npy", [1])
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 0, result.stderr


def test_child_processes_keep_their_site_customization(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_files(tmp_path, {"site-packages/sitecustomize.py": "VALUE = 1"})
    paths = [str(tmp_path / "site-packages"), os.getenv("PYTHONPATH")]
    monkeypatch.setenv("PYTHONPATH", search_path := os.pathsep.join(filter(None, paths)))
    command = "[sys.executable, '-c', 'import sitecustomize; print(sitecustomize.VALUE)']"
    script = extend_script("import subprocess, sys")
    script = script.replace('get_setting("GAIN")', f"int(subprocess.check_output({command}))")
    check = f"    assert os.environ['PYTHONPATH'] == {search_path!r}\n"
    script = script.replace("def supply_input(run):\n", f"def supply_input(run):\n{check}")
    with start_held_launch(tmp_path, script) as launcher:
        (tmp_path / "hold").unlink()
        assert launcher.wait(120) == 0
    assert read_values(tmp_path) == EXPECTED_VALUES


def test_new_and_removed_files_of_a_command_stop_the_nodes(tmp_path: Path) -> None:
    code = """
import glob, subprocess
os.system("cat data/*.txt named.txt override.txt */moved.csv >/dev/null 2>&1")
subprocess.run(["true", *glob.glob("listed/*")], check=True)"""
    removed_names = ["data/old.txt", "listed/old.txt", "named.txt"]
    new_names = ["data/new.txt", "listed/new.txt", "override.txt"]
    write_files(tmp_path, dict.fromkeys([*removed_names, "spare/inner/moved.csv"], "1"))
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    for name in "hold", *removed_names:
        (tmp_path / name).unlink()
    write_files(tmp_path, dict.fromkeys(new_names, "1"))
    (tmp_path / "spare/inner").rename(tmp_path / "outer")
    result = run_python(tmp_path, "model.py", *LAUNCH, "--keep-code")
    assert result.returncode == 1
    names = sorted([*removed_names, *new_names, "outer/moved.csv"])
    keys = ", ".join(f"startup-files/{name}" for name in names)
    assert f"differs in {keys} from code" in result.stderr.rpartition("keeps its code")[2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every match counts as an input")
def test_new_file_that_a_command_matches_and_never_reads_is_no_change(tmp_path: Path) -> None:
    np.save(tmp_path / "cache.npy", [1])
    with start_held_launch(tmp_path, extend_script('os.system("ls *.pdf")')) as launcher:
        launcher.terminate()
        launcher.wait(120)
    (tmp_path / "hold").unlink()
    write_files(tmp_path, {"notes.pdf": "1"})
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 0, result.stderr


def test_run_resumes_with_rebuilt_products_and_caches(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
import gzip
os.system("test -e part-a.bin || for name in a b; do echo $$ >part-$name.bin; done; cat part-*")
os.system("test -e $SCRATCH.so || cp rate.txt $SCRATCH.so")
if not os.path.exists("cache.gz"):
    pathlib.Path("cache.gz").write_bytes(gzip.compress(b"1", mtime=os.getpid()))
pathlib.Path("cache.gz").read_bytes()"""
    np.save(tmp_path / "cache.npy", [1])
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    for name in "hold", "part-a.bin", "part-b.bin", "cache.gz":
        (tmp_path / name).unlink()
    monkeypatch.setenv("SCRATCH", "next-job")
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 0, result.stderr


def test_script_that_reads_its_own_cache_resumes_and_is_continued(tmp_path: Path) -> None:
    code = """
if not os.path.exists("derived.npy"):
    np.save("derived.npy", np.loadtxt("source.txt"))
np.load("derived.npy")
try:
    pathlib.Path("optional.txt").read_text()
except FileNotFoundError:
    pass"""
    write_files(tmp_path, {"source.txt": "1", "optional.txt": "1"})
    with start_held_launch(tmp_path, extend_script(code)) as launcher:
        launcher.terminate()
        assert launcher.wait(120) == 75
    (tmp_path / "hold").unlink()
    np.save(tmp_path / "derived.npy", 1000.0)
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 1 and "Pass --keep-code" in result.stderr
    np.save(tmp_path / "derived.npy", 1.0)
    (tmp_path / "optional.txt").unlink()
    result = run_python(tmp_path, "model.py", *LAUNCH)
    assert result.returncode == 1 and "Pass --keep-code" in result.stderr
    write_files(tmp_path, {"optional.txt": "1"})
    for arguments in LAUNCH, ["launch", "--run-dir=later", "--from=run"]:
        result = run_python(tmp_path, "model.py", *arguments)
        assert result.returncode == 0, result.stderr
    assert read_values(tmp_path) == EXPECTED_VALUES
