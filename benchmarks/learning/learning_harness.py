"""The subcommand `measure` of `learn_seqmail.py`, which launches it and reports its cost."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import psutil

from learning_model import FAN_IN


def sample_processes(launcher: Any, totals: dict[int, tuple[float, int]]) -> tuple[list[Any], int]:
    """Updates each process's CPU seconds and written bytes. Returns the nodes, and their memory."""
    nodes, resident_bytes = [], 0
    for process in launcher.children(recursive=True):
        try:
            times = process.cpu_times()
            totals[process.pid] = (times.user + times.system, process.io_counters().write_bytes)
            if "node" in process.cmdline():
                nodes.append(process)
                resident_bytes += process.memory_info().rss
        except psutil.Error:
            pass
    return nodes, resident_bytes


def measure_run(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    parameters = {
        "module_count": arguments.modules,
        "weight_bytes": arguments.weight_bytes,
        "handler": arguments.handler,
        "is_event_sourced": arguments.state == "events",
        "block_size": arguments.block_size,
        "step_count": arguments.steps,
        "learning_rate": arguments.learning_rate,
    }
    lines = ["[launch]", f'ports = "{arguments.ports}"', arguments.extra_config, "[application]"]
    lines += [f"{name} = {json.dumps(value)}" for name, value in parameters.items()]
    (directory / "config.toml").write_text("\n".join([*lines, f"step_rate = {arguments.rate}"]))
    command = [sys.executable, sys.argv[0], "launch", "--local", str(arguments.nodes)]
    command += ["--run-dir", str(directory / "run"), "--config", str(directory / "config.toml")]
    totals: dict[int, tuple[float, int]] = {}
    samples, start, has_killed = [], time.time(), False
    with (directory / "launch.log").open("w") as log:
        launcher = psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT)
    while launcher.poll() is None:
        nodes, resident_bytes = sample_processes(launcher, totals)
        samples.append((time.time(), *np.sum([(0, 0), *totals.values()], axis=0), resident_bytes))
        if (
            arguments.kill_after
            and not has_killed
            and time.time() - start > arguments.kill_after
            and nodes
        ):
            nodes[1].suspend()
            threading.Timer(arguments.silence, nodes[1].kill).start()
            has_killed = True
        if time.time() - start > arguments.timeout:
            for process in [*launcher.children(recursive=True), launcher]:
                process.kill()
            launcher.wait()
        time.sleep(0.2)
    if launcher.returncode:
        log_text = (directory / "launch.log").read_text()
        sys.exit(f"{log_text[-3000:]}\nlaunch ended with {launcher.returncode}")
    end = time.time()
    results = directory / "run" / "results"
    rows = pandas.read_parquet(results / "export/outputs/launch-results.parquet")
    rows = rows.dropna(subset="loss").sort_values("step")
    window = rows[rows.step >= arguments.steps // 4]
    bounds, step_count = window.time.iloc[[0, -1]].to_numpy(), len(window) - 1
    times, cpu_seconds, written_bytes, resident_bytes = np.array(samples).T
    seconds, cpu = np.ptp(bounds), np.ptp(np.interp(bounds, times, cpu_seconds))
    handler = f"block-{arguments.block_size}" if arguments.block_size else arguments.handler
    return {
        "system": f"seqmail-{handler}",
        "state": arguments.state,
        "modules": arguments.modules,
        "weight_bytes": arguments.weight_bytes,
        "steps_per_second": round(step_count / seconds, 2),
        "cores_used": round(cpu / seconds, 2),
        "cpu_us_per_module_step": round(cpu / step_count / arguments.modules * 1e6, 1),
        "votes_per_cpu_second": round(step_count * arguments.modules * FAN_IN / cpu),
        "peak_memory_mib": round(resident_bytes.max() / 2**20),
        "disk_mb_per_second": round(
            np.ptp(np.interp(bounds, times, written_bytes)) / seconds / 1e6
        ),
        "longest_step_seconds": round(window.time.diff().max(), 2),
        "start_seconds": round(rows.time.iloc[0] - start, 1),
        "finish_seconds": round(end - bounds[1], 1),
        "has_killed_node": has_killed,
        "load_average": round(os.getloadavg()[0]),
        "loss": [round(rows.loss.iloc[:20].mean(), 4), round(rows.loss.iloc[-20:].mean(), 4)],
        "digest": (results / "digest.txt").read_text(),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="learn_seqmail.py measure")
    parser.add_argument("--modules", type=int, default=2000)
    parser.add_argument("--weight-bytes", type=int, default=4000)
    parser.add_argument(
        "--handler",
        choices=["actor", "batch"],
        default="actor",
        help="one Python call for each module, or for many",
    )
    parser.add_argument(
        "--state",
        choices=["bytes", "events"],
        help="what a commit records of the weights; by default events for --handler batch",
    )
    parser.add_argument(
        "--block-size", type=int, default=0, help="modules in one actor; 0 for one actor each"
    )
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--rate", type=float, default=10.0, help="steps a second; inf for no limit")
    parser.add_argument(
        "--learning-rate",
        type=float,
        default=0.2,
        help="0 computes the same, and changes no weight",
    )
    parser.add_argument(
        "--record", action="store_true", help="record every module's vote in every step"
    )
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument(
        "--kill-after", type=float, help="seconds after which one node gets SIGKILL"
    )
    parser.add_argument(
        "--silence", type=float, default=0, help="seconds of SIGSTOP before that SIGKILL"
    )
    parser.add_argument("--timeout", type=float, default=300)
    parser.add_argument("--ports", default="14000-14999")
    parser.add_argument("--extra-config", default="", help="TOML text to add after [launch]")
    parser.add_argument("--parent", default=".", help="where to create the temporary run directory")
    parser.add_argument("--keep", action="store_true", help="keep the run directory")
    arguments = parser.parse_args(sys.argv[2:])
    if arguments.modules <= FAN_IN:
        parser.error(f"--modules must exceed {FAN_IN}")
    arguments.state = arguments.state or ("events" if arguments.handler == "batch" else "bytes")
    if arguments.block_size and (arguments.handler, arguments.state) != ("actor", "bytes"):
        parser.error("--block-size needs --handler actor and --state bytes")
    return arguments


def run_benchmark() -> None:
    arguments = parse_arguments()
    os.environ["OMP_NUM_THREADS"] = "1"
    os.environ["LEARNING_RECORD"] = str(int(arguments.record))
    if arguments.keep:
        figures = measure_run(
            arguments, Path(tempfile.mkdtemp(prefix="learning-", dir=arguments.parent))
        )
    else:
        with tempfile.TemporaryDirectory(prefix="learning-", dir=arguments.parent) as directory:
            figures = measure_run(arguments, Path(directory))
    print(json.dumps(figures))
