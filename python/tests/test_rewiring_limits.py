"""Valid input never suspends a reducer or a removed actor. An invalid request fails its turn."""

import operator
from collections.abc import Callable
from typing import Any

import pytest

import seqmail
from seqmail import Address, Batch, Context, Reduction, Start
from seqmail.testing import Simulation

Request = Callable[[Context, Reduction], None]


class Model:
    """A ring whose members call `request` in each step. Key 0 broadcasts `value`."""

    def __init__(self, request: Request, value: Any = None, first_contributor: int = 0) -> None:
        self.app = seqmail.App("rewiring-limits")

        @self.app.actor(1)
        class Node:
            def __init__(self, key: int) -> None:
                self.recipients, self.voters = list[int](), list[list[int]]()

            def handle_start(self, context: Context, start: Start) -> int:
                self.recipients = start.recipients.tolist()
                return 0

            def handle(self, context: Context, sender: Address, start: tuple[int, int]) -> None:
                context.skip_to_step(start[0])
                if start[1]:
                    context.set_vote_delay(Node, start[1])
                context.set_voters({}, reductions=[wiring])

            def handle_step(self, context: Context, votes: Batch) -> None:
                self.voters.append(votes.keys.tolist())
                request(context, wiring)
                if context.key >= first_contributor:
                    context.contribute(wiring, None if context.key else value)
                self.recipients = context.update_edges(wiring, self.recipients)
                if len(self.recipients):
                    context.send_vote(Node, self.recipients, 0)

        self.node_class = Node
        self.wiring = wiring = self.app.add_broadcast(2, Node, Node)

    def start_ring(self, simulation: Simulation, key_count: int, vote_delay: int = 1) -> None:
        ring = [(key, (key + 1) % key_count) for key in range(key_count)]
        simulation.start_model(
            self.node_class, ring, reductions=[self.wiring], vote_delay=vote_delay
        )

    def read_voters(self, simulation: Simulation, key: int) -> Any:
        return simulation.read(Address(self.node_class, key)).voters


# The distributor's copies would exceed a turn in the first case, and the root's in the second.
@pytest.mark.parametrize(
    ("keys", "value_bytes"), [(range(256), 320_000), (range(0, 6 * 256, 256), 15 << 20)]
)
def test_changes_do_not_multiply_a_large_result(keys: range, value_bytes: int) -> None:
    def request(context: Context, wiring: Reduction) -> None:
        if context.step == 0:
            context.connect(wiring, context.key, (context.key + keys.step) % keys.stop, step=2)

    model = Model(request, bytes(value_bytes))
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, keys, delay=1, key_limit=keys.stop)
        for key in keys:
            simulation.send(Address(model.node_class, key), (0, 1))
        simulation.run_to_step(3)
        for key in keys:
            assert model.read_voters(simulation, key) == [[], [], [(key - keys.step) % keys.stop]]


def test_change_uses_the_vote_delay_of_its_voter() -> None:
    def request(context: Context, wiring: Reduction) -> None:
        if (context.key, context.step) == (3, 1):
            context.connect(wiring, 0, 2, step=10)
            context.disconnect(wiring, 1, 2, step=12)
            context.join(wiring, Address(model.node_class, 4), step=6)
            context.connect(wiring, 4, 2, step=14)

    model = Model(request)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, range(4), delay=2, key_limit=5)
        model.start_ring(simulation, 3, vote_delay=3)
        # The requester has no vote delay, and the joiner has a new one.
        simulation.send(Address(model.node_class, 3), (0, 0))
        simulation.send(Address(model.node_class, 4), (6, 5))
        simulation.run_to_step(16)
        expected = [[1]] * 10 + [[0, 1]] * 2 + [[0]] * 2 + [[0, 4]] * 2
        assert model.read_voters(simulation, 2) == expected


def run_joiner(ring_delay: int, vote_delay: int, edge_step: int, request_step: int) -> Any:
    """Key 3 joins at step 20 and gets an edge to key 2 for two steps. Returns that one's voters."""

    def request(context: Context, wiring: Reduction) -> None:
        if (context.key, context.step) == (0, request_step):
            context.connect(wiring, 3, 2, step=edge_step)
            context.disconnect(wiring, 3, 2, step=edge_step + 2)
        if (context.key, context.step) == (0, 1):
            context.join(wiring, Address(model.node_class, 3), step=20)

    model = Model(request)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, [0, 1, 2, 4], delay=8, key_limit=5)
        model.start_ring(simulation, 3, vote_delay=ring_delay)
        simulation.send(Address(model.node_class, 3), (20, vote_delay))
        simulation.send(Address(model.node_class, 4), (0, 1))
        simulation.run_to_step(edge_step + 4)
        return model.read_voters(simulation, 2)


