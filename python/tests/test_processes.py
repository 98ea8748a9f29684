"""Scripts and the `seqmail` command, from their start to their exit."""

import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

COMMAND_PATH = Path(sys.executable).with_name("seqmail")

MODEL = """
import dataclasses, threading
import seqmail
from seqmail.testing import LocalCluster

app = seqmail.App("script")

@dataclasses.dataclass
class Note:
    @dataclasses.dataclass
    class Part:
        text: str
    part: Part

@app.actor(1)
class Keeper:
    def __init__(self, key):
        self.notes = []

    def handle_request(self, context, reply_to, note):
        assert isinstance(note.part, Note.Part)
        self.notes.append(note)
        context.reply(reply_to, self.notes)

def check_cluster(cluster):
    note, client = Note(Note.Part("a")), cluster.connect()
    assert client.request(seqmail.Address(Keeper, 1), note) == [note]
    assert client.read(seqmail.Address(Keeper, 1)).notes == [note]
    return client
"""


def run_script(directory: Path, arguments: str, *parts: str) -> subprocess.CompletedProcess[str]:
    """Writes `parts` to the file that is first in `arguments`, and runs it."""
    (directory / arguments.split()[0]).write_text("".join(map(textwrap.dedent, parts)))
    command = [sys.executable, "-X", "dev", *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)


def test_classes_are_the_same_whether_the_script_is_run_or_imported(tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(MODEL + "if __name__ == '__main__': app.main()")
    importer = """
        import sys
        from model import *
        with LocalCluster(app, command=[sys.executable, "model.py"]) as cluster:
            check_cluster(cluster)
    """
    result = run_script(tmp_path, "importer.py", importer)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("command", ["None", "[sys.executable, 'model.py']"])
def test_strings_have_the_same_hash_in_every_node(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, command: str
) -> None:
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    script = f"""
        import os, sys
        import seqmail
        from seqmail.testing import LocalCluster

        app = seqmail.App("script")

        @app.actor(1)
        class Hasher:
            def __init__(self, key):
                pass

            def handle_request(self, context, reply_to, text):
                context.reply(reply_to, (os.getpid(), hash(text)))

        if __name__ == "__main__" and sys.argv[1:]:
            app.main()
        elif __name__ == "__main__":
            with LocalCluster(app, command={command}) as cluster:
                client = cluster.connect()
                replies = [client.request(seqmail.Address(Hasher, key), "a") for key in range(30)]
            process_ids, hashes = map(set, zip(*replies))
            assert len(process_ids) > 1 and len(hashes) == 1, replies
    """
    result = run_script(tmp_path, "model.py", script)
    assert (result.returncode, result.stderr) == (0, "")


def test_nodes_import_every_module_that_registers_an_actor_type(tmp_path: Path) -> None:
    (tmp_path / "shared.py").write_text("import seqmail\napp = seqmail.App('script')")
    model = MODEL.replace('app = seqmail.App("script")', "from shared import app")
    main = """
        if __name__ == "__main__":
            with LocalCluster(app) as cluster:
                check_cluster(cluster)
    """
    result = run_script(tmp_path, "model.py", model, main)
    assert (result.returncode, result.stderr) == (0, "")


def test_interpreter_exits_cleanly_with_everything_open(tmp_path: Path) -> None:
    main = """
        if __name__ == "__main__":
            cluster = LocalCluster(app, data_directory="data")
            client = check_cluster(cluster)
            threading.Thread(target=client.receive, daemon=True).start()
            pending = client.start_request(seqmail.Address(Keeper, 2), Note(Note.Part("b")))
    """
    (tmp_path / "data").mkdir()
    result = run_script(tmp_path, "my-model.v2.py", MODEL, main)
    assert (result.returncode, result.stderr) == (0, "")
    assert not list((tmp_path / "data").iterdir())


def test_script_without_a_main_guard_gets_an_explanation(tmp_path: Path) -> None:
    result = run_script(tmp_path, "model.py", MODEL, "LocalCluster(app)")
    assert result.returncode == 1
    assert "start it only under `if __name__ == '__main__':`" in result.stderr


def test_failed_hook_ends_the_launch_with_its_traceback(tmp_path: Path) -> None:
    main = """
        @app.on_start
        def supply_input(run):
            run.wait_until(lambda: 1 / 0)

        app.main()
    """
    result = run_script(tmp_path, "model.py launch --run-dir run", MODEL, main)
    assert result.returncode == 1
    assert "in supply_input" in result.stderr
    assert "ZeroDivisionError" in result.stderr


def test_launch_continues_after_the_code_is_fixed(tmp_path: Path) -> None:
    main = """
        @app.actor(2)
        class Divider:
            def __init__(self, key):
                self.quotients = []

            def handle(self, context, sender, divisor):
                self.quotients.append(6 // divisor)

        @app.on_start
        def supply_input(run):
            for divisor in (2, 0, 3):
                run.send(seqmail.Address(Divider, 1), divisor)

        @app.finish_when
        def is_finished(run):
            actor = run.client.read(seqmail.Address(Divider, 1))
            return actor and len(actor.quotients) == 3

        @app.on_finish
        def write_results(run):
            actor = run.client.read(seqmail.Address(Divider, 1))
            (run.results_directory / "quotients").write_text(str(actor.quotients))

        app.main()
    """
    (tmp_path / "config.toml").write_text("[launch]\nsuspension_timeout = '1s'")
    arguments = "model.py launch --run-dir run --config config.toml"
    result = run_script(tmp_path, arguments, MODEL, main)
    assert result.returncode == 1
    assert "Divider/1 failed in handle" in result.stderr
    result = run_script(tmp_path, arguments, MODEL, main.replace("// divisor", "// (divisor or 1)"))
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "run/results/quotients").read_text() == "[3, 6, 2]"


def test_command_runs_the_vote_mesh_through_a_crash(tmp_path: Path) -> None:
    result = subprocess.run([COMMAND_PATH, "demo"], cwd=tmp_path, capture_output=True, timeout=300)
    assert result.returncode == 0, result


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_command_cleans_up_after_a_signal(tmp_path: Path, stop_signal: signal.Signals) -> None:
    arguments = "bench --nodes 3 --actors 90 --duration 600 --progress --data-dir ."
    command = [str(COMMAND_PATH), *arguments.split()]
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        assert "Started 3 node processes" in process.stderr.readline()
        process.send_signal(stop_signal)
        assert process.wait(60) == 128 + stop_signal
    assert not list(tmp_path.iterdir())
