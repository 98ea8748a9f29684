"""The application of `test_message_classes.py`."""

from typing import Any, NamedTuple

import seqmail

app = seqmail.App("message-classes")


class Normal:
    """`pickle` calls `__new__` without arguments, as it does for SciPy's class of this name."""

    def __new__(cls, mean: float | None = None) -> Any:
        return super().__new__(StandardNormal if mean is None else cls)


class StandardNormal(Normal):
    pass


class Interval:
    def __new__(cls, length: float) -> Any:
        return super().__new__(cls)


class Point(NamedTuple):
    x: float


@app.actor(1)
class Relay:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: Any) -> None:
        pass

    def handle_request(self, context: seqmail.Context, reply_to: Any, message: Any) -> None:
        try:
            context.reply(reply_to, Normal(5) if message is None else message)
        except TypeError as error:
            context.reply(reply_to, str(error))
