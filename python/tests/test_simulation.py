"""`Simulation` and `start_model`."""

import subprocess
import sys
import threading
import traceback
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seqmail
import started_application
from seqmail import Address, Batch, Context, Run, Start, Timer
from seqmail.testing import Simulation
from started_application import KEYS, Cell, Parameters, compute_digest

RING = [(key, (key + 1) % 4) for key in range(4)]


def build_ring(first_vote: Any = 1.0, failing_step: int = -1) -> tuple[seqmail.App, Any]:
    app = seqmail.App("ring")

    @app.actor(1, vote=seqmail.Array(np.float64, ()))
    class Node:
        FAILING_STEP = failing_step

        def __init__(self, key: int) -> None:
            self.inputs: list[list[float]] = []

        def handle_start(self, context: Context, start: Start) -> Any:
            self.start = start
            return first_vote

        def handle_step(self, context: Context, votes: Batch) -> None:
            if (context.key, context.step) == (2, self.FAILING_STEP):
                raise ZeroDivisionError("planned")
            self.inputs.append(votes.values.tolist())
            self.thread_id = threading.get_ident()
            context.send_vote(Node, self.start.recipients, 10.0 + context.step)

    return app, Node


def test_simulation_has_the_digest_of_a_launch_however_it_is_paused(tmp_path: Path) -> None:
    command = [sys.executable, started_application.__file__, "launch", "--run-dir", "run"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    expected = (tmp_path / "run/results/digest.txt").read_text()
    # The hook then blocks, and the steps would take a minute of real time.
    parameters = Parameters(padding_bytes=1 << 20, step_rate=0.5)
    with Simulation(started_application.app, parameters) as simulation:
        simulation.run_to_step(7)
        assert simulation.advance_steps() == 8
        assert {cell and cell.step_count for cell in simulation.read_many(Cell, KEYS)} == {8}
        simulation.finish()
        assert (simulation.results_directory / "digest.txt").read_text() == expected
        assert [output.value for output in simulation.list_outputs()] == list(range(30))
    assert not simulation.results_directory.exists()
    with Simulation(started_application.app) as simulation:
        simulation.run_to_step(20)
        path = simulation.client.write_checkpoint(tmp_path)
    app = started_application.app
    with pytest.raises(seqmail.SeqmailError, match="on_start cannot continue"):
        Simulation(app, checkpoint=path)
    with Simulation(app, checkpoint=path, should_call_on_start=False) as simulation:
        assert simulation.read(Address(Cell, 0)).step_count == 20
        simulation.run_to_step(30)
        assert compute_digest(simulation.read_many(Cell, KEYS)) == expected


def test_message_in_a_pause_precedes_the_next_step() -> None:
    with Simulation(started_application.app, {"learning_rate": np.float32(0.5)}) as simulation:
        simulation.run_to_step(5)
        digest = compute_digest(simulation.read_many(Cell, KEYS))
        for key in KEYS:
            simulation.send(Address(Cell, key), 0.0)
        assert simulation.read(Address(Cell, 3)).learning_rate == 0
        simulation.advance_steps(5)
        assert compute_digest(simulation.read_many(Cell, KEYS)) == digest


def test_exception_is_raised_with_its_traceback_and_the_turn_can_be_repeated() -> None:
    app, node_class = build_ring(failing_step=3)
    with Simulation(app) as simulation:
        simulation.start_model(node_class, RING)
        for _ in range(5):
            with pytest.raises(ZeroDivisionError, match="planned") as error:
                simulation.run_to_step(6)
            assert traceback.extract_tb(error.tb)[-1].name == "handle_step"
            assert "Node/2 failed in handle_step at step 3" in error.value.__notes__[0]
            assert len(simulation.read(Address(node_class, 2)).inputs) == 3
        node_class.FAILING_STEP = -1
        simulation.run_to_step(6)
        node = simulation.read(Address(node_class, 2))
        assert node.inputs == [[1.0], [10.0], [11.0], [12.0], [13.0], [14.0]]
        assert node.thread_id == threading.get_ident()


def test_errors_of_hooks_and_endless_waits_are_raised() -> None:
    with pytest.raises(ValueError, match="step_cuont"):
        Simulation(started_application.app, {"step_cuont": 3})
    with pytest.raises(TypeError, match="TOML cannot hold"):
        Simulation(started_application.app, {"step_count": object()})
    app, _ = build_ring()
    app.finish_when(lambda run: False)
    with Simulation(app) as simulation:
        with pytest.raises(seqmail.SeqmailError, match="finish condition is false"):
            simulation.finish()
        with pytest.raises(seqmail.ClientTimeoutError, match="ended at step 0"):
            simulation.run_to_step(3)
    with pytest.raises(seqmail.SeqmailError, match="closed"):
        simulation.run_to_step(3)


def test_finish_fails_as_a_launch_does_on_input_that_no_step_takes() -> None:
    app = seqmail.App("surplus")
    app.finish_when(lambda run: True)

    @app.actor(2)
    class Relay:
        def __init__(self, key: int) -> None:
            pass

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.send_vote(Sink, [0], 1)

    @app.actor(3, voter_groups=[2])
    class Sink:
        def __init__(self, key: int) -> None:
            pass

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.set_voters({Relay: [0, 1]})

        def handle_step(self, context: Context, votes: Batch) -> None:
            pass

    with Simulation(app) as simulation:
        simulation.send(Address(Sink, 0), None)
        simulation.send(Address(Relay, 0), None)
        with pytest.raises(seqmail.SeqmailError, match="1 votes are queued for steps"):
            simulation.finish()


def test_timers_and_closed_loop_input_run_in_simulated_time() -> None:
    app, replies = seqmail.App("clock"), []

    @app.actor(1)
    class Clock:
        def __init__(self, key: int) -> None:
            self.tick_count = 0

        def handle_request(self, context: Context, reply_to: Any, period: float) -> None:
            self.period = period
            context.set_timer(0, period)
            context.reply(reply_to, "started")

        def handle_timer(self, context: Context, timer: Timer) -> None:
            self.tick_count += 1
            context.set_timer(0, self.period)

    @app.on_start
    def start_clock(run: Run) -> None:
        replies.append(run.request(Address(Clock, 0), 100.0))
        run.wait_until(lambda: getattr(run.client.read(Address(Clock, 0)), "tick_count", 0) > 1)
        replies.append("waited")

    with Simulation(app) as simulation:
        assert replies == ["started"]
        simulation.run_for(350)
        assert simulation.read(Address(Clock, 0)).tick_count == 3
        assert replies == ["started", "waited"]


def test_interactive_classes_run_and_a_breakpoint_stops_once() -> None:
    source = """
import seqmail, seqmail.testing
app = seqmail.App("notebook")
class Memory:
    pass
@app.actor(1)
class Counter:
    def __init__(self, key):
        self.memory = Memory()
    def handle(self, context, sender, message):
        breakpoint()
        self.memory.message = message
simulation = seqmail.testing.Simulation(app)
simulation.send(seqmail.Address(Counter, 0), 21)
print("stored", simulation.read(seqmail.Address(Counter, 0)).memory.message)
"""
    commands = "p message * 2\np simulation.run_for(1)\ncontinue\n"
    result = subprocess.run(
        [sys.executable, "-c", source], input=commands, capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("(Pdb)") == 3
    for text in "(Pdb) 42", "cannot call the simulation", "stored 21":
        assert text in result.stdout


def test_start_gives_edges_weights_and_a_vote_for_each_delayed_step() -> None:
    app, node_class = build_ring()
    edges = [(0, 1, 0.5), (1, 0, 2.0), (1, 1, 0.25)]
    with Simulation(app) as simulation:
        topology = seqmail.Topology(edges, columns=(0, 1), weight=2)
        simulation.start_model(node_class, topology, {"rate": 3}, vote_delay=2)
        simulation.run_to_step(3)
        node = simulation.read(Address(node_class, 1))
        assert node.inputs == [[1.0, 1.0], [1.0, 1.0], [10.0, 10.0]]
        assert node.start.voters.tolist() == node.start.recipients.tolist() == [0, 1]
        assert (node.start.weights.tolist(), node.start.parameters) == ([0.5, 0.25], {"rate": 3})


def test_first_vote_may_be_empty_and_not_missing() -> None:
    app, node_class = build_ring(Start.EMPTY_VOTE)
    with Simulation(app) as simulation:
        simulation.start_model(node_class, RING)
        simulation.run_to_step(2)
        assert simulation.read(Address(node_class, 0)).inputs == [[], [10.0]]
    app, node_class = build_ring(None)
    with Simulation(app) as simulation, pytest.raises(TypeError, match="must return the actor's"):
        simulation.start_model(node_class, RING)


@pytest.mark.parametrize("step", [0, 2])
def test_second_start_fails_unless_it_is_equal(step: int) -> None:
    app, node_class = build_ring()
    with Simulation(app) as simulation:
        simulation.start_model(node_class, RING)
        simulation.run_to_step(step)
        simulation.start_model(node_class, RING)
        assert len(simulation.read(Address(node_class, 0)).inputs) == step
        with pytest.raises(Exception, match="already been started"):
            simulation.start_model(node_class, RING, "other parameters")


def test_equal_start_can_have_another_pickle() -> None:
    app, node_class = build_ring()
    # The items collide, so they keep the order of their insertion.
    first, second = {0, 8}, {8, 0}
    assert list(first) != list(second)
    with Simulation(app) as simulation:
        simulation.start_model(node_class, RING, first)
        simulation.client.start_model(node_class, RING, second)
        simulation.run_to_step(2)
        with pytest.raises(Exception, match="already been started"):
            simulation.start_model(node_class, RING, {0, 9})


def test_invalid_start_sends_nothing() -> None:
    app, node_class = build_ring()
    cases: list[tuple[Any, dict[str, Any], str]] = [
        ([*RING, (9, 0)], {}, "Node/9 has no voter"),
        (RING, {"vote_delay": 0}, "vote_delay must be from 1"),
        (RING, {"step_rate": -1}, "step_rate must be a positive"),
        (RING, {"voters": {7: [(0, 0)]}}, "group 7 cannot vote"),
    ]
    with Simulation(app) as simulation:
        for edges, options, message in cases:
            with pytest.raises(ValueError, match=message):
                simulation.start_model(node_class, edges, **options)
        assert simulation.client.audit()["accepted"] == 0
