"""Finds the references to a stacked array that a `__getstate__` hides from the save."""

import contextlib
import gc
from types import BuiltinMethodType, FrameType, FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._global_scan import scan
from seqmail._global_values import is_instance_of_library
from seqmail._object_graph import ATOM_TYPES, DEFINITION_TYPES


def has_view(actor: object, array: NDArray[Any]) -> bool:
    """Whether `actor` reaches the memory of `array` other than through a global."""
    scan.refresh_modules()
    if scan.has_object(array) or scan.has_object(array.base):
        return False
    # It holds the objects, so that a temporary one's `id` is not reused.
    pending, visited = [actor], {id(actor): actor}
    while pending:
        if isinstance(value := pending.pop(), np.ndarray) and np.may_share_memory(value, array):
            return True
        for child in _list_referents(value):
            if not (type(child) in ATOM_TYPES or id(child) in visited or scan.has_object(child)):
                visited[id(child)] = child
                pending.append(child)
    return False


def restore_attribute(actor: object, name: str, array: NDArray[Any]) -> None:
    if not (array.flags.writeable and array.flags.c_contiguous):
        raise StateError(
            f"the stacked attribute {name} shares memory with an attribute that is not saved, so "
            "it must be writeable and C-contiguous"
        )
    object.__setattr__(actor, name, array)


def _list_referents(value: Any) -> list[Any]:
    if type(value) is FunctionType:
        return [value.__closure__, value.__defaults__, value.__kwdefaults__]
    if type(value) is BuiltinMethodType:
        return [value.__self__]
    if issubclass(type(value), (*DEFINITION_TYPES, FrameType)):
        return []
    referents = gc.get_referents(value)
    if issubclass(type(value), np.ndarray) and value.dtype == object:
        referents += np.asarray(value).ravel().tolist()
    elif issubclass(type(value), (np.void, np.flatiter)):
        referents.append(value.base)
    elif type(value) is np.broadcast:
        referents += value.iters
    elif type(value) is np.nditer:
        # A closed one has no operands.
        with contextlib.suppress(ValueError):
            referents += value.operands
    elif is_instance_of_library(value, "numba.typed", "List"):
        referents += value
    elif is_instance_of_library(value, "numba.typed", "Dict"):
        referents += value.values()
    elif is_instance_of_library(value, "torch", "Tensor"):
        if value.device.type == "cpu" and str(value.layout) == "torch.strided":
            memory = value.detach().new_empty(0).byte().set_(value.untyped_storage())
            referents.append(memory.numpy())
    elif fields := getattr(getattr(type(value), "_numba_type_", None), "struct", None):
        referents += [getattr(value, name) for name in fields]
    return referents
