"""A run directory that hangs, fills or fails for a while delays a run, and never ends it."""

import ctypes
import errno
import os
import platform
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

import seqmail
from process_support import list_children, wait_until
from seqmail import Address, Context, Run

app = seqmail.App("outages")
ACTOR_COUNT, OUTAGE_COUNT = 20, 5
CONFIG = 'limits.journal_segment_bytes = "1MiB"\n'
LAUNCH = [__file__, "launch", "--run-dir=shared/run", "--config=config.toml", "--data-dir=disks"]


@app.actor(group=1)
class Counter:
    def __init__(self, key: int) -> None:
        self.total = 0

    def handle(self, context: Context, sender: Address, value: int) -> None:
        # Together, more than a pipe holds.
        print(f"value {value}", "." * 20_000)
        self.total += value


@app.on_start
def supply_input(run: Run) -> None:
    with Path("starts").open("a") as file:
        file.write("x")
    for index in range(OUTAGE_COUNT):
        Path(f"waiting-{index}").touch()
        wait_until(lambda: not Path(f"hold-{index}").exists())  # noqa: B023
        for key in range(ACTOR_COUNT):
            run.send(Address(Counter, key), 1)
        run.wait_until(lambda: True)


@app.finish_when
def is_finished(run: Run) -> bool:
    counters = run.client.read_many(Counter, range(ACTOR_COUNT))
    return all(counter and counter.total >= OUTAGE_COUNT for counter in counters)


@app.on_finish
def write_totals(run: Run) -> None:
    is_full = Path("full").exists() and len(Path("starts").read_text()) <= OUTAGE_COUNT
    if is_full or Path("always-full").exists():
        Path("/dev/full").write_text("totals")
    counters = run.client.read_many(Counter, range(ACTOR_COUNT))
    totals = [counter and counter.total for counter in counters]
    (run.results_directory / "totals").write_text(str(totals))


