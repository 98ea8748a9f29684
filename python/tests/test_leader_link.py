"""An operator's host that reaches every node but the controller's leader."""

import os
import subprocess
import sys
from pathlib import Path

import fixture_application as fixture
from fixture_application import Gate, app
from seqmail import Address
from seqmail.testing import LocalCluster

PORT_FILTER = """
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    if (ntohs(((const struct sockaddr_in *)address)->sin_port) != BLOCKED_PORT)
        return syscall(SYS_connect, descriptor, address, length);
    write(STDOUT_FILENO, "blocked\\n", 8);
    errno = EHOSTUNREACH;
    return -1;
}
"""


def test_continue_needs_no_link_to_the_leader(tmp_path: Path) -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect("operator")
        client.write_checkpoint(tmp_path / "checkpoints", stop=True)

        def list_leaders() -> list[str]:
            reports = [report for report in client.get_node_reports() if report["status"]]
            return [node["address"] for node in reports if node["status"]["is_controller_leader"]]

        leaders = cluster.wait_until(list_leaders)
        port_option, library = "-DBLOCKED_PORT=" + leaders[0].split(":")[-1], tmp_path / "filter.so"
        compiler = ["cc", "-shared", "-fPIC", "-xc", port_option, "-o", str(library), "-"]
        subprocess.run(compiler, input=PORT_FILTER, text=True, check=True)
        output = subprocess.check_output(
            [sys.executable, fixture.__file__, "continue", f"--cluster={cluster.cluster_file}"],
            env={**os.environ, "LD_PRELOAD": str(library)},
        )
        assert b"blocked" in output
        assert client.request(Address(Gate, 0), "runs") == ["runs"]
