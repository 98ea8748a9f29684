#!/usr/bin/env -S python3 -B
"""Runs `seqmail bench` over workloads that differ from the lab's in one way, and prints a table.

The exit status is nonzero if a run fails its verification.
"""

import argparse
import fnmatch
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from preload import build_library

DIRECTORY = Path(__file__).resolve().parent
DISTINCT = "--profile distinct --actors 6000"

# Large payloads get fewer actors, so that one shared disk sustains them.
CASES = {
    "distinct": DISTINCT,
    "payload-16": f"{DISTINCT} --payload-bytes 16",
    "payload-1k": "--profile distinct --actors 1200 --payload-bytes 1024",
    "payload-8k": "--profile distinct --actors 750 --fan-out 5 --payload-bytes 8192",
    "payload-64k": "--profile distinct --actors 480 --fan-out 1 --payload-bytes 65536",
    "typed": f"{DISTINCT} --typed",
    "distinct-fsync-10ms": DISTINCT,
    "random": "",
    "fan-out-1": "--fan-out 1",
    "fan-out-5": "--fan-out 5",
    "fan-out-100": "--actors 3000 --fan-out 100",
    "fan-out-1000": "--actors 1500 --fan-out 1000 --rate 2",
    "actors-x10": "--actors 120000 --rate 1 --unaligned",
    "unaligned": "--unaligned",
    "unaligned-fan-out-1": "--unaligned --fan-out 1",
    "random-typed": "--typed",
    "random-fsync-10ms": "",
    "idle": "--actors 2 --fan-out 1 --rate 0.5",
}
HEADER = (
    "| Case | Votes/s | CPU ns/vote | Cores/node | p50 ms | p99 ms | Refused | MiB |\n"
    "|-|-:|-:|-:|-:|-:|-:|-:|"
)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"Cases: {', '.join(CASES)}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    program = DIRECTORY.parent / "target/release/seqmail"
    parser.add_argument("--only", nargs="+", default=["*"], metavar="GLOB", help="cases to run")
    parser.add_argument("--duration", type=int, default=6, help="measured seconds of each run")
    parser.add_argument("--seqmail", type=Path, default=program, help="the program to measure")
    arguments = parser.parse_args()
    for pattern in arguments.only:
        if not fnmatch.filter(CASES, pattern):
            parser.error(f"--only {pattern!r} matches none of {', '.join(CASES)}")
    if not arguments.seqmail.is_file():
        parser.error(f"--seqmail {arguments.seqmail} is not a file: run cargo build --release")

    print(HEADER)
    has_failed = False
    for name in CASES:
        if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.only):
            report = run_case(name, arguments.seqmail.resolve(), arguments.duration)
            has_failed |= report is None
            print(format_row(name, report) if report else f"| {name} | FAILED |", flush=True)
    return int(has_failed)


def run_case(name: str, program: Path, duration_seconds: int) -> dict[str, Any] | None:
    """Return the run's report, or None unless it was verified."""
    command = [str(program), "bench", "--json", "--warmup=2", f"--duration={duration_seconds}"]
    environment = dict(os.environ)
    if name.endswith("-fsync-10ms"):
        environment |= build_library("slow_fsync")
    process = subprocess.run(
        command + CASES[name].split(), env=environment, stdout=subprocess.PIPE, check=False
    )
    return json.loads(process.stdout) if process.returncode == 0 else None


def format_row(name: str, report: dict[str, Any]) -> str:
    core_count = report["cpu_seconds"] / report["duration_seconds"] / report["nodes"]
    cells = [
        name,
        f"{report['votes_per_second']:,.0f}",
        f"{1e9 / report['votes_per_cpu_second']:,.0f}",
        f"{core_count:.3f}",
        f"{report['latency_ms']['p50']:.1f}",
        f"{report['latency_ms']['p99']:.0f}",
        str(report["refused"]),
        str(report["peak_rss_bytes"] >> 20),
    ]
    return f"| {' | '.join(cells)} |"


if __name__ == "__main__":
    sys.exit(main())
