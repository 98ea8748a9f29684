"""Launches under the name servers, addresses and paths of real clusters.

Each test has a network namespace of its own, and a resolver that makes no query.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

HOSTS = ["host0", "host1", "host2"]

MODEL = """
import pathlib
import seqmail

app = seqmail.App("networks")

@app.actor(1)
class Counter:
    def __init__(self, key):
        self.total = 0

    def handle(self, context, sender, amount):
        self.total += amount

def read_totals(run):
    return [counter and counter.total for counter in run.client.read_many(Counter, range(50))]

@app.on_start
def supply_input(run):
    for key in range(50):
        run.send(seqmail.Address(Counter, key), 1)

@app.finish_when
def is_finished(run):
    if not all(read_totals(run)):
        return False
    pathlib.Path("handled").touch()
    return pathlib.Path("finish").exists()

@app.on_finish
def write_totals(run):
    (run.results_directory / "totals.json").write_text(str(read_totals(run)))

if __name__ == "__main__":
    app.main()
"""

# A name's address is the environment variable of that name.
RESOLVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
    __typeof__(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
    if (getenv("LOOKUP_SECONDS")) sleep(atoi(getenv("LOOKUP_SECONDS")));
    return getenv(name) ? resolve(getenv(name), service, &numeric, result) : EAI_NONAME;
}
"""

Process = subprocess.Popen[bytes]


class Network:
    """Has an interface for each host, with that host's name."""

    def __init__(self) -> None:
        holder = ["unshare", "--user", "--map-root-user", "--net", "sh", "-c", "echo; exec cat"]
        self.holder = subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout is not None
        if not self.holder.stdout.readline():
            pytest.skip("this host does not allow user namespaces")
        self.prefix = f"nsenter -t {self.holder.pid} --user --net --preserve-credentials".split()
        self.processes: list[Process] = []
        self.run_ip("link set lo up")
        for host in HOSTS:
            self.run_ip(f"link add {host} up type veth")

    def run_ip(self, arguments: str) -> None:
        subprocess.run([*self.prefix, "ip", *arguments.split()], check=True)

    def set_addresses(self, host: str, *addresses: str) -> None:
        self.run_ip(f"address flush dev {host}")
        for address in addresses:
            self.run_ip(f"address add {address} dev {host} {'nodad' if ':' in address else ''}")

    def start_command(self, arguments: str, **variables: str) -> Process:
        environment = os.environ | {"LD_PRELOAD": str(Path("resolver.so").resolve())} | variables
        command = [*self.prefix, sys.executable, "model.py", *arguments.split()]
        self.processes.append(subprocess.Popen(command, env=environment))
        return self.processes[-1]

    def start_host(self, host: str, arguments: str = "", **variables: str) -> Process:
        command = f"launch --run-dir run --config config.toml --hosts {','.join(HOSTS)}"
        variables.setdefault("SCRATCH", f"disks/{host}")
        return self.start_command(f"{command} --host {host} {arguments}", **variables)

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.processes.clear()


@pytest.fixture
def network(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Network]:
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(MODEL)
    write_config("disks")
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", "resolver.so", "-ldl"]
    subprocess.run(compiler, input=RESOLVER, text=True, check=True)
    network = Network()
    yield network
    network.kill_processes()
    network.holder.communicate()


def write_config(data_directory: str) -> None:
    Path("config.toml").write_text(
        "[limits]\njournal_segment_bytes = '1MiB'\njournal_target_bytes = '8MiB'\n"
        f"[launch]\ndriver_timeout = 2\nstart_timeout = 60\ndata_directory = '{data_directory}'\n"
    )


def wait_until_handled(launchers: list[Process]) -> None:
    """Waits until a driver has read every actor."""
    Path("handled").unlink(missing_ok=True)
    deadline = time.monotonic() + 120
    while not Path("handled").exists():
        assert time.monotonic() < deadline, "timed out"
        assert [launcher.poll() for launcher in launchers] == [None] * len(launchers)
        time.sleep(0.05)


def finish_run(launchers: list[Process]) -> None:
    wait_until_handled(launchers)
    Path("finish").touch()
    assert [launcher.wait(120) for launcher in launchers] == [0] * len(launchers)
    assert json.loads(Path("run/results/totals.json").read_text()) == [1] * 50


