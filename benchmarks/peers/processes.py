"""Starts, times and stops the processes of one run, on the loopback interface only."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

Command = Sequence[str | Path]

_ISOLATION_VARIABLE = "SEQMAIL_PEERS_IS_ISOLATED"
_SIOCSIFFLAGS = 0x8914
_IFF_UP = 1
_FAILURE_LOG_LINES = 10


class RunError(Exception):
    """A run produced no valid result."""


class Workspace:
    """The temporary directory and the processes of one run."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self._stack = stack
        self._processes: list[subprocess.Popen[str]] = []

    def start_server(self, name: str, command: Command, variables: Mapping[str, object]) -> None:
        """Start `command` with the environment `variables`, and log its output as `name`."""
        self._start_process(name, command, variables, is_piped=False)

    def run_client(
        self, command: Command, variables: Mapping[str, object], timeout_seconds: float
    ) -> Iterator[str]:
        """Yield the lines of `command`'s standard output, and require that it succeeds."""
        client = self._start_process("client", command, variables, is_piped=True)
        self._stack.callback(_terminate_process, client)
        deadline = time.monotonic() + timeout_seconds
        watchdog = threading.Timer(timeout_seconds, client.kill)
        self._stack.callback(watchdog.cancel)
        watchdog.start()
        assert client.stdout is not None
        yield from client.stdout
        if client.wait() != 0 and time.monotonic() >= deadline:
            raise RunError(f"{command[0]} did not finish in {timeout_seconds} s")
        for process in self._processes:
            if process.poll():
                raise RunError(f"exit status {process.returncode} from {process.args!s}")

    def read_cpu_seconds(self) -> float:
        """Return the user and system time of the servers, the client and their children."""
        process_ids = {str(process.pid) for process in self._processes}
        tick_count = 0
        for path in Path("/proc").glob("[0-9]*"):
            # Another program's process can end at any time.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = (path / "stat").read_text(errors="replace").rpartition(")")[2].split()
                if process_ids & {path.name, fields[1]}:
                    tick_count += int(fields[11]) + int(fields[12])
        return tick_count / os.sysconf("SC_CLK_TCK")

    def _start_process(
        self, name: str, command: Command, variables: Mapping[str, object], *, is_piped: bool
    ) -> subprocess.Popen[str]:
        environment = {key: str(value) for key, value in variables.items()}
        environment |= {"PATH": os.environ["PATH"], "HOME": str(self.directory)}
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                # The process ends with this one, even after a SIGKILL.
                ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
                cwd=self.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if is_piped else log,
                stderr=log,
                text=True,
            )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        self._processes.append(process)
        return process


@contextlib.contextmanager
def create_workspace(parent_directory: Path) -> Iterator[Workspace]:
    """Yield a workspace. On exit, kill its processes and remove its directory."""
    # An earlier run's writeback must not compete with this one.
    os.sync()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        try:
            yield Workspace(directory, stack)
        except RunError:
            for log in sorted(directory.glob("*.log")):
                for line in log.read_text(errors="replace").splitlines()[-_FAILURE_LOG_LINES:]:
                    print(f"{log.name}: {line}", file=sys.stderr)
            raise


def wait_until_listening(port: int) -> None:
    for _ in range(100):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    raise RunError(f"nothing listens on port {port} after 5 s")


def enter_network_namespace() -> None:
    """Execute this program again in a network namespace that has only a loopback interface.

    No server can then reach another host, and the fixed ports are free.
    """
    if _ISOLATION_VARIABLE not in os.environ:
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        command = ["unshare", *user_options, "--net", sys.executable, "-B", *sys.argv]
        os.execvpe(command[0], command, os.environ | {_ISOLATION_VARIABLE: "1"})
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))


def _terminate_process(process: subprocess.Popen[str]) -> None:
    """Give `process` time to stop its own children before their directory is removed."""
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=5)
