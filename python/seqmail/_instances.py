"""Saves the instances whose default pickling would change their behavior, or would not load.

Saved states name the `restore_` and `share_` functions, so those keep their names and signatures.
"""

import copyreg
import enum
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

import numpy as np

from seqmail._global_scan import restore_global, scan
from seqmail._object_graph import DEFINITION_TYPES, get_attributes, is_constant, list_slot_names
from seqmail._user_code import is_user_class

Reducer = Callable[[Any], Any]


def choose_instance_reducer(value_type: type, reduce_content: Reducer | None) -> Reducer | None:
    """`reduce_content` is the reducer of a type that needs its own."""
    if issubclass(value_type, (*DEFINITION_TYPES, enum.Enum)):
        return None
    if reduce_content is None and _has_default_pickling(value_type):
        if isinstance(value_type.__hash__, FunctionType):
            reduce_content = _reduce_hashable
        elif value_type.__dictoffset__ and not list_slot_names(value_type):
            reduce_content = _reduce_shared_attributes
    if not is_user_class(value_type):
        return reduce_content

    def reduce_instance(value: Any) -> Any:
        # A copy of a global would not be equal to it, or identical.
        if path := scan.find_path(value):
            return restore_global, path
        return reduce_content(value) if reduce_content else NotImplemented

    return reduce_instance


def _has_default_pickling(value_type: type) -> bool:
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


def _count_dictionary_references(value: Any) -> int:
    return sys.getrefcount(value.__dict__)


def _reduce_shared_attributes(value: Any) -> Any:
    """`pickle` copies the attributes into a new `__dict__`, as in `self.__dict__ = self`."""
    if sys.getrefcount(value.__dict__) == _UNSHARED_REFERENCE_COUNT:
        return NotImplemented
    create, arguments, _, *items = value.__reduce_ex__(5)
    return create, arguments, value.__dict__, *items, share_attributes


def share_attributes(value: Any, attributes: dict[str, Any]) -> None:
    object.__setattr__(value, "__dict__", attributes)


_UNSHARED_REFERENCE_COUNT = _count_dictionary_references(lambda: None)
