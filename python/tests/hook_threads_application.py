"""An input hook whose threads make room for each other. The file `mode` names the scenario."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import seqmail
from seqmail import Address, Batch, Context, Run

app = seqmail.App("hook-threads")
FRAME = bytes(64 << 10)
# They exceed the limits of the test, and the 8 MiB of the input's client.
FRAME_COUNT = 500


@app.actor(1, message=bytes)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: bytes) -> None:
        if context.key < 2:
            context.send_vote(Column, [0], frame)
        else:
            context.emit(Run.INPUT_NAME, frame)


@app.actor(2, vote=bytes, voter_groups=[1])
class Column:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({Sensor: [0, 1]})

    def handle_step(self, context: Context, votes: Batch) -> None:
        pass


def send_frames(run: Run, key: int, sent: threading.Semaphore) -> None:
    for _ in range(FRAME_COUNT):
        run.send(Address(Sensor, key), FRAME)
        sent.release()


@app.on_start
def supply_input(run: Run) -> None:
    mode, sent = Path("mode").read_text(), threading.Semaphore(0)
    run.send(Address(Column, 0), None)
    if mode == "deferred" and Path("hold").exists():
        # The next driver defers all frames of sensor 0, until this one is repeated.
        run.send(Address(Sensor, 1), FRAME)
        return
    with ThreadPoolExecutor(1) as pool:
        sender = pool.submit(send_frames, run, 2 if mode == "receive" else 0, sent)
        # The other thread gets as far ahead as it can.
        while not sender.done() and sent.acquire(timeout=2):
            pass
        for _ in range(FRAME_COUNT):
            if mode == "receive":
                run.receive()
            else:
                run.send(Address(Sensor, 1), FRAME)
        sender.result()


@app.finish_when
def is_finished(run: Run) -> bool:
    Path("held").touch()
    return not Path("hold").exists()


if __name__ == "__main__":
    app.main()
