"""The application of `test_array_conversion.py`, with the forms that libraries give a quantity."""

from typing import Any, Self

import numpy as np

import seqmail

app = seqmail.App("units")
SCALAR = seqmail.Array(np.float64)


class UnitArray(np.ndarray[Any, Any]):
    unit = "ms"


class ScaledArray(np.ndarray[Any, Any]):
    scale: float

    def __new__(cls, elements: Any) -> Self:
        self = np.asarray(elements).view(cls)
        self.scale = 1e-3
        return self


class Seconds(float):
    units = "s"


class Quantity:
    def __init__(self, magnitude: Any) -> None:
        self.magnitude, self.units = magnitude, "ms"

    def __array__(self, dtype: Any = None, copy: Any = None) -> Any:
        return np.array(self.magnitude, dtype)


@app.actor(1, message=SCALAR, vote=SCALAR)
class Sensor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: seqmail.Context, sender: seqmail.Address, message: Any) -> None:
        pass

    def handle_step(self, context: seqmail.Context, votes: seqmail.Batch) -> None:
        pass

    def handle_request(self, context: seqmail.Context, reply_to: Any, call: str) -> None:
        try:
            eval(call, globals(), {"context": context, "value": Seconds(2)})
        except TypeError as error:
            context.reply(reply_to, str(error))
        else:
            context.reply(reply_to, "accepted")


TOTAL = app.add_reduction(2, Sensor, value=SCALAR, combine=np.add)
