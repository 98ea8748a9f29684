"""An `Array` format keeps a value up to rounding, or raises."""

import collections
import datetime
import decimal
import enum
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import pytest

from seqmail import Address, Array
from seqmail._array_conversion import convert_array
from seqmail.testing import LocalCluster
from unit_application import Quantity, ScaledArray, Seconds, Sensor, UnitArray, app

RECORD = Array([("count", "i4"), ("label", "S4"), ("cells", "u1", 3)])
POINT = np.dtype([("x", "f4"), ("y", "f4")])
POINTS, FLOATS = Array(POINT, None), Array(np.float32, 2)
SWAPPED = np.array([(2.0, 1.0)], [("y", "f4"), ("x", "f4")])
MASKED: Any = np.ma.masked_equal([1.0, -999.0], -999.0)
SwappedPoint = collections.namedtuple("SwappedPoint", "y x")
ShiftedPoint = collections.namedtuple("ShiftedPoint", "y z")
FAR_DATE = np.datetime64("3000-01-01")
UNIT_ARRAY = np.ones(2, np.float32).view(UnitArray)


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(app, 2) as cluster:
        yield cluster


def build_field_format(dtype: Any) -> Array:
    return Array([("value", dtype)])


@pytest.mark.parametrize(
    ("array_format", "value", "text"),
    [
        (RECORD, (2, b"cat", np.array([300, -1, 2])), "'cells' that does not fit"),
        (RECORD, (2.9, b"cat", (1, 2, 3)), "'count' that does not fit"),
        (RECORD, (np.nan, b"cat", (1, 2, 3)), "'count' that does not fit"),
        (RECORD, (2, b"mug_17", (1, 2, 3)), "'label' that does not fit"),
        (RECORD, (2, 17, (1, 2, 3)), "'label' of dtype int64"),
        (RECORD, (2, b"cat", 7), r"'cells' of shape \(\)"),
        (RECORD, (2, b"cat"), "record of 2 fields"),
        (POINTS, [1.0, 2.0], "of dtype float64"),
        (POINTS, [(1.0, None)], "'y' of dtype object"),
        (POINTS, [ShiftedPoint(1, 2)], "has the fields"),
        (POINTS, np.zeros(1, [("x", "f4"), ("z", "f4")]), "of dtype"),
        (POINTS, np.ma.masked_all(1, POINT), "masked"),  # type: ignore[no-untyped-call, unused-ignore]
        (build_field_format(POINT), ((1e300, 0),), "'value.x' that does not fit"),
        (build_field_format("?"), (2,), "does not fit"),
        (build_field_format("M8[us]"), (pd.Timestamp(1),), "does not fit"),
        (Array(np.float16), 70_000, "does not fit"),
        (Array(np.complex64), complex(np.inf, 1e300), "does not fit"),
        (FLOATS, [np.inf, 1e300], "does not fit"),
        (FLOATS, MASKED, "masked"),
        (Array(np.float64, (None, 2)), [MASKED], "masked"),
        (Array(np.float64, (None, 2)), collections.deque([MASKED]), "masked"),
        (FLOATS, UNIT_ARRAY, "unit ms"),
        (FLOATS, Quantity([1, 2]), "unit ms"),
        (FLOATS, [Quantity(1), Quantity(2)], "unit ms"),
        (FLOATS, [Seconds(1), Seconds(2)], "unit s"),
        (FLOATS, ScaledArray([1, 2]), "attributes .*scale"),
        (Array(np.float64, (None, 2)), [UNIT_ARRAY], "unit ms"),
        (POINTS, [(1, Quantity(2))], "'y' that has the unit ms"),
        (RECORD, (2, b"cat", Quantity([1, 2, 3])), "'cells' that has the unit ms"),
        (Array("U3", 2), ["a", 1], "of dtype int64"),
        (Array("M8[ns]"), FAR_DATE, "does not fit"),
        (Array("M8[ns]", 2), [FAR_DATE, np.datetime64(1, "ns")], "does not fit"),
    ],
)
def test_value_that_would_change_is_rejected(array_format: Array, value: Any, text: str) -> None:
    with pytest.raises((TypeError, ValueError), match=text):
        array_format.convert_value(value)


