"""Marks the instances in cached results, whose cached properties must not draw random numbers.

The marker is saved, so that a failover does not turn that error into a draw.
Saved states name `restore_marked_instance`, so it keeps its name and signature.
"""

import copyreg
import weakref
from collections.abc import Callable
from typing import Any

# By `id`. It holds an instance that has no weak references, which keeps its `id` unique.
marked_instances: dict[int, Any] = {}


def mark_instance(instance: Any) -> None:
    if not type(instance).__weakrefoffset__:
        marked_instances[id(instance)] = instance
    elif id(instance) not in marked_instances:
        marked_instances[id(instance)] = None
        weakref.finalize(instance, marked_instances.pop, id(instance), None)


def add_marker_to_reduction(instance: Any, reduced: Any) -> Any:
    """`reduced` is the result of a `reducer_override`."""
    if reduced is NotImplemented:
        reduce = copyreg.dispatch_table.get(type(instance))
        reduced = reduce(instance) if reduce else instance.__reduce_ex__(5)
    if isinstance(reduced, str):
        return reduced
    create, arguments, *rest = reduced
    # A nested tuple would cost `pickle` one more level of recursion for each instance in a chain.
    return restore_marked_instance, (create, *arguments), *rest


def restore_marked_instance(create: Callable[..., Any], *arguments: Any) -> Any:
    mark_instance(instance := create(*arguments))
    return instance
