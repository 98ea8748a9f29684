"""Measures the cost of a step in one process and on three nodes, without training or faults."""

import time
from typing import Any

from check import TIMEOUT_SECONDS, parse_parameters, receive_output, start_run
from model import app
from workload import Parameters, SingleProcess

from seqmail import Client
from seqmail.testing import LocalCluster

# The first steps wait for the slowest module's training, and allocate the hypotheses.
WARMUP_STEP_COUNT = 10


def measure_single_process(parameters: Parameters) -> dict[str, float]:
    process = SingleProcess(parameters)
    for step in range(parameters.step_count):
        if step == WARMUP_STEP_COUNT:
            start_time, start_cpu_time = time.monotonic(), time.process_time()
        process.sense_target()
        process.exchange_votes()
    step_count = parameters.step_count - WARMUP_STEP_COUNT
    module_step_count = step_count * parameters.module_count
    return {
        "ms per step": 1e3 * (time.monotonic() - start_time) / step_count,
        "CPU ms per module step": 1e3 * (time.process_time() - start_cpu_time) / module_step_count,
    }


def measure_cluster(parameters: Parameters) -> dict[str, float]:
    with LocalCluster(app, machine_count=3, timeout=TIMEOUT_SECONDS) as cluster:
        client = start_run(cluster, parameters).client
        for index in range(parameters.step_count * parameters.module_count):
            if index == WARMUP_STEP_COUNT * parameters.module_count:
                start = read_counters(cluster, client)
            client.acknowledge(receive_output(cluster, client).number, wait=False)
        change = {
            name: value - start[name] for name, value in read_counters(cluster, client).items()
        }
    module_step_count = change["module_step_count"]
    return {
        "ms per step": 1e3 * change["seconds"] * parameters.module_count / module_step_count,
        "CPU ms per module step": 1e3 * change["cpu_seconds"] / module_step_count,
        "journal kB per module step": change["disk_bytes"] / 1e3 / module_step_count,
        "network kB per module step": change["network_bytes"] / 1e3 / module_step_count,
    }


def read_counters(cluster: LocalCluster, client: Client) -> dict[str, float]:
    """Returns the time, and the counters summed over all nodes."""
    reports = cluster.wait_until(lambda: fetch_complete_reports(client))
    usages = [report["usage"] for report in reports]
    counters = [report["status"]["metrics"]["counters"] for report in reports]
    cpu_times = [usage["cpu_time"] for usage in usages]
    return {
        "seconds": time.monotonic(),
        "module_step_count": sum(counter["step_count"] for counter in counters),
        "cpu_seconds": sum(cpu_time["secs"] + cpu_time["nanos"] / 1e9 for cpu_time in cpu_times),
        "disk_bytes": sum(usage["disk_bytes_written"] for usage in usages),
        "network_bytes": sum(usage["network_bytes_sent"] for usage in usages),
    }


def fetch_complete_reports(client: Client) -> list[dict[str, Any]] | None:
    """Returns `None` if a node took more than a second to answer."""
    reports = client.get_node_reports()
    if silent_nodes := [report["address"] for report in reports if not report["usage"]]:
        print(f"No answer from {', '.join(silent_nodes)}; asking again")
        return None
    return reports


def main() -> None:
    parameters = parse_parameters(__doc__)
    if parameters.step_count < 2 * WARMUP_STEP_COUNT:
        raise SystemExit(
            f"--step-count must be at least {2 * WARMUP_STEP_COUNT}, not {parameters.step_count}"
        )
    for name, measure in (("1 process", measure_single_process), ("3 nodes", measure_cluster)):
        figures = (f"{value:.1f} {unit}" for unit, value in measure(parameters).items())
        print(f"{name}: {', '.join(figures)}", flush=True)


if __name__ == "__main__":
    main()
