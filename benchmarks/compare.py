#!/usr/bin/env -S python3 -B
"""Runs the reference and one or more builds of seqmail alternately, and prints their cost ratios.

Each repetition has a new seed. The exit status is nonzero if a run fails its verification.
"""

import argparse
import fnmatch
import json
import math
import os
import random
import shlex
import shutil
import statistics
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from preload import build_dilation

Report = dict[str, Any]

RELEASE_DIRECTORY = Path(__file__).resolve().parents[1] / "target/release"
DISTINCT = "--profile distinct --actors 6000"
# Ten ticks after nine of warm-up. The journals of a longer run outgrow an ordinary disk.
LAB = "--nodes 200 --warmup 0.9 --duration 1"
# The cores that the cases with these arguments would need in real time, with headroom.
LAB_CORE_COUNT = 400
# They would also write 7 GB a second, and one disk must take that.
MIN_LAB_DILATION = 32

# The arguments for both programs, and those that only seqmail has.
CASES = {
    "random": ("", ""),
    "sheet": ("--profile sheet", ""),
    "distinct": (DISTINCT, ""),
    "lock-step": ("--profile lock-step", ""),
    "random-32": ("--nodes 32", ""),
    "lock-step-32": ("--profile lock-step --nodes 32", ""),
    "random-200": (LAB, ""),
    "lock-step-200": (f"--profile lock-step {LAB}", ""),
    "rewired": ("", "--rewire-share 0.1"),
    "drifting": ("", "--rewire-share 1 --rewire-period 100"),
    "skipping": ("", "--skip-share 0.1"),
    "mixed-sizes": ("", "--mixed-size-share 0.1"),
    "typed": ("", "--typed"),
    "unaligned": ("", "--unaligned"),
    "fan-out-1": ("--fan-out 1", ""),
    "skewed": (DISTINCT, "--profile skewed"),
    "churn": (DISTINCT, "--profile churn"),
    "small-state": ("--actors 2000", ""),
    "large-state": ("--actors 2000", "--state-bytes 1048576"),
    "cold-start": ("--warmup 0 --duration 3", ""),
}
DEFAULT_CASES = ["random", "sheet", "distinct", "lock-step"]
WORK_KEY = "work_per_node_and_round"
HEADER = (
    "| Case | Program | CPU ns/vote | Ratio to reference | Ratio to first seqmail | M votes/s "
    "| Worst p99, ms | Worst stall, ms | Refused |\n|-|-|-|-|-|-:|-:|-:|-:|"
)


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    for pattern in arguments.only:
        if not fnmatch.filter(CASES, pattern):
            parser.error(f"--only {pattern!r} matches none of {', '.join(CASES)}")
    if arguments.repeats < 1:
        parser.error(f"--repeats {arguments.repeats} must be at least 1")
    if arguments.dilation is not None and arguments.dilation < 1:
        parser.error(f"--dilation {arguments.dilation} must be at least 1")
    builds = arguments.seqmail or [[str(RELEASE_DIRECTORY / "seqmail")]]
    for program in [arguments.reference, *(build[0] if build else "" for build in builds)]:
        if not shutil.which(program):
            parser.error(f"{program!r} is not an executable: run cargo build --release")

    print(HEADER)
    labels = ["reference", *(shlex.join([Path(build[0]).name, *build[1:]]) for build in builds)]
    has_failed = False
    work_columns: dict[str, list[Report]] = {}
    for name in CASES:
        if not any(fnmatch.fnmatch(name, pattern) for pattern in arguments.only):
            continue
        try:
            rounds = [run_round(name, builds, arguments) for _ in range(arguments.repeats)]
        except subprocess.CalledProcessError as error:
            print(f"| {name} | FAILED: {shlex.join(error.cmd)} |", flush=True)
            print(error.stdout, file=sys.stderr)
            has_failed = True
            continue
        for index, label in enumerate(labels):
            print(f"| {name} | {label} | {' | '.join(format_cells(rounds, index))} |", flush=True)
            if rounds[0][index].get(WORK_KEY):
                work_columns[f"{name}, {label}"] = [reports[index][WORK_KEY] for reports in rounds]
    if work_columns:
        print(format_work_table(work_columns))
    return int(has_failed)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {', '.join(CASES)}")
    add_option = parser.add_argument
    add_option("--only", nargs="+", default=DEFAULT_CASES, metavar="GLOB", help="cases to run")
    add_option("--repeats", type=int, default=3, help="runs of each program; default 3")
    add_option("--duration", default="20", help="measured seconds of each run; default 20")
    add_option(
        "--seqmail",
        type=shlex.split,
        action="append",
        metavar="'PROGRAM [BENCH_FLAGS]'",
        help="repeatable; default target/release/seqmail",
    )
    add_option("--reference", default=str(RELEASE_DIRECTORY / "seqmail-reference"))
    add_option(
        "--dilation",
        type=int,
        metavar="FACTOR",
        help="slows all clocks; by default only for 200 nodes, by 32 or as far as the cores need",
    )
    add_option("--data-dir", help="for temporary data")
    return parser


