"""More idle connections than the dashboard has file descriptors."""

import contextlib
import resource
import socket
import subprocess
import sys
import urllib.parse
import urllib.request

import seqmail
from seqmail.testing import LocalCluster

app = seqmail.App("idle")
LIMITED_COMMAND = ["prlimit", "--nofile=1024", sys.executable, __file__]


@app.actor(1)
class Sink:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: None) -> None:
        pass


def open_idle_connections(stack: contextlib.ExitStack, address: str) -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    host, port = address.split(":")
    sockets = [
        stack.enter_context(socket.create_connection((host, int(port)), timeout=60))
        for _ in range(1100)
    ]
    assert sockets[0].recv(1) == b""


def test_dashboard_keeps_serving() -> None:
    with LocalCluster(app) as cluster, contextlib.ExitStack() as stack:
        arguments = ["dashboard", "--cluster", str(cluster.cluster_file), "--listen", "127.0.0.1:0"]
        dashboard = subprocess.Popen([*LIMITED_COMMAND, *arguments], stdout=subprocess.PIPE)
        stack.enter_context(dashboard)
        stack.callback(dashboard.kill)
        assert dashboard.stdout is not None
        url = dashboard.stdout.readline().decode().split()[1]
        open_idle_connections(stack, urllib.parse.urlsplit(url).netloc)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{url}metrics", timeout=60) as response:
            assert b"seqmail_node_up" in response.read()


if __name__ == "__main__":
    app.main()
