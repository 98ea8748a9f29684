"""A sensor contributes to a reduction that was started without its block of keys."""

import operator

import seqmail
from seqmail import Address, Batch, Context, Run

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("stray-contributor")


@app.actor(group=1)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, value: int) -> None:
        context.contribute(TOTAL, value)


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
    run.start_reduction(TOTAL, [0], [0], delay=0)
    run.send(Address(Monitor, 0), None)
    for key in (0, 1000):
        run.send(Address(Sensor, key), 1)


@declare_finish(app, Monitor)
def is_finished(run: Run) -> bool:
    monitor = run.client.read(Address(Monitor, 0))
    return bool(monitor and monitor.count) and "endless" not in OPTIONS


if __name__ == "__main__":
    app.main()
