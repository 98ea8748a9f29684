"""Each actor has its own stream of PyTorch's generator. The nodes import it in a handler."""

import functools
from typing import Any

import numpy as np

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster
from test_streams import run_actors

app = seqmail.App("torch-streams")


@functools.cache
def get_shared_layer() -> Any:
    import torch

    return torch.nn.Linear(2, 1)


@app.actor(1)
class Trainer:
    def __init__(self, key: int) -> None:
        import torch

        layers = torch.nn.Linear(4, 64), torch.nn.Dropout(0.5), torch.nn.RReLU()
        self.network = torch.nn.Sequential(*layers)

    def handle_request(self, context: Context, reply_to: ReplyTo, function: Any) -> None:
        context.reply(reply_to, function(self))


def draw_numbers(actor: Trainer) -> list[float]:
    import torch

    ones = torch.ones(50, dtype=torch.float64)
    samples = [
        torch.rand(2, generator=torch.default_generator),
        torch.randn_like(ones),
        torch.randint(1000, (50,)),
        torch.randperm(50),
        torch.normal(ones, 1.0),
        torch.poisson(ones),
        torch.bernoulli(ones / 2),
        torch.multinomial(ones, 9),
        torch.distributions.Beta(ones, ones).sample(),
        torch.native_dropout(ones, 0.5, True)[0],
        next(iter(torch.utils.data.DataLoader(range(50), 50, shuffle=True))),
    ]
    # Each step adds a hook, and none may replace one that was loaded.
    actor.network[0].bias.register_hook(torch.exp)
    actor.network(torch.ones(4)).sum().backward()
    samples.append(torch.tensor([len(actor.network[0].bias._backward_hooks)]))
    samples.append(actor.network(torch.ones(4)).detach())
    return [
        float(sample.double() @ torch.arange(1.0, len(sample) + 1).double().sqrt())
        for sample in samples
    ]


def test_stream_continues_after_a_restart() -> None:
    expected = run_actors(draw_numbers, should_restart=False, app=app, machine_count=2)
    actual = run_actors(draw_numbers, should_restart=True, app=app, machine_count=2)
    np.testing.assert_array_equal(actual, expected)
    numbers = np.delete(expected, -2, axis=2)
    assert len(np.unique(numbers)) == numbers.size


def draw_after_seeding(actor: Trainer | None) -> list[Any]:
    import torch

    torch.manual_seed(5)
    with torch.random.fork_rng():
        numbers = [torch.nn.Linear(2, 2).weight.tolist()]
    own_generator = torch.Generator().manual_seed(1)
    numbers.append(torch.poisson(torch.ones(9), own_generator).tolist())
    return [*numbers, torch.rand(2, generator=own_generator).tolist(), torch.randn(3).tolist()]


def accumulate_gradient(actor: Trainer) -> None:
    get_shared_layer().weight.sum().backward()


def test_gradient_of_a_shared_parameter_is_a_change() -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Trainer, 0)
        client.start_request(address, accumulate_gradient)
        failures = cluster.wait_until(client.get_failures, allow_failures=True)
    assert "['weight'] was changed" in failures[address]
    assert "requires_grad_(False)" in failures[address]


def test_seed_of_a_handler_works_as_usual() -> None:
    with LocalCluster(app, 2) as cluster:
        actual = cluster.connect().request(Address(Trainer, 0), draw_after_seeding)
    assert actual == draw_after_seeding(None)
