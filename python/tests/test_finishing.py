"""`launch` ends with the right result, or fails with a remedy after which it does."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import seqmail

TESTS_DIRECTORY = Path(__file__).parent
# For a model that never ends, or that has a timer which might still cause the missing votes.
SHORT_TIMEOUT = "launch.finish_timeout = 1"
TIMEOUT_ERROR = "has not ended within launch.finish_timeout (1s)"
IDLE_ERROR = "the finish condition holds, but no actor can run"
REMEDY = "declare `finish_when(stop_steps=True)`"


class Launcher:
    """Runs a scenario: the name of a module in `finishing_applications`, and then its options."""

    def __init__(self, directory: Path, scenario: str) -> None:
        self.directory, (self.module, *self.options) = directory, scenario.split()

    def launch_run(
        self, config: str = "", *arguments: str, stop_step_count: int | None = None
    ) -> tuple[int, str]:
        limits = 'limits.journal_segment_bytes = "1MiB"\ntimeouts.idle_pair = 0.5\n'
        (self.directory / "config.toml").write_text(limits + config)
        environment = {**os.environ, "FINISHING_OPTIONS": " ".join(self.options)}
        if stop_step_count is not None:
            environment["FINISHING_STOP_STEP_COUNT"] = str(stop_step_count)
        program = TESTS_DIRECTORY / f"finishing_applications/{self.module}.py"
        command = [sys.executable, str(program), "launch", "--run-dir=run", "--config=config.toml"]
        result = subprocess.run(
            [*command, *arguments],
            cwd=self.directory,
            env=environment,
            capture_output=True,
            timeout=180,
        )
        return result.returncode, (result.stdout + result.stderr).decode()

    def finish_run(self, config: str = "", stop_step_count: int | None = None) -> str:
        status, log = self.launch_run(config, stop_step_count=stop_step_count)
        assert status == 0, log
        assert ("The steps were stopped" in log) == (stop_step_count is not None)
        return log

    def fail_run(self, config: str = "", *arguments: str) -> str:
        """Returns the outcome's message."""
        status, log = self.launch_run(config, *arguments)
        assert status == 1 and "The same command resumes the run" in log, log
        return log[log.rindex("error: launch") :]

    def extract_fixture(self, name: str) -> None:
        archive = TESTS_DIRECTORY / f"fixtures/{name}.tar.gz"
        options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
        subprocess.run(["tar", *options], cwd=self.directory, check=True)

    def read_counts(self, type_name: str | None = None) -> list[int]:
        """Returns each actor's count of turns, by key."""
        type_name = type_name or ("Agent" if self.module == "relayed_leads" else "Cell")
        path = self.directory / f"run/results/export/states/{type_name}.parquet"
        return list(seqmail.read_table(path).sort_values("actor_key")["count"])


def count_queued_messages(log: str) -> int:
    return int(re.findall(r"handled and (\d+) queued", log)[-1])


def test_messages_are_handled_before_the_results_are_written(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "workers_and_clocks messages")
    assert count_queued_messages(launcher.finish_run()) == 0
    assert launcher.read_counts("Worker") == [200] * 2
    assert (tmp_path / "count").read_text() == "200"


def test_contributions_may_stay_after_the_last_contributor_has_left(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "former_contributor")
    launcher.finish_run()
    assert launcher.read_counts("Monitor") == [4]


def test_endless_timers_are_held(tmp_path: Path) -> None:
    log = Launcher(tmp_path, "workers_and_clocks endless-timers").finish_run()
    assert count_queued_messages(log) == 0


