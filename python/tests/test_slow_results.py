"""A stop whose result files take longer to publish than the scheduler waits."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from launch_support import Workspace
from process_support import list_children, wait_until

BLOCKED_LINK = """
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int linkat(int source_parent, const char *source, int parent, const char *target, int flags) {
    if (strstr(target, "episode") && access("released", F_OK) != 0) {
        close(creat("blocked", 0600));
        for (;;) pause();
    }
    return syscall(SYS_linkat, source_parent, source, parent, target, flags);
}
"""
EPISODE_NAMES = [f"episode-{index}" for index in range(100)]


@pytest.mark.parametrize("victim", ["job", "driver"])
def test_stop_survives_a_kill_after_its_checkpoint(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, victim: str
) -> None:
    workspace, library, results = (
        Workspace(tmp_path),
        tmp_path / "link.so",
        tmp_path / "run/results",
    )
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", str(library), "-"]
    subprocess.run(compiler, input=BLOCKED_LINK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with workspace.start_run("run", "--data-dir=first-disks") as launcher:
        for name in EPISODE_NAMES:
            (results / name).write_text(name)
        launcher.terminate()
        wait_until((tmp_path / "blocked").exists)
        (tmp_path / "released").touch()
        if victim == "driver":
            os.kill(list_children(launcher, "drive")[0], signal.SIGKILL)
            assert launcher.wait(120) == 75, workspace.read_log()
    assert len(list(tmp_path.glob("run/checkpoints/*"))) == 1
    assert workspace.count_accepted("run") > 0
    workspace.launch_run("run", 0, "--data-dir=second-disks")
    assert workspace.read_result("run")[0] == [1]
    assert [(results / name).read_text() for name in EPISODE_NAMES] == EPISODE_NAMES
