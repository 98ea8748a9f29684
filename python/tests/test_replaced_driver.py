"""A driver that was paused and replaced changes no file and disturbs no client when it resumes."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import seqmail
from process_support import wait_until
from seqmail import Address, Context, Run

app = seqmail.App("replaced-driver")
HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
CONFIG = 'launch.driver_timeout = 2\nlimits.journal_segment_bytes = "1MiB"\n'
Launchers = dict[int, subprocess.Popen[bytes]]


@app.actor(group=1)
class Counter:
    def __init__(self, key: int) -> None:
        self.total = 0

    def handle(self, context: Context, sender: Address, value: int) -> None:
        self.total += value


def pause_host() -> None:
    """Stops the launcher, so that it neither renews the lease nor ends this driver."""
    # A background thread exits once it is fenced. Blocking it lets the hook always win that race.
    library = ctypes.CDLL(None)
    library.__cxa_atexit(library.pause, None, None)
    os.kill(os.getppid(), signal.SIGSTOP)
    Path(f"paused-{os.getppid()}").touch()
    wait_until(Path("resume").exists)


def list_successes(actions: dict[str, Callable[[], object]]) -> str:
    names = []
    for name, action in actions.items():
        with contextlib.suppress(seqmail.SeqmailError):
            action()
            names.append(name)
    return ",".join(names)


def connect(name: str) -> seqmail.Client:
    return seqmail.Client("run/cluster.toml", app, name)


@app.on_start
def supply_input(run: Run) -> None:
    run.send(Address(Counter, 0), 7)
    with (run.results_directory / "starts").open("a") as file:
        file.write("started\n")


@app.finish_when
def is_finished(run: Run) -> bool:
    if Path("clients").exists() and not list(Path().glob("paused-*")):
        own_client = connect("own")
        pause_host()
        actions: dict[str, Callable[[], object]] = {
            "send": lambda: own_client.send(Address(Counter, 0), 100),
            "connect": lambda: connect(Run.CLIENT_NAME),
            "connect with a new name": lambda: connect("new"),
            "stop": lambda: run.client.write_checkpoint("run/checkpoints", stop=True),
        }
        Path("successes.partial").write_text(list_successes(actions))
        Path("successes.partial").rename("successes")
    elif Path("clients").exists():
        Path("replaced").touch()
        wait_until(Path("successes").exists)
        run.client.poll()
    return run.client.read(Address(Counter, 0)) is not None


@app.on_finish
def write_results(run: Run) -> None:
    directory = run.results_directory.resolve()
    total = run.client.read(Address(Counter, 0)).total
    with (directory / "opened").open("w") as file:
        if not list(Path().glob("paused-*")):
            pause_host()
            print("stale", file=file, flush=True)
            (directory / "extra").mkdir(parents=True)
            (directory / "total").write_text("")
            Path("successes").touch()
            signal.pause()
        file.write("current")
    (directory / "total").write_text(str(total))


@pytest.fixture
def launchers(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Launchers]:
    (tmp_path / request.param).touch()
    (tmp_path / "config.toml").write_text(CONFIG)
    command = [sys.executable, __file__, "launch", "--run-dir=run", "--config=config.toml"]
    command += ["--hosts", ",".join(HOSTS), "--data-dir=disks", "--host"]
    processes = [subprocess.Popen([*command, host], cwd=tmp_path) for host in HOSTS]
    yield {process.pid: process for process in processes}
    for process in processes:
        process.kill()
        process.wait()


def remove_paused_launcher(directory: Path, launchers: Launchers) -> subprocess.Popen[bytes]:
    wait_until(lambda: list(directory.glob("paused-*")))
    return launchers.pop(int(next(directory.glob("paused-*")).name.removeprefix("paused-")))


def check_results(directory: Path) -> None:
    results = directory / "run/results"
    assert not results.is_symlink()
    names = {path.name for path in results.iterdir()}
    assert names == {"config.toml", "code.txt", "seed.txt", "export", "starts", "opened", "total"}
    texts = [(results / name).read_text() for name in ("starts", "opened", "total")]
    assert texts == ["started\n" * 2, "current", "7"]


@pytest.mark.parametrize("launchers", ["files"], indirect=True)
def test_results_of_a_finished_run_stay_unchanged(tmp_path: Path, launchers: Launchers) -> None:
    paused = remove_paused_launcher(tmp_path, launchers)
    assert [launcher.wait(120) for launcher in launchers.values()] == [0, 0]
    (tmp_path / "resume").touch()
    wait_until((tmp_path / "successes").exists)
    paused.send_signal(signal.SIGCONT)
    assert paused.wait(120) == 0
    check_results(tmp_path)


@pytest.mark.parametrize("launchers", ["clients"], indirect=True)
def test_every_client_is_fenced(tmp_path: Path, launchers: Launchers) -> None:
    remove_paused_launcher(tmp_path, launchers)
    wait_until((tmp_path / "replaced").exists)
    (tmp_path / "resume").touch()
    wait_until((tmp_path / "successes").exists)
    assert (tmp_path / "successes").read_text() == ""
    assert [launcher.wait(120) for launcher in launchers.values()] == [0, 0]
    check_results(tmp_path)


if __name__ == "__main__":
    app.main()
