"""A new driver compares input by its value, and not by its bytes."""

import subprocess
import sys
from pathlib import Path

import seqmail
from equal_input_application import RECORD, build_records

APPLICATION_PATH = Path(__file__).with_name("equal_input_application.py")


def launch_run(directory: Path, expected_status: int) -> str:
    (directory / "config.toml").write_text('limits.journal_segment_bytes = "1MiB"')
    command = [
        sys.executable,
        str(APPLICATION_PATH),
        "launch",
        "--run-dir=run",
        "--config=config.toml",
    ]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)
    assert result.returncode == expected_status, result.stderr
    return result.stderr


def test_run_resumes_with_equal_input_and_refuses_a_changed_value(tmp_path: Path) -> None:
    launch_run(tmp_path, 75)
    (tmp_path / "changed").touch()
    assert "the first 1 input messages to actor 1/1 differ" in launch_run(tmp_path, 1)
    (tmp_path / "changed").unlink()
    launch_run(tmp_path, 0)


def test_changed_attribute_of_a_tree_subclass_is_refused(tmp_path: Path) -> None:
    launch_run(tmp_path, 75)
    (tmp_path / "relabeled").touch()
    assert "the first 1 input messages to actor 1/2 differ" in launch_run(tmp_path, 1)


def test_deeply_linked_message_is_sent_and_compared(tmp_path: Path) -> None:
    (tmp_path / "deep").touch()
    launch_run(tmp_path, 75)
    launch_run(tmp_path, 0)


def test_run_resumes_with_a_set_of_objects_that_refer_to_each_other(tmp_path: Path) -> None:
    (tmp_path / "cyclic").touch()
    launch_run(tmp_path, 75)
    (tmp_path / "rewired").touch()
    assert "the first 8 input messages to actor 1/0 differ" in launch_run(tmp_path, 1)
    (tmp_path / "rewired").unlink()
    launch_run(tmp_path, 0)


def test_set_whose_objects_no_value_tells_apart_is_refused_at_once(tmp_path: Path) -> None:
    (tmp_path / "regular").touch()
    assert "Send a list" in launch_run(tmp_path, 1)
    assert not (tmp_path / "started").exists()


def test_converted_array_has_zeros_as_padding() -> None:
    converted = seqmail.Array(RECORD, (None,)).convert_value(build_records(255)[::2])
    assert converted.tobytes()[: RECORD.alignment] == b"\1".ljust(RECORD.alignment, b"\0")
    assert converted["weights"].tolist() == [[0.5, 0.5]] * 2