class Workspace:
    """`shared` is a link to `storage`, so that an outage can redirect it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.launchers: list[subprocess.Popen[bytes]] = []
        (directory / "storage").mkdir()
        (directory / "config.toml").write_text(CONFIG)
        self.link_storage("storage")

    def link_storage(self, target: str) -> None:
        (self.directory / "link").symlink_to(target)
        (self.directory / "link").rename(self.directory / "shared")

    def start_launcher(
        self, output: int | None = None, prefix: Sequence[str] = ()
    ) -> subprocess.Popen[bytes]:
        with (self.directory / "launcher.log").open("w") as log:
            command, target = [*prefix, sys.executable, *LAUNCH], output or log
            launcher = subprocess.Popen(command, cwd=self.directory, stdout=target, stderr=target)
        self.launchers.append(launcher)
        return launcher

    def read_log(self) -> str:
        return (self.directory / "launcher.log").read_text()

    def wait_for_file(self, name: str) -> None:
        wait_until(lambda: (self.directory / name).exists() or self.launchers[-1].poll())
        assert self.launchers[-1].poll() is None, self.read_log()

    def wait_for_status(self, exit_status: int, text: str, prefix: Sequence[str] = ()) -> None:
        cluster_path = self.directory / "storage/run/cluster.toml"
        command = [*prefix, sys.executable, __file__, "status", f"--cluster={cluster_path}"]

        def has_status() -> bool:
            result = subprocess.run(command, capture_output=True, text=True)
            return result.returncode == exit_status and text in result.stdout

        wait_until(has_status)

    def expect_complete_run(self) -> None:
        assert self.launchers[-1].wait(120) == 0, self.read_log()
        totals = (self.directory / "storage/run/results/totals").read_text()
        assert totals == str([OUTAGE_COUNT] * ACTOR_COUNT)


@pytest.fixture
def workspace(tmp_path: Path) -> Iterator[Workspace]:
    workspace = Workspace(tmp_path)
    yield workspace
    for launcher in workspace.launchers:
        launcher.kill()
        launcher.wait()


def open_full_fifo(path: Path) -> int:
    """Writes to it block, as on a hard NFS mount without its server."""
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    with pytest.raises(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    return descriptor


def test_blocked_logs_stop_neither_handlers_nor_a_failover(
    tmp_path: Path, workspace: Workspace
) -> None:
    # Few ports, so that the logs' names are known, but enough for concurrent runs of this test.
    ports = range(11800, 11830)
    (tmp_path / "config.toml").write_text(f'{CONFIG}launch.ports = "{ports[0]}-{ports[-1]}"')
    logs = tmp_path / "storage/run/launch-1/logs"
    logs.mkdir(parents=True)
    paths = [logs / f"machine-{machine}-{port}.log" for machine in range(3) for port in ports]
    descriptors = [open_full_fifo(path) for path in [*paths, tmp_path / "output"]]
    descriptors.append(os.open(tmp_path / "output", os.O_WRONLY))
    (tmp_path / "hold-1").touch()
    launcher = workspace.start_launcher(output=descriptors[-1])
    workspace.wait_for_file("waiting-1")
    os.kill(list_children(launcher, "node")[0], signal.SIGKILL)
    (tmp_path / "hold-1").unlink()
    workspace.expect_complete_run()
    for descriptor in descriptors:
        os.close(descriptor)


def test_repeated_outages_are_not_failures(tmp_path: Path, workspace: Workspace) -> None:
    for index in range(OUTAGE_COUNT):
        (tmp_path / f"hold-{index}").touch()
    launcher = workspace.start_launcher()
    for index in range(OUTAGE_COUNT):
        workspace.wait_for_file(f"waiting-{index}")
        [driver_id] = list_children(launcher, "drive")
        workspace.link_storage("config.toml")
        (tmp_path / f"hold-{index}").unlink()
        # It stays a zombie until its launcher can use the run directory again.
        wait_until(lambda: "zombie" in Path(f"/proc/{driver_id}/status").read_text())  # noqa: B023
        workspace.link_storage("storage")
    workspace.expect_complete_run()
    logs = (tmp_path / "storage/run/launch-1/logs").iterdir()
    assert sum(log.read_text().count("value 1") for log in logs) >= OUTAGE_COUNT * ACTOR_COUNT


def test_hook_is_repeated_until_its_file_fits(tmp_path: Path, workspace: Workspace) -> None:
    (tmp_path / "full").touch()
    workspace.start_launcher()
    workspace.expect_complete_run()
    assert (tmp_path / "starts").read_text() == "x" * (OUTAGE_COUNT + 1)


def test_status_is_stalled_while_a_hook_cannot_write(tmp_path: Path, workspace: Workspace) -> None:
    (tmp_path / "always-full").touch()
    workspace.start_launcher()
    workspace.wait_for_status(1, "the driver waits after a storage error")
    (tmp_path / "always-full").unlink()
    workspace.expect_complete_run()


def test_hook_that_never_fits_ends_the_launch_with_a_checkpoint(
    tmp_path: Path, workspace: Workspace
) -> None:
    (tmp_path / "config.toml").write_text(f"{CONFIG}launch.storage_timeout = 1")
    (tmp_path / "always-full").touch()
    assert workspace.start_launcher().wait(120) == 1
    log = workspace.read_log()
    message = log[log.index("a storage error has lasted for launch.storage_timeout (1s)") :]
    assert "No space left on device" in message and "The same command resumes the run" in message
    (tmp_path / "always-full").unlink()
    workspace.start_launcher()
    workspace.expect_complete_run()


def test_status_is_stalled_while_the_launcher_cannot_write(
    tmp_path: Path, workspace: Workspace
) -> None:
    (tmp_path / "hold-1").touch()
    workspace.start_launcher()
    workspace.wait_for_file("waiting-1")
    (tmp_path / "link").symlink_to("/dev/full")
    path = (tmp_path / "link").rename(tmp_path / "storage/run/launch-1/drivers/1.heartbeat")
    workspace.wait_for_status(1, "1.heartbeat: No space left on device")
    path.unlink()
    workspace.wait_for_status(0, "healthy")
    (tmp_path / "hold-1").unlink()
    workspace.expect_complete_run()


def test_status_is_stalled_while_the_run_directory_is_full(
    tmp_path: Path, workspace: Workspace
) -> None:
    unshare = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c"]
    mount = "mount -t tmpfs -o size=16m tmpfs storage"
    if subprocess.run([*unshare, mount], cwd=tmp_path).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    (tmp_path / "hold-1").touch()
    launcher = workspace.start_launcher(prefix=[*unshare, f'{mount} && exec "$@"', "sh"])
    workspace.wait_for_file("waiting-1")
    nsenter = ["nsenter", f"--target={launcher.pid}", "--user", "--mount", "--preserve-credentials"]
    filler = Path(f"/proc/{launcher.pid}/cwd/storage/filler")
    with pytest.raises(OSError, match="No space left"):
        filler.write_bytes(bytes(16 << 20))
    (tmp_path / "hold-1").unlink()
    workspace.wait_for_status(1, "the run directory's file system is full", nsenter)
    filler.unlink()
    assert launcher.wait(120) == 0, workspace.read_log()


def test_failing_export_leaves_one_checkpoint(tmp_path: Path, workspace: Workspace) -> None:
    (tmp_path / "hold-1").touch()
    launcher = workspace.start_launcher()
    workspace.wait_for_file("waiting-1")
    (tmp_path / "storage/run/results/export").touch()
    (tmp_path / "hold-1").unlink()
    assert launcher.wait(120) == 1
    assert "cannot export the results" in workspace.read_log()
    assert len(list((tmp_path / "storage/run/checkpoints").iterdir())) == 1


def test_input_waits_in_the_same_driver_while_the_disk_is_full(
    tmp_path: Path, workspace: Workspace
) -> None:
    (tmp_path / "hold-1").touch()
    workspace.start_launcher()
    workspace.wait_for_file("waiting-1")
    path = tmp_path / "storage/run/input-digests/1.input"
    path.rename(tmp_path / "digests")
    path.symlink_to("/dev/full")
    (tmp_path / "hold-1").unlink()
    wait_until(lambda: "No space left on device" in workspace.read_log())
    workspace.wait_for_status(1, "the driver waits after a storage error")
    (tmp_path / "digests").rename(path)
    workspace.expect_complete_run()
    assert (tmp_path / "starts").read_text() == "x"


def test_hanging_storage_blocks_neither_a_restart_nor_termination(
    tmp_path: Path, workspace: Workspace
) -> None:
    (tmp_path / "hold-1").touch()
    launcher = workspace.start_launcher()
    workspace.wait_for_file("waiting-1")
    # Each poll opens it, which blocks without a writer.
    os.mkfifo(tmp_path / "storage/run/launch-1/outcome.json")
    launcher.terminate()
    node_id = list_children(launcher, "node")[0]
    os.kill(node_id, signal.SIGKILL)
    wait_until(lambda: "restarting in" in workspace.read_log())
    assert launcher.wait(120) == 1
    assert "the run directory could not be written" in workspace.read_log()
    (tmp_path / "storage/run/launch-1/outcome.json").unlink()
    (tmp_path / "hold-1").unlink()
    workspace.start_launcher()
    workspace.expect_complete_run()


def test_run_needs_no_flock(tmp_path: Path, workspace: Workspace) -> None:
    (tmp_path / "no-flock").touch()
    workspace.start_launcher()
    workspace.expect_complete_run()


def disable_flock() -> None:
    """Makes `flock` fail in this process as it does on Lustre by default, with a seccomp filter."""
    flock_number = {"x86_64": 73, "aarch64": 32}[platform.machine()]
    load_number, jump_if_equal, return_value = 0x20, 0x15, 0x06
    instructions = [
        (load_number, 0, 0, 0),
        (jump_if_equal, 0, 1, flock_number),
        (return_value, 0, 0, 0x50000 | errno.ENOSYS),
        (return_value, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0
    assert prctl(set_seccomp, ctypes.c_ulong(filter_mode), program) == 0


if __name__ == "__main__":
    if Path("no-flock").exists():
        disable_flock()
    app.main()
