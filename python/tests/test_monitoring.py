"""The verdict and the history on real processes. Every bound follows from measured times."""

import json
import math
import os
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest

import seqmail
from seqmail import Address, Batch, Context
from seqmail.testing import LocalCluster

app = seqmail.App("monitoring")

CORTEX_PATH = Path(__file__).parents[1] / "examples/cortex.py"
STALL_SECONDS = 10
CELL_COUNT = 40
# For the time of a failure. The nodes are down for twice as long.
TOLERANCE_SECONDS = 4


@app.actor(1)
class Cell:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_step_rate(10)
        context.set_voters({Cell: [(context.key - 1) % CELL_COUNT]})
        context.send_vote(Cell, [(context.key + 1) % CELL_COUNT], 0)

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.send_vote(Cell, [(context.key + 1) % CELL_COUNT], 0)


@app.actor(2)
class Source:
    """Votes for itself, and for a reader that is never started."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Source: [0]})
        context.send_vote(Source, [0, 1], bytes(100_000))

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.send_vote(Source, [0, 1], bytes(100_000))


@app.actor(3)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_timer(0, 0, paced=True)

    def handle_timer(self, context: Context, timer: seqmail.Timer) -> None:
        context.send_vote(Reader, [0], bytes(100_000))
        context.set_timer_at(0, timer.due + 0.001, paced=True)


@app.actor(4, voter_groups=[3])
class Reader:
    """Has a step rate, and never sets its voters."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_step_rate(100)

    def handle_step(self, context: Context, votes: Batch) -> None:
        pass


def get_history(cluster: LocalCluster) -> Any:
    return json.loads(
        cluster.wait_until(
            lambda: cluster.run_command("events", "--json").stdout, allow_failures=True
        )
    )


def wait_for_events(
    cluster: LocalCluster,
    text: str,
    machine_count: int = 1,
    min_seconds: float = 0,
    latest_time: float = math.inf,
) -> None:
    """Waits until enough machines have an event with `text`, that cost and that start time."""

    def has_events() -> bool:
        events = [
            event
            for event in get_history(cluster)["events"]
            if text in event["text"]
            and (event["seconds"] or 0) >= min_seconds
            and get_time(event) <= latest_time
        ]
        machines = {machine for event in events for machine in event["machines"]}
        return len(machines) >= machine_count

    cluster.wait_until(has_events, allow_failures=True)


def wait_until_healthy(cluster: LocalCluster) -> None:
    cluster.wait_until(lambda: cluster.run_command("status").returncode == 0, allow_failures=True)


def get_time(event: Any) -> float:
    return datetime.fromisoformat(event["time"]).timestamp()


@pytest.mark.parametrize("machines", [[1, 2], [0, 1, 2]])
def test_outage_without_a_quorum_has_each_failure_with_its_time_and_pause(
    machines: list[int],
) -> None:
    with LocalCluster(app) as cluster:
        wait_until_healthy(cluster)
        for machine in machines:
            cluster.pause(machine)
        for machine in machines:
            cluster.kill(machine)
        kill_time, downtime = time.time(), 2 * TOLERANCE_SECONDS
        time.sleep(downtime)
        if len(machines) == 2:
            wait_for_events(cluster, "failed to answer", 2)
        for machine in machines:
            cluster.restart(machine)
        wait_for_events(
            cluster, "shards paused for", len(machines), downtime - 1, kill_time + TOLERANCE_SECONDS
        )


@pytest.mark.parametrize(
    ("is_last_killed", "are_others_killed"), [(True, True), (True, False), (False, False)]
)
def test_machine_that_returns_last_has_the_failure_time_of_the_outage(
    is_last_killed: bool, are_others_killed: bool
) -> None:
    def count_failures() -> int:
        events = get_history(cluster)["events"]
        return sum(
            "shards paused for" in event["text"] and "machine-3" in event["machines"]
            for event in events
        )

    with LocalCluster(app, 4) as cluster:
        wait_until_healthy(cluster)
        # After this eviction, the others have the controller's log and form a quorum.
        cluster.kill(3)
        cluster.wait_until(lambda: count_failures() > 0, allow_failures=True)
        cluster.restart(3)
        wait_for_events(cluster, "restarted")
        wait_until_healthy(cluster)
        earlier_count = count_failures()
        # The history is saved once a second.
        time.sleep(TOLERANCE_SECONDS)
        for machine in range(4):
            cluster.pause(machine)
        if is_last_killed:
            cluster.kill(3)
        kill_time, downtime = time.time(), 2 * TOLERANCE_SECONDS
        time.sleep(downtime)
        resume_machine = cluster.restart if are_others_killed else cluster.unpause
        for machine in range(3):
            resume_machine(machine)
        failure_count = 4 if are_others_killed else 1
        cluster.wait_until(lambda: count_failures() > earlier_count, allow_failures=True)
        (cluster.restart if is_last_killed else cluster.unpause)(3)
        wait_for_events(
            cluster, "shards paused for", failure_count, downtime - 1, kill_time + TOLERANCE_SECONDS
        )


