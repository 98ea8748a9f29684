"""Checkpoints of large states, in a directory that the nodes do or do not see."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import seqmail
from seqmail import Address, Context
from seqmail.testing import LocalCluster

app = seqmail.App("checkpoint storage")

KEYS = range(60)
# Each extent starts at a multiple of this, after zeros.
ALIGNMENT = 64 << 10
# One process hangs: the first to open a checkpoint more than OPEN_COUNT times.
BLOCKED_OPEN = """
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    static int count;
    if (strstr(path, "/checkpoint-") && ++count > OPEN_COUNT && mkdir(MARKER, 0700) == 0)
        for (;;) pause();
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


@app.actor(1)
class Module:
    def __init__(self, key: int) -> None:
        self.weights = np.random.default_rng(key).random(30_000)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        pass


def create_modules(cluster: LocalCluster) -> seqmail.Client:
    client = cluster.connect()
    for key in KEYS:
        client.send(Address(Module, key), None)
    cluster.wait_until(lambda: all(client.read_many(Module, KEYS)))
    return client


def check_modules(cluster: LocalCluster) -> None:
    for key, module in zip(KEYS, cluster.connect().read_many(Module, KEYS), strict=True):
        assert module is not None
        assert np.array_equal(module.weights, Module(key).weights)


def build_hanging_command(directory: Path, open_count: int) -> list[str]:
    library = directory / "blocked-open.so"
    macros = [f"-DOPEN_COUNT={open_count}", f'-DMARKER="{directory / "blocked"}"']
    compiler = ["cc", "-shared", "-fPIC", *macros, "-xc", "-o", str(library), "-"]
    subprocess.run(compiler, input=BLOCKED_OPEN, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}", sys.executable, __file__]


@pytest.mark.parametrize("is_shared_for_write", [False, True])
@pytest.mark.parametrize("is_shared_for_restore", [False, True])
def test_checkpoint_moves_with_and_without_shared_storage(
    tmp_path: Path, is_shared_for_write: bool, is_shared_for_restore: bool
) -> None:
    descriptor = os.open(tmp_path, os.O_RDONLY)
    # Only this process can resolve that path.
    private_path = Path(f"/proc/self/fd/{descriptor}")
    try:
        with LocalCluster(app) as cluster:
            client = create_modules(cluster)
            client.write_checkpoint(tmp_path if is_shared_for_write else private_path, stop=True)
        [path] = tmp_path.iterdir()
        has_extent = bytes(ALIGNMENT // 2) in path.read_bytes()
        assert has_extent == is_shared_for_write
        directory = tmp_path if is_shared_for_restore else private_path
        with LocalCluster(app, checkpoint=directory) as cluster:
            check_modules(cluster)
    finally:
        os.close(descriptor)


def test_checkpoints_complete_while_the_storage_of_one_node_hangs(tmp_path: Path) -> None:
    with LocalCluster(app, command=build_hanging_command(tmp_path, 0)) as cluster:
        client = create_modules(cluster)
        client.write_checkpoint(tmp_path / "shared")

        def read_blocked_status() -> str | None:
            status = cluster.run_command("status").stdout
            return status if "the storage of checkpoints does not respond on " in status else None

        status = cluster.wait_until(read_blocked_status)
        assert status.count(f" s for {tmp_path / 'shared'}") == 1
        checkpoint = client.write_checkpoint(tmp_path / "shared", stop=True)
    # The other nodes have written their parts, so no cut has waited for the blocked one.
    assert bytes(ALIGNMENT // 2) in checkpoint.read_bytes()
    with LocalCluster(app, checkpoint=checkpoint) as cluster:
        check_modules(cluster)


def test_a_restore_completes_if_the_storage_of_one_node_hangs_after_its_check(
    tmp_path: Path,
) -> None:
    with LocalCluster(app) as cluster:
        checkpoint = create_modules(cluster).write_checkpoint(tmp_path / "shared", stop=True)
    command = build_hanging_command(tmp_path, 1)
    with LocalCluster(app, checkpoint=checkpoint, command=command) as cluster:
        check_modules(cluster)
    assert (tmp_path / "blocked").exists()


if __name__ == "__main__":
    app.main()
