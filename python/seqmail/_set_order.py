"""Refuses a set whose order depends on memory addresses, which no load can reproduce."""

import dataclasses
import weakref
from numbers import Number
from types import NoneType
from typing import Any

import numpy as np

from seqmail._errors import StateError
from seqmail._object_graph import ATOM_TYPES, walk_objects
from seqmail._user_code import is_user_class, is_user_data

# A NaN is hashed by its address too, but does not serve as an element.
_VALUE_TYPES = ATOM_TYPES - {NoneType}
# The sets inside the objects of libraries, by `id`. The user can neither change nor iterate them.
_library_sets: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def check_set_orders(actor: object, sets: list[Any]) -> list[int]:
    """Returns a number for each class of elements, because only a load shows what some hash."""
    element_types: set[type] = set()
    for elements in sets:
        element_types.update(map(type, elements))
        if id(elements) in _library_sets or not (found := _find_address_hash(elements)):
            continue
        for path, value in walk_objects(actor, "self", is_user_holder):
            if value is elements:
                raise StateError(describe_address_hash(path, found[0]))
        _library_sets[id(elements)] = elements
    # No class has an odd address.
    return [id(element_type) + 1 for element_type in element_types - ATOM_TYPES]


def is_user_holder(value: Any) -> bool:
    return is_user_data(value) or isinstance(value, np.ndarray)


def _find_address_hash(values: Any) -> tuple[Any] | None:
    """Returns a value, or a part of one, whose hash is its address."""
    if _VALUE_TYPES.issuperset(map(type, values)):
        return None
    for value in values:
        value_type = type(value)
        if value_type in _VALUE_TYPES or value_type.__hash__ is None:
            continue
        if hash(value) in (object.__hash__(value), id(value)) and not isinstance(value, Number):
            return (value,)
        if found := _find_address_hash(_list_hashed_parts(value)):
            return found
    return None


def _list_hashed_parts(value: Any) -> Any:
    hash_function: object = type(value).__hash__
    if hash_function in (tuple.__hash__, frozenset.__hash__):
        return value
    if not dataclasses.is_dataclass(value):
        return ()
    fields = dataclasses.fields(value)
    parts = tuple(
        getattr(value, field.name)
        for field in fields
        if (field.compare if field.hash is None else field.hash)
    )
    # The class may have its own `__hash__`, which ignores some of them.
    try:
        return parts if hash(parts) == hash(value) else ()
    except TypeError:
        return ()


def describe_address_hash(path: str, value: Any) -> str:
    remedy = "Use a list or the keys of a dict, which keep their order"
    if is_user_class(type(value)):
        remedy += f", or give {type(value).__qualname__} a __hash__ of an index or a name"
    subject = "None" if value is None else f"an instance of {type(value).__qualname__}"
    return (
        f"the set {path} holds {subject}, which is hashed by its address, so a failover would "
        f"change the order of the set. {remedy}"
    )
