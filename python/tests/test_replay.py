"""A resumed or continued run equals an uninterrupted one, or is refused without any effect."""

import json
import random
import subprocess
from pathlib import Path

import pytest

from launch_support import Workspace, build_launch_arguments
from replay_application import CELL_COUNT, Operation

OPERATION_NAMES = [
    *["send", "broadcast", "request", "receive", "run_job", "read"],
    *["record", "retry_record", "catch_exception"],
]
EXIT_STATUSES = {"interrupt": 75, "kill-launcher": -9}


def generate_operations(generator: random.Random, count: int) -> list[Operation]:
    return [
        (generator.choice(OPERATION_NAMES), generator.randrange(CELL_COUNT)) for _ in range(count)
    ]


@pytest.mark.parametrize("seed", range(6))
def test_generated_hook_survives_faults_and_continuation(tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    first, added = generate_operations(generator, 20), generate_operations(generator, 8)
    # Operations after the added ones keep the earlier input from being a prefix of the whole.
    closing = generate_operations(generator, 2 * (seed % 2))
    first.insert(generator.randrange(len(first)), ("run_threads", generator.randrange(CELL_COUNT)))
    workspace = Workspace(tmp_path, first + added + closing)
    workspace.launch_run("expected", 0)

    workspace.write_json("operations", first + closing)
    ending = generator.choice(list(EXIT_STATUSES))
    kinds = ["kill-driver", ending, "kill-driver"]
    # The delay varies how much of the pipelined input is accepted.
    faults = [(generator.randrange(len(first)), generator.random() / 50, kind) for kind in kinds]
    thread_fault = ("thread", generator.random() / 5, kinds[0])
    workspace.write_json("faults", [thread_fault, *faults[1:]] if seed < 3 else faults)
    workspace.launch_run("run", EXIT_STATUSES[ending])
    workspace.launch_run("run", 0)
    assert json.loads((tmp_path / "faults.json").read_text()) == [None] * len(kinds)

    workspace.write_json("operations", first + added + closing)
    workspace.write_json("faults", [(len(first) + generator.randrange(8), 0, "kill-driver")])
    status, output = workspace.run_command(*build_launch_arguments("longer"), "--from", "run")
    if status == 0:
        assert workspace.read_result("longer") == workspace.read_result("expected")
    else:
        assert closing and "on_continue" in output, output
        assert workspace.count_accepted("longer") == workspace.count_accepted("run")


@pytest.mark.parametrize("name", ["read", "retry_record", "catch_exception"])
def test_new_driver_gets_the_value_of_the_same_call(tmp_path: Path, name: str) -> None:
    workspace = Workspace(tmp_path, [(name, 0), ("run_job", 0)] * 3)
    workspace.launch_run("expected", 0)
    workspace.write_json("faults", [(3, 0, "interrupt")])
    workspace.launch_run("run", 75)
    workspace.launch_run("run", 0)
    assert workspace.read_result("run") == workspace.read_result("expected")


@pytest.mark.parametrize("key", [0, 3])
def test_threads_that_wait_and_make_requests_resume(tmp_path: Path, key: int) -> None:
    workspace = Workspace(tmp_path, [("record", 0), ("run_threads", key), ("read", 0), ("send", 1)])
    workspace.launch_run("expected", 0)
    faults = [("thread", 0, "kill-driver"), ("thread", 0, "interrupt"), (3, 0.1, "kill-driver")]
    workspace.write_json("faults", faults)
    workspace.launch_run("run", 75)
    workspace.launch_run("run", 0)
    assert json.loads((tmp_path / "faults.json").read_text()) == [None] * len(faults)
    assert workspace.read_result("run") == workspace.read_result("expected")


@pytest.mark.parametrize("step", [["run_job"], ["record", "send"], ["request"]])
def test_input_inserted_before_accepted_input_is_refused(tmp_path: Path, step: list[str]) -> None:
    def list_operations(step_count: int) -> list[Operation]:
        return [(name, key) for key in (0, 1) for name in step * step_count]

    workspace = Workspace(tmp_path, list_operations(2))
    workspace.launch_run("run", 0)
    workspace.write_json("operations", list_operations(4))
    output = workspace.launch_run("longer", 1, "--from", "run")
    assert "before it has repeated the accepted message 1 to actor 1/1" in output
    assert workspace.count_accepted("longer") == workspace.count_accepted("run")


def extract_fixture(directory: Path, version: int) -> Workspace:
    workspace = Workspace(directory)
    archive = Path(__file__).parent / f"fixtures/run-{version}.tar.gz"
    options = ["--extract", "--gzip", "--touch", "--no-same-owner", f"--file={archive}"]
    subprocess.run(["tar", *options], cwd=directory, check=True)
    return workspace


def test_old_read_that_a_progress_report_fits_too_is_refused(tmp_path: Path) -> None:
    workspace = extract_fixture(tmp_path, 3)
    output = workspace.launch_run("run", 1, "--upgrade-from", workspace.read_code_id("run"))
    assert "several different values" in output and "release b49ea67" in output


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_interrupted_run_of_an_earlier_release_resumes(tmp_path: Path, version: int) -> None:
    workspace = extract_fixture(tmp_path, version)
    if version == 3:
        # That release has recorded the progress reports too.
        workspace.edit_model("self.driver_number % 2 == 0", "True")
        workspace.edit_model("run.live_client.read(", "run.read(")
    workspace.launch_run("expected", 0)
    arguments = ["--upgrade-from", workspace.read_code_id("run")] if version > 1 else []
    workspace.write_config("application.gain = 2")
    assert "application.gain differs" in workspace.launch_run("run", 1, *arguments)
    workspace.write_config()
    # The second driver reads the digests of both releases.
    operation_count = len(json.loads((tmp_path / "operations.json").read_text()))
    workspace.write_json("faults", [None, (operation_count - 2, 0, "kill-driver")])
    workspace.launch_run("run", 0, *arguments)
    assert json.loads((tmp_path / "faults.json").read_text()) == [None, None]
    assert workspace.read_result("run") == workspace.read_result("expected")


def test_plain_sends_can_be_inserted_before_accepted_input(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path, [("send", 0), ("send", 1)])
    workspace.launch_run("run", 0)
    workspace.write_json("operations", [("send", key) for key in (0, 0, 2, 1, 1)])
    workspace.launch_run("longer", 0, "--from", "run")
    assert workspace.read_result("longer")[:3] == [[1, 1], [1, 1], [1]]


@pytest.mark.parametrize(
    ("operations", "expected_error"),
    [
        ([("run_job", key) for key in (3, 2, 1, 0)], "the order of the recipients"),
        ([("send", 4), ("send", 0)], "the first 1 input messages to actor 1/0 differ"),
        ([("request", 0)], "the first 1 input messages to actor 1/0 differ"),
        ([("run_job", 0), ("send", 4)], "fewer messages"),
    ],
)
def test_run_resumes_after_a_launch_with_other_input(
    tmp_path: Path, operations: list[Operation], expected_error: str
) -> None:
    original = [("run_job", key) for key in (0, 0, 1, 2, 3)]
    workspace = Workspace(tmp_path, original)
    workspace.write_json("faults", [(2, 0, "interrupt")])
    workspace.launch_run("run", 75)
    workspace.write_json("operations", operations)
    assert expected_error in workspace.launch_run("run", 1)
    workspace.write_json("operations", original)
    workspace.launch_run("run", 0)
    assert workspace.read_result("run") == [[1] * 4, [1, 1], [1, 1], [1, 1], [], [1]]
