"""A queue of small votes that grows for a cycle gives no such lead to a voter with large ones."""

import seqmail
from seqmail import Address, Batch, Context
from seqmail.testing import LocalCluster

app = seqmail.App("cycle-allowances")
WINDOW_LENGTH, FRAME_BYTES = 300, 1_000_000
CLOCK, CAMERA = 0, 1


@app.actor(group=1, vote=bytes)
class Source:
    """Steps on its own vote."""

    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Source: [context.key]})
        context.send_vote(Source, [context.key], b"")

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.step_count += 1
        if context.key == CLOCK:
            context.send_vote(Window, [0], b"x")
        context.send_vote(Model, [0], b"x" if context.key == CLOCK else bytes(FRAME_BYTES))
        if self.step_count <= WINDOW_LENGTH:
            context.send_vote(Source, [context.key], b"")


@app.actor(group=2, vote=bytes, voter_groups=[1])
class Window:
    """Its first vote needs `WINDOW_LENGTH` later votes of the clock."""

    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Source: [CLOCK]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        if context.step == WINDOW_LENGTH:
            context.send_vote(Model, [0], b"x", step=0)


@app.actor(group=3, vote=bytes, voter_groups=[1, 2])
class Model:
    def __init__(self, key: int) -> None:
        self.step_count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Window: [0], Source: [CLOCK, CAMERA]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.step_count += 1


def test_voter_outside_a_cycle_does_not_use_up_the_bound_for_cycles() -> None:
    with LocalCluster(app) as cluster:
        client, model = cluster.connect(), Address(Model, 0)
        clock, camera = Address(Source, CLOCK), Address(Source, CAMERA)

        def wait_for_steps(address: Address, count: int) -> None:
            cluster.wait_until(lambda: getattr(client.read(address), "step_count", 0) >= count)

        for address in (model, Address(Window, 0), camera):
            client.send(address, None)
        wait_for_steps(camera, 3)
        client.send(clock, None)
        for step_count in range(0, WINDOW_LENGTH, 20):
            wait_for_steps(clock, step_count)
        wait_for_steps(model, 1)
        assert client.read(camera).step_count * FRAME_BYTES < 128 << 20


if __name__ == "__main__":
    app.main()
