"""The only sensor leaves its reduction, and then contributes `None`."""

import operator

import seqmail
from seqmail import Address, Batch, Context, Run

# isort: split
from finishing_options import declare_finish

app = seqmail.App("former-contributor")


@app.actor(group=1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, value: int) -> None:
        if self.count == 0:
            context.leave(TOTAL, Address(Sensor, 0), step=4)
        context.contribute(TOTAL, value if self.count < 4 else None)
        self.count += 1


@app.actor(group=2)
class Monitor:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({}, reductions=[TOTAL])

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1


TOTAL = app.add_reduction(3, Sensor, Monitor, combine=operator.add)


@app.on_start
def supply_input(run: Run) -> None:
    run.start_reduction(TOTAL, [0], [0], delay=0, key_limit=1)
    run.send(Address(Monitor, 0), None)
    for _ in range(20):
        run.send(Address(Sensor, 0), 1)


@declare_finish(app, Monitor)
def is_finished(run: Run) -> bool:
    monitor = run.client.read(Address(Monitor, 0))
    return bool(monitor and monitor.count == 4)


if __name__ == "__main__":
    app.main()