def test_only_the_leads_of_a_ring_stay(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "workers_and_clocks input-votes")
    assert count_queued_messages(launcher.finish_run()) == 8
    assert launcher.read_counts() == [200] * 8


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("cell_graphs ring", [8, 9, 10]),
        ("cell_graphs ring delay", [8, 18, 28]),
        ("cell_graphs ring dispatcher", [8, 9, 10]),
        ("cell_graphs skip", [8, 9, 10, 9]),
        ("delayed_layer dispatcher gain", [12, 17, 0, 0]),
        ("delayed_layer dispatcher forwarded-gain", [12, 17, 0, 0]),
        ("delayed_layer shared-turn gain", [12, 17, 0, 0]),
        ("shared_sensor delay step-gain", [12, 17]),
        ("shared_sensor delay timer-gain", [12, 17]),
        ("paced_ring input long fan-out", [250] * 20),
        ("paced_ring input chain retry long", [250] * 3),
        ("paced_ring input chain retry copies queue", [600] * 3),
        ("paced_ring input chain retry copies", [600] * 3),
        ("relayed_leads loop remove-voters", [10]),
        ("relayed_leads loop routers remove-voters", [10]),
    ],
)
def test_model_ends_with_its_input(tmp_path: Path, scenario: str, expected: list[int]) -> None:
    launcher = Launcher(tmp_path, scenario)
    # The retries take longer than this.
    launcher.finish_run("launch.client_timeout = 5" * ("retry" in scenario))
    assert launcher.read_counts() == expected


def test_slow_layers_take_every_vote_of_a_model_that_has_stopped(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "paced_ring finite readout")
    launcher.finish_run()
    assert (launcher.read_counts(), launcher.read_counts("Readout")) == ([11] * 3, [12, 13, 14])


def test_memory_of_the_finish_is_not_quadratic(tmp_path: Path) -> None:
    launcher, sensor_count = Launcher(tmp_path, "sensor_ring"), 16_000
    launcher.finish_run()
    assert launcher.read_counts() == [1] * sensor_count
    # A list of all sensors for each sensor takes 4 bytes for each pair.
    assert int((tmp_path / "peak-kibibytes").read_text()) * 1024 < 2 * sensor_count**2


@pytest.mark.parametrize(
    ("scenario", "vote_count", "voter_type"),
    [
        ("workers_and_clocks surplus-votes", 8 * 195, "Clock"),
        # Cell 1 has voted for 8 + 2 * 10 steps of cell 2, which has run one.
        ("cell_graphs stopped ring delay", 27, "Cell"),
        ("delayed_layer short empty-voters", 9, "Cell"),
        ("delayed_layer short pruned", 9, "Cell"),
        ("delayed_layer short gateway", 9, "Sensor"),
        ("delayed_layer short gateway dispatcher forwarded-gain", 9, "Sensor"),
        ("forwarded_frames step", 10, "Sensor"),
        ("forwarded_frames shared-turn", 10, "Sensor"),
        ("paced_ring input finite", 3, "Relay"),
        ("paced_ring input finite chain", 3, "Relay"),
        ("relayed_leads clips", 10, "Relay"),
        ("relayed_leads pairs", 10, "Relay"),
        ("relayed_leads clips router", 10, "Relay"),
        ("relayed_leads routers", 10, "Relay"),
        ("relayed_leads explicit", 10, "Relay"),
        ("relayed_leads clips router acknowledged", 10, "Relay"),
        ("relayed_leads pairs router self-message", 10, "Relay"),
        ("shared_sensor short step-gain", 9, "Sensor"),
        ("shared_sensor short step-gain direct", 9, "Sensor"),
        ("shared_sensor short routers delay", 9, "Sensor"),
    ],
)
def test_input_for_steps_that_cannot_run_fails_without_a_timeout(
    tmp_path: Path, scenario: str, vote_count: int, voter_type: str
) -> None:
    message = Launcher(tmp_path, scenario).fail_run()
    expected = f"- {vote_count} votes are queued for steps that have not run, such as one from"
    assert IDLE_ERROR in message and f"{expected} {voter_type}/" in message


