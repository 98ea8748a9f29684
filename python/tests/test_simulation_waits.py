"""A `Simulation` runs the parameters, the threads and the slow timers of a launch."""

import dataclasses
import functools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import seqmail
import started_application
from seqmail import Address, Context, Run
from seqmail.testing import Simulation


def build_model() -> tuple[seqmail.App, Any, Any, set[int]]:
    """The last result has the threads on which steps have run."""
    app, thread_ids = seqmail.App("sensed"), set[int]()

    @app.actor(1)
    class Sensor:
        def __init__(self, key: int) -> None:
            pass

        def handle(self, context: Context, sender: Address, message: Any) -> None:
            self.period, self.recipients = message
            context.set_timer(0, self.period or 0, paced=True)

        def handle_timer(self, context: Context, timer: Any) -> None:
            context.send_vote(Agent, self.recipients, 1)
            if self.period:
                context.set_timer(0, self.period, paced=True)

    @app.actor(2, voter_groups=[1])
    class Agent:
        def __init__(self, key: int) -> None:
            self.step_count = 0

        def handle(self, context: Context, sender: Address, message: None) -> None:
            context.set_voters({Sensor: [context.key]})

        def handle_step(self, context: Context, votes: Any) -> None:
            self.step_count += 1
            thread_ids.add(threading.get_ident())

    return app, Sensor, Agent, thread_ids


@pytest.mark.parametrize("should_finish", [True, False])
def test_threads_of_the_hook_wait_for_steps(should_finish: bool) -> None:
    app, sensor_class, agent_class, thread_ids = build_model()

    def has_run_step(run: Run, address: Address, step: int) -> bool:
        return getattr(run.client.read(address), "step_count", 0) > step

    def train_agent(run: Run, key: int) -> None:
        run.send(address := Address(agent_class, key), None)
        for index in range(5):
            run.send(Address(sensor_class, key), (None, [key]))
            run.wait_until(functools.partial(has_run_step, run, address, index), key=(key, index))

    @app.on_start
    def train_agents(run: Run) -> None:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda key: train_agent(run, key), range(4)))

    app.finish_when(lambda run: True)
    with Simulation(app) as simulation:
        if should_finish:
            simulation.finish()
            agents: list[Any] = simulation.read_many(agent_class, range(4))
            assert [agent.step_count for agent in agents] == [5] * 4
            assert thread_ids == {threading.get_ident()}


@pytest.mark.parametrize("recipients", [[0], []])
def test_wait_outlasts_its_timeout_for_a_timer_that_leads_to_a_step(recipients: list[int]) -> None:
    app, sensor_class, agent_class, _ = build_model()
    with Simulation(app) as simulation:
        simulation.send(Address(agent_class, 0), None)
        simulation.send(Address(sensor_class, 0), (100.0 if recipients else 1.0, recipients))
        if recipients:
            simulation.run_to_step(3)
            assert simulation.read(Address(agent_class, 0)).step_count == 3
        else:
            with pytest.raises(seqmail.ClientTimeoutError, match="lacks the vote"):
                simulation.run_to_step(3)


def test_waits_outlast_their_timeouts_for_a_step_rate() -> None:
    parameters = started_application.Parameters(step_rate=1 / 70)
    with Simulation(started_application.app, parameters) as simulation:
        assert simulation.advance_steps(3) == 3
        simulation.finish()


@dataclasses.dataclass
class Parameters:
    clip: float | None = 1.0
    rate: float = 0.5
    limits: dict[str, list[int | None] | None] | None = None


def parse_in_hook(parameters: Any, **options: Any) -> Any:
    app, results = build_model()[0], []
    app.on_start(lambda run: results.append(run.parse_parameters(Parameters)))
    Simulation(app, parameters, **options).close()
    return results[0]


def test_parameter_may_be_none(tmp_path: Path) -> None:
    parameters = Parameters(clip=None, limits={"a": None, "b": [None, 1]})
    assert parse_in_hook(parameters) == parameters
    (path := tmp_path / "config.toml").write_text("[application]\nclip = 2\nlimits.a = [1]\n")
    assert parse_in_hook({"clip": None, "limits": None}, config=path) == Parameters(clip=None)
    with pytest.raises(ValueError, match=r"application\.rate must be of type float, not None"):
        parse_in_hook({"rate": None})
