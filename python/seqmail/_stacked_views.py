"""Finds the references to a stacked array that the save does not show."""

import contextlib
import gc
import sys
import weakref
from collections.abc import Iterator
from types import BuiltinMethodType, FrameType, FunctionType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._global_scan import scan
from seqmail._global_values import is_instance_of_library
from seqmail._object_graph import ATOM_TYPES, DEFINITION_TYPES

# `_list_referents` finds the arrays in the objects of these packages.
_SEARCHED_PACKAGES = frozenset({"numba", "numpy", "seqmail", "torch", *sys.stdlib_module_names})
# By their `id`, the arrays whose other holder was not found, and was taken for an opaque object
_presumed_arrays = weakref.WeakValueDictionary[int, NDArray[Any]]()


def has_view(actor: object, array: NDArray[Any], is_actor_shared: bool) -> bool:
    """Whether the other holder of `array`, which a handler has just assigned, belongs to `actor`.

    A global or a cached array is an initial value, which other actors may use too.

    Args:
        is_actor_shared: Whether anything but the runtime refers to `actor`, as a cache's key does.
    """
    scan.refresh_modules()
    if scan.has_object(array) or scan.has_object(array.base):
        return False
    has_opaque_object = False
    for value in _iterate_reachable([actor]):
        if _overlaps(value, array):
            return True
        has_opaque_object = has_opaque_object or _is_opaque(type(value))
    owner = array if array.base is None else array.base
    if not (isinstance(owner, np.ndarray) and owner.flags.owndata and array.flags.writeable):
        return False
    if id(owner) in _presumed_arrays:
        raise StateError(
            "a stacked attribute has been assigned an array that steps already change, such as a "
            "library's global that another actor uses; assign a copy()"
        )
    if not (has_opaque_object or is_actor_shared or weakref.getweakrefcount(actor)):
        return False
    has_cached_view = False
    for value in _iterate_reachable(scan.list_caches(), excluded=actor):
        if _overlaps(value, array):
            if value is array or owner is not array:
                return False
            has_cached_view = True
    if has_opaque_object and not has_cached_view:
        _presumed_arrays[id(owner)] = owner
    return has_opaque_object or has_cached_view


def restore_attribute(actor: object, name: str, array: NDArray[Any]) -> None:
    if not (array.flags.writeable and array.flags.c_contiguous):
        raise StateError(
            f"the stacked attribute {name} shares memory with an attribute that is not saved, so "
            "it must be writeable and C-contiguous"
        )
    object.__setattr__(actor, name, array)


def _overlaps(value: Any, array: NDArray[Any]) -> bool:
    return isinstance(value, np.ndarray) and np.may_share_memory(value, array)


def _is_opaque(value_type: type) -> bool:
    """Whether an instance has native fields, which may hide an array from the garbage collector."""
    return any(
        base.__basicsize__ > object.__basicsize__
        and type(vars(base).get("__new__")) is BuiltinMethodType
        and str(base.__module__).partition(".")[0] not in _SEARCHED_PACKAGES
        for base in value_type.__mro__
    )


def _iterate_reachable(roots: list[Any], excluded: object = None) -> Iterator[Any]:
    """It passes through no global."""
    # It holds the objects, so that a temporary one's `id` is not reused.
    pending, visited = list(roots), {id(value): value for value in (*roots, excluded)}
    while pending:
        yield (value := pending.pop())
        for child in _list_referents(value):
            if not (type(child) in ATOM_TYPES or id(child) in visited or scan.has_object(child)):
                visited[id(child)] = child
                pending.append(child)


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
