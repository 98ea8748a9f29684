"""A driver that was paused and replaced changes no file and disturbs no client when it resumes."""

import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from process_support import wait_until

APPLICATION_PATH = Path(__file__).with_name("replaced_driver_application.py")
HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
CONFIG = 'launch.driver_timeout = 2\nlimits.journal_segment_bytes = "1MiB"\n'
Launchers = dict[int, subprocess.Popen[bytes]]


@pytest.fixture
def launchers(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Launchers]:
    (tmp_path / request.param).touch()
    (tmp_path / "config.toml").write_text(CONFIG)
    command = [sys.executable, str(APPLICATION_PATH), "launch"]
    command += ["--run-dir=run", "--config=config.toml"]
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
