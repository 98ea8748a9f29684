"""The finish of a ring of sensors that pass their input to a neighbor."""

from pathlib import Path

import seqmail
from finishing_support import read_counts, run_launch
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


def test_memory_of_the_finish_is_not_quadratic(tmp_path: Path) -> None:
    status, log = run_launch(__file__, tmp_path, "")
    assert status == 0, log
    assert read_counts(tmp_path, "Cell") == [1] * SENSOR_COUNT
    # A list of all sensors for each sensor takes 4 bytes for each pair.
    assert int((tmp_path / "peak-kibibytes").read_text()) * 1024 < 2 * SENSOR_COUNT**2


if __name__ == "__main__":
    app.main()
