"""A run's snapshots, outputs and result files are never dropped, or mixed with another's."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest

import seqmail
from launch_support import Workspace
from process_support import list_children, wait_until
from stored_results_application import KEYS, STEP_COUNT, Cell, app

RECORDER_LINE = 'app.add_recorder("scores", Cell, ["score"])'
MIX_ERROR = "does not belong to the stored outputs"


def create_workspace(directory: Path) -> Workspace:
    workspace = Workspace(directory)
    shutil.copy(Path(__file__).with_name("stored_results_application.py"), directory / "model.py")
    (directory / "notes.txt").write_text("first notes")
    return workspace


def list_snapshots(run_directory: Path) -> list[int]:
    paths = run_directory.glob("snapshots/step-*.seqmail")
    return sorted(int(path.stem.removeprefix("step-")) for path in paths)


def read_scores(export_directory: Path) -> list[int]:
    table = seqmail.read_table(export_directory / "outputs/launch-results.parquet")
    return list(table["score"][table["sender_key"] == 0])


@pytest.fixture(scope="module")
def base(tmp_path_factory: pytest.TempPathFactory) -> Workspace:
    workspace = create_workspace(tmp_path_factory.mktemp("base"))
    workspace.launch_run("base", 0, "--snapshot-every=5")
    (workspace.directory / "notes.txt").write_text("later notes")
    return workspace


def test_resumption_keeps_a_snapshot_whose_step_was_skipped(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    workspace.launch_run("run", 0, "--set=first_skipped_step=12", "--stop-at-step=15")
    workspace.launch_run("run", 0, "--set=first_skipped_step=12")
    assert list_snapshots(tmp_path / "run") == [15]
    # The step that skips has its own row.
    recording = seqmail.read_recording(tmp_path / "run/results/export/recordings/scores.parquet")
    assert recording.steps.tolist() == [*range(12), *range(20, STEP_COUNT)]
    assert recording["score"][:, 0].tolist() == list(range(1, len(recording.steps) + 1))


@pytest.mark.parametrize("deleted_pattern", ["*", "*2.seqmail"])
def test_abandon_goes_back_to_a_snapshot_that_is_newer_than_every_checkpoint(
    tmp_path: Path, deleted_pattern: str
) -> None:
    workspace = create_workspace(tmp_path)
    for step in 5, 25:
        workspace.launch_run("run", 0, f"--stop-at-step={step}")
    for path in tmp_path.glob(f"run/checkpoints/{deleted_pattern}"):
        path.unlink()
    assert "--abandon 2" in workspace.launch_run("run", 1)
    assert "goes back to" in workspace.launch_run("run", 0, "--abandon=2", "--snapshot-every=20")
    # The run has not repeated step 20.
    assert list_snapshots(tmp_path / "run") == [5, 25, 40]
    assert read_scores(tmp_path / "run/results/export") == list(range(1, STEP_COUNT + 1))


@pytest.mark.parametrize("is_fork", [True, False])
def test_abandon_goes_back_to_the_checkpoint_of_the_origin(tmp_path: Path, is_fork: bool) -> None:
    workspace = create_workspace(tmp_path)
    workspace.launch_run("base", 0, "--stop-at-step=5")
    arguments = ["--from=base", *["--from-step=5", "--set=rate=100"] * is_fork]
    workspace.kill_run("later", *arguments)
    shutil.rmtree(tmp_path / "later/checkpoints")
    (tmp_path / "base").rename(tmp_path / "moved")
    workspace.launch_run("base", 0, "--stop-at-step=5")
    output = workspace.launch_run("later", 1, *arguments, "--abandon=1")
    assert "has been removed or replaced" in output
    shutil.rmtree(tmp_path / "base")
    (tmp_path / "moved").rename(tmp_path / "base")
    assert "goes back to" in workspace.launch_run("later", 0, *arguments, "--abandon=1")
    rate = 100 if is_fork else 1
    expected = [*range(1, 5), *range(5, 6 + (STEP_COUNT - 5) * rate, rate)]
    assert read_scores(tmp_path / "later/results/export") == expected


@pytest.mark.parametrize("checkpoint", ["none", "final", "periodic"])
def test_abandon_takes_the_result_files_back(tmp_path: Path, checkpoint: str) -> None:
    workspace, run = create_workspace(tmp_path), tmp_path / "run"
    workspace.edit_model("while step == 10", "while step == 30")
    if checkpoint == "final":
        workspace.launch_run("run", 0, "--stop-at-step=25")
        # Its files would serve too.
        shutil.rmtree(run / "snapshots")
    workspace.kill_run("run", *["--snapshot-every=25"] * (checkpoint == "periodic"))
    number = 1 + (checkpoint == "final")
    workspace.launch_run("run", 0, f"--abandon={number}", "--stop-at-step=27")
    assert (run / "results/scores.csv").read_text().split() == ["10,10", "20,20"]
    assert (run / "results/outside").resolve() == tmp_path / "notes.txt"
    assert "30,30" in (run / f"launch-{number + 1}/abandoned-results/scores.csv").read_text()
    assert not (run / "run-record/checkpoint-files").exists()
    workspace.launch_run("fork", 0, "--from=run", "--from-step=27", "--set=rate=100")
    assert (tmp_path / "fork/results/scores.csv").read_text().split()[2:] == ["30,327", "40,1327"]


def test_overdue_checkpoint_of_a_new_driver_has_the_result_files(tmp_path: Path) -> None:
    workspace, run = create_workspace(tmp_path), tmp_path / "run"
    workspace.kill_run("run")
    # Without a periodic checkpoint, `checkpoint_interval` counts from this file's time.
    os.utime(run / "launch-1/config.toml", (0, 0))
    with workspace.start_run("run"):
        wait_until(lambda: any(run.glob("run-record/checkpoint-files/step-*")))


def test_launch_has_a_record_that_earlier_releases_refuse(base: Workspace) -> None:
    assert (
        json.loads((base.directory / "base/launch-1/code.json").read_text())["format_version"] > 1
    )


def test_misspelled_key_of_on_fork_fails_the_first_launch(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    workspace.edit_model('on_fork("rate")', 'on_fork("rat")')
    assert "on_fork names the unknown key `rat`" in workspace.launch_run("run", 1)


# With the larger limit, all rows are still in the cluster.
@pytest.mark.parametrize(("backlog", "new_name"), [("32KiB", ""), ("16MiB", "renamed")])
def test_rows_outlast_the_declaration_of_their_recorder(
    tmp_path: Path, backlog: str, new_name: str
) -> None:
    workspace, setting = create_workspace(tmp_path), f"--set=limits.client_backlog_bytes={backlog}"
    workspace.launch_run("run", 0, setting, "--stop-at-step=35")
    backup = tmp_path / "run/outputs/recorder-scores-backup"
    shutil.copytree(tmp_path / "run/outputs/recorder-scores", backup)
    backup_paths = set(backup.iterdir())
    workspace.edit_model(RECORDER_LINE, new_name and RECORDER_LINE.replace("scores", new_name))
    workspace.launch_run("run", 0, setting, "--upgrade-from", workspace.read_code_id("run"))
    assert set(backup.iterdir()) == backup_paths
    directory = tmp_path / "run/results/export"
    expected = {"scores": range(1, 36)} | ({new_name: range(36, 41)} if new_name else {})
    assert {path.stem for path in directory.glob("*/*")} == {"Cell", "launch-results", *expected}
    for name, scores in expected.items():
        recording = seqmail.read_recording(directory / f"recordings/{name}.parquet")
        assert recording["score"].T.tolist() == [list(scores)] * len(KEYS)


def test_fork_starts_with_the_result_files_of_its_snapshot(base: Workspace) -> None:
    arguments, results = ["--from=base", "--from-step=25", "--set=rate=100"], Path("fork/results")
    base.launch_run("fork", 0, *arguments, "--stop-at-step=25")
    results = base.directory / results
    names = "scores.csv", "latest.txt", "weights/10", "weights/absolute", "outside"
    expected = ["10,10\n20,20\n", "20", "10", "20", "first notes"]
    assert [(results / name).read_text() for name in names] == expected
    assert not (results / "weights/30").exists()
    base.launch_run("fork", 0, *arguments)
    assert (results / "scores.csv").read_text().split() == ["10,10", "20,20", "30,525", "40,1525"]
    assert (results / "weights/absolute").read_text() == "40"


def test_fork_of_an_earlier_release_gets_the_listed_files(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    workspace.launch_run("run", 0, "--snapshot-every=25")
    shutil.rmtree(tmp_path / "run/run-record/snapshot-files")
    for path in tmp_path.glob("run/outputs/**/sessions.json"):
        path.unlink()
    record = {"format_version": 1, "entries": {"latest.txt": {"entries": None}}}
    (tmp_path / "run/run-record/results-at-step-25.json").write_text(json.dumps(record))
    output = workspace.launch_run("fork", 0, "--from=run", "--from-step=25", "--stop-at-step=25")
    assert "starts with their current content" in output
    assert not (tmp_path / "fork/results/weights/30").exists()
    arguments = "export", "--run-dir=fork", "--checkpoint=run/snapshots/step-25.seqmail", "tables"
    assert workspace.run_command(*arguments)[0] == 0
    assert read_scores(tmp_path / "tables") == list(range(1, 26))


def test_links_among_the_results_stay_valid(base: Workspace) -> None:
    results = base.directory / "base/results"
    assert (results / "weights/absolute").read_text() == "40"
    assert (results / "outside").read_text() == "later notes"


def test_checkpoint_of_another_history_is_not_joined_with_the_outputs(
    base: Workspace, tmp_path: Path
) -> None:
    base.launch_run("other", 0, "--set=rate=2", "--stop-at-step=35")
    base.launch_run("branch", 0, "--from=base", "--from-step=25", "--set=rate=2")
    shutil.copy(base.directory / "base/snapshots/step-20.seqmail", tmp_path / "copy")
    for name, checkpoint, expected_status in [
        ("base", "other/checkpoints", 1),
        ("base", "branch/checkpoints", 1),
        ("branch", "base/snapshots/step-30.seqmail", 1),
        ("branch", tmp_path / "copy", 0),
    ]:
        arguments = f"--run-dir={name}", f"--checkpoint={checkpoint}", str(tmp_path / "tables")
        status, output = base.run_command("export", *arguments)
        assert (status, MIX_ERROR in output) == (expected_status, bool(expected_status)), output
    assert read_scores(tmp_path / "tables") == list(range(1, 21))
    (path,) = base.directory.glob("other/checkpoints/*")
    path.unlink()
    shutil.copy(base.directory / "base/snapshots/step-35.seqmail", path)
    assert MIX_ERROR in base.launch_run("other", 1, "--set=rate=2")


@pytest.mark.parametrize("names", ["checkpoints outputs", "snapshots input-digests"])
def test_directories_may_link_to_another_file_system(
    tmp_path: Path, other_file_system: Path, names: str
) -> None:
    workspace = create_workspace(tmp_path)
    (tmp_path / "run").mkdir()
    for name in names.split():
        (other_file_system / name).mkdir()
        (tmp_path / "run" / name).symlink_to(other_file_system / name)
    with workspace.start_run("run", "--snapshot-every=5", "--keep-snapshots=2") as launcher:
        staging_paths = list(other_file_system.glob("*/.staging-*"))
        os.kill(list_children(launcher, "drive")[0], signal.SIGKILL)
        # The next driver fences the writes there too.
        wait_until(lambda: [path.is_file() for path in staging_paths] == [True, True])
        arguments = "checkpoint", "--cluster=run/cluster.toml", "saved"
        assert workspace.run_command(*arguments)[0] == 0
        (tmp_path / "hold-run").unlink()
        assert launcher.wait(120) == 0, workspace.read_log()
    assert list_snapshots(tmp_path / "run") == [35, 40]
    assert read_scores(tmp_path / "run/results/export") == list(range(1, STEP_COUNT + 1))
    assert (tmp_path / "run/results/weights/absolute").read_text() == "40"
    assert workspace.run_command("export", "--run-dir=run", "--checkpoint=saved", "tables")[0] == 0
    assert read_scores(tmp_path / "tables") == list(range(1, 11))
    workspace.launch_run("fork", 0, "--from=run", "--from-step=35")


def test_killed_launch_continues_with_a_shorter_snapshot_interval(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    workspace.kill_run("run", "--snapshot-every=1000")
    workspace.launch_run("run", 0, "--snapshot-every=15")
    assert list_snapshots(tmp_path / "run") == [15, 30]


def start_two_components(
    workspace: Workspace, delay_code: str, is_plain: bool = False, has_limit: bool = True
) -> None:
    """Without a first limit, only a snapshot keeps the first component below step 20."""
    second_start = "run.start_model(Cell, [(2, 3), (3, 2)])"
    if is_plain:
        second_start = "[run.send(Address(Cell, key), 5 - key) for key in (2, 3)]"
    calls = f"""def train_model(run: Run) -> None:
    {"run.set_step_limit(20)" * has_limit}
    run.start_model(Cell, [(0, 1), (1, 0)])
    {delay_code}
    {second_start}
    run.run_to_step(20)
    return
