"""`handle_steps` gives each actor what `handle_step` would, or fails for the actor at fault."""

import re
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import seqmail
from process_support import wait_until
from seqmail import Address, Batch, Context, StackContext, StackedVotes, StateError, Timer
from seqmail._random import create_generator
from seqmail.testing import LocalCluster, StateRecorder

app = seqmail.App("stacked-steps")

KEYS = range(120)
STEP_COUNT = 24
VOTE = seqmail.Array(np.float32, 3)
TRACE = seqmail.Array(np.int16, None)

retained: list[Any] = []
seqmail.declare_external("retained")


def list_voters(key: int, step: int) -> list[int]:
    """From one to three, and others in the second half of the run."""
    return [
        (key + 7 * offset + 2 * step // STEP_COUNT) % len(KEYS) for offset in range(key % 3 + 1)
    ]


@app.actor(1)
class Source:
    def __init__(self, key: int) -> None:
        self.step = 0

    def handle(self, context: Context, sender: Address, step_count: int) -> None:
        for step in range(self.step, step_count):
            for cls in TOTALS:
                context.send_vote(cls, KEYS[::2], np.arange(step % 3))
                context.send_vote(cls, KEYS[1::2], [step])
        self.step = step_count


class Module:
    def __init__(self, key: int) -> None:
        self.weights = np.full((3, 400 + key % 2), key, np.float32)
        self.step_count, self.checksum, self.name = 0, 0, f"module {key}"
        steps = (0, STEP_COUNT - 1)
        self.recipients = [it for it in KEYS if any(key in list_voters(it, step) for step in steps)]

    def handle(self, context: Context, sender: Address, message: str) -> None:
        context.set_timer(0, 0, paced=True)

    def handle_request(self, context: Context, reply_to: seqmail.ReplyTo, message: str) -> None:
        self.weights = self.weights[::-1]
        context.reply(reply_to, None)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        voters: Any = {type(self): list_voters(context.key, 0), Source: [0]}
        context.set_voters(voters, reductions=[TOTALS[type(self)]])
        context.send_vote(type(self), self.recipients, [context.key, 1, 2])


@app.actor(2, vote=VOTE, vote_formats={Source: TRACE})
class Single(Module):
    def handle_step(self, context: Context, votes: Batch) -> None:
        key, step, trace = context.key, context.step, context.get_votes(Source)
        self.weights = self.weights / 2 + votes.values.sum(axis=0)[:, None] / (len(votes) + 1)
        self.checksum += int(votes.keys.sum() + trace.values.sum() + trace.offsets[-1])
        self.checksum += sum(sender.key for sender in votes.empty_senders)
        self.checksum += int(context.get_result(TOTALS[Single]) or 0)
        self.step_count += 1
        context.contribute(TOTALS[Single], None if key % 5 == 0 else self.checksum % 100)
        voters: Any = {Single: list_voters(key, min(step + 1, STEP_COUNT - 1)), Source: [0]}
        context.set_voters(voters, reductions=[TOTALS[Single]])
        if (key + step) % 4 == 0:
            context.send_empty_vote(Single, self.recipients)
        else:
            context.send_vote(Single, self.recipients, np.sin(self.weights[:, 0]))


STACKED: dict[str, Any] = {
    "vote": VOTE,
    "vote_formats": {Source: TRACE},
    "stacked": ["weights", "step_count", "checksum"],
}


@app.actor(3, **STACKED)
class Stacked(Module):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        # The arrays of earlier calls no longer belong to any actor.
        for array in retained:
            array[...] = 99
        retained[:] = [state.weights, state.checksum, votes.values]
        keys, step, trace = context.keys.astype(int), context.step, context.get_votes(Source)
        assert ((votes.groups != 0).sum(axis=1) == votes.counts).all()
        assert votes.values.shape[1] in ((1, 2, 4) if cls is Padded else votes.counts)
        vote_count = votes.counts.astype(np.float32)[:, None, None]
        state.weights = state.weights / 2 + votes.values.sum(axis=1)[..., None] / (vote_count + 1)
        assert trace.offsets is not None
        state.checksum += votes.keys.sum(axis=1).astype(int) + trace.values.sum(axis=1)
        state.checksum += trace.offsets[:, -1] + int(context.get_result(TOTALS[cls]) or 0)
        rows, _, empty_keys = votes.empty_senders.astype(int).T
        np.add.at(state.checksum, rows, empty_keys)
        state.step_count += 1
        context.contribute(TOTALS[cls], state.checksum % 100, is_empty=keys % 5 == 0)
        voters = [list_voters(key, min(step + 1, STEP_COUNT - 1)) for key in keys]
        sources = np.zeros((len(keys), 1), int)
        context.set_voters({cls: voters, Source: sources}, reductions=[TOTALS[cls]])
        next_votes = np.sin(state.weights[:, :, 0])
        context.send_vote(cls, "recipients", next_votes, is_empty=(keys + step) % 4 == 0)
        if len(context) > 1:
            # This output depends on the stack, so it goes to the context that the row check wraps.
            getattr(context, "_context", context)[-1].emit("observer", len(context))


@app.actor(11, pad_votes=True, **STACKED)
class Padded(Stacked):
    pass


TOTALS: dict[type, seqmail.Reduction] = {
    cls: app.add_reduction(group, cls, combine=np.add, value=seqmail.Array(np.int64))
    for group, cls in [(4, Single), (5, Stacked), (12, Padded)]
}


def test_stacked_steps_equal_single_steps_through_faults() -> None:
    with LocalCluster(app, 3) as cluster:
        client, observer = cluster.connect(), cluster.connect("observer")

        def run_to_step(step_count: int) -> None:
            client.send(Address(Source, 0), step_count)
            for cls in TOTALS:
                cluster.wait_until(
                    lambda cls=cls: all(  # type: ignore[misc]
                        actor and actor.step_count == step_count
                        for actor in client.read_many(cls, KEYS)
                    )
                )

        def send_to_all(start: Any) -> None:
            for pending in [start(Address(cls, key), "") for cls in TOTALS for key in KEYS]:
                pending.wait()

        for reduction in TOTALS.values():
            client.start_reduction(reduction, KEYS, delay=2)
        send_to_all(client.start_send)
        run_to_step(8)
        assert observer.receive().value > 1
        # A handler for one actor replaces a stacked attribute with a view.
        send_to_all(client.start_request)
        client.wait_until_redundant()
        client.send(Address(Source, 0), 16)
        cluster.kill(1)
        run_to_step(16)
        cluster.restart_all()
        run_to_step(STEP_COUNT)
        for single, *others in zip(*(client.read_many(cls, KEYS) for cls in TOTALS), strict=True):
            for other in others:
                assert (other.checksum, other.name) == (single.checksum, single.name)
                assert other.weights.tobytes() == single.weights.tobytes()
        assert "module 7" in cluster.run_command("inspect", "Stacked/7").stdout
        assert "warning: " not in cluster.format_logs(1000)


@app.actor(6)
class Clock:
    """One vote makes all of its recipients in a shard ready at once."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: tuple[int, range]) -> None:
        context.send_vote(*message, [1, 2, 3])


class Clocked:
    def __init__(self, key: int) -> None:
        self.value, self.step_count, self.fault = np.full(3, key, np.float32), 0, 0

    def handle_request(self, context: Context, reply_to: seqmail.ReplyTo, message: Any) -> None:
        clock_key, self.fault = message
        context.set_voters({Clock: [clock_key]})
        context.reply(reply_to, None)


CLOCKED: dict[str, Any] = {
    "vote": VOTE,
    "voter_groups": [6],
    "stacked": ["value", "step_count", "fault"],
}


def raise_error(context: Any, state: Any) -> None:
    raise ZeroDivisionError("planted")


def use_old_context(context: Any, state: Any) -> None:
    retained[0].send_vote(Faulty, [[0]], [[1, 2, 3]])


FAULTS: list[tuple[Any, str]] = [
    (raise_error, "ZeroDivisionError: planted"),
    (lambda _, state: setattr(state, "value", state.value[0]), r"and shape \(1, 3\), not"),
    (lambda _, state: setattr(state, "value", state.value * np.ones(3)), "dtype float32 and"),
    (lambda _, state: setattr(state, "step_count", 1), "not a value of type int"),
    (lambda _, state: setattr(state, "vlaue", 1), "no attribute 'vlaue'"),
    (lambda context, state: context.send_vote(Stacked, [[1]], state.value[0]), "shape"),
    (lambda context, state: context.send_vote(Stacked, [1], state.value), "a row of keys"),
    (lambda context, state: context.send_vote(Stacked, [], state.value), "not 0 rows"),
    (lambda context, state: context.send_vote(Stacked, -np.ones((1, 1), int), state.value), "key"),
    (lambda context, state: context.send_vote(Stacked, "value", state.value), "pass state.value"),
    (lambda context, state: context.send_vote(Stacked, [[1]], state.value, is_empty=[1]), "bool"),
    (lambda context, state: context.send_vote(Stacked, "keys", state.value), "plain attribute"),
    (lambda context, _: context[1], "out of range"),
    (lambda *_: np.random.rand(), r"use context\[i\].random"),
    (lambda *_: np.seterr(all="ignore") and None, "has changed settings"),
    (lambda _, state: state.value, "must return None"),
    (use_old_context, "call has ended"),
]


@app.actor(7, **CLOCKED)
class Faulty(Clocked):
    keys = property(lambda self: [int(self.value[0])])

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> Any:
        if not retained and type(context) is StackContext:
            retained.append(context)
        state.value += votes.values[:, 0]
        state.step_count += 1
        for row in range(len(context)):
            context[row].emit("faulty", context[row].key)
        if fault := state.fault.max():
            if len(context) > 1:
                raise_error(context, state)
            if (result := FAULTS[fault - 1][0](context, state)) is state.value:
                return result
        return None


@app.actor(8, **CLOCKED)
class Mixing(Clocked):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value -= state.value.mean(axis=0)


@app.actor(9, **CLOCKED)
class Counting(Clocked):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value = votes.values.sum(axis=1) / len(votes.values)
        state.step_count += 1


@app.actor(13, allow_rounding=True, **CLOCKED)
class Rounding(Clocked):
    """Its rounding depends on the number of rows, and crosses a threshold for one actor."""

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value += votes.values[:, 0] * (1 + len(context) * 1e-6)
        state.fault[context.keys == KEYS[-1]] = context.keys.sum()
        state.step_count += 1


@app.actor(14, **CLOCKED)
class StrictRounding(Clocked):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value = votes.values[:, 0] * (1 + len(context) * 1e-6)
        state.step_count += 1


@app.actor(15, vote=VOTE, voter_groups=[6, 15], stacked=["value"])
class MixingVotes(Clocked):
    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        keys, next_votes = context.keys[:, None], state.value - state.value.mean(axis=0)
        context.send_vote(MixingVotes, keys, next_votes, is_empty=context.keys == 0)


@app.actor(16, **CLOCKED)
class Observed(Clocked):
    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.send(sender, repr((self.step_count, self.value.flags.c_contiguous)))
        self.step_count, self.value = 1, self.value[::-1]

    @staticmethod
    def handle_steps(context: StackContext, state: Any, votes: StackedVotes) -> None:
        pass


@app.actor(10, **CLOCKED)
class Noisy(Clocked):
    @classmethod
    def handle_steps(cls, context: StackContext, state: Any, votes: StackedVotes) -> None:
        state.value[:, 0] += [context[row].random.integers(1000) for row in range(len(context))]
        state.fault[:] = time.perf_counter_ns() % 3
        state.step_count += 1


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app, 2) as cluster:
        yield cluster


def start_clocked(client: seqmail.Client, cls: type, faults: dict[int, int]) -> None:
    group = Address(cls, 0).group
    requests = [
        client.start_request(Address(cls, key), (group, faults.get(key, 0))) for key in KEYS
    ]
    for request in requests:
        request.wait()


def send_clock_vote(client: seqmail.Client, cls: type) -> None:
    group = Address(cls, 0).group
    client.send(Address(Clock, group), (group, KEYS))


def wait_for_actors(client: Any, cls: type, step_count: int, keys: Any) -> list[Any]:
    """Unlike `LocalCluster.wait_until`, it allows suspended actors."""
    wait_until(lambda: all(it.step_count == step_count for it in client.read_many(cls, keys)))
    return list(client.read_many(cls, keys))


def list_failures(client: seqmail.Client, cls: type) -> dict[int, str]:
    return {it.key: error for it, error in client.get_failures().items() if it.has_type(cls)}


def test_an_error_suspends_only_its_actor(cluster: LocalCluster) -> None:
    client, faults = cluster.connect("faulty"), {5 * n: n for n in range(1, len(FAULTS) + 1)}
    start_clocked(client, Faulty, faults)
    send_clock_vote(client, Faulty)
    healthy_keys = [key for key in KEYS if key not in faults]
    actors = wait_for_actors(client, Faulty, 1, healthy_keys)
    assert [actor.value[1] for actor in actors] == [key + 2 for key in healthy_keys]
    assert sorted(client.receive().value for _ in healthy_keys) == healthy_keys
    wait_until(lambda: list_failures(client, Faulty).keys() == faults.keys())
    for key, error in list_failures(client, Faulty).items():
        assert error.startswith(f"Faulty/{key} failed in handle_steps at step 0")
        assert re.search(FAULTS[faults[key] - 1][1], error.splitlines()[-1]), error
        actor: Any = client.read(Address(Faulty, key))
        assert (actor.step_count, actor.value.tolist()) == (0, [key] * 3)
    assert client.poll() is None
    assert "Faulty.handle_steps failed for" in cluster.format_logs(1000)


def test_a_handler_that_mixes_rows_commits_nothing(cluster: LocalCluster) -> None:
    client = cluster.connect()
    start_clocked(client, Mixing, {})
    send_clock_vote(client, Mixing)
    wait_until(lambda: list_failures(client, Mixing))
    for error in list_failures(client, Mixing).values():
        assert "state.value of one actor depends on the other actors" in error
    actors: list[Any] = client.read_many(Mixing, KEYS)
    for key, actor in zip(KEYS, actors, strict=True):
        # An actor that has had a call of its own has subtracted its own mean.
        assert actor.value.tolist() in ([key] * 3, [0] * 3)


def test_a_result_that_depends_on_the_row_count_is_that_of_one_row(cluster: LocalCluster) -> None:
    client = cluster.connect()
    start_clocked(client, Counting, {})
    send_clock_vote(client, Counting)
    actors = wait_for_actors(client, Counting, 1, KEYS)
    assert {tuple(actor.value) for actor in actors} == {(1, 2, 3)}
    assert "state.value depends on the number of actors" in cluster.format_logs(1000)


def test_rounding_is_not_taken_for_a_dependence_on_other_rows(cluster: LocalCluster) -> None:
    client = cluster.connect()
    start_clocked(client, Rounding, {})
    send_clock_vote(client, Rounding)
    wait_for_actors(client, Rounding, 1, KEYS)
    assert " Rounding." not in cluster.format_logs(1000)


def test_rounding_is_that_of_one_row_by_default(cluster: LocalCluster) -> None:
    client = cluster.connect()
    start_clocked(client, StrictRounding, {})
    send_clock_vote(client, StrictRounding)
    actors = wait_for_actors(client, StrictRounding, 1, KEYS)
    assert {float(actor.value[0]) for actor in actors} == {float(np.float32(1 + 1e-6))}


def test_mixed_rows_are_found_in_votes_with_a_mask(cluster: LocalCluster) -> None:
    client = cluster.connect()
    start_clocked(client, MixingVotes, {})
    send_clock_vote(client, MixingVotes)
    wait_until(
        lambda: "of one actor depends on the other" in str(list_failures(client, MixingVotes))
    )


def test_a_handler_cannot_tell_whether_a_save_has_preceded_it(cluster: LocalCluster) -> None:
    client = cluster.connect("observed")
    sends = [client.start_send(Address(Observed, 0), None) for _ in range(20)]
    expected = ["(array(0), True)"] + ["(array(1), True)"] * 19
    assert [client.receive().value for _ in sends] == expected


def test_each_actor_keeps_its_generator_and_may_read_a_clock() -> None:
    with LocalCluster(app, 2) as cluster:
        client = cluster.connect()
        start_clocked(client, Noisy, {})
        for step_count in (1, 2, 3):
            send_clock_vote(client, Noisy)
            actors = wait_for_actors(client, Noisy, step_count, KEYS)
            if step_count == 2:
                cluster.restart_all()
        for key, actor in zip(KEYS, actors, strict=True):
            generator = create_generator(0, 10, key)
            assert actor.value[0] == key + sum(generator.integers(1000) for _ in range(3))
        assert "warning: " not in cluster.format_logs(1000)


def test_a_stacked_attribute_gets_memory_of_its_own() -> None:
    recorder, shared = StateRecorder(app, Faulty(0)), np.ones(3, np.float32)
    recorder.actor.value = shared
    recorder.save()
    actor = recorder.actor
    assert not np.shares_memory(actor.value, shared)
    assert repr(recorder.reload().step_count) == "array(0)"


@pytest.mark.parametrize(
    ("build_attributes", "message"),
    [
        (lambda value: {"alias": value}, "value shares memory"),
        (lambda value: {"views": [value[1:]]}, "value shares memory"),
        (lambda value: {"fault": value}, "fault shares memory"),
        (lambda value: {"fault": value[::-1]}, "fault shares memory"),
        (lambda value: {"value": [1.0]}, "not a value of type list"),
        (lambda value: {"value": np.ma.array(value)}, "MaskedArray"),
        (lambda value: {"value": 1 << 70}, "not a value of type int"),
    ],
)
def test_an_attribute_that_cannot_be_stacked_fails_the_save(
    build_attributes: Any, message: str
) -> None:
    actor = Faulty(0)
    vars(actor).update(build_attributes(actor.value))
    with pytest.raises(StateError, match=message):
        StateRecorder(app, actor).save()


HANDLER = staticmethod(lambda context, state, votes: None)


@pytest.mark.parametrize(
    ("members", "options", "message"),
    [
        ({"handle_steps": HANDLER}, {"stacked": None}, "stacked must list"),
        ({"handle_steps": HANDLER}, {"stacked": "value"}, "stacked must list"),
        ({"handle_steps": HANDLER}, {"stacked": ["a", "a"]}, "more than once"),
        ({"handle_steps": HANDLER}, {"vote": None}, "vote must be a seqmail.Array"),
        ({"handle_steps": HANDLER, "value": property(id)}, {}, "must not be a property"),
        ({"handle_steps": HANDLER, "value": np.zeros(3)}, {}, "all actors would share"),
        ({"handle_steps": lambda self, context, votes: None}, {}, "must be a staticmethod"),
        ({"handle_steps": HANDLER, "handle_step": Single.handle_step}, {}, "not both"),
        ({"handle_step": Single.handle_step}, {}, "has no handle_steps"),
    ],
)
def test_invalid_declarations(members: Any, options: Any, message: str) -> None:
    with pytest.raises((TypeError, ValueError), match=message):
        seqmail.App("invalid").actor(1, **CLOCKED | options)(type("Bad", (Clocked,), members))
