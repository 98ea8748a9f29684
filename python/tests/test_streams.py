"""Each actor has its own stream of `random` and `numpy.random`, which a failover continues."""

import copy
import functools
import multiprocessing
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from random import gauss
from typing import Any

import numpy as np
import pytest
from numpy.random import standard_normal
from sklearn.linear_model import SGDClassifier

import seqmail
from seqmail import Address, Context, ReplyTo
from seqmail.testing import LocalCluster

app = seqmail.App("streams")

SEED_VARIABLE = "STREAMS_TEST_SEED"
if SEED_VARIABLE in os.environ:
    random.seed(int(os.environ[SEED_VARIABLE]))
    np.random.seed(int(os.environ[SEED_VARIABLE]))

FEATURES, LABELS = np.random.default_rng(0).random((40, 5)), np.arange(40) % 3
ACTOR_COUNT, STEP_COUNT = 6, 4


class Phase:
    def __init__(self, rate: float) -> None:
        self.rate = rate


TRAIN = Phase(0.5)


@functools.cache
def get_projection(index: int) -> float:
    return np.random.rand()


@app.actor(1)
class Caller:
    """Replies with the result of the function in each request."""

    sample = random.random

    def __init__(self, key: int) -> None:
        self.first_number = np.random.rand()
        self.phase = TRAIN
        self.estimator = SGDClassifier()
        self.generator, self.choose = np.random.mtrand._rand, random.choice

    def handle_request(self, context: Context, reply_to: ReplyTo, function: Any) -> None:
        context.reply(reply_to, function(self))


def draw_numbers(actor: Caller) -> list[Any]:
    numbers = [actor.first_number, random.random(), np.random.rand(), get_projection(1)]
    assert actor.phase == TRAIN
    # Other turns run meanwhile.
    time.sleep(0.01)
    # Each of these keeps a second number for its next call.
    numbers += [gauss(0, 1), standard_normal()]
    numbers += [actor.generator.rand(), actor.choose(range(2**50)), type(actor).sample()]
    return [*numbers, actor.estimator.partial_fit(FEATURES, LABELS, [0, 1, 2]).coef_.sum()]


def run_actors(function: Callable[[Any], Any], *, should_restart: bool, **options: Any) -> Any:
    """Returns the replies by step and key."""
    with LocalCluster(options.pop("app", app), **options) as cluster:
        client, replies = cluster.connect(), []
        for step in range(STEP_COUNT):
            addresses = [Address(1, key) for key in range(ACTOR_COUNT)]
            requests = [client.start_request(address, function) for address in addresses]
            replies.append([request.wait() for request in requests])
            if should_restart and step == 0:
                cluster.restart_all()
        return np.array(replies)


@pytest.fixture(scope="module")
def undisturbed_numbers() -> Any:
    return run_actors(draw_numbers, should_restart=False)


def test_streams_continue_after_a_restart_on_other_nodes(undisturbed_numbers: Any) -> None:
    actual = run_actors(draw_numbers, should_restart=True, machine_count=2)
    np.testing.assert_array_equal(actual, undisturbed_numbers)


def test_actors_and_steps_get_different_numbers(undisturbed_numbers: Any) -> None:
    changing_numbers = np.delete(undisturbed_numbers, [0, 3], axis=2)
    assert len(np.unique(changing_numbers)) == changing_numbers.size
    assert len(np.unique(undisturbed_numbers[..., 0])) == ACTOR_COUNT
    assert len(np.unique(undisturbed_numbers[..., 3])) == 1


def draw_after_seeding(actor: Caller | None) -> list[Any]:
    random.seed(5)
    np.random.seed(5)
    numbers, state = [random.random(), gauss(0, 1), standard_normal()], np.random.get_state()
    numbers.append(copy.deepcopy(np.random.mtrand._rand).rand())
    numbers.append(np.random.rand())
    np.random.set_state(state)
    return [*numbers, np.random.rand()]


def draw_pair(actor: Caller | None) -> tuple[float, float]:
    return random.random(), np.random.rand()


def test_seed_of_the_script_selects_the_streams_and_that_of_a_handler_works_as_usual(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pairs = []
    for seed in "112":
        monkeypatch.setenv(SEED_VARIABLE, seed)
        with LocalCluster(app, 2) as cluster:
            client, address = cluster.connect(), Address(Caller, 0)
            pairs.append(client.request(address, draw_pair))
            assert client.request(address, draw_after_seeding) == draw_after_seeding(None)
    assert pairs[0] == pairs[1]
    assert set(pairs[0]).isdisjoint(pairs[2])


def use_numpy_states(actor: Caller) -> list[Any]:
    np.random.randint(5, dtype=np.int32)
    standard_normal()
    duplicate, state = copy.deepcopy(actor.generator), np.random.get_state()
    expected = [standard_normal(), np.random.randint(2**30), np.random.rand()]
    assert [duplicate.standard_normal(), duplicate.randint(2**30), duplicate.rand()] == expected
    np.random.RandomState().set_state(state)
    np.random.seed(5)
    duplicate.seed(5)
    assert np.random.rand() == duplicate.rand() == np.random.RandomState(5).rand()
    np.random.set_state(state)
    assert [standard_normal(), np.random.randint(2**30), np.random.rand()] == expected
    return [*expected, standard_normal(), np.random.randint(2**30)]


def seed_once_and_draw(actor: Caller) -> list[Any]:
    if actor.first_number:
        actor.first_number = 0
        np.random.seed(5)
    return [standard_normal()]


def test_numpy_state_can_be_copied_and_restored_around_a_seed() -> None:
    expected = run_actors(use_numpy_states, should_restart=False, machine_count=2)
    actual = run_actors(use_numpy_states, should_restart=True, machine_count=2)
    np.testing.assert_array_equal(actual, expected)
    assert len(np.unique(actual)) == actual.size


def test_seeded_numpy_stream_continues_with_the_usual_numbers_after_a_restart() -> None:
    actual = run_actors(seed_once_and_draw, should_restart=True, machine_count=2)
    expected = np.random.RandomState(5).standard_normal(STEP_COUNT)
    np.testing.assert_array_equal(actual[..., 0].T, [expected] * ACTOR_COUNT)


REGISTRY = {random.random: "random", np.random.rand: "rand"}


def look_up_functions(actor: Caller) -> list[str]:
    return [REGISTRY[random.random], REGISTRY[np.random.rand]]


def draw_in_child_processes(actor: Caller) -> list[float]:
    numbers = []
    for _ in range(2):
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
            numbers.append(pool.submit(draw_pair, None).result()[0])
    return numbers


def test_registries_of_functions_and_process_pools_work_as_usual() -> None:
    with LocalCluster(app, 2) as cluster:
        client, address = cluster.connect(), Address(Caller, 0)
        assert client.request(address, look_up_functions) == ["random", "rand"]
        assert len(set(client.request(address, draw_in_child_processes))) == 2
