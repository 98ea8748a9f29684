"""Messages, timers and forks take effect at the step that a limit promises."""

import json
import shutil
from pathlib import Path

import pytest

import seqmail
import step_order_application
from launch_support import Workspace
from seqmail import Address, Batch, Context, Run, Start, Timer
from seqmail.testing import Simulation


def create_workspace(directory: Path) -> Workspace:
    workspace = Workspace(directory)
    shutil.copy(step_order_application.__file__, directory / "step_order_application.py")
    workspace.command[1] = "step_order_application.py"
    return workspace


def run_fork(directory: Path, base: Path, step: int, *arguments: str) -> tuple[int, str]:
    return create_workspace(directory).run_command(
        "launch", "--run-dir=run", f"--from={base}", f"--from-step={step}", *arguments
    )


@pytest.fixture(scope="module")
def base(tmp_path_factory: pytest.TempPathFactory) -> Path:
    workspace = create_workspace(tmp_path_factory.mktemp("base"))
    workspace.launch_run("run", 0, "--stop-at-step=0")
    workspace.launch_run("run", 0, "--snapshot-every=4")
    return workspace.directory / "run"


@pytest.mark.parametrize(
    ("step", "settings"),
    [
        (0, []),
        (4, []),
        (0, ["first_cached_epoch=1"]),
        (4, ["first_cached_epoch=2"]),
        (4, ["first_cached_epoch=2", "is_last_gain_relayed=true"]),
    ],
)
def test_later_messages_of_the_hook_have_the_parameters_of_the_fork(
    tmp_path: Path, base: Path, step: int, settings: list[str]
) -> None:
    options = [f"--set={setting}" for setting in ["gain=5", *settings]]
    status, output = run_fork(tmp_path, base, step, *options)
    assert status == 0, output
    expected = [1] * step + [5] * (10 - step) + [10] * 10
    assert json.loads((tmp_path / "run/results/gains.json").read_text()) == expected


def test_plain_send_of_a_changed_parameter_before_the_snapshot_is_refused(
    tmp_path: Path, base: Path
) -> None:
    status, output = run_fork(tmp_path, base, 4, "--set=gain=5", "--set=first_cached_epoch=1")
    assert status == 1 and "with run.send_with_parameters" in output, output
    status, output = run_fork(tmp_path, base, 4, "--set=gain=7")
    assert status == 1 and "on_fork has run with the application.gain" in output, output
    status, output = run_fork(tmp_path, base, 4, "--set=gain=5")
    assert status == 0, output


def test_fork_from_a_snapshot_within_a_pause_is_refused(tmp_path: Path) -> None:
    workspace = create_workspace(tmp_path)
    (tmp_path / "terminate").touch()
    workspace.launch_run("first", 75)
    workspace.launch_run("first", 0, "--stop-at-step=10")
    output = workspace.launch_run("fork", 1, "--from=first", "--from-step=10", "--set=gain=5")
    assert "has no snapshot of step 10" in output, output


def test_send_with_parameters_outside_a_pause_is_refused() -> None:
    app = seqmail.App("no-pause")
    cell_type = app.actor(1)(step_order_application.Cell)

    @app.on_start
    def supply_input(run: Run) -> None:
        run.set_step_limit(1)
        step_order_application.send_scaled_gain(run, Address(cell_type, 0), 1)

    with pytest.raises(Exception, match="needs a pause"):
        Simulation(app)


@pytest.mark.parametrize("first_cached_epoch", [2, 3])
def test_unfinished_hook_of_an_earlier_run_has_the_parameters_of_the_fork(
    tmp_path: Path, first_cached_epoch: int
) -> None:
    workspace = create_workspace(tmp_path)
    workspace.launch_run("first", 0, "--stop-at-step=2", f"--set={first_cached_epoch=}")
    workspace.launch_run("continued", 0, "--from=first", "--stop-at-step=4")
    workspace.launch_run("fork", 0, "--from=continued", "--from-step=4", "--set=gain=5")
    expected = [1] * 4 + [5] * 6 + [10] * 10
    assert json.loads((tmp_path / "fork/results/gains.json").read_text()) == expected


def test_changed_parameter_that_on_fork_does_not_name_is_refused(
    tmp_path: Path, base: Path
) -> None:
    status, output = run_fork(tmp_path, base, 4, "--set=first_vote=1")
    assert status == 1 and "name them in on_fork" in output, output


