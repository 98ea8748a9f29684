"""A global that cannot be compared needs `declare_external`, and ordinary ones do not."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = """
import functools, queue, sqlite3, threading
import seqmail

app = seqmail.App("model")

def connect(path=":memory:", **options):
    return sqlite3.connect(path, check_same_thread=False, **options)

{definitions}

@app.actor(1)
class Cell:
    def __init__(self, key):
        pass

    def handle(self, context, sender, message):
        self.result = {expression}

@app.on_start
def supply_input(run):
    run.send(seqmail.Address(Cell, 0), None)

@app.on_finish
def print_result(run):
    print("result", run.client.read(seqmail.Address(Cell, 0)).result)

app.finish_when(lambda run: True)
app.main()
"""

OPAQUE_GLOBALS = """
import concurrent.futures, dataclasses, socket

DATABASE, CURSOR = connect(), connect().cursor()
SHARED = connect("file:items?mode=memory&cache=shared", uri=True)
ATTACHED, FILE_DATABASE = connect(), connect("items.db")
ATTACHED.execute("attach 'other.db' as other")
QUEUE, EVENT = queue.Queue(), threading.Event()
POOLS = {"io": [concurrent.futures.ThreadPoolExecutor(1)]}
SCRATCH_FILE, SOCKET = open("scratch", "w+"), socket.socket()

class Connection(sqlite3.Connection):
    pass

class Store:
    shared = queue.SimpleQueue()

    def __init__(self):
        self.connection = connect(factory=Connection)

@dataclasses.dataclass(slots=True)
class SlotStore:
    connection: object

STORE, SLOT_STORE = Store(), SlotStore(connect())

def query(connection=connect()):
    connection.execute("create table items as select 7")
    DATABASE.execute("pragma user_version = 1"), QUEUE.put(1), EVENT.set()
    return connection.execute("select * from items").fetchone()[0]
"""

ORDINARY_GLOBALS = """
import abc, argparse, configparser, csv, gzip, logging, pathlib, re, struct, sys, tempfile, typing
import numpy as np, pandas as pd, scipy.stats
from numpy import r_
from sklearn.linear_model import LinearRegression

logging.basicConfig()
LOGGER, HANDLER = logging.getLogger("model"), logging.StreamHandler()
PATTERN, MATCH, HEADER = re.compile("a+"), re.match("a", "a"), struct.Struct("<I")
DIRECTORY = pathlib.Path(tempfile.mkdtemp(dir="."))
PARSER = argparse.ArgumentParser()
PARSER.add_argument("--rate", type=float, default=7)
ARGUMENTS, SETTINGS = PARSER.parse_args([]), configparser.ConfigParser()
LOCK, REENTRANT_LOCK = threading.Lock(), threading.RLock()
OUTPUT, LOG, STREAM = open(DIRECTORY / "out", "wb"), open(DIRECTORY / "log", "a"), sys.stdout
COMPRESSED_OUTPUT = gzip.open(DIRECTORY / "out.gz", "wt")
with open(DIRECTORY / "rows.csv", "w+") as closed_file:
    closed_file.write("a\\n1\\n")
with open(DIRECTORY / "rows.csv") as source:
    reader = csv.DictReader(source)
    ROWS = list(reader)
np.savez(DIRECTORY / "weights.npz", weights=np.ones(3))
ARCHIVE = np.load(DIRECTORY / "weights.npz")
GENERATOR, LIMITS = np.random.default_rng(0), np.finfo("f")
TABLE = pd.DataFrame({"a": [0.0, 1.0], "b": pd.Categorical(["x", "y"])})
GROUPS, DISTRIBUTION = TABLE.groupby("b"), scipy.stats.norm(0, 1)
COLUMNS, LABELS = TABLE.columns, pd.MultiIndex.from_tuples([(1, "a")])
WRITER, CONDITION = csv.DictWriter(LOG, ["a"]), threading.Condition()
MODEL = LinearRegression().fit([[0], [1]], [0, 1])

class Shape(abc.ABC):
    pass

class Sized(typing.Protocol):
    size: int

def use_globals():
    with LOCK, REENTRANT_LOCK:
        LOGGER.warning("text"), OUTPUT.write(HEADER.pack(1)), print(1, file=LOG, flush=True)
    PATTERN.match("a"), MODEL.predict([[2]]), GROUPS.mean(), ARCHIVE["weights"]
    COLUMNS.get_loc("a"), TABLE["a"], list(COLUMNS), LABELS.get_loc((1, "a")), WRITER.writeheader()
    return ARGUMENTS.rate
"""


def run_launch(directory: Path, definitions: str, expression: str) -> tuple[int, str]:
    """Returns the exit status and the output."""
    script = SCRIPT.format(definitions=definitions, expression=expression)
    (directory / "model.py").write_text(script)
    run_name = f"run-{len(list(directory.glob('run-*')))}"
    command = [sys.executable, "model.py", "launch", "--local", "2", "--run-dir", run_name]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)
    return result.returncode, result.stdout + result.stderr


def find_declaration(output: str) -> str:
    match = re.search(r"seqmail\.declare_external\(.*?\)", output)
    assert match, output
    return match[0]


def test_opaque_globals_stop_the_start_until_they_are_declared(tmp_path: Path) -> None:
    status, output = run_launch(tmp_path, OPAQUE_GLOBALS, "query()")
    declaration = find_declaration(output)
    assert status == 1
    assert set(re.findall(r"'\w+\.([\w.]+)'", declaration)) == {
        *("DATABASE", "CURSOR", "SHARED", "ATTACHED", "FILE_DATABASE", "QUEUE", "EVENT", "POOLS"),
        *("SCRATCH_FILE", "SOCKET", "Store.shared", "STORE.connection", "SLOT_STORE", "query"),
    }
    status, output = run_launch(tmp_path, OPAQUE_GLOBALS + declaration, "query()")
    assert (status, "result 7" in output) == (0, True), output


@pytest.mark.parametrize(
    ("definitions", "connection"),
    [
        ("@functools.cache\ndef get_database():\n    return connect()\n", "get_database()"),
        ("get_database = functools.cache(lambda: connect())\n", "get_database()"),
        (
            "class Store:\n    database = functools.cached_property(lambda self: connect())\n"
            "STORE = Store()\n",
            "STORE.database",
        ),
        ("", "__import__('store').DATABASE"),
    ],
    ids=["cached function", "cached lambda", "cached property", "late import"],
)
def test_later_opaque_global_fails_the_turn_until_it_is_declared(
    tmp_path: Path, definitions: str, connection: str
) -> None:
    (tmp_path / "store.py").write_text("import sqlite3; DATABASE = sqlite3.connect(':memory:')")
    expression = f"{connection}.execute('select 7').fetchone()[0]"
    status, output = run_launch(tmp_path, definitions, expression)
    assert status == 1
    status, output = run_launch(tmp_path, definitions + find_declaration(output), expression)
    assert (status, "result 7" in output) == (0, True), output


def test_ordinary_globals_need_no_declaration(tmp_path: Path) -> None:
    status, output = run_launch(tmp_path, ORDINARY_GLOBALS, "use_globals()")
    assert (status, "result 7" in output) == (0, True), output