def run_round(name: str, builds: list[list[str]], arguments: argparse.Namespace) -> list[Report]:
    """Return the reference's report, then that of each of `builds`, all for one new seed."""
    shared, seqmail_only = CASES[name]
    common = f"--json --duration {arguments.duration} --seed {random.randrange(1 << 32)} {shared}"
    directory = ["--data-dir", arguments.data_dir] if arguments.data_dir else []
    commands = [[arguments.reference, *merge_flags(common)]]
    for program, *flags in builds:
        commands.append([program, "bench", *merge_flags(f"{common} {seqmail_only}"), *flags])
    dilation = arguments.dilation or (compute_lab_dilation() if LAB in shared else 1)
    reports = {}
    # A run reuses the pages that the previous one has touched, so a fixed order would favor one.
    for index, command in random.sample(list(enumerate(commands)), len(commands)):
        environment = os.environ | build_dilation(dilation)
        process = subprocess.run(
            command + directory, env=environment, stdout=subprocess.PIPE, text=True, check=True
        )
        reports[index] = json.loads(process.stdout)
        print(f"{compute_cost(reports[index]):.0f} ns: {shlex.join(command)}", file=sys.stderr)
    return [reports[index] for index in range(len(commands))]


def compute_lab_dilation() -> int:
    return max(MIN_LAB_DILATION, math.ceil(LAB_CORE_COUNT / len(os.sched_getaffinity(0))))


def merge_flags(text: str) -> list[str]:
    """Split `text` into arguments, and keep only the last use of each flag."""
    uses = {use.split()[0]: use for use in text.split("--")[1:]}
    return [word for use in uses.values() for word in f"--{use}".split()]


def compute_cost(report: Report) -> float:
    return 1e9 / float(report["votes_per_cpu_second"] or "nan")


def format_cells(rounds: Sequence[list[Report]], index: int) -> list[str]:
    """Describe the program at `index`. A ratio compares two runs of the same round."""
    reports = [reports[index] for reports in rounds]
    costs = [[compute_cost(report) for report in reports] for reports in rounds]
    return [
        format_range([each[index] for each in costs], ".0f"),
        format_range([each[index] / each[0] for each in costs], ".2f") if index > 0 else "",
        format_range([each[index] / each[1] for each in costs], ".2f") if index > 1 else "",
        f"{statistics.median(report['votes_per_second'] for report in reports) / 1e6:.2f}",
        format_maximum([report["latency_ms"]["p99"] for report in reports]),
        format_maximum([report["max_stall_ms"] for report in reports]),
        str(sum(report["refused"] for report in reports)),
    ]


def format_work_table(columns: dict[str, list[Report]]) -> str:
    """Tabulate the median count of each operation. A build may lack some of the counters."""
    lines = [f"\n| For each node and round | {' | '.join(columns)} |", "|-|" + "-:|" * len(columns)]
    for name in sorted({name for runs in columns.values() for name in runs[0]}):
        cells = [
            f"{statistics.median(run[name] or 0 for run in runs):,.1f}" if name in runs[0] else ""
            for runs in columns.values()
        ]
        lines.append(f"| {name} | {' | '.join(cells)} |")
    return "\n".join(lines)


def format_range(values: list[float], style: str) -> str:
    return f"{statistics.median(values):{style}} ({min(values):{style}}-{max(values):{style}})"


def format_maximum(values: list[float | None]) -> str:
    samples = [value for value in values if value is not None]
    return f"{max(samples):.0f}" if samples else "-"


if __name__ == "__main__":
    sys.exit(main())
