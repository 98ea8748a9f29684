"""What a failover restores of tables that share memory."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import pytest

from test_state import record, round_trip

LAZY_COPIES: dict[str, Callable[[pd.DataFrame], Any]] = {
    "column": lambda table: table["mass"],
    "slice": lambda table: table[:2],
    "reset_index": lambda table: table.reset_index(drop=True),
    "shallow_copy": lambda table: table.copy(deep=False),
    "index": lambda table: pd.Index(table["mass"]),
}


@pytest.mark.parametrize("name", LAZY_COPIES)
def test_write_to_a_table_does_not_change_its_lazy_copy(name: str) -> None:
    original = pd.DataFrame({"mass": [1.0, 2.0, 3.0], "charge": [4.0, 5.0, 6.0]})
    expected = LAZY_COPIES[name](original)
    table, lazy_copy = round_trip((original, expected))
    table.loc[0, "mass"] = 9.0
    assert lazy_copy.equals(expected)


def test_write_to_a_lazy_copy_does_not_change_its_source() -> None:
    original = pd.Series([1.0, 2.0, 3.0])
    source, lazy_copy = round_trip((original, original[:2]))
    lazy_copy.iloc[0] = 9.0
    assert source.equals(original)


def test_table_shares_memory_with_the_array_that_it_wraps() -> None:
    original = np.zeros((2, 2))
    array, table = round_trip((original, pd.DataFrame(original, copy=False)))
    array[0, 1] = 9.0
    assert table.loc[0, 1] == 9.0


def test_unchanged_table_with_a_lazy_copy_is_not_recorded_again() -> None:
    table = pd.DataFrame(np.random.default_rng(0).random((10_000, 2)))
    assert record((table, table[0])).save() < 100
