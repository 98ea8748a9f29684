"""The native encoding and sum of numbers agree with those in Python."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import seqmail
from seqmail import Address, Array, Batch, Context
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


@app.actor(20)
class Contributor:
    def __init__(self, key: int) -> None:
        pass

    def handle(self, context: Context, sender: Address, message: tuple[str, Any]) -> None:
        context.contribute(SUMS[message[0]], message[1])


@app.actor(21)
class Recipient:
    def __init__(self, key: int) -> None:
        self.dtype = list(SUMS)[key]

    def handle(self, context: Context, sender: Address, message: None) -> None:
        context.set_voters({}, reductions=[SUMS[self.dtype]])

    def handle_step(self, context: Context, votes: Batch) -> None:
        context.emit(self.dtype, context.get_result(SUMS[self.dtype]))


SUMS = {
    dtype: app.add_reduction(group, Contributor, Recipient, combine=np.add, value=Array(dtype, 3))
    for group, dtype in enumerate(["i8", "i4", "f8", "f4"], 22)
}


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app, 2) as cluster:
        yield cluster


@pytest.mark.parametrize("dtype", SUMS)
def test_a_sum_goes_from_left_to_right_and_fails_on_overflow(
    cluster: LocalCluster, dtype: str
) -> None:
    client, key = cluster.connect(dtype), list(SUMS).index(dtype)
    client.start_reduction(SUMS[dtype], range(20), [key], delay=0)
    client.send(Address(Recipient, key), None)
    values = (np.random.default_rng(0).standard_normal((20, 3)) * 1e6).astype(dtype)
    limits: Any = np.iinfo(dtype) if dtype[0] == "i" else np.finfo(dtype)
    for step_values in (values, np.full_like(values, limits.max)):
        for contributor, value in enumerate(step_values):
            client.start_send(Address(Contributor, contributor), (dtype, value))
    assert client.receive().value.tobytes() == values.cumsum(axis=0, dtype=dtype)[-1].tobytes()
    cluster.wait_until(
        lambda: any(
            address.group == SUMS[dtype].group and "overflow" in error.lower()
            for address, error in client.get_failures().items()
        ),
        allow_failures=True,
    )


def test_a_number_is_sent_as_converted_or_is_refused(cluster: LocalCluster) -> None:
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
