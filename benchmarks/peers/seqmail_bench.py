"""Runs `seqmail bench` or the reference, at a fixed load or in a search for the highest one."""

import dataclasses
import json
import math
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from measurement import RELEASE_DIRECTORY, TIMEOUT_MARGIN_SECONDS, Measurement, Settings
from processes import Command, RunError, create_workspace

_REFERENCE_PROGRAM = RELEASE_DIRECTORY / "seqmail-reference"
_LAB_ACTORS_PER_NODE = 1500
_LAB_TICK_RATE = 10.0
_MIN_LOAD = 0.2
_WARMUP_SECONDS = 2
_PROBE_SECONDS = 2
# The search ends when a sustained and an unsustained load differ by at most this factor.
_LOAD_RESOLUTION = 1.1
_MAX_PROBE_COUNT = 8
_MAX_CONFIRMATION_COUNT = 4


@dataclass(frozen=True)
class Seqmail:
    profile: str
    actors_per_node: int = _LAB_ACTORS_PER_NODE
    tick_rate: float = _LAB_TICK_RATE
    is_reference: bool = False

    def list_required_files(self, settings: Settings) -> tuple[Path]:
        return (_REFERENCE_PROGRAM if self.is_reference else settings.seqmail_program,)

    def run_benchmark(self, settings: Settings) -> Measurement:
        actor_count = self.actors_per_node * settings.node_count
        command: Command = [
            *((_REFERENCE_PROGRAM,) if self.is_reference else (settings.seqmail_program, "bench")),
            *("--json", f"--profile={self.profile}"),
            *(f"--nodes={settings.node_count}", f"--actors={actor_count}"),
            *(f"--rate={self.tick_rate}", f"--seed={settings.seed}", "--data-dir=."),
            *(f"--warmup={_WARMUP_SECONDS}", f"--duration={settings.duration_seconds}"),
        ]
        timeout_seconds = _WARMUP_SECONDS + settings.duration_seconds + TIMEOUT_MARGIN_SECONDS
        with create_workspace(settings.data_directory) as workspace:
            report = None
            for line in workspace.run_client(command, {}, timeout_seconds):
                report = json.loads(line)
                if not report["verified"]:
                    raise RunError(f"verification failed: {report['errors']}")
            if report is None or not 0 < report["handled"] == report["sent"]:
                raise RunError(f"expected 0 < handled = sent: {report}")
        p99_ms = report["latency_ms"]["p99"]
        return Measurement(
            votes_per_second=report["votes_per_second"],
            votes_per_cpu_second=report["votes_per_cpu_second"],
            p99_ms=p99_ms,
            is_sustained=report["refused"] == 0 and p99_ms <= settings.p99_limit_ms,
            details=report,
        )


@dataclass
class SeqmailPeak:
    """Searches for the highest sustained load, as a multiple of the lab's."""

    profile: str
    varied: Literal["actors", "rate"]
    # Where the next search starts: an estimate at first, then the previous result.
    load: float
    step_factor: float = 1.3

    def list_required_files(self, settings: Settings) -> tuple[Path]:
        return (settings.seqmail_program,)

    def run_benchmark(self, settings: Settings) -> Measurement:
        """Search with short runs, then lower the load until a full-length run sustains it."""
        self.load = self._search_load(settings)
        self.step_factor = _LOAD_RESOLUTION
        measurement = self._run_at_load(settings, self.load)
        for _ in range(_MAX_CONFIRMATION_COUNT - 1):
            if measurement.is_sustained:
                break
            self.load /= _LOAD_RESOLUTION
            measurement = self._run_at_load(settings, self.load)
        return measurement

    def _search_load(self, settings: Settings) -> float:
        probe_settings = dataclasses.replace(settings, duration_seconds=_PROBE_SECONDS)
        load, sustained_load, unsustained_load = self.load, 0.0, math.inf
        for _ in range(_MAX_PROBE_COUNT):
            if self._run_at_load(probe_settings, load).is_sustained:
                sustained_load = load
            else:
                unsustained_load = load
            if unsustained_load == math.inf:
                load *= self.step_factor
            elif sustained_load == 0 and load > _MIN_LOAD:
                load /= self.step_factor
            elif sustained_load and round(unsustained_load / sustained_load, 6) > _LOAD_RESOLUTION:
                load = math.sqrt(sustained_load * unsustained_load)
            else:
                break
        return sustained_load or load

    def _run_at_load(self, settings: Settings, load: float) -> Measurement:
        if self.varied == "actors":
            run = Seqmail(self.profile, actors_per_node=round(_LAB_ACTORS_PER_NODE * load))
        else:
            run = Seqmail(self.profile, tick_rate=_LAB_TICK_RATE * load)
        measurement = run.run_benchmark(settings)
        print(
            f"{self.profile}, {run.actors_per_node} actors a node at {run.tick_rate:.1f} Hz "
            f"for {settings.duration_seconds} s: "
            f"p99 {measurement.p99_ms:.0f} ms, {measurement.details['refused']} refused",
            file=sys.stderr,
        )
        return measurement