@pytest.mark.parametrize(
    "scenario",
    [
        "cell_graphs stopped dispatcher",
        "cell_graphs stopped skip dispatcher",
        "cell_graphs stopped dispatcher short",
        "shared_sensor short timer-gain",
        "shared_sensor short timer-gain single",
    ],
)
def test_input_that_no_timer_completes_fails_at_the_timeout(tmp_path: Path, scenario: str) -> None:
    # The timeout must outlast the steps that can run, so that only the surplus input is left.
    message = Launcher(tmp_path, scenario).fail_run("launch.finish_timeout = 5")
    assert "has not ended within launch.finish_timeout (5s)" in message
    assert "votes are queued" in message and " to Cell/" in message


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("workers_and_clocks endless-messages", "messages are unhandled, such as one from Worker/"),
        ("paced_ring input chain retry endless", "An endless producer must use a paced timer"),
    ],
)
def test_endless_messages_fail_at_the_timeout(tmp_path: Path, scenario: str, expected: str) -> None:
    message = Launcher(tmp_path, scenario).fail_run(SHORT_TIMEOUT)
    assert TIMEOUT_ERROR in message and expected in message


@pytest.mark.parametrize("stop_step_count", [None, 1])
def test_stray_contribution_fails_the_launch(tmp_path: Path, stop_step_count: int | None) -> None:
    status, log = Launcher(tmp_path, "stray_contributor").launch_run(
        stop_step_count=stop_step_count
    )
    assert status == 1 and "is not a contributor in `start_reduction`" in log, log


def test_periodic_checkpoint_finds_a_stray_contribution(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "stray_contributor endless")
    assert "Sensor/1000 has contributed" in launcher.fail_run("launch.checkpoint_interval = 0.5")


def test_run_that_only_needs_more_time_resumes(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "paced_ring input long")
    assert "Raise that if it only needs more time" in launcher.fail_run(
        "launch.finish_timeout = 0.1"
    )
    launcher.finish_run()
    assert launcher.read_counts() == [250] * 3


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("cell_graphs ring feedback", [8, 9, 10]),
        ("cell_graphs ring feedback motor", [8, 9, 10]),
        ("cell_graphs feedback report", [8]),
        ("cell_graphs feedback query", [8]),
        ("paced_ring input closed-loop lead", [12] * 3),
        ("relayed_leads loop many-relays", [10]),
        ("relayed_leads loop many-agents", [10] * 8),
        ("relayed_leads loop explicit", [10]),
        ("relayed_leads loop router", [10]),
        ("relayed_leads loop routers", [10]),
        ("relayed_leads loop many-agents register", [10] * 8),
        ("relayed_leads loop router latency", [10]),
        ("relayed_leads loop router self-message", [10]),
        ("relayed_leads loop batches", [10]),
        ("shared_sensor short loop", [3, 4]),
        ("shared_sensor short loop direct", [3, 4]),
    ],
)
def test_lead_of_a_closed_loop_stays_only_once_it_is_declared(
    tmp_path: Path, scenario: str, expected: list[int]
) -> None:
    launcher = Launcher(tmp_path, scenario)
    message = launcher.fail_run()
    assert IDLE_ERROR in message and REMEDY in message and "call `set_voters`" in message
    launcher.finish_run(stop_step_count=max(expected))
    assert launcher.read_counts() == expected


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("cell_graphs ring dispatcher ticker", [8, 9, 10]),
        ("cell_graphs dispatcher clock", [8]),
        ("cell_graphs dispatcher clock short", [2]),
        ("cell_graphs ticker", [8]),
        ("cell_graphs clock idle", [8]),
        ("delayed_layer empty-voters ticker", [12, 17]),
        ("paced_ring input clock", [12] * 3),
        ("paced_ring input clock fast", [12] * 3),
        ("paced_ring input clock chain commands", [12] * 3),
        ("paced_ring input ticker", [12] * 3),
        ("paced_ring input oscillator", [12] * 3),
        ("paced_ring input oscillator two-rates", [12] * 3),
        ("relayed_leads clock", [10]),
    ],
)
def test_all_input_is_taken_beside_an_endless_voter(
    tmp_path: Path, scenario: str, expected: list[int]
) -> None:
    launcher = Launcher(tmp_path, scenario)
    # A cut can fall between the step of the last input and a clock's next tick.
    status, log = launcher.launch_run(SHORT_TIMEOUT)
    if status != 0:
        assert status == 1 and TIMEOUT_ERROR in log and REMEDY in log, log
        launcher.finish_run(stop_step_count=max(expected))
    assert launcher.read_counts()[: len(expected)] == expected


