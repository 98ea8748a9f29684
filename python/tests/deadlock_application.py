"""Fills a client of the hooks, while the input hook does what the file `mode` names."""

import time
from pathlib import Path

import seqmail
from seqmail import Address, Context, Run, Timer

app = seqmail.App("launch-deadlock")
OUTPUT = bytes(100_000)


@app.actor(group=1)
class Filter:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, frame: bytes | str) -> None:
        """A string names a client, which gets outputs without an end."""
        context.emit(frame if isinstance(frame, str) else Run.CLIENT_NAME, OUTPUT)
        if isinstance(frame, str):
            context.send(Address(Filter, context.key), frame)


@app.actor(group=2)
class Clock:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, uses_messages: bool) -> None:
        if uses_messages:
            time.sleep(0.05)
            context.send(Address(Clock, context.key), True)
        else:
            context.set_timer(0, 0.01)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        time.sleep(0.05)
        context.set_timer(0, 0.01)


@app.on_start
def supply_input(run: Run) -> None:
    mode = Path("mode").read_text()
    if mode in ("timer", "messages"):
        run.send(Address(Clock, 0), mode == "messages")
    if mode == "receive":
        run.send(Address(Filter, 0), Run.CLIENT_NAME)
        run.receive()
    if mode == "finish":
        run.send(Address(Filter, 0), Run.INPUT_NAME)
        return
    while True:
        run.send(Address(Filter, 0), OUTPUT)


@app.finish_when
def is_finished(run: Run) -> bool:
    return False


if __name__ == "__main__":
    app.main()
