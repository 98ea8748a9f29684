#!/usr/bin/env python3
"""Runs `seqmail bench` with each binary in turn, and prints one line for each run.

A case is a string of arguments. The word `slow` in it also stops one node for 200 ms of every
500 ms of the measured window, which is too short for an eviction.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path


def slow_down_node(process: subprocess.Popen[str], start_delay: float, duration: float) -> None:
    time.sleep(start_delay)
    tasks = Path(f"/proc/{process.pid}/task").glob("*/children")
    node_pid = max(int(pid) for task in tasks for pid in task.read_text().split())
    for _ in range(int(duration * 2)):
        os.kill(node_pid, signal.SIGSTOP)
        time.sleep(0.21)
        os.kill(node_pid, signal.SIGCONT)
        time.sleep(0.3)


def run_case(binary: str, case: str, duration: int) -> str:
    words = case.split()
    arguments = [word for word in words if word != "slow"]
    command = [binary, "bench", "--json", "--duration", str(duration), *arguments]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    if "slow" in words:
        slow_down_node(process, 2.5, duration)
    report = json.loads(process.communicate()[0])
    if not report["verified"]:
        return f"FAILED {str(report['errors'])[:200]}"
    latency = report["latency_ms"]
    return (
        f"{report['votes_per_second'] / 1e6:.2f}M/s {1e9 / report['votes_per_cpu_second']:.0f}ns "
        f"net {report['network_bytes_per_vote']:.0f} disk {report['disk_bytes_per_vote']:.0f} "
        f"frames {report['frames_sent'] / report['nodes'] / duration:.0f} "
        f"ms {latency['p50']:.0f}/{latency['p90']:.0f}/{latency['p99']:.0f} "
        f"stall {report['max_stall_ms']:.0f} refused {report['refused']} "
        f"evicted {sum(len(failure['evictions']) for failure in report['failures'])}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", action="append", required=True)
    parser.add_argument("--duration", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("cases", nargs="+")
    options = parser.parse_args()
    for index, case in enumerate(options.cases):
        for _ in range(options.repeats):
            for binary in options.binary:
                line = run_case(binary, case, options.duration)
                print(index, Path(binary).name, line, flush=True)


if __name__ == "__main__":
    main()
