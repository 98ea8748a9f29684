"""Replaces an object everywhere, also where `from module import name` has copied a reference."""

import ctypes
import functools
import gc
from types import BuiltinMethodType, CellType, MethodType
from typing import Any, NamedTuple

from seqmail._object_graph import get_namespace

_POINTER_BYTES = ctypes.sizeof(ctypes.c_void_p)


class Replacement(NamedTuple):
    """It keeps its own reference to `old`."""

    old: Any
    new: Any


def list_bound_methods(objects: list[Any]) -> list[Any]:
    object_ids = set(map(id, objects))
    return [
        method
        for method in gc.get_referrers(*objects)
        if isinstance(method, MethodType | BuiltinMethodType) and id(method.__self__) in object_ids
    ]


def replace_references(replacements: list[Replacement], excluded: object = None) -> None:
    """A key, an extension's object and the list `excluded` keep the old object."""
    if not replacements:
        return
    new_objects = {id(old): new for old, new in replacements}
    holders = gc.get_referrers(*(old for old, _ in replacements))
    # A class caches its attributes, so it must see the assignment.
    classes = {id(gc.get_referents(vars(cls))[0]): cls for cls in _list_classes()}
    for holder in holders:
        if _has_plain_fields(type(holder)):
            for old in gc.get_referents(holder):
                if id(old) in new_objects:
                    replace_field(holder, old, new_objects[id(old)])
        if type(holder) is CellType:
            holder.cell_contents = new_objects[id(holder.cell_contents)]
        elif type(holder) is list and holder is not excluded:
            holder[:] = [new_objects.get(id(item), item) for item in holder]
        elif not isinstance(holder, type):
            namespace = holder if type(holder) is dict else get_namespace(holder) or {}
            for name, value in list(namespace.items()):
                if id(value) not in new_objects:
                    continue
                if id(namespace) in classes:
                    type.__setattr__(classes[id(namespace)], name, new_objects[id(value)])
                else:
                    namespace[name] = new_objects[id(value)]


def replace_field(holder: Any, old: Any, new: Any) -> None:
    """Assigns a read-only field, such as a tuple's item. `old` is never freed."""
    holder_type = type(holder)
    count = holder_type.__basicsize__ // _POINTER_BYTES
    count += tuple.__len__(holder) if issubclass(holder_type, tuple) else 0
    fields = (ctypes.c_void_p * count).from_address(id(holder))
    for index in range(object.__basicsize__ // _POINTER_BYTES, count):
        if fields[index] == id(old):
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(new))
            fields[index] = id(new)


def _has_plain_fields(holder_type: type) -> bool:
    return holder_type is not Replacement and (
        issubclass(holder_type, tuple | functools.partial | staticmethod)
        or any(vars(base).get("__slots__") for base in holder_type.__mro__)
    )


def _list_classes() -> list[type]:
    classes: dict[int, type] = {}
    pending: list[type] = [object]
    while pending:
        if id(cls := pending.pop()) not in classes:
            classes[id(cls)] = cls
            pending += type.__subclasses__(cls)
    return list(classes.values())
