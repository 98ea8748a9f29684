"""Replaces an object everywhere, also where `from module import name` has copied a reference."""

import gc
from types import BuiltinMethodType, CellType, MethodType
from typing import Any

from seqmail._object_graph import get_namespace


def list_bound_methods(objects: list[Any]) -> list[Any]:
    object_ids = set(map(id, objects))
    return [
        method
        for method in gc.get_referrers(*objects)
        if isinstance(method, MethodType | BuiltinMethodType) and id(method.__self__) in object_ids
    ]


def replace_references(replacements: list[tuple[Any, Any]], excluded: object = None) -> None:
    """Each pair has an old and a new object. A tuple, and the list `excluded`, keep the old one."""
    if not replacements:
        return
    new_objects = {id(old): new for old, new in replacements}
    holders = gc.get_referrers(*(old for old, _ in replacements))
    # A class caches its attributes, so it must see the assignment.
    classes = {id(gc.get_referents(vars(cls))[0]): cls for cls in _list_classes()}
    for holder in holders:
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


def _list_classes() -> list[type]:
    classes: dict[int, type] = {}
    pending: list[type] = [object]
    while pending:
        if id(cls := pending.pop()) not in classes:
            classes[id(cls)] = cls
            pending += type.__subclasses__(cls)
    return list(classes.values())
