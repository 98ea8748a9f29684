"""Runs each peer: three servers and a load generator with a bounded number of votes in flight."""

import json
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


def _write_config(workspace: Workspace, name: str, index: int, **values: object) -> Path:
    template = Template(Path(__file__).with_name(f"{name}.template").read_text())
    path = workspace.directory / f"{index}-{name}"
    path.write_text(template.substitute(values, index=index))
    return path


def _measure_client(
    workspace: Workspace, settings: Settings, command: Command, variables: Mapping[str, object]
) -> Measurement:
    """Sample the clocks at the client's two `MEASUREMENT_` lines, and check its `RESULT` line."""
    durations = {"WARMUP_SECONDS": _WARMUP_SECONDS, "MEASURE_SECONDS": settings.duration_seconds}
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
