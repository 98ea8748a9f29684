"""Compares a global SQLite database that is in memory, and so ends with its process."""

import contextlib
import sys
from collections.abc import Callable
from typing import Any


def build_database_reader(connection: Any) -> Callable[[], int] | None:
    """Returns `None` for a file's database, and for a `connection` that handlers cannot use."""
    sqlite3 = sys.modules["sqlite3"]
    try:
        with contextlib.closing(sqlite3.Cursor(connection)) as cursor:
            if any(path for *_, path in cursor.execute("pragma database_list")):
                return None
    except sqlite3.Error:
        return None
    change_count = 0

    def read_change_count() -> int:
        """It runs no statement, which could deadlock with a turn's query that calls Python."""
        nonlocal change_count
        # A closed connection has no count.
        with contextlib.suppress(sqlite3.ProgrammingError):
            change_count = connection.total_changes
        return change_count

    return read_change_count
