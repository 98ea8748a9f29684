"""Runs each peer, with a bounded number of votes in flight."""

import json
import os
import socket
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from string import Template

from measurement import BUILD_DIRECTORY, TIMEOUT_MARGIN_SECONDS, Measurement, Settings
from processes import Command, RunError, Workspace, create_workspace, wait_until_listening

_SERVER_COUNT = 3
_WARMUP_SECONDS = 4
_EPMD_PORT = 4369
_CLIENT_DIRECTORY = BUILD_DIRECTORY / "target/release"
_ERLANG_DIRECTORY = BUILD_DIRECTORY / "erlang"
_FLINK_DIRECTORY = BUILD_DIRECTORY / "flink"
_MPI_DIRECTORY = BUILD_DIRECTORY / "mpi"
# For the cluster's start, and for the JIT compiler.
_FLINK_WARMUP_SECONDS = 60


@dataclass(frozen=True)
class JetStream:
    batch_size: int
    in_flight_limit: int
    stream_mib: int
    sync_interval: str

    def list_required_files(self, _settings: Settings) -> tuple[Path, Path]:
        return BUILD_DIRECTORY / "bin/nats-server", _CLIENT_DIRECTORY / "jetstream-votes"

    def run_benchmark(self, settings: Settings) -> Measurement:
        server, client = self.list_required_files(settings)
        # Small streams and MADV_FREE keep memory use constant, which avoids page faults.
        go_variables = {"GOGC": 400, "GOMAXPROCS": 5, "GODEBUG": "madvdontneed=0"}
        variables = {
            "BATCH": self.batch_size,
            "IN_FLIGHT": self.in_flight_limit,
            "STREAM_MIB": self.stream_mib,
        }
        with create_workspace(settings.data_directory) as workspace:
            for index in range(_SERVER_COUNT):
                path = _write_config(workspace, "nats.conf", index, sync=self.sync_interval)
                workspace.start_server(f"server{index}", [server, "-c", path], go_variables)
            return _measure_client(workspace, settings, [client], variables)


@dataclass(frozen=True)
class Erlang:
    batch_size: int
    scheduler_count: int

    def list_required_files(self, _settings: Settings) -> tuple[Path, Path]:
        return _ERLANG_DIRECTORY / "bin/erl", _ERLANG_DIRECTORY / "votes.beam"

    def run_benchmark(self, settings: Settings) -> Measurement:
        erl, module = self.list_required_files(settings)
        command: Command = [
            *(erl, "-noshell", "-pa", module.parent, "-setcookie", "votes", "+zdbbl", "131072"),
            # Without busy waiting, CPU time counts only work.
            *("+sbwt", "none", "+sbwtdcpu", "none", "+sbwtdio", "none"),
            *("-start_epmd", "false"),
        ]
        with create_workspace(settings.data_directory) as workspace:
            workspace.start_server("epmd", [erl.with_name("epmd")], {})
            wait_until_listening(_EPMD_PORT)
            for index in range(_SERVER_COUNT):
                options = ["-name", f"node{index}@127.0.0.1", "+S", str(self.scheduler_count)]
                workspace.start_server(f"node{index}", [*command, *options], {})
            options = ["-name", "controller@127.0.0.1", "-hidden", "+S", "1"]
            client = [*command, *options, "-s", "votes", "run_benchmark"]
            return _measure_client(workspace, settings, client, {"BATCH": self.batch_size})


@dataclass(frozen=True)
class Restate:
    batch_size: int
    in_flight_limit: int
    partition_count: int

    def list_required_files(self, _settings: Settings) -> tuple[Path, Path]:
        return BUILD_DIRECTORY / "bin/restate-server", _CLIENT_DIRECTORY / "restate-votes"

    def run_benchmark(self, settings: Settings) -> Measurement:
        server, client = self.list_required_files(settings)
        variables = {"BATCH": self.batch_size, "IN_FLIGHT": self.in_flight_limit}
        with create_workspace(settings.data_directory) as workspace:
            for index in range(_SERVER_COUNT):
                path = _write_config(
                    workspace,
                    "restate.toml",
                    index,
                    is_first=json.dumps(index == 0),
                    partition_count=self.partition_count,
                )
                command: Command = [server, "--no-logo", "-c", path]
                workspace.start_server(f"node{index}", command, {"DO_NOT_TRACK": 1})
            return _measure_client(workspace, settings, [client], variables)


