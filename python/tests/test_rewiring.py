"""`connect` and `remove_actor` from Python. The Rust tests cover the protocol."""

import gc
import weakref
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Batch, Context, StackContext, Start
from seqmail.testing import Simulation

app = seqmail.App("rewiring")
KEY_COUNT, DELAY, VOTE_DELAY, STEP_COUNT = 20, 2, 2, 30
SCALAR = seqmail.Array(np.int64, ())


def list_voters(key: int, step: int) -> list[int]:
    """Each actor has its predecessor. From step 4 on it has another voter in each step."""
    moving_voter = [(key + 1 + step % (KEY_COUNT - 2)) % KEY_COUNT] * (step >= DELAY + VOTE_DELAY)
    return [(key - 1) % KEY_COUNT, *moving_voter]


def request_changes(context: Context, reduction: seqmail.Reduction) -> None:
    key, step = context.key, context.step + DELAY + VOTE_DELAY
    for voter in list_voters(key, step - 1)[1:]:
        context.disconnect(reduction, voter, key, step=step)
    context.connect(reduction, list_voters(key, step)[1], key, step=step)


class Base:
    def __init__(self, key: int) -> None:
        self.value = np.array(key)

    def handle_start(self, context: Context, start: Start) -> Any:
        self.recipients = start.recipients
        return self.value


@app.actor(1, vote=SCALAR)
class Plain(Base):
    def handle_step(self, context: Context, votes: Batch) -> None:
        self.value = (3 * self.value + votes.values.sum()) % 1_000_003
        request_changes(context, PLAIN_WIRING)
        context.contribute(PLAIN_WIRING, None)
        self.recipients = context.update_edges(PLAIN_WIRING, self.recipients)
        context.send_vote(Plain, self.recipients, self.value)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.remove_actor()


@app.actor(2, vote=SCALAR, stacked=["value"])
class Stacked(Base):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: Any) -> None:
        state.value = (3 * state.value + votes.values.sum(axis=1)) % 1_000_003
        for index in range(len(context)):
            request_changes(context[index], STACKED_WIRING)
        context.contribute(STACKED_WIRING, state.value)
        context.update_edges(STACKED_WIRING, "recipients")
        context.send_vote(Stacked, "recipients", state.value)

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.remove_actor()


PLAIN_WIRING = app.add_broadcast(3, Plain, Plain)
STACKED_WIRING = app.add_reduction(4, Stacked, combine=np.add, value=SCALAR)


def compute_values() -> list[int]:
    history = [list(range(KEY_COUNT))] * VOTE_DELAY
    for step in range(STEP_COUNT):
        voters = [list_voters(key, step) for key in range(KEY_COUNT)]
        sums = [sum(history[-VOTE_DELAY][voter] for voter in keys) for keys in voters]
        history.append(
            [(3 * old + new) % 1_000_003 for old, new in zip(history[-1], sums, strict=True)]
        )
    return history[-1]


@pytest.mark.parametrize(("cls", "wiring"), [(Plain, PLAIN_WIRING), (Stacked, STACKED_WIRING)])
def test_edges_change_in_every_step_and_removal_frees_the_objects(
    cls: type[Base], wiring: seqmail.Reduction
) -> None:
    keys = range(KEY_COUNT)
    with Simulation(app) as simulation:
        simulation.client.start_reduction(wiring, keys, delay=DELAY, key_limit=KEY_COUNT)
        edges = [(list_voters(key, 0)[0], key) for key in keys]
        simulation.start_model(cls, edges, reductions=[wiring], vote_delay=VOTE_DELAY)
        simulation.run_to_step(STEP_COUNT)
        live_objects = weakref.WeakSet(it for it in gc.get_objects() if type(it) is cls)
        assert len(live_objects) >= KEY_COUNT
        actors = [actor for actor in simulation.read_many(cls, keys) if actor]
        assert [actor.value for actor in actors] == compute_values()
        # The saved recipients are those of the last vote.
        step = STEP_COUNT - 1 + VOTE_DELAY
        assert set(actors[0].recipients) == {key for key in keys if 0 in list_voters(key, step)}
        for _ in range(2):
            for key in keys:
                simulation.send(Address(cls, key), None)
            assert simulation.read_many(cls, keys) == [None] * KEY_COUNT
        gc.collect()
        assert not live_objects
