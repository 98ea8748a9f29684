"""Checks the arguments of `EventSourced`, and names its function in a saved state."""

import contextlib
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from seqmail._errors import StateError
from seqmail._main_module import get_import_name
from seqmail._plain_numbers import check_plain_numbers


def convert_initial_value(value: ArrayLike) -> NDArray[Any]:
    check_plain_numbers("value", value)
    return np.asarray(value, order="C")


def get_function_name(function: Callable[..., object]) -> str:
    """Only a function that another process finds by its name has no state of its own to lose."""
    module_name = getattr(function, "__module__", None)
    if module_name == "__main__":
        import_name = get_import_name(sys.modules[module_name])
        if import_name and sys.modules.get(import_name) is sys.modules[module_name]:
            module_name = import_name
    name = f"{module_name}:{getattr(function, '__qualname__', None)}"
    with contextlib.suppress(StateError):
        if callable(function) and find_function(name) is function:
            return name
    raise TypeError(
        f"function must be defined at the top level of a module or be a static method, but is "
        f"{function!r}. Pass whatever else it needs as arguments of apply"
    )


def find_function(name: str) -> Any:
    try:
        return pkgutil.resolve_name(name)
    except (AttributeError, ImportError, ValueError) as error:
        raise StateError(
            f"the event function {name} is not defined ({error}). Define it again, or replace a "
            "value from a checkpoint with EventSourced(old.value, new_function)"
        ) from None