"""
    workspace.edit_model("def train_model(run: Run) -> None:\n", calls)
    plain_start = """if isinstance(parameters, int):
            self.recipients = [parameters]
            context.set_voters({Cell: [parameters]})
            return context.send_vote(Cell, [parameters], 0)
        self.parameters = Parameters(*parameters)"""
    workspace.edit_model("self.parameters = Parameters(*parameters)", plain_start)
    workspace.edit_model("first_skipped_step: int = 20", "first_skipped_step: int = -1")
    workspace.edit_model("KEYS, STEP_COUNT = range(3)", "KEYS, STEP_COUNT = range(4)")
    # This process cannot import the class from the copy of the model.
    workspace.edit_model("import time\n", "import time\nimport types\n")
    workspace.edit_model("0, Parameters()", "0, types.SimpleNamespace(**vars(Parameters()))")
    parameters = "types.SimpleNamespace(**vars(Parameters(*parameters)))"
    workspace.edit_model("Parameters(*parameters)", parameters)


def read_cell_scores(path: Path) -> list[int]:
    return [cell.score for cell in seqmail.Checkpoint(path, app).read_all(Cell).values()][:4]


def check_snapshot_and_fork(workspace: Workspace) -> None:
    """The change of a fork applies to both components at the step of the snapshot."""
    assert read_cell_scores(workspace.directory / "run/snapshots/step-5.seqmail") == [5] * 4
    workspace.launch_run("fork", 0, "--from=run", "--from-step=5", "--set=rate=100")
    assert read_cell_scores(workspace.directory / "fork/checkpoints") == [5 + 15 * 100] * 4


SNAPSHOT_WAIT = """deadline = time.monotonic() + {}
    while not Path("run/snapshots/step-5.seqmail").exists() and time.monotonic() < deadline:
        time.sleep(0.05)"""


@pytest.mark.parametrize("flag", ["--stop-at-step=5", "--snapshot-every=5"])
def test_snapshot_has_a_component_that_the_hook_starts_later(tmp_path: Path, flag: str) -> None:
    workspace = create_workspace(tmp_path)
    start_two_components(workspace, SNAPSHOT_WAIT.format(10), has_limit=False)
    workspace.launch_run("run", 0, flag)
    check_snapshot_and_fork(workspace)


def test_step_limit_does_not_end_the_start_phase(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    start_two_components(
        workspace, f"run.set_step_limit(20)\n    {SNAPSHOT_WAIT.format(10)}", has_limit=False
    )
    workspace.launch_run("run", 0, "--stop-at-step=5")
    check_snapshot_and_fork(workspace)


def test_snapshot_does_not_wait_for_a_hook_whose_thread_waits_for_steps(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    code = """from concurrent.futures import ThreadPoolExecutor
    has_steps = lambda: getattr(run.client.read(Address(Cell, 0)), "score", 0) > 5
    ThreadPoolExecutor().submit(run.wait_until, has_steps, key="steps").result()"""
    start_two_components(workspace, code)
    assert "the steps have waited" not in workspace.launch_run("run", 0, "--snapshot-every=5")
    assert read_cell_scores(tmp_path / "run/checkpoints") == [20] * 4


@pytest.mark.parametrize(
    ("call", "is_plain"),
    [
        ("pass", False),
        ("run.live_client.read(Address(Cell, 0))", False),
        ("[run.send(Address(Cell, 0), (1, -1)) for _ in range(20)]", True),
    ],
)
def test_changed_fork_refuses_a_snapshot_that_precedes_a_start(
    tmp_path: Path, call: str, is_plain: bool
) -> None:
    workspace = create_workspace(tmp_path)
    start_two_components(workspace, f"{call}\n    {SNAPSHOT_WAIT.format(200)}", is_plain)
    workspace.launch_run("run", 0, "--stop-at-step=5", "--set=launch.client_timeout=10s")
    assert read_cell_scores(tmp_path / "run/snapshots/step-5.seqmail") == [5] * 2
    output = workspace.launch_run("fork", 1, "--from=run", "--from-step=5", "--set=rate=2")
    assert re.search("the snapshot of step 5 precedes the start of actor Cell/[23]", output)
    workspace.launch_run("equal", 0, "--from=run", "--from-step=5")
    assert read_cell_scores(tmp_path / "equal/checkpoints") == [20] * 4


LATE_START_SCRIPT = f"""
import time
from pathlib import Path
import seqmail
from seqmail import Address