@pytest.mark.parametrize(
    ("scenario", "min_step_count"),
    [
        ("workers_and_clocks endless-steps", 3),
        ("cell_graphs feedback loops", 40),
        ("delayed_layer dispatcher closed-loop", 12),
        ("paced_ring lead", 11),
        ("paced_ring lead explicit", 11),
        ("paced_ring lead closed-loop", 11),
        ("paced_ring joiner readout", 11),
    ],
)
def test_endless_steps_stop_at_a_common_step_once_they_are_declared(
    tmp_path: Path, scenario: str, min_step_count: int
) -> None:
    launcher = Launcher(tmp_path, scenario)
    message = launcher.fail_run(SHORT_TIMEOUT)
    assert TIMEOUT_ERROR in message and REMEDY in message
    log = launcher.finish_run(stop_step_count=min_step_count)
    # A joiner and a sensor run no step.
    (count,) = set(launcher.read_counts()) - {0}
    assert count >= min_step_count and f"Cell has run {count} steps." in log


@pytest.mark.parametrize(
    ("scenario", "max_difference"),
    [
        ("workers_and_clocks endless-clocks", 7),
        ("paced_ring clock in-turn", 1),
        ("shared_sensor ring clock configured", 1),
        ("shared_sensor ring clock first-tick", 1),
        ("shared_sensor ring clock log", 1),
        ("shared_sensor ring cell-clock", 1),
        ("shared_sensor ring step-timer", 1),
        ("shared_sensor ring relay-timer", 1),
    ],
)
def test_ring_that_timers_drive_is_stopped(
    tmp_path: Path, scenario: str, max_difference: int
) -> None:
    launcher = Launcher(tmp_path, scenario)
    log = launcher.finish_run(stop_step_count=3)
    counts = launcher.read_counts()
    assert max(counts) >= 3 and max(counts) - min(counts) <= max_difference
    assert f"{count_queued_messages(log)} votes stay queued" in log


def test_stopped_ring_leaves_at_most_one_vote_for_each_edge(tmp_path: Path) -> None:
    """A clock has no such bound: it votes ahead of the steps, and those votes may stay."""
    log = Launcher(tmp_path, "workers_and_clocks endless-steps").finish_run(stop_step_count=3)
    assert count_queued_messages(log) <= 8


def test_results_hook_reads_the_stopped_steps(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "paced_ring lead slow-results")
    launcher.finish_run(stop_step_count=0)
    counts = json.loads((tmp_path / "run/results/counts.json").read_text())
    assert counts == launcher.read_counts() and len(set(counts)) == 1


def test_steps_run_again_for_messages_that_wait_for_room(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "paced_ring input chain retry flood")
    log = launcher.finish_run("limits.actor_backlog_bytes = 256", stop_step_count=0)
    # Each frame has reached the cells, which also have one vote of their neighbor.
    assert sum(launcher.read_counts()) + count_queued_messages(log) == 3 * 400 + 3


def test_surplus_frame_of_format_version_2_fails_the_launch(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "surplus_frame")
    launcher.extract_fixture("surplus-frame-2")
    message = launcher.fail_run("", "--from=old", "--upgrade-from=aa6067e2521064d9")
    assert "1 votes are queued for steps that have not run, such as one from Sensor/1" in message


def test_closed_loop_of_format_version_2_finishes_once_it_is_declared(tmp_path: Path) -> None:
    launcher = Launcher(tmp_path, "shared_sensor short loop")
    launcher.extract_fixture("closed-loop-2")
    assert REMEDY in launcher.fail_run("", "--from=old", "--upgrade-from=c2f5a944cfd55b70")
    launcher.finish_run(stop_step_count=4)
    assert launcher.read_counts() == [3, 4]
