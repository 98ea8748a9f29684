"""What the `restore_` and `fill_` functions of one load share."""

import dataclasses
import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any


@dataclasses.dataclass
class Load:
    # Each container that may have hashed an incomplete key, by `id`. `None` if none can have.
    fills: dict[int, Any] | None = None
    # An array and its PyTorch storage, by the array's `id`
    storages: dict[int, tuple[Any, Any]] = dataclasses.field(default_factory=dict)
    # These run when every object exists.
    final_steps: list[Callable[[], None]] = dataclasses.field(default_factory=list)


current_load: ContextVar[Load | None] = ContextVar("seqmail.current_load", default=None)


def set_state(target: Any, state: Any) -> None:
    """Follows the contract of `object.__getstate__` and `__setstate__`."""
    if state is None:
        return
    if hasattr(type(target), "__setstate__"):
        target.__setstate__(state)
        return
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    for name, value in (attributes or {}).items():
        target.__dict__[sys.intern(name) if type(name) is str else name] = value
    for name, value in slots.items():
        object.__setattr__(target, name, value)
