#!/usr/bin/env -S python3 -B
"""Runs seqmail and its peers alternately on the same CPUs.

Prints a JSON line for each run, then a table. The exit status is nonzero if a run fails its checks.
"""

import argparse
import contextlib
import dataclasses
import fnmatch
import json
import os
import signal
import sys
from pathlib import Path
from typing import TextIO

from measurement import BUILD_DIRECTORY, RELEASE_DIRECTORY, Measurement, Settings
from processes import RunError, enter_network_namespace
from seqmail_bench import Seqmail, SeqmailPeak
from summary import format_table
from systems import Erlang, Flink, JetStream, Mpi, Restate

CONFIGURATIONS: dict[str, JetStream | Erlang | Restate | Flink | Mpi | Seqmail | SeqmailPeak] = {
    "jetstream": JetStream(180, in_flight_limit=200_000, stream_mib=64, sync_interval="2m"),
    "seqmail-distinct-half": Seqmail("distinct", actors_per_node=750),
    "seqmail-distinct": Seqmail("distinct"),
    "seqmail-skewed-half": Seqmail("skewed", actors_per_node=750),
    "seqmail-skewed": Seqmail("skewed"),
    "seqmail-random": Seqmail("random"),
    "seqmail-sheet": Seqmail("sheet"),
    "reference-distinct-half": Seqmail("distinct", actors_per_node=750, is_reference=True),
    "reference-random": Seqmail("random", is_reference=True),
    "reference-sheet": Seqmail("sheet", is_reference=True),
    "flink-100ms": Flink(checkpoint_ms=100),
    "flink-10s": Flink(checkpoint_ms=10_000),
    "mpi": Mpi(),
    "jetstream-fsync": JetStream(
        180, in_flight_limit=200_000, stream_mib=64, sync_interval="always"
    ),
    "jetstream-peak": JetStream(2000, in_flight_limit=400_000, stream_mib=128, sync_interval="2m"),
    "seqmail-distinct-peak": SeqmailPeak("distinct", "actors", load=0.8),
    "seqmail-sheet-peak": SeqmailPeak("sheet", "rate", load=6),
    # The offered loads, 9 and 48 million votes/s, must exceed what the nodes can handle.
    "seqmail-distinct-saturated": Seqmail("distinct", tick_rate=30),
    "seqmail-sheet-saturated": Seqmail("sheet", tick_rate=160),
    "erlang": Erlang(180, scheduler_count=1),
    "erlang-peak": Erlang(180, scheduler_count=5),
    "restate": Restate(180, in_flight_limit=60_000, partition_count=24),
    "restate-unbatched": Restate(1, in_flight_limit=3000, partition_count=12),
}


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    settings = Settings(
        duration_seconds=arguments.duration,
        data_directory=arguments.data_dir.resolve(),
        seqmail_program=arguments.seqmail.resolve(),
        node_count=arguments.nodes,
        p99_limit_ms=arguments.p99_limit,
        seed=1,
    )
    with contextlib.ExitStack() as stack:
        try:
            names = select_configurations(arguments.only, arguments.skip)
            if arguments.baseline not in CONFIGURATIONS:
                raise ValueError(f"--baseline {arguments.baseline!r} is not a configuration")
            check_files(names, settings)
            pin_cpus(arguments.cpus)
            enter_network_namespace()
            output = stack.enter_context(arguments.output.open("w")) if arguments.output else None
        except (ValueError, OSError) as error:
            parser.error(str(error))
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
        results = run_configurations(names, settings, arguments.repeats, output or sys.stdout)
    print(format_table(results, arguments.baseline))
    cpu_count = len(os.sched_getaffinity(0))
    print(f"{arguments.repeats} x {arguments.duration} s each, on {cpu_count} CPUs.", end=" ")
    failures = [name for name, runs in results.items() if len(runs) < arguments.repeats]
    print(f"FAILED runs, left out: {', '.join(failures)}" if failures else "All counts checked.")
    return 1 if failures else 0


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"Configurations: {', '.join(CONFIGURATIONS)}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    seqmail_program = RELEASE_DIRECTORY / "seqmail"
    add_option = parser.add_argument
    add_option("--only", nargs="+", default=["*"], metavar="GLOB", help="configurations to run")
    add_option("--skip", nargs="+", default=[], metavar="GLOB", help="configurations to leave out")
    add_option("--baseline", default="jetstream", help="divides the votes per CPU-second")
    add_option("--repeats", type=parse_count, default=3, help="runs of each configuration")
    add_option("--duration", type=parse_count, default=10, help="measured seconds of each run")
    add_option("--cpus", metavar="LIST", help="such as 0-7,16-23; if omitted, the first 16")
    add_option("--nodes", type=parse_count, default=8, help="of seqmail, Flink and MPI")
    add_option("--p99-limit", type=parse_count, default=100, help="for a sustained load, in ms")
    add_option("--seqmail", type=Path, default=seqmail_program, help="the program to measure")
    add_option("--data-dir", type=Path, default=BUILD_DIRECTORY, help="for temporary data")
    add_option("--output", type=Path, help="write the JSON lines here, not to standard output")
    return parser


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def select_configurations(only_patterns: list[str], skip_patterns: list[str]) -> list[str]:
    for pattern in only_patterns + skip_patterns:
        if not fnmatch.filter(CONFIGURATIONS, pattern):
            raise ValueError(f"{pattern!r} matches none of {', '.join(CONFIGURATIONS)}")
    names = [
        name
        for name in CONFIGURATIONS
        if any(fnmatch.fnmatch(name, pattern) for pattern in only_patterns)
        and not any(fnmatch.fnmatch(name, pattern) for pattern in skip_patterns)
    ]
    if not names:
        raise ValueError("--skip leaves no configuration")
    return names


