"""A large ring of sensors that pass their input to a neighbor."""

from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run

app = seqmail.App("finishing-scale")
SENSOR_COUNT = 16_000


@app.actor(group=1)
class Dispatcher:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, hop_count: int) -> None:
        context.multicast(Cell, range(SENSOR_COUNT), None)
        context.multicast(Sensor, range(SENSOR_COUNT), hop_count)


@app.actor(group=2)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, hop_count: int) -> None:
        if hop_count:
            context.send(Address(Sensor, (context.key + 1) % SENSOR_COUNT), hop_count - 1)
        else:
            context.send_empty_vote(Cell, [context.key])


@app.actor(group=3, voter_groups=[2])
class Cell:
    def __init__(self, key: int) -> None:
        self.count = 0

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Sensor: [context.key]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1


@app.on_start
def supply_input(run: Run) -> None:
    run.send(Address(Dispatcher, 0), 2)


@app.finish_when
def is_finished(run: Run) -> bool:
    return True


@app.on_finish
def write_peak_memory(run: Run) -> None:
    # Unlike `ru_maxrss`, this excludes the parent's memory at the time of the fork.
    fields = Path("/proc/self/status").read_text().split()
    Path("peak-kibibytes").write_text(fields[fields.index("VmHWM:") + 1])


if __name__ == "__main__":
    app.main()
