"""For an application's own tests: a simulation, a local cluster with faults, and single saves."""

import contextlib
import os
import subprocess
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path
from types import TracebackType
from typing import Generic, Self, TypeVar

from seqmail import _native
from seqmail._app import App
from seqmail._deferred_calls import check_result
from seqmail._errors import ClientError, SeqmailError
from seqmail._global_scan import scan
from seqmail._native import Address, Client
from seqmail._node_process import build_command
from seqmail._simulation import Simulation

__all__ = ["LocalCluster", "Simulation", "StateRecorder"]

Value = TypeVar("Value")
PathArgument = str | os.PathLike[str]


class LocalCluster:
    """Node processes on loopback, one for each machine, with real files, fsync and TLS.

    Closing it kills the nodes and removes their files. They also end if this process is killed.

    Args:
        app: The nodes import it from the module that holds it in a global variable.
        machine_count: At least 3 to survive a failure. Machines are numbered from 0.
        checkpoint: A checkpoint file to start from.
        command: Starts a script that calls `app.main()`, instead of importing `app`.
        data_directory: Where the cluster creates, and later removes, one subdirectory.
        log_directory: Keeps the nodes' logs, which are otherwise removed with the data.
        timeout: Limits the start, and each blocking call of the cluster and its clients.
    """

    def __init__(
        self,
        app: App,
        machine_count: int = 3,
        *,
        checkpoint: PathArgument | None = None,
        command: Sequence[PathArgument] | None = None,
        data_directory: PathArgument | None = None,
        log_directory: PathArgument | None = None,
        timeout: float = 60.0,
    ) -> None:
        if machine_count < 2:
            raise ValueError(f"machine_count must be at least 2, not {machine_count}")
        self.machine_count = machine_count
        self._app, self._timeout, application = app, timeout, app._freeze()
        self._command = [os.fspath(part) for part in command or build_command(app)]
        self._clients: list[Client] = []
        self._nodes = _native.LocalCluster(
            (self._command[0], self._command[1:]), machine_count, data_directory, log_directory
        )
        # It also runs at exit, when a daemon thread can keep this object alive.
        self._stop_nodes = weakref.finalize(self, self._nodes.close)
        try:
            self.cluster_file: Path = self._nodes.get_cluster_file()
            self._nodes.create(application, checkpoint, timeout)
            self._observer = self.connect(None)
        except BaseException:
            self.close()
            raise

    def connect(self, name: str | None = "test") -> Client:
        """Returns a client that is closed with the cluster."""
        self._clients.append(Client(self.cluster_file, self._app, name, timeout=self._timeout))
        return self._clients[-1]

    def find_machine(self, address: Address) -> int:
        """Returns the machine that runs the actor now."""
        node = self.wait_until(lambda: self._observer.find_node(address), allow_failures=True)
        machine = self._nodes.find_machine(node)
        assert machine is not None
        return machine

    def kill(self, machine: int) -> None:
        """Kills the machine's node with SIGKILL."""
        self._nodes.kill(machine)

    def restart(self, machine: int) -> None:
        """Kills the machine's node if it runs, and starts it on the same address and disk."""
        self._nodes.restart(machine)

    def restart_all(self) -> None:
        """Kills every node at once, and starts them again. They import the current code."""
        self._nodes.kill_all()
        for machine in range(self.machine_count):
            self._nodes.restart(machine)

    def wipe(self, machine: int) -> None:
        """Kills the machine's node, and deletes its data directory."""
        self._nodes.wipe(machine)

    def pause(self, machine: int) -> None:
        """Stops the machine's node with SIGSTOP."""
        self._nodes.pause(machine)

    def unpause(self, machine: int) -> None:
        self._nodes.unpause(machine)

    def wait_until(
        self, condition: Callable[[], Value | None], *, allow_failures: bool = False
    ) -> Value:
        """Polls `condition`, and returns its first true result.

        Raises at once if a node exits by itself or, without `allow_failures`, if an actor is
        suspended. The exception has the log or the traceback.
        """
        start_time = check_time = time.monotonic()
        while not (result := check_result("condition", condition())):
            now = time.monotonic()
            if now - check_time >= 0.5:
                self._nodes.check_processes()
                if not allow_failures:
                    self._raise_actor_failure()
                check_time = time.monotonic()
            if now - start_time >= self._timeout:
                raise TimeoutError(f"the condition was false for {self._timeout} s")
            time.sleep(0.02)
        return result

    def run_command(self, *arguments: PathArgument) -> subprocess.CompletedProcess[str]:
        """Runs a subcommand, such as `status`, against this cluster, and captures its output."""
        return subprocess.run(
            [*self._command, *arguments],
            env={**os.environ, "SEQMAIL_CLUSTER": str(self.cluster_file)},
            capture_output=True,
            text=True,
            timeout=self._timeout,
            check=False,
        )

    def format_logs(self, line_count: int = 50) -> str:
        """Returns the end of each node's log, which includes what its handlers have printed."""
        return self._nodes.format_logs(line_count)

    def close(self) -> None:
        while self._clients:
            self._clients.pop().close()
        self._stop_nodes()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        try:
            # A timeout is most often the consequence of a failed handler or node.
            if isinstance(error, ClientError | TimeoutError):
                with contextlib.suppress(SeqmailError):
                    error.add_note(f"The nodes' logs end with:\n{self.format_logs()}")
        finally:
            self.close()

    def _raise_actor_failure(self) -> None:
        """Unlike `get_failures`, it does not wait for the nodes that a test has stopped."""
        statuses = [node["status"] for node in self._observer.get_node_reports() if node["status"]]
        shards = [shard for status in statuses for shard in status["shards"]]
        faults = [fault for shard in shards for fault in shard["faults"]]
        if failures := [fault["Suspended"]["error"] for fault in faults if "Suspended" in fault]:
            first_error = max(failures, key=len)
            raise SeqmailError(f"{len(failures)} actors are suspended, among them {first_error}")


class StateRecorder(Generic[Value]):
    """Saves and loads `actor` as a node does, without a cluster."""

    def __init__(self, app: App, actor: Value) -> None:
        self.actor = actor
        self._recorder = _native.StateRecorder(app._freeze(), actor)

    def save(self) -> int:
        """Saves `self.actor`, and returns how many bytes a commit would record for it."""
        scan.refresh_modules()
        return self._recorder.save()

    def reload(self) -> Value:
        """Replaces `self.actor` with what a failover would load from the last save."""
        self.actor = self._recorder.reload()
        return self.actor
