"""What a pause or a hold keeps from running, and how every client learns of a late message."""

import subprocess
import sys
from pathlib import Path

import pytest

import forwarding_application
import held_senders_application
import seqmail
from held_senders_application import STEP_LIMIT, Cell, Controller, Sensor, app
from seqmail import Address
from seqmail.testing import LocalCluster


def pause_blocked_sensor(client: seqmail.Client) -> None:
    client.set_step_limit(STEP_LIMIT)
    client.send(Address(Cell, 0), None)
    client.send(Address(Sensor, 0), 0.0)
    client.run_to_step(STEP_LIMIT)


def test_message_to_a_held_relay_fails_the_change_of_another_client() -> None:
    with LocalCluster(app) as cluster:
        pause_blocked_sensor(cluster.connect("operator"))
        # Without a message, the pause's own blocked work is no error.
        cluster.connect("idle").run_to_step(STEP_LIMIT)
        client = cluster.connect("script")
        client.send(Address(Controller, 0), "gain")
        with pytest.raises(seqmail.SeqmailError, match="a message to actor Encoder/0"):
            client.advance_steps(1)


def test_held_sender_retries_to_another_recipient() -> None:
    with LocalCluster(app) as cluster:
        client = cluster.connect()
        pause_blocked_sensor(client)
        client.send(Address(Sensor, 0), "report")
        cluster.wait_until(lambda: client.read(Address(Controller, 0)))
        assert client.advance_steps(1) == STEP_LIMIT + 1


def test_continuation_holds_a_sensor_whose_relays_have_no_queue(tmp_path: Path) -> None:
    (tmp_path / "interrupt").touch()
    sensors = []
    for name, *arguments in ["base"], ["later", "--from=base"]:
        command = [
            sys.executable,
            held_senders_application.__file__,
            "launch",
            f"--run-dir={name}",
            *arguments,
        ]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=300)
        assert result.returncode == 75, result.stderr.decode()
        checkpoint = seqmail.Checkpoint(tmp_path / name / "checkpoints", app)
        sensors.append(checkpoint.read_all(Sensor)[0])
    assert sensors[1].marks == [sensors[0].frame_count]


@pytest.mark.parametrize("mode", ["wait_until", "pause", "run_to_step"])
def test_forwarded_parameter_precedes_the_steps_of_a_continuation(
    tmp_path: Path, mode: str
) -> None:
    (tmp_path / "mode").write_text(mode)
    cells = []
    for name, *arguments in ["base"], ["later", "--from=base"]:
        command = [sys.executable, forwarding_application.__file__, "launch", f"--run-dir={name}"]
        result = subprocess.run(
            [*command, *arguments], cwd=tmp_path, capture_output=True, timeout=300
        )
        assert result.returncode == 75, result.stderr.decode()
        checkpoint = seqmail.Checkpoint(tmp_path / name / "checkpoints", forwarding_application.app)
        cells.append(checkpoint.read_all(forwarding_application.Cell)[0])
        (tmp_path / "has-room").touch()
    assert (cells[0].gain_steps, cells[1].gain_steps) == ([], [cells[0].step_count])
