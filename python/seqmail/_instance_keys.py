"""Remembers which cached call has created an instance, since its cached properties depend on it.

Saved states name `restore_keyed_instance`, so it keeps its name and signature.
"""

import copyreg
import weakref
from collections.abc import Callable
from typing import Any

# The call, and the instance's path in its result
InstanceKey = tuple[Any, str]

# By the instance's `id`
instance_keys: dict[int, InstanceKey] = {}


def set_instance_key(instance: Any, key: InstanceKey) -> None:
    instance_keys[id(instance)] = key
    weakref.finalize(instance, instance_keys.pop, id(instance), None)


def add_key_to_reduction(instance: Any, reduced: Any) -> Any:
    """`reduced` is the result of a `reducer_override`. The loaded copy gets the same key."""
    if reduced is NotImplemented:
        reduce = copyreg.dispatch_table.get(type(instance))
        reduced = reduce(instance) if reduce else instance.__reduce_ex__(5)
    if isinstance(reduced, str):
        return reduced
    create, arguments, *rest = reduced
    # A nested tuple would cost `pickle` one more level of recursion for each instance in a chain.
    return restore_keyed_instance, (create, instance_keys[id(instance)], *arguments), *rest


def restore_keyed_instance(create: Callable[..., Any], key: InstanceKey, *arguments: Any) -> Any:
    instance = create(*arguments)
    if type(instance).__weakrefoffset__ and id(instance) not in instance_keys:
        set_instance_key(instance, key)
    return instance