def test_snapshot_waits_for_an_actor_that_a_message_starts(base: Path) -> None:
    snapshot = seqmail.Checkpoint(base / "snapshots/step-8.seqmail", step_order_application.app)
    readouts = snapshot.read_all(step_order_application.Readout)
    assert [readout.steps for readout in readouts.values()] == [[7]]


@pytest.mark.parametrize("is_hook", [False, True])
def test_message_at_a_reached_limit_precedes_its_step(is_hook: bool) -> None:
    app = seqmail.App("reached-limit")

    @app.actor(1)
    class Cell:
        def __init__(self, key: int) -> None:
            self.step_count, self.change_step = 0, -1

        def handle_start(self, context: Context, start: Start) -> int:
            return 0

        def handle(self, context: Context, sender: Address, message: int) -> None:
            self.change_step = self.step_count

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.step_count += 1
            context.send_vote(Cell, [0], 0)

    @app.actor(2)
    class Relay:
        def __init__(self, key: int) -> None:
            pass

        def handle(self, context: Context, sender: Address, hop_count: int) -> None:
            context.send(
                Address(Relay, hop_count) if hop_count else Address(Cell, 0), hop_count - 1
            )

    def change_at_limit(sender: Run | seqmail.Client) -> None:
        sender.pause_steps()
        sender.start_model(Cell, [(0, 0)])
        sender.run_to_step(5)
        # It lets the timers run, and does not wait for a pause.
        sender.set_step_limit(5)
        sender.send(Address(Relay, 0), 500)
        sender.run_to_step(10)

    if is_hook:
        app.on_start(change_at_limit)
        app.finish_when(stop_steps=True)(lambda run: True)
    with Simulation(app) as simulation:
        if is_hook:
            simulation.finish()
        else:
            change_at_limit(simulation.client)
        cell = simulation.read(Address(Cell, 0))
        assert (cell.change_step, cell.step_count) == (5, 10)


@pytest.mark.parametrize("should_vote", [True, False])
def test_pause_waits_for_the_timer_of_a_voter_at_the_limit(should_vote: bool) -> None:
    app = seqmail.App("timer-vote")

    @app.actor(1)
    class Cell:
        def __init__(self, key: int) -> None:
            pass

        def handle_start(self, context: Context, start: Start) -> int:
            return 0

        def handle_step(self, context: Context, votes: Batch) -> None:
            context.set_timer(0, 2)

        def handle_timer(self, context: Context, timer: Timer) -> None:
            if should_vote:
                context.send_vote(Readout, [0], 0, step=0)
            else:
                context.set_timer(0, 2)

    @app.actor(2, voter_groups=[1])
    class Readout:
        def __init__(self, key: int) -> None:
            self.step_count = 0

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.set_voters({Cell: [0]})

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.step_count += 1

    with Simulation(app) as simulation:
        simulation.start_model(Cell, [(0, 0)])
        simulation.send(Address(Readout, 0), None)
        if should_vote:
            simulation.run_to_step(1)
        else:
            with pytest.raises(Exception, match="Cell/0, which is at its limit"):
                simulation.run_to_step(1)
            simulation.run_to_step({Cell: 1, Readout: 0})
        assert simulation.read(Address(Readout, 0)).step_count == should_vote


@pytest.mark.parametrize("is_start_delayed", [False, True])
def test_pause_waits_for_the_timer_of_a_third_actor(is_start_delayed: bool) -> None:
    app = seqmail.App("third-timer")

    @app.actor(1)
    class Cell:
        def __init__(self, key: int) -> None:
            pass

        def handle_start(self, context: Context, start: Start) -> int:
            return 0

        def handle_step(self, context: Context, votes: Batch) -> None:
            context.send(Address(Delay, 0), None)
            if is_start_delayed:
                context.send_vote(Readout, [0], 0, step=0)

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.send_vote(Readout, [0], 0, step=0)

    @app.actor(2, voter_groups=[1])
    class Readout:
        def __init__(self, key: int) -> None:
            self.step_count = 0

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.set_voters({Cell: [0]})

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.step_count += 1

    @app.actor(3)
    class Delay:
        def __init__(self, key: int) -> None:
            pass

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.set_timer(0, 2)

        def handle_timer(self, context: Context, timer: Timer) -> None:
            context.send(Address(Readout if is_start_delayed else Cell, 0), None)

    with Simulation(app) as simulation:
        simulation.start_model(Cell, [(0, 0)])
        if not is_start_delayed:
            simulation.send(Address(Readout, 0), None)
        simulation.run_to_step(1)
        assert simulation.read(Address(Readout, 0)).step_count == 1