@dataclass(frozen=True)
class Flink:
    checkpoint_ms: int

    def list_required_files(self, _settings: Settings) -> tuple[Path]:
        return (_FLINK_DIRECTORY / "Votes.class",)

    def run_benchmark(self, settings: Settings) -> Measurement:
        packages = ["java.lang", "java.util", "java.util.concurrent", "java.nio", "sun.nio.ch"]
        java: Command = [
            *("java", "-classpath", f"{_FLINK_DIRECTORY}:{_FLINK_DIRECTORY}/*"),
            *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in packages),
            *("-Djava.io.tmpdir=.", "-Djdk.net.hosts.file=hosts", "-XX:-UsePerfData"),
            *("-XX:+UseSerialGC", "-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch"),
            *("-Xms512m", "-Xmx512m"),
        ]
        with create_workspace(settings.data_directory) as workspace:
            directory = workspace.directory
            (directory / "hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n")
            _write_config(
                workspace,
                "flink.yaml",
                0,
                directory=directory,
                process_count=settings.node_count,
                checkpoint_ms=self.checkpoint_ms,
            ).rename(directory / "config.yaml")
            classes = ["entrypoint.StandaloneSessionClusterEntrypoint"]
            classes += ["taskexecutor.TaskManagerRunner"] * settings.node_count
            for index, name in enumerate(classes):
                command = [*java, f"org.apache.flink.runtime.{name}", "--configDir", directory]
                workspace.start_server(f"server{index}", command, {})
            client = [*java, "Votes", directory]
            variables = {"SEED": settings.seed}
            return _measure_client(workspace, settings, client, variables, _FLINK_WARMUP_SECONDS)


@dataclass(frozen=True)
class Mpi:
    def list_required_files(self, _settings: Settings) -> tuple[Path, Path]:
        return _MPI_DIRECTORY / "bin/mpirun", _MPI_DIRECTORY / "votes"

    def run_benchmark(self, settings: Settings) -> Measurement:
        mpirun, program = self.list_required_files(settings)
        parameters = {
            # TCP, as between machines, instead of shared memory.
            "pml": "ob1",
            "btl": "tcp,self",
            "coll": "basic,libnbc,self,tuned",
            "btl_tcp_if_include": "lo",
            # A step's message needs no rendezvous.
            "btl_tcp_eager_limit": 4 << 20,
            "btl_tcp_rndv_eager_limit": 4 << 20,
            "btl_tcp_max_send_size": 4 << 20,
            "mpi_yield_when_idle": int(settings.node_count > len(os.sched_getaffinity(0))),
        }
        command: Command = [
            *(mpirun, "-n", str(settings.node_count), "--allow-run-as-root", "--oversubscribe"),
            *("--bind-to", "none", program),
        ]
        with create_workspace(settings.data_directory) as workspace:
            variables = {f"OMPI_MCA_{name}": value for name, value in parameters.items()}
            variables |= {"SEED": settings.seed, "TMPDIR": workspace.directory}
            return _measure_client(workspace, settings, command, variables)


def _write_config(workspace: Workspace, name: str, index: int, **values: object) -> Path:
    template = Template(Path(__file__).with_name(f"{name}.template").read_text())
    path = workspace.directory / f"{index}-{name}"
    path.write_text(template.substitute(values, index=index))
    return path


def _measure_client(
    workspace: Workspace,
    settings: Settings,
    command: Command,
    variables: Mapping[str, object],
    warmup_seconds: int = _WARMUP_SECONDS,
) -> Measurement:
    """Sample the clocks at the client's two `MEASUREMENT_` lines, and check its `RESULT` line."""
    durations = {"WARMUP_SECONDS": warmup_seconds, "MEASURE_SECONDS": settings.duration_seconds}
    timeout_seconds = sum(durations.values()) + TIMEOUT_MARGIN_SECONDS
    samples: list[tuple[float, float]] = []
    counts: dict[str, float] = {}
    for line in workspace.run_client(command, {**variables, **durations}, timeout_seconds):
        if line.startswith("MEASUREMENT_"):
            samples.append((time.monotonic(), workspace.read_cpu_seconds()))
        elif line.startswith("RESULT "):
            counts = json.loads(line.removeprefix("RESULT "))
    if not counts or not 0 < counts["measured"] <= counts["handled"] == counts["sent"]:
        raise RunError(f"expected 0 < measured <= handled = sent: {counts}")
    if counts["order_errors"] or counts["send_errors"]:
        raise RunError(f"expected no order_errors and no send_errors: {counts}")
    seconds, cpu_seconds = (end - start for start, end in zip(*samples, strict=True))
    return Measurement(
        votes_per_second=counts["measured"] / seconds,
        votes_per_cpu_second=counts["measured"] / cpu_seconds,
        p99_ms=counts["p99_ms"],
        is_sustained=True,
        details=counts,
    )