def check_files(names: list[str], settings: Settings) -> None:
    for name in names:
        for path in CONFIGURATIONS[name].list_required_files(settings):
            if not path.is_file():
                raise ValueError(f"{name} needs {path}: run benchmarks/peers/install")
    if not settings.data_directory.is_dir():
        raise ValueError(f"--data-dir {settings.data_directory} is not a directory")


def pin_cpus(cpu_list: str | None) -> None:
    """Restrict this process and its descendants to `cpu_list`."""
    available_cpus = os.sched_getaffinity(0)
    if cpu_list is None:
        os.sched_setaffinity(0, sorted(available_cpus)[:16])
        return
    cpus: set[int] = set()
    for part in cpu_list.split(","):
        bounds = [int(bound) if bound.strip().isdecimal() else -1 for bound in part.split("-", 1)]
        if not available_cpus.issuperset(bounds) or bounds[0] > bounds[-1]:
            raise ValueError(f"--cpus {cpu_list}: {part!r} is not an available CPU or range")
        cpus.update(range(bounds[0], bounds[-1] + 1))
    os.sched_setaffinity(0, cpus)


def run_configurations(
    names: list[str], settings: Settings, repeat_count: int, output: TextIO
) -> dict[str, list[Measurement]]:
    results: dict[str, list[Measurement]] = {name: [] for name in names}
    for repetition in range(1, repeat_count + 1):
        for name in names:
            print(f"{name}, run {repetition} of {repeat_count}", file=sys.stderr)
            record: dict[str, object] = {"name": name, "repetition": repetition}
            try:
                run_settings = dataclasses.replace(settings, seed=repetition)
                measurement = CONFIGURATIONS[name].run_benchmark(run_settings)
            except RunError as error:
                print(f"{name} failed: {error}", file=sys.stderr)
                record["error"] = str(error)
            else:
                results[name].append(measurement)
                record |= dataclasses.asdict(measurement)
            print(json.dumps(record), file=output, flush=True)
    return results


if __name__ == "__main__":
    sys.exit(main())
