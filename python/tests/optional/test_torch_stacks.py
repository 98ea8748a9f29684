"""`handle_steps` computes with tensors that share the memory of its stacks."""

from typing import Any

import numpy as np
import pytest
import torch

import seqmail
import test_stack_equality
from seqmail import Address, Context, StackContext, StackedVotes
from seqmail.testing import LocalCluster, Simulation
from test_stack_equality import LOOPS, VIEWS, Viewer

app = seqmail.App("torch-stacks")

KEYS, STEP_COUNT = range(64), 5
VOTE = seqmail.Array(np.float32, 2)


@app.actor(1)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, group: int) -> None:
        for _ in range(STEP_COUNT):
            context.send_vote(group, KEYS, [1, 1])


@app.actor(5, vote=VOTE, voter_groups=[2, 3, 4])
class Sink:
    def __init__(self, key: int) -> None:
        pass

    def handle_step(self, context: Context, votes: Any) -> None:
        pass


@app.actor(2, vote=VOTE, voter_groups=[1], stacked=["weights", "step_count"])
class Learner:
    def __init__(self, key: int) -> None:
        self.weights, self.step_count = np.full(2, key, np.float32), 0

    def handle_request(self, context: Context, reply_to: seqmail.ReplyTo, message: None) -> None:
        context.set_voters({Clock: [0]})
        context.reply(reply_to, None)

    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        weights = torch.from_numpy(state.weights).requires_grad_()
        (weights - torch.from_numpy(votes.values[:, 0])).square().sum().backward()
        with torch.no_grad():
            weights -= weights.grad / 4
        state.step_count += 1
        context.send_vote(Sink, context.keys[:, None], cls.build_votes(weights.detach()))

    @staticmethod
    def build_votes(weights: Any) -> Any:
        return weights


@app.actor(3, vote=VOTE, voter_groups=[1], stacked=["weights", "step_count"])
class Normalizing(Learner):
    @staticmethod
    def build_votes(weights: Any) -> Any:
        return weights / weights.norm()


@app.actor(4, vote=VOTE, voter_groups=[1], stacked=["weights", "step_count"])
class Dropping(Learner):
    @staticmethod
    def build_votes(weights: Any) -> Any:
        return torch.nn.functional.dropout(weights)


def test_gradient_descent_and_results_that_would_depend_on_the_stack() -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()

        def start_steps(cls: type) -> None:
            for request in [client.start_request(Address(cls, key), None) for key in KEYS]:
                request.wait()
            client.send(Address(Clock, 0), Address(cls, 0).group)

        def read_learners() -> list[Any]:
            return client.read_many(Learner, KEYS)

        start_steps(Learner)
        cluster.wait_until(lambda: all(it.step_count == STEP_COUNT for it in read_learners()))
        expected = [1 + (key - 1) / 2**STEP_COUNT for key in KEYS]
        assert [actor.weights[0] for actor in read_learners()] == expected
        start_steps(Normalizing)
        start_steps(Dropping)
        errors = [
            "the value for context.send_vote of one actor depends on the other",
            "use context[i].random",
        ]
        cluster.wait_until(
            lambda: all(error in str(client.get_failures()) for error in errors),
            allow_failures=True,
        )


@pytest.mark.parametrize("convert", [torch.as_tensor, torch.nn.Parameter])
def test_unsaved_tensor_follows_its_stacked_attribute(
    monkeypatch: pytest.MonkeyPatch, convert: Any
) -> None:
    def create_view(weights: Any) -> Any:
        tensor = convert(torch.from_numpy(weights))
        return lambda: tensor.detach().sum()

    monkeypatch.setitem(VIEWS, "reshape", create_view)
    with Simulation(test_stack_equality.app) as simulation:
        simulation.start_model(Viewer, LOOPS[:2])
        simulation.run_to_step(3)
        assert simulation.request(Address(Viewer, 0), None) == 18