app = seqmail.App("late-start")

@app.actor(1)
class Cell:
    def __init__(self, key): self.key = key
    def handle(self, context, sender, is_start):
        if is_start:
            context.set_voters({{Cell: [self.key]}})
            context.send_vote(Cell, [self.key], 0)
    def handle_step(self, context, votes):
        if context.step >= 19:
            return context.remove_actor() if self.key and IS_REMOVED else None
        if self.key and context.step == 1 and not IS_REMOVED:
            context.skip_to_step(10)
        context.send_vote(Cell, [self.key], 0)

@app.on_start
def start_cells(run):
    for index in range(20):
        run.send(Address(Cell, 0), index == 0)
    {SNAPSHOT_WAIT.format(200)}
    run.send(Address(Cell, 1), True)

app.on_fork("rate")(lambda run: None)
app.finish_when(lambda run: True)
app.main()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cut shows a start at step 0")
@pytest.mark.parametrize("is_removed", [False, True])
def test_changed_fork_refuses_a_late_start_that_leaves_no_trace(
    tmp_path: Path, is_removed: bool
) -> None:
    """The second component skips steps, or removes itself before the finish."""
    workspace = create_workspace(tmp_path)
    (tmp_path / "model.py").write_text(f"IS_REMOVED = {is_removed}{LATE_START_SCRIPT}")
    workspace.launch_run("run", 0, "--stop-at-step=5", "--set=rate=1")
    output = workspace.launch_run("fork", 1, "--from=run", "--from-step=5", "--set=rate=2")
    assert "the snapshot of step 5 precedes the start of actor Cell/1" in output