@pytest.mark.parametrize(
    ("array_format", "value", "expected"),
    [
        (RECORD, (2.0, "cat", np.array([200, 1, 2])), (2, b"cat", [200, 1, 2])),
        (POINTS, SWAPPED, [(1, 2)]),
        (POINTS, [SWAPPED[0], (3, 4)], [(1, 2), (3, 4)]),
        (POINTS, [SwappedPoint(y=2, x=1)], [(1, 2)]),
        (POINTS, np.array([(0.1, np.nan)], [("x", "f8"), ("y", "f8")]), [(0.1, np.nan)]),
        (POINTS, [], []),
        (Array([("ends", POINT, 2)], None), [([(1, 2), (3, 4)],)], [([(1, 2), (3, 4)],)]),
        (Array([("id", "u8")], None), [(2**64 - 1,), (1,)], [(2**64 - 1,), (1,)]),
        (build_field_format("?"), (1,), (True,)),
        (build_field_format("f8"), (decimal.Decimal("0.1"),), (0.1,)),
        (build_field_format("V2"), (b"a\0",), (b"a\0",)),
        (build_field_format("M8[s]"), (datetime.date(2020, 1, 2),), ("2020-01-02",)),
        (build_field_format("M8[ns]"), (pd.Timestamp(1),), (1,)),
        (build_field_format("m8[s]"), (datetime.timedelta(minutes=1),), (60,)),
        (FLOATS, (-np.inf, 1e-300), [-np.inf, 0]),
        (FLOATS, MASKED[[0, 0]], [1, 1]),
        (FLOATS, pd.Series([1, 2]), [1, 2]),
        (FLOATS, pd.Series([1, 2], ["unit", "units"]), [1, 2]),
        (FLOATS, np.asarray(UNIT_ARRAY), [1, 1]),
        (FLOATS, range(2), [0, 1]),
        (Array(np.float64, (1, 1)), pd.DataFrame({"unit": [7]}), [[7]]),
        (Array(POINT, None), np.ones(1, POINT).view(np.recarray), [(1, 1)]),
        (Array("M8[s]", 1), pd.DatetimeIndex(["2020-01-02"]), ["2020-01-02"]),
        (Array("m8[s]", 1), pd.Series([pd.Timedelta(minutes=1)]), [60]),
        (Array("U3", 2), np.array(["a", "cat"], "T"), ["a", "cat"]),
        (Array(np.uint8, (None, 2)), [np.array([1, 2]), [3, True]], [[1, 2], [3, 1]]),
        (Array("M8[ns]", 2), np.array(["2020", "NaT"], "M8[Y]"), ["2020", "NaT"]),
    ],
)
def test_value_that_fits_is_converted(array_format: Array, value: Any, expected: Any) -> None:
    array, expected = array_format.convert_value(value), np.array(expected, array_format.dtype)
    assert (type(array), array.dtype, array.shape) == (np.ndarray, expected.dtype, expected.shape)
    assert array.flags.c_contiguous
    assert array.tobytes() == expected.tobytes()


@pytest.mark.parametrize(
    "call",
    [
        "context.send(context.address, value)",
        "context.send_vote(Sensor, [0], value)",
        "context.contribute(TOTAL, value)",
        "context.set_timer(0, value)",
        "context.set_timer_at(0, value)",
        "context.set_step_rate(value)",
    ],
)
def test_handler_cannot_drop_a_unit(cluster: LocalCluster, call: str) -> None:
    assert "has the unit s" in cluster.connect().request(Address(Sensor, 0), call)


class Direction(str, enum.Enum):  # noqa: UP042
    EAST = "east"


@pytest.mark.parametrize("dtype", ["S8", "U8"])
def test_string_enum_keeps_its_value(dtype: str) -> None:
    record = convert_array((Direction.EAST,), np.dtype([("value", dtype)]), ())
    assert record["value"].astype(str) == "east"
    assert convert_array([Direction.EAST], np.dtype("U8"), (1,)).tolist() == ["east"]