@pytest.mark.parametrize("request_step", [0, 1, 8])
@pytest.mark.parametrize("vote_delay", [1, 2, 3, 5])
def test_joiner_has_edges_after_its_own_vote_delay(vote_delay: int, request_step: int) -> None:
    expected = [[1]] * (20 + vote_delay) + [[1, 3]] * 2 + [[1]] * 2
    assert run_joiner(3, vote_delay, 20 + vote_delay, request_step) == expected


@pytest.mark.parametrize("request_step", [0, 1])
def test_early_edge_of_a_joiner_fails_its_turn(request_step: int) -> None:
    with pytest.raises(Exception, match=r"^actor Node/3: .*starts too early"):
        run_joiner(3, 3, 22, request_step)


@pytest.mark.parametrize("request_step", [0, 1])
@pytest.mark.parametrize("edge_step", [22, 23])
def test_edge_of_a_joiner_with_earlier_steps_is_checked(edge_step: int, request_step: int) -> None:
    app = seqmail.App("running-joiner")

    @app.actor(1)
    class Node:
        def __init__(self, key: int) -> None:
            self.recipients, self.voter_keys = [key], list[int]()

        def handle(self, context: Context, sender: Address, vote_delay: int) -> None:
            context.set_vote_delay(Node, vote_delay)
            context.set_voters({Node: [context.key]}, reductions=[] if context.key else [wiring])
            context.send_vote(Node, self.recipients, 0)

        def handle_step(self, context: Context, votes: Batch) -> None:
            self.voter_keys = votes.keys.tolist()
            if (context.key, context.step) == (0, request_step):
                context.connect(wiring, 1, 0, step=edge_step)
            if (context.key, context.step) == (0, 1):
                context.join(wiring, Address(Node, 1), step=20)
            if (context.key, context.step) == (1, 19):
                context.set_voters({Node: [1]}, reductions=[wiring])
            if context.key == 0 or context.step >= 20:
                context.contribute(wiring, None)
                self.recipients = context.update_edges(wiring, self.recipients)
            context.send_vote(Node, self.recipients, 0)

    wiring = app.add_broadcast(2, Node, Node)
    with Simulation(app) as simulation:
        simulation.client.start_reduction(wiring, [0], delay=8, key_limit=2)
        simulation.send(Address(Node, 0), 1)
        simulation.send(Address(Node, 1), 3)
        if edge_step < 23:
            with pytest.raises(Exception, match=r"^actor Node/1: .*vote delay \(3\).*join"):
                simulation.run_to_step(25)
        else:
            simulation.run_to_step(25)
            assert simulation.read(Address(Node, 0)).voter_keys == [0, 1]


def test_change_that_is_late_for_a_voter_that_does_not_contribute_fails_its_turn() -> None:
    def request(context: Context, wiring: Reduction) -> None:
        if (context.key, context.step) == (3, 4):
            context.connect(wiring, 0, 2, step=8)

    model = Model(request, first_contributor=3)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, [3], range(4), delay=2, key_limit=4)
        model.start_ring(simulation, 3, vote_delay=3)
        simulation.send(Address(model.node_class, 3), (0, 0))
        with pytest.raises(Exception, match=r"^actor Node/0: .*vote delay \(3\)"):
            simulation.run_to_step(12)


@pytest.mark.parametrize("requester_delay", [3, 0])
def test_change_reaches_a_voter_that_does_not_contribute(requester_delay: int) -> None:
    def request(context: Context, wiring: Reduction) -> None:
        if (context.key, context.step) == (3, 1):
            context.connect(wiring, 0, 2, step=10)

    model = Model(request, first_contributor=3)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, [3], range(4), delay=2, key_limit=4)
        model.start_ring(simulation, 3, vote_delay=3)
        simulation.send(Address(model.node_class, 3), (0, requester_delay))
        simulation.run_to_step(12)
        assert model.read_voters(simulation, 2) == [[1]] * 10 + [[0, 1]] * 2


