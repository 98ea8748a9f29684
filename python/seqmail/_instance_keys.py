"""Loads the instances of cached results in states of format 3, which name this function."""

from collections.abc import Callable
from typing import Any

from seqmail._result_markers import restore_marked_instance


def restore_keyed_instance(create: Callable[..., Any], _key: Any, *arguments: Any) -> Any:
    return restore_marked_instance(create, *arguments)