def test_machine_that_completes_the_quorum_has_the_failure_time_of_the_outage() -> None:
    with LocalCluster(app) as cluster:
        wait_until_healthy(cluster)
        for stop_machine in (cluster.pause, cluster.kill):
            for machine in range(3):
                stop_machine(machine)
        kill_time, downtime = time.time(), 2 * TOLERANCE_SECONDS
        cluster.restart(0)
        cluster.restart(1)
        time.sleep(downtime)
        # The new quorum may evict its old process, after the new one has answered.
        cluster.restart(2)
        wait_for_events(
            cluster, "shards paused for", 3, downtime - 1, kill_time + TOLERANCE_SECONDS
        )


def test_paused_node_is_a_failure_and_no_stall() -> None:
    with LocalCluster(app, 4) as cluster:
        wait_until_healthy(cluster)
        client = cluster.connect()
        for key in range(CELL_COUNT):
            client.send(Address(Cell, key), None)
        cluster.pause(1)
        wait_for_events(cluster, "shards paused for")
        time.sleep(STALL_SECONDS + 2)
        cluster.unpause(1)
        wait_for_events(cluster, "rejoined without a restart")
        history = get_history(cluster)
        assert history["totals"]["stall_count"] == 0, history


def test_pause_of_all_nodes_is_a_stall() -> None:
    with LocalCluster(app) as cluster:
        wait_until_healthy(cluster)
        for machine in range(3):
            cluster.pause(machine)
        time.sleep(STALL_SECONDS + 2)
        for machine in range(3):
            cluster.unpause(machine)
        wait_for_events(cluster, "stalled for", 1, STALL_SECONDS)


def test_step_actor_that_waits_for_room_without_end_is_reported() -> None:
    with LocalCluster(app) as cluster:
        cluster.connect().send(Address(Source, 0), None)
        cluster.wait_until(lambda: "no room for the sends" in cluster.run_command("status").stdout)


def test_step_rate_of_an_actor_without_voters_hides_no_blocked_source() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        for key in range(CELL_COUNT):
            client.send(Address(Reader, key), None)
        client.send(Address(Sensor, 0), None)
        cluster.wait_until(lambda: "a timer of Sensor/0" in cluster.run_command("status").stdout)


def test_old_disk_does_not_backdate_a_failure(tmp_path: Path) -> None:
    with LocalCluster(app, 4, data_directory=tmp_path) as cluster:
        wait_until_healthy(cluster)
        cluster.wait_until(lambda: len(list(tmp_path.rglob("events.json"))) == 4)
        cluster.pause(1)
        wait_for_events(cluster, "shards paused for")
        cluster.kill(1)
        day_seconds = 86_400
        os.utime(sorted(tmp_path.rglob("events.json"))[1], (0, time.time() - day_seconds))
        cluster.restart(1)
        wait_for_events(cluster, "restarted")
        events = get_history(cluster)["events"]
        pauses = [event["seconds"] for event in events if "shards paused for" in event["text"]]
        assert max(pauses) < day_seconds / 2


def test_cortex_is_never_reported_later_than_it_is(tmp_path: Path) -> None:
    step_rate = 5
    # The sensors run out of room, and the teacher's labels all fit.
    (tmp_path / "config.toml").write_text(
        f"application = {{column_count = 40, step_count = 1000, step_rate = {step_rate}}}"
    )
    command = [sys.executable, str(CORTEX_PATH)]

    def run_command(*arguments: str) -> Any:
        options = ["--json", "--cluster=run/cluster.toml"]
        result = subprocess.run(
            [*command, *arguments, *options], cwd=tmp_path, capture_output=True, check=False
        )
        return json.loads(result.stdout or "{}")

    start_time, checked_step = time.monotonic(), 0
    with subprocess.Popen(
        [*command, "launch", "--run-dir=run", "--config=config.toml"], cwd=tmp_path
    ) as launcher:
        try:
            while checked_step < 2 * STALL_SECONDS * step_rate:
                assert launcher.poll() is None
                assert time.monotonic() < start_time + 600
                state = run_command("inspect", "Column/0", "--timeout=2").get("state")
                report = run_command("status")
                if state and report:
                    lost_seconds = (
                        time.monotonic() - start_time - (state["step_count"] - 2) / step_rate
                    )
                    late = [delay for delay in report["delays"] if delay["severity"] != "normal"]
                    assert all(delay["seconds"] <= lost_seconds for delay in late), report[
                        "verdict"
                    ]
                    assert report["history"]["totals"]["stalled_seconds"] <= lost_seconds
                    checked_step = state["step_count"]
        finally:
            launcher.terminate()


if __name__ == "__main__":
    app.main()