@pytest.mark.parametrize(
    ("key_limit", "voter", "step", "expected"),
    [(4, 0, 9, "The earliest is 10"), (4, 4, 10, "not below key_limit"), (None, 0, 10, "needs a")],
)
def test_invalid_request_fails_its_requester(
    key_limit: int | None, voter: int, step: int, expected: str
) -> None:
    def request(context: Context, wiring: Reduction) -> None:
        if (context.key, context.step) == (3, 5):
            context.connect(wiring, voter, 2, step=step)

    model = Model(request)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, range(4), delay=2, key_limit=key_limit)
        model.start_ring(simulation, 3, vote_delay=3)
        simulation.send(Address(model.node_class, 3), (0, 0))
        with pytest.raises(Exception, match=f"^actor Node/3: .*{expected}"):
            simulation.run_to_step(12)


def test_combiner_defers_the_requests_that_exceed_its_vote() -> None:
    def request(context: Context, wiring: Reduction) -> None:
        # The combiner has room for about 100 beside the value.
        for _ in range(12 if context.step == 0 and context.key else 0):
            context.connect(wiring, context.key, 0, step=4 + (context.key + 1) // 4)
        if (context.key, context.step) == (14, 0):
            context.connect(wiring, 14, 1, step=2)

    model = Model(request, bytes((16 << 20) - 100))
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, range(15), delay=1, key_limit=15)
        model.start_ring(simulation, 15)
        simulation.run_to_step(8)
        assert model.read_voters(simulation, 1)[:3] == [[0], [0], [0, 14]]
        assert model.read_voters(simulation, 0)[-1] == list(range(1, 15))


def test_root_starts_with_many_blocks_and_a_long_delay() -> None:
    model = Model(lambda context, wiring: None)
    with Simulation(model.app) as simulation:
        simulation.client.start_reduction(model.wiring, range(2), delay=1024, key_limit=600_000)
        model.start_ring(simulation, 2)
        assert not simulation.client.get_failures()


app = seqmail.App("members-without-steps")


@app.actor(1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.step = 0

    def handle(self, context: Context, sender: Address, value: int | None) -> None:
        if (context.key, self.step) == (0, 1):
            context.join(TOTAL, Address(Sensor, 1), step=4)
            context.leave(TOTAL, Address(Sensor, 1), step=6)
            context.join(TOTAL, Address(Sensor, 1), step=8)
        context.contribute(TOTAL, value)
        self.step += 1


@app.actor(2)
class Camera:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, commands: list[str] | None) -> None:
        for command in commands or []:
            context.send(Address(Monitor, 0), command)
        if commands is None:
            context.send_vote(Viewer, [0], 0)


@app.actor(3)
class Monitor:
    def __init__(self, key: int) -> None:
        self.totals: list[int] = []

    def handle(self, context: Context, sender: Address, command: str) -> None:
        context.emit("log", command)
        if command == "remove":
            context.remove_actor()
        else:
            context.set_voters({}, reductions=[TOTAL])

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.totals.append(context.get_result(TOTAL))


@app.actor(4, voter_groups=[2])
class Viewer:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Camera: [0]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.remove_actor()


TOTAL = app.add_reduction(5, Sensor, Monitor, combine=operator.add)


@pytest.mark.parametrize("keys", [(0, 1), (1, 0)])
def test_contributor_without_steps_joins_leaves_and_returns(keys: tuple[int, int]) -> None:
    values: list[Any] = [[1] * 10, [None] * 4 + [100] * 2 + [None] * 2 + [200] * 2]
    with Simulation(app) as simulation:
        simulation.release_steps()
        simulation.client.start_reduction(TOTAL, [0], [0], delay=0, key_limit=2)
        simulation.send(Address(Monitor, 0), "start")
        for key in keys:
            for value in values[key]:
                simulation.send(Address(Sensor, key), value)
            simulation.run_for(1)
        totals = simulation.read(Address(Monitor, 0)).totals
        assert totals == [1, 1, 1, 1, 101, 101, 1, 1, 201, 201]


def test_removed_actor_discards_counted_votes() -> None:
    with Simulation(app) as simulation:
        simulation.release_steps()
        simulation.send(Address(Viewer, 0), None)
        for _ in range(3):
            simulation.send(Address(Camera, 0), None)
        simulation.run_for(1)
        assert simulation.read(Address(Viewer, 0)) is None
        assert simulation.client.audit()["queued"] == 0


def test_removed_actor_handles_no_further_message_of_its_batch() -> None:
    with Simulation(app) as simulation:
        simulation.send(Address(Camera, 0), ["first", "remove", "late", "late"])
        simulation.wait_until_idle()
        # Only the two outputs stay queued.
        assert simulation.client.audit()["queued"] == 2
