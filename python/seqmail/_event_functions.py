"""Checks the arguments of `EventSourced`, and names its function in a saved state."""

import contextlib
import io
import pickle
import pkgutil
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from seqmail import _native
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


def restore_value(value: NDArray[Any], function_name: str) -> Any:
    """Pickles refer to it by name."""
    return _native.EventSourced(value, find_function(function_name))


def assign_argument(
    function_name: str,
    event: tuple[Any, ...],
    index: int,
    row_index: int | None,
    changed: NDArray[Any],
) -> None:
    """Gives the array `event[index]`, or its row, the change that the function made to its copy."""
    array = event[index]
    subject = f"the event function {function_name} has changed argument {index} of apply"
    if not array.flags.writeable:
        raise ValueError(f"{subject}, which is read-only. Pass a copy, or leave it unchanged")
    for other_index, other in enumerate(event):
        if other_index != index and type(other) is np.ndarray and np.shares_memory(array, other):
            raise ValueError(f"{subject}, which overlaps argument {other_index}. Pass a copy")
    array[... if row_index is None or not array.ndim else slice(row_index, row_index + 1)] = changed


def has_equal_content(left: object, right: object) -> bool:
    outputs = io.BytesIO(), io.BytesIO()
    for value, output in zip((left, right), outputs, strict=True):
        _ContentPickler(output, 5).dump(value)
    return outputs[0].getbuffer() == outputs[1].getbuffer()


class _ContentPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """The pickle of a PyTorch tensor has an address, so that of a copy would always differ."""
        if isinstance(value, np.ndarray) or not hasattr(type(value), "__dlpack__"):
            return NotImplemented
        return tuple, ([np.from_dlpack(value), getattr(value, "__dict__", None)],)


def list_library_versions() -> dict[str, str]:
    """Of the interpreter and the imported packages. It loads no lazy module."""
    versions = {"Python": ".".join(map(str, sys.version_info[:3]))}
    for name, module in sys.modules.copy().items():
        if "." not in name and issubclass(type(module), ModuleType):
            version = object.__getattribute__(module, "__dict__").get("__version__")
            if isinstance(version, str):
                versions[name] = version
    return versions
