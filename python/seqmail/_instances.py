"""Saves the instances whose default pickling would change their behavior, or would not load.

Saved states name the `restore_` and `share_` functions, so those keep their names and signatures.
"""

import copyreg
import enum
import pkgutil
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

import numpy as np

from seqmail._global_references import reduce_function, reduce_global
from seqmail._object_graph import (
    DEFINITION_TYPES,
    get_attributes,
    get_namespace,
    is_constant,
    list_slot_names,
)
from seqmail._subclasses import (
    Reducer,
    has_shared_attributes,
    has_user_pickling,
    reduce_with_added_attributes,
)
from seqmail._user_code import is_user_class


def choose_instance_reducer(value_type: type, reduce_content: Reducer | None) -> Reducer | None:
    """`reduce_content` is the reducer of a type that needs its own."""
    if value_type is FunctionType:
        return reduce_function
    if issubclass(value_type, (*DEFINITION_TYPES, enum.Enum)):
        return None
    if reduce_content is None and has_default_pickling(value_type):
        if isinstance(value_type.__hash__, FunctionType):
            reduce_content = _reduce_hashable
        elif value_type.__dictoffset__ and not list_slot_names(value_type):
            reduce_content = _reduce_shared_attributes
    elif reduce_content is None and not has_user_pickling(value_type):
        has_attributes = value_type.__dictoffset__ or is_user_class(value_type)
        reduce_content = reduce_with_added_attributes if has_attributes else None
    if is_user_class(value_type):
        return _chain_reducers(reduce_global, reduce_content)
    return _chain_reducers(_create_sentinel_reducer(value_type), reduce_content)


def _chain_reducers(first: Reducer | None, second: Reducer | None) -> Reducer | None:
    if first is None or second is None:
        return first or second
    return lambda value: second(value) if (reduced := first(value)) is NotImplemented else reduced


def _create_sentinel_reducer(value_type: type) -> Reducer | None:
    """For a library's instances without attributes, such as `dataclasses.MISSING`."""
    if not has_default_pickling(value_type) or value_type.__bases__ != (object,):
        return None
    module_name = value_type.__module__
    reductions = {
        id(value): (pkgutil.resolve_name, (f"{module_name}:{name}",))
        for name, value in list((get_namespace(sys.modules.get(module_name)) or {}).items())
        if type(value) is value_type and not get_attributes(value)
    }

    def reduce_sentinel(value: Any) -> Any:
        reduced = reductions.get(id(value))
        return reduced if reduced and not get_attributes(value) else NotImplemented

    return reduce_sentinel if reductions else None


def has_default_pickling(value_type: type) -> bool:
    names = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
    return value_type not in copyreg.dispatch_table and all(
        getattr(value_type, name, None) is getattr(object, name, None) for name in names
    )


def _reduce_hashable(value: Any) -> Any:
    """In a cycle, a set or a dictionary hashes an instance before its attributes are loaded."""
    attributes = get_attributes(value)
    constants = {
        name: item
        for name, item in attributes.items()
        if is_constant(item) or isinstance(item, np.generic | enum.Enum)
    }
    if not constants or len(constants) == len(attributes):
        return NotImplemented
    create, arguments, *rest = value.__reduce_ex__(5)
    return restore_hashable, (create, arguments, list(attributes), constants), *rest


def restore_hashable(
    create: Callable[..., Any], arguments: Any, names: list[str], constants: dict[str, Any]
) -> Any:
    value = create(*arguments)
    # The other attributes get a placeholder, which keeps their order.
    for name in names:
        object.__setattr__(value, name, constants.get(name))
    return value


def _reduce_shared_attributes(value: Any) -> Any:
    """`pickle` copies the attributes into a new `__dict__`, as in `self.__dict__ = self`."""
    if not has_shared_attributes(value):
        return NotImplemented
    create, arguments, _, *items = value.__reduce_ex__(5)
    return create, arguments, value.__dict__, *items, share_attributes


def share_attributes(value: Any, attributes: dict[str, Any]) -> None:
    object.__setattr__(value, "__dict__", attributes)
