"""Hooks that pause their host, and try to change the run once their driver has been replaced."""

import contextlib
import ctypes
import os
import signal
from collections.abc import Callable
from pathlib import Path

import seqmail
from process_support import wait_until
from seqmail import Address, Context, Run

app = seqmail.App("replaced-driver")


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


if __name__ == "__main__":
    app.main()
