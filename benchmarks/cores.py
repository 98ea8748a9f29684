#!/usr/bin/env -S python3 -B
"""Measures the most votes that a node handles in a second, with each given number of cores.

Two nodes run on disjoint cores. The tick rate rises until they fall behind, and every run is
verified. The data is on tmpfs by default, so that the disk is not the limit.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

NODE_COUNT = 2
FAN_OUT = 25
RATE_FACTOR = 1.5
# A node that handles less than this share of the offered votes is saturated.
SATURATION_SHARE = 0.85


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    program = Path(__file__).resolve().parents[1] / "target/release/seqmail"
    add_option = parser.add_argument
    add_option("--cores", type=int, nargs="+", default=[1, 8], help="core counts of a node")
    add_option("--profile", choices=["random", "sheet", "distinct"], default="random")
    add_option("--actors", type=int, default=12_000, help="actors of both nodes")
    add_option("--duration", type=int, default=4, help="measured seconds of each run")
    add_option("--port", type=int, default=7400, help="the first node's loopback port")
    add_option("--seqmail", type=Path, default=program, help="the program to measure")
    add_option("--data-dir", type=Path, default="/dev/shm", help="for temporary data")
    arguments = parser.parse_args()
    max_core_count = len(os.sched_getaffinity(0)) // NODE_COUNT
    if not all(1 <= count <= max_core_count for count in arguments.cores):
        parser.error(f"--cores must be from 1 to {max_core_count}, half of the available ones")
    if not arguments.seqmail.is_file():
        parser.error(f"--seqmail {arguments.seqmail} is not a file: run cargo build --release")

    print("| Cores | M votes/s of a node | Ratio | Busy cores | CPU ns/vote |\n|-:|-:|-:|-:|-:|")
    rate, peaks = 10.0, []
    for core_count in sorted(arguments.cores):
        try:
            report = search_peak(arguments, core_count, rate)
        except subprocess.CalledProcessError as error:
            sys.exit(f"{error}\n{error.stdout}")
        peaks.append(report["votes_per_second"])
        rate = peaks[-1] / (arguments.actors * FAN_OUT)
        busy_cores = report["cpu_seconds"] / report["duration_seconds"] / NODE_COUNT
        print(
            f"| {core_count} | {peaks[-1] / NODE_COUNT / 1e6:.2f} | {peaks[-1] / peaks[0]:.2f} "
            f"| {busy_cores:.2f} | {1e9 / report['votes_per_cpu_second']:.0f} |",
            flush=True,
        )
    return 0


def search_peak(arguments: argparse.Namespace, core_count: int, rate: float) -> dict[str, Any]:
    """Return the report with the highest throughput, from the tick rate `rate` upward."""
    reports = []
    while True:
        reports.append(run_bench(arguments, core_count, rate))
        share = reports[-1]["votes_per_second"] / (arguments.actors * FAN_OUT * rate)
        print(f"{core_count} cores, {rate:.0f} Hz: handled {share:.0%}", file=sys.stderr)
        if share < SATURATION_SHARE:
            return max(reports, key=lambda report: report["votes_per_second"])
        rate *= RATE_FACTOR


def run_bench(arguments: argparse.Namespace, core_count: int, rate: float) -> dict[str, Any]:
    """Run the benchmark on a new cluster."""
    cpus, program = sorted(os.sched_getaffinity(0)), str(arguments.seqmail.resolve())
    addresses = [f"127.0.0.1:{arguments.port + index}" for index in range(NODE_COUNT)]
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_dir))
        environment = os.environ | {"SEQMAIL_CLUSTER": "cluster.toml", "SEQMAIL_LOG": "error"}

        def run_subcommand(text: str) -> str:
            command = [program, *text.split()]
            return subprocess.check_output(command, cwd=directory, env=environment, text=True)

        run_subcommand(f"init --nodes {','.join(addresses)}")
        for index, address in enumerate(addresses):
            cpu_list = ",".join(map(str, cpus[index * core_count :][:core_count]))
            flags = f"--data-dir {index} --address {address} --machine m{index} --exit-with-stdin"
            command = ["taskset", "--cpu-list", cpu_list, program, "node", *flags.split()]
            node = subprocess.Popen(command, cwd=directory, env=environment, stdin=subprocess.PIPE)
            stack.enter_context(node)
            stack.callback(node.kill)
        run_subcommand("create")
        output = run_subcommand(
            f"bench --json --connect cluster.toml --profile {arguments.profile} --rate {rate} "
            f"--actors {arguments.actors} --warmup 1 --duration {arguments.duration}"
        )
    report: dict[str, Any] = json.loads(output)
    return report


if __name__ == "__main__":
    sys.exit(main())