def test_changed_fork_streams_input_that_starts_no_actor(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    stream = "[run.send(Address(Cell, 0), None) for _ in range(20)]"
    start = "run.start_model(Cell, [(2, 3), (3, 2)])"
    start_two_components(workspace, f"{stream}\n    {SNAPSHOT_WAIT.format(200)}")
    workspace.edit_model(start, f"{stream}; run.send(Address(Cell, 9), None)")
    workspace.edit_model("[(0, 1), (1, 0)]", "[(0, 1), (1, 2), (2, 3), (3, 0)]")
    workspace.edit_model(
        "if isinstance(", "if parameters is None:\n            return\n        if isinstance("
    )
    workspace.launch_run("run", 0, "--stop-at-step=5")
    check_snapshot_and_fork(workspace)


FACTORY = """@app.actor(2)
class Factory:
    def __init__(self, key): pass
    def handle(self, context, sender, keys):
        [context.send(Address(Cell, key), 5 - key) for key in keys]

@app.on_start"""


@pytest.mark.parametrize(
    ("calls", "flags", "expected_status"),
    [
        ("{}", [], 1),
        ("{}", ["--stop-at-step=10"], 1),
        ("{}; run.run_to_step(20)", [], 1),
        ("run.send(Address(Factory, 0), ()); run.run_to_step(20); {}", [], 0),
    ],
)
def test_changed_fork_refuses_a_start_through_another_actor_before_any_wait(
    tmp_path: Path, calls: str, flags: list[str], expected_status: int
) -> None:
    workspace = create_workspace(tmp_path)
    stream = "[run.send(Address(Factory, 0), ()) for _ in range(20)]"
    start_two_components(workspace, f"{stream}\n    {SNAPSHOT_WAIT.format(200)}")
    start = calls.format("run.send(Address(Factory, 0), (2, 3))")
    workspace.edit_model("run.start_model(Cell, [(2, 3), (3, 2)])", start)
    workspace.edit_model("@app.on_start", FACTORY)
    # Otherwise the stop could precede the start.
    workspace.edit_model("set_step_limit(20)", "set_step_limit(5)")
    workspace.launch_run("run", 0, "--stop-at-step=5")
    options = "--from=run", "--from-step=5", "--set=rate=100", *flags
    for _ in range(1 + expected_status):
        output = workspace.launch_run("fork", expected_status, *options)
        assert ("the snapshot of step 5 precedes the start" in output) == bool(expected_status)
