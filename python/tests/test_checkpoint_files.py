"""The result files of a checkpoint are those of one moment, which agrees with its cut."""

import json
import shutil
from pathlib import Path

import pytest

import seqmail
from checkpoint_files_application import Cell, app
from launch_support import Workspace
from process_support import list_children, wait_until

WAIT_MESSAGE = "waiting for the result files"


def create_workspace(directory: Path, interval: str) -> Workspace:
    workspace = Workspace(directory)
    source = Path(__file__).with_name("checkpoint_files_application.py")
    shutil.copy(source, directory / "model.py")
    workspace.write_config(f'launch = {{checkpoint_interval = "{interval}"}}')
    return workspace


def check_files(results: Path, first_unacknowledged_score: int, cut_score: int) -> None:
    scores = list(map(int, (results / "scores.txt").read_text().split()))
    assert scores == list(range(1, len(scores) + 1))
    assert first_unacknowledged_score - 1 <= scores[-1] <= cut_score
    assert (results / "latest.txt").read_text() == str(scores[-1])
    assert len(list(results.glob("*/best"))) == 1


@pytest.mark.parametrize("parameter", ["uses_thread=false", "uses_thread=true", "write_seconds=0"])
@pytest.mark.parametrize("ending", ["kill", "terminate"])
def test_files_agree_with_the_checkpoint(tmp_path: Path, parameter: str, ending: str) -> None:
    workspace = create_workspace(tmp_path, "500ms" if ending == "kill" else "10min")
    setting = f"--set={parameter}"
    with workspace.start_run("run", setting) as launcher:
        process_ids = list_children(launcher, "node") + list_children(launcher, "drive")
        if ending == "kill":
            count = workspace.read_log().count(" wrote ")
            wait_until(lambda: workspace.read_log().count(" wrote ") >= count + 2)
        else:
            launcher.terminate()
            assert launcher.wait(120) == 75, workspace.read_log()
    wait_until(lambda: not any(Path(f"/proc/{id}/cwd").exists() for id in process_ids))
    checkpoint = seqmail.Checkpoint(max(tmp_path.glob("run/checkpoints/*.seqmail")), app)
    cut_score = checkpoint.read_all(Cell)[0].score
    (tmp_path / "resumed").touch()
    workspace.launch_run("run", 0, setting, *["--abandon=1"] * (ending == "kill"))
    first_score = json.loads((tmp_path / "first-score.json").read_text())
    check_files(tmp_path / "restored", first_score, cut_score)


@pytest.mark.parametrize(
    "command", ["write_report(path)", "os.system(f'(sleep 1; printf done) >{path}')"]
)
def test_stop_waits_for_a_writer_that_makes_no_call(tmp_path: Path, command: str) -> None:
    workspace = create_workspace(tmp_path, "10min")
    code = f"""def write_scores(run: Run) -> None:
    import os, signal
    def write_report(path):
        with path.open("w") as stream:
            time.sleep(1)
            stream.write("done")
    path = run.results_directory / "report.txt"
    ThreadPoolExecutor().submit(lambda: {command})
    while not path.exists():
        time.sleep(0.01)
    os.kill(os.getppid(), signal.SIGTERM)
    while True:
        run.client.receive()
"""
    workspace.edit_model("def write_scores(run: Run) -> None:\n", code)
    workspace.launch_run("run", 75)
    assert (tmp_path / "run/results/report.txt").read_text() == "done"


def test_checkpoint_is_not_published_without_its_files(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, "500ms")
    # The first checkpoint can precede the hook.
    obstruction = """import sys
    if sys.argv[1] == "drive":
        Path("run/run-record").mkdir(exist_ok=True)
        Path("run/run-record/checkpoint-files").touch()
    app.main()"""
    workspace.edit_model("app.main()", obstruction)
    with workspace.start_run("run"):
        wait_until(lambda: "checkpoint-files" in workspace.read_log())
        assert not list(tmp_path.glob("run/checkpoints/*.seqmail"))


def test_stop_waits_for_a_file_that_was_open_throughout_a_snapshot(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, "10min")
    code = """def write_scores(run: Run) -> None:
    import os, signal
    def write_report(stream):
        time.sleep(1)
        stream.write("done")
        stream.close()
    path = run.results_directory / "report.txt"
    with path.open("w"):
        run.run_to_step(6)
    ThreadPoolExecutor().submit(write_report, path.open("w"))
    os.kill(os.getppid(), signal.SIGTERM)
    while True:
        run.live_client.read(Address(Cell, 0))
"""
    workspace.edit_model("def write_scores(run: Run) -> None:\n", code)
    workspace.edit_model("    run.start_model(", "    run.pause_steps()\n    run.start_model(")
    workspace.launch_run("run", 75, "--snapshot-every=5")
    assert (tmp_path / "run/results/report.txt").read_text() == "done"


def test_snapshot_does_not_wait_for_files_that_no_thread_can_write(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, "10min")
    code = """def write_scores(run: Run) -> None:
    with ThreadPoolExecutor() as pool:
        pool.submit(run.live_client.read, Address(Cell, 0)).result()
        for step in 5, 10:
            with (run.results_directory / f"{step}.csv").open("w"):
                run.run_to_step(step)
    return
"""
    workspace.edit_model("def write_scores(run: Run) -> None:\n", code)
    workspace.edit_model("    run.start_model(", "    run.pause_steps()\n    run.start_model(")
    assert WAIT_MESSAGE not in workspace.launch_run("run", 0, "--snapshot-every=5")
    assert len(list(tmp_path.glob("run/snapshots/*.seqmail"))) == 2


def test_stop_does_not_repeat_the_wait_of_a_periodic_checkpoint(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path, "500ms")
    code = """def write_scores(run: Run) -> None:
    while True:
        (run.results_directory / "time.txt").write_text(str(time.time()))
        Path("held").touch()
        time.sleep(0.05)
"""
    workspace.edit_model("def write_scores(run: Run) -> None:\n", code)
    with workspace.start_run("run") as launcher:
        count = workspace.read_log().count(WAIT_MESSAGE)
        wait_until(lambda: workspace.read_log().count(WAIT_MESSAGE) > count)
        launcher.terminate()
        assert launcher.wait(120) == 75
    assert WAIT_MESSAGE not in workspace.read_log().partition("publishing the results")[2]
