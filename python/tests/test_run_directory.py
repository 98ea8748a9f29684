"""`launch` deletes only its own files, and takes no state other than the run's latest unasked."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from launch_support import Workspace
from process_support import list_children, wait_until


def write_file(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("user data")


@pytest.mark.parametrize("keeps_links", [True, False])
def test_copy_of_a_killed_run_uses_its_own_journals(tmp_path: Path, keeps_links: bool) -> None:
    workspace = Workspace(tmp_path)
    workspace.kill_run("run")
    shutil.copytree(tmp_path / "run", tmp_path / "copy", symlinks=keeps_links)
    workspace.launch_run("copy", 0)
    (tmp_path / "run").rename(tmp_path / "moved")
    workspace.launch_run("moved", 0)
    assert workspace.read_result("moved") == workspace.read_result("copy")


def test_copy_cannot_take_the_journals_outside_the_original(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.kill_run("run", "--data-dir=journals")
    shutil.copytree(tmp_path / "run", tmp_path / "copy", symlinks=True)
    assert "which owns the journals" in workspace.launch_run("copy", 1, "--data-dir=journals")
    (tmp_path / "run").rename(tmp_path / "moved")
    workspace.launch_run("moved", 0, "--data-dir=journals")
    assert not list((tmp_path / "journals").iterdir())


def test_copy_cannot_take_the_journals_of_an_earlier_release(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.kill_run("run", "--data-dir=journals")
    (owner_path,) = (tmp_path / "journals").glob(".*.owner")
    owner_path.unlink()
    for name, copy_file in [("archive", shutil.copy2), ("copy", shutil.copy)]:
        shutil.copytree(tmp_path / "run", tmp_path / name, symlinks=True, copy_function=copy_file)
        assert "is a copy" in workspace.launch_run(name, 1, "--data-dir=journals")
    shutil.copytree(tmp_path / "journals", tmp_path / "copied-journals")
    workspace.launch_run("copy", 0, "--data-dir=copied-journals")
    (tmp_path / "run").rename(tmp_path / "moved")
    workspace.launch_run("moved", 0, "--data-dir=journals")


def kill_run_without_owner(workspace: Workspace, data_directory: str) -> None:
    """Releases `1e97fc6` and `606d2c2` write no owner record."""
    workspace.kill_run("run", f"--data-dir={data_directory}")
    (owner_path,) = (workspace.directory / data_directory).glob(".*.owner")
    owner_path.unlink()


def test_copy_is_refused_after_a_rename(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.kill_run("run", "--data-dir=journals")
    (tmp_path / "run").rename(tmp_path / "moved")
    shutil.copytree(tmp_path / "moved", tmp_path / "copy", symlinks=True)
    assert "is a copy" in workspace.launch_run("copy", 1, "--data-dir=journals")
    (tmp_path / "journals").rename(tmp_path / "moved-journals")
    assert "is a copy" in workspace.launch_run("copy", 1, "--data-dir=moved-journals")
    shutil.copytree(tmp_path / "moved-journals", tmp_path / "copied-journals")
    workspace.launch_run("copy", 0, "--data-dir=copied-journals")
    workspace.launch_run("moved", 0, "--data-dir=moved-journals")
    assert not list((tmp_path / "moved-journals").iterdir())


def test_copy_is_refused_at_the_path_of_the_renamed_original(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.kill_run("run", "--data-dir=journals")
    (tmp_path / "run").rename(tmp_path / "moved")
    shutil.copytree(tmp_path / "moved", tmp_path / "run", symlinks=True)
    assert "is a copy" in workspace.launch_run("run", 1, "--data-dir=journals")


def test_copy_on_another_file_system_is_refused_after_a_rename(
    tmp_path: Path, other_file_system: Path
) -> None:
    workspace, copy = Workspace(tmp_path), other_file_system / "copy"
    workspace.kill_run("run", "--data-dir=journals")
    (tmp_path / "run").rename(tmp_path / "moved")
    shutil.copytree(tmp_path / "moved", copy, symlinks=True)
    assert "is a copy" in workspace.launch_run(str(copy), 1, "--data-dir=journals")
    workspace.launch_run("moved", 0, "--data-dir=journals")


def test_journals_without_an_owner_record_are_kept(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    kill_run_without_owner(workspace, "journals")
    shutil.copytree(tmp_path / "run", tmp_path / "copy", symlinks=True, copy_function=os.link)
    assert "is a copy" in workspace.launch_run("copy", 1, "--data-dir=journals")
    # The record that this launch writes does not prove ownership either.
    (tmp_path / "journals").rename(tmp_path / "moved-journals")
    workspace.kill_run("run", "--data-dir=moved-journals")
    assert "keeping" in workspace.launch_run("run", 0, "--data-dir=moved-journals")
    assert len(list((tmp_path / "moved-journals").glob("seqmail-*"))) == 3


def test_earlier_release_resumes_after_a_restore_with_its_journals(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    kill_run_without_owner(workspace, "run/journals")
    (tmp_path / "run").rename(tmp_path / "archive")
    shutil.copytree(tmp_path / "archive", tmp_path / "run", symlinks=True)
    workspace.launch_run("run", 0, "--data-dir=run/journals")
    assert not list((tmp_path / "run/journals").iterdir())


def test_copy_cannot_advance_the_moved_journals_of_an_earlier_release(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    kill_run_without_owner(workspace, "journals")
    (tmp_path / "journals").rename(tmp_path / "moved-journals")
    shutil.copytree(tmp_path / "run", tmp_path / "copy", symlinks=True)
    workspace.launch_run("copy", 1, "--data-dir=moved-journals")
    workspace.launch_run("run", 0, "--data-dir=moved-journals")


@pytest.mark.parametrize(
    "name",
    [
        "cluster.toml",
        "results/export/a",
        "checkpoints/checkpoint-000001.seqmail",
        "snapshots/step-5.seqmail",
    ],
)
def test_new_run_refuses_a_directory_with_foreign_files(tmp_path: Path, name: str) -> None:
    for file_name in (name, "launch-job.sh", "launch-2"):
        write_file(tmp_path / "run" / file_name)
    assert "and no launch" in Workspace(tmp_path).launch_run("run", 1)
    assert (tmp_path / "run" / name).read_text() == "user data"


def test_files_added_to_the_results_are_kept(tmp_path: Path) -> None:
    workspace, results = Workspace(tmp_path), tmp_path / "run/results"
    workspace.interrupt_run("run")
    # What a driver leaves if it dies right after it has published the outcome.
    shutil.copytree(results, tmp_path / "run/drivers/1-1.results", dirs_exist_ok=True)
    (tmp_path / "run/drivers/results").unlink(missing_ok=True)
    (tmp_path / "run/drivers/results").symlink_to("1-1.results")
    for name in ("analysis.txt", "config.toml", "export/summary.csv", "export/run.json"):
        write_file(results / name)
    workspace.launch_run("run", 0)
    workspace.launch_run("longer", 0, "--from", "run")
    for name in ("analysis.txt", "config.toml", "export/summary.csv", "export/earlier-1/run.json"):
        assert (results / name).read_text() == "user data"
        assert (tmp_path / "longer/results" / name).read_text() == "user data"
    assert not (tmp_path / "longer/results/export/earlier-2").exists()


def test_continued_run_writes_through_no_link_of_its_source(tmp_path: Path) -> None:
    workspace, results = Workspace(tmp_path), tmp_path / "run/results"
    workspace.launch_run("run", 0)
    archive = tmp_path / "archive"
    archive.mkdir()
    for name in ["export", "result.json", "values.json"]:
        (results / name).rename(archive / name)
        (results / name).symlink_to(archive / name)
    (archive / "notes.txt").write_text("notes")
    links = {"relative": "../../archive/notes.txt", "inner": "result.json", "cyclic": tmp_path}
    for name, target in links.items():
        (results / name).symlink_to(str(target))

    def read_archive() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in archive.rglob("*") if path.is_file()}

    expected = read_archive()
    workspace.write_json("operations", [("send", 0)] * 2)
    workspace.launch_run("longer", 0, "--from", "run")
    assert read_archive() == expected
    assert workspace.read_result("longer")[0] == [1, 1]
    assert (tmp_path / "longer/results/relative").read_text() == "notes"
    assert (tmp_path / "longer/results/inner").readlink() == Path("result.json")


def test_missing_final_checkpoint_is_not_replaced_by_an_older_one(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.interrupt_run("run")
    workspace.interrupt_run("run")
    (tmp_path / "run/checkpoints/checkpoint-000002.seqmail").unlink()
    expected = "launch 2 ended with checkpoint-000002.seqmail"
    assert expected in workspace.launch_run("run", 1)
    assert expected in workspace.launch_run("longer", 1, "--from", "run")
    status, output = workspace.run_command("export", "--run-dir=run", "tables")
    assert status == 1 and expected in output
    workspace.launch_run("run", 0, "--abandon=2")


def test_export_of_unreachable_nodes_reads_a_checkpoint_only_on_request(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.interrupt_run("run")
    workspace.kill_run("run")
    command = ["export", "--run-dir=run", "--timeout=1", "tables"]
    status, output = workspace.run_command(*command)
    assert status == 1 and "no node of launch 2 has answered" in output
    assert workspace.run_command(*command, "--checkpoint=run/checkpoints")[0] == 0


def test_other_seed_or_parameters_are_refused_before_a_launch_exists(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.interrupt_run("run")
    shutil.rmtree(tmp_path / "run/results")
    paths = set((tmp_path / "run").rglob("*"))
    workspace.write_config("application.gain = 2")
    assert "application.gain differs" in workspace.launch_run("run", 1)
    workspace.write_config()
    workspace.edit_model("seed=1", "seed=2")
    assert "seed 2 differs" in workspace.launch_run("run", 1)
    assert set((tmp_path / "run").rglob("*")) == paths


def test_continued_run_changes_its_code_only_on_request(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.launch_run("run", 0)
    code_id = workspace.read_code_id("run")
    workspace.write_json("operations", [("send", 0)] * 2)
    workspace.edit_model("kind, value = message", "kind, value = message[0], 7")
    assert f"--upgrade-from {code_id}" in workspace.launch_run("kept", 1, "--from", "run")
    workspace.launch_run("kept", 0, "--from", "run", "--keep-code")
    workspace.launch_run("upgraded", 0, "--from", "run", "--upgrade-from", code_id)
    assert [workspace.read_result(name)[0] for name in ("kept", "upgraded")] == [[1, 1], [1, 7]]
    first_line, _ = (tmp_path / "upgraded/results/code.txt").read_text().splitlines()
    assert code_id in first_line


def test_upgrade_replaces_a_running_launch(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    with workspace.start_run("run") as launcher:
        workspace.edit_model('f"hold-', 'f"unused-')
        workspace.launch_run("run", 0, "--upgrade-from", workspace.read_code_id("run"))
        assert launcher.wait(120) == 1


def test_import_is_repeated_after_the_source_has_replaced_its_checkpoint(tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    workspace.launch_run("run", 0)
    # Fails the import after the checkpoint is chosen.
    write_file(tmp_path / "longer/input-digests")
    workspace.launch_run(str(tmp_path / "longer"), 1, "--from", "run")
    (tmp_path / "longer/input-digests").unlink()
    (tmp_path / "run/checkpoints/checkpoint-000001.seqmail").unlink()
    workspace.launch_run(str(tmp_path / "longer"), 0, "--from", "run")
    assert workspace.read_result("longer") == workspace.read_result("run")


def test_new_driver_keeps_the_stop_of_an_operator(tmp_path: Path) -> None:
    workspace, cluster = Workspace(tmp_path), "--cluster=run/cluster.toml"
    with workspace.start_run("run") as launcher:
        assert workspace.run_command("checkpoint", "--stop", cluster, "saved")[0] == 0
        for driver_id in list_children(launcher, "drive"):
            os.kill(driver_id, signal.SIGKILL)
        (tmp_path / "hold-run").unlink()
        expected = "waiting for `continue`"
        wait_until(lambda: expected in workspace.read_log() or launcher.poll() is not None)
        assert launcher.poll() is None, workspace.read_log()
        assert workspace.run_command("continue", cluster)[0] == 0
        assert launcher.wait(120) == 0
