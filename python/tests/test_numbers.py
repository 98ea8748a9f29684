"""The native encoding of a number agrees with `Array.convert_value`."""

from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Array, Context
from seqmail.testing import LocalCluster

app = seqmail.App("numbers")

FORMATS = [Array(dtype) for dtype in ("i8", "i4", "u8", "u4", "i2", "f8", "f4", ">i8", ">f4")]
INTEGERS = [0, -1, 2**31 - 1, 2**31, 2**32, 2**63 - 1, 2**63, -(2**63) - 1, True]
FLOATS = [-0.0, 0.1, 2.0, 1e-42, 1e-60, 1e39, float("inf"), float("nan")]
SCALARS = [np.int64(-5), np.int32(7), np.uint64(2**63), np.float32(0.1), np.float64(1e39)]


class Echo:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: Any) -> None:
        context.send(sender, message)


for index, number_format in enumerate(FORMATS):
    app.actor(index + 1, message=number_format)(type(f"Echo{index}", (Echo,), {}))


def test_a_number_is_sent_as_converted_or_is_refused() -> None:
    with LocalCluster(app, 2) as cluster:
        client, expected = cluster.connect(), {}
        for index, number_format in enumerate(FORMATS):
            for key, value in enumerate([*INTEGERS, *FLOATS, *SCALARS]):
                address = Address(index + 1, key)
                try:
                    expected[address] = repr(number_format.convert_value(value)[()])
                except (TypeError, ValueError, OverflowError) as error:
                    with pytest.raises(type(error)):
                        client.start_send(address, value)
                else:
                    client.start_send(address, value)
        outputs = [client.receive() for _ in expected]
        assert {output.sender: repr(output.value) for output in outputs} == expected