def test_lookups_may_take_longer_than_a_dial(network: Network) -> None:
    variables = {host: f"127.0.0.{2 + index}" for index, host in enumerate(HOSTS)}
    variables["LOOKUP_SECONDS"] = "5"
    launchers = [network.start_host(host, "", **variables) for host in HOSTS]
    wait_until_handled(launchers)
    # It gives each node a second to answer, which a busy host may miss. Status 3 is a late run.
    command, deadline = "status --cluster run/cluster.toml", time.monotonic() + 300
    while (status := network.start_command(command, **variables).wait()) not in (0, 3):
        assert time.monotonic() < deadline, f"the last exit status was {status}"
    finish_run(launchers)


def test_ipv6_only_hosts_may_resolve_their_own_name_to_ipv4_loopback(network: Network) -> None:
    addresses = {host: f"fd00::{1 + index}" for index, host in enumerate(HOSTS)}
    for host in HOSTS:
        network.set_addresses(host, addresses[host])
    finish_run([network.start_host(host, "", **addresses | {host: "127.0.1.1"}) for host in HOSTS])


def test_ipv6_only_interface_may_have_a_link_local_ipv4_address(network: Network) -> None:
    for index, host in enumerate(HOSTS):
        network.set_addresses(host, "169.254.0.9", f"fd00::{1 + index}")
    finish_run([network.start_host(host, f"--interface {host}") for host in HOSTS])
    assert "169.254" not in Path("run/launch-1/cluster.toml").read_text()


def test_run_continues_on_its_disks_after_addresses_change(network: Network) -> None:
    def start_hosts(addresses: list[str]) -> list[Process]:
        network.kill_processes()
        for host, address in zip(HOSTS, addresses, strict=True):
            network.set_addresses(host, address)
        return [network.start_host(host, f"--interface {host}") for host in HOSTS]

    wait_until_handled(start_hosts(["10.0.0.1", "10.0.0.2", "10.0.0.3"]))
    wait_until_handled(start_hosts(["10.0.1.1", "10.0.1.2", "10.0.1.3"]))
    # One host has its first address again, and one has the first address of another.
    finish_run(start_hosts(["10.0.0.1", "10.0.0.3", "fd00::3"]))


def test_hosts_that_are_listed_by_address_are_recognized_by_their_disks(network: Network) -> None:
    def start_hosts(addresses: list[str]) -> list[Process]:
        network.kill_processes()
        command = f"launch --run-dir run --config config.toml --hosts {','.join(addresses)}"
        for host, address in zip(HOSTS, addresses, strict=True):
            network.set_addresses(host, address)
        return [
            network.start_command(f"{command} --host {address} --data-dir disks/{host}")
            for host, address in zip(HOSTS, addresses, strict=True)
        ]

    wait_until_handled(start_hosts(["10.0.0.1", "10.0.0.2", "10.0.0.3"]))
    wait_until_handled(start_hosts(["10.0.1.1", "10.0.1.2", "10.0.1.3"]))
    finish_run(start_hosts(["10.0.0.2", "10.0.0.3", "10.0.0.1"]))
    assert [list(Path("disks", host).iterdir()) for host in HOSTS] == [[], [], []]


def test_each_host_expands_the_data_directory(network: Network) -> None:
    write_config("~/$SCRATCH")
    addresses = {host: f"127.0.0.{2 + index}" for index, host in enumerate(HOSTS)}
    variables = addresses | {"HOME": str(Path("home").resolve())}
    wait_until_handled([network.start_host(host, "", **variables) for host in HOSTS])
    assert [len(list(Path("home/disks", host).glob("*/"))) for host in HOSTS] == [1, 1, 1]
    # A scheduler gives the next job another directory, and the journals are still in the first.
    network.kill_processes()
    finish_run([network.start_host(host, "", SCRATCH="other", **variables) for host in HOSTS])


def test_undefined_variable_in_a_path_is_named(
    network: Network, capfd: pytest.CaptureFixture[str]
) -> None:
    write_config("$MISSING/journals")
    assert network.start_command("launch --run-dir run --config config.toml").wait(120) == 1
    assert "$MISSING/journals" in capfd.readouterr().err
    assert not Path("$MISSING").exists()
