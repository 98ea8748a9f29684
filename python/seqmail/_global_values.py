"""What a global of each type refers to, and how a change of it shows."""

import array
import ctypes
import enum
import functools
import gc
import itertools
import logging
import operator
import random
import sys
import threading
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from types import BuiltinMethodType, CellType, FunctionType, MappingProxyType, MethodType
from typing import Any, NamedTuple

import numpy as np

from seqmail._object_graph import (
    CONTAINER_TYPES,
    DEFINITION_TYPES,
    UNORDERED_LABEL,
    Child,
    get_attributes,
    get_namespace,
    is_constant,
    iterate_items,
    list_slot_names,
)
from seqmail._streams import is_stream_proxy, read_generator_state
from seqmail._user_code import is_user_class, is_user_module

CACHED_FUNCTION_TYPE = type(functools.cache(abs))

# The attributes of these libraries' objects are the user's data. Those of others, such as a
# logger, a pool or a progress bar, are internals, which change in ordinary use.
_DATA_MODULES = (
    *("abc", "argparse", "builtins", "collections", "networkx", "sklearn", "types", "typing"),
    *("torch.nn", "torch.optim", "scipy.stats._qmc"),
)
_REFERENCE_NAMES: dict[type, tuple[str, ...]] = {
    BuiltinMethodType: ("__self__",),
    MethodType: ("__self__", "__func__"),
    classmethod: ("__func__",),
    staticmethod: ("__func__",),
    property: ("fget", "fset"),
    functools.cached_property: ("func",),
    functools.partial: ("func", "args", "keywords"),
    CACHED_FUNCTION_TYPE: ("__wrapped__",),
}


class Description(NamedTuple):
    """Without any member, it describes an object that cannot change."""

    children: Iterator[Child] = iter(())
    # The object's attributes, which `children` omits.
    namespace: dict[str, Any] | None = None
    # Whether the object itself holds references that can change.
    is_container: bool = False
    # Returns a value that changes with the content.
    read_content: Callable[[], Any] | None = None
    # Returns the arrays and other objects that hold the content, if comparing those is quicker.
    list_parts: Callable[[], list[Any]] | None = None
    # Whether it could change unnoticed.
    is_opaque: bool = False


def describe_value(value: Any) -> Description:
    value_type = type(value)
    if issubclass(value_type, type):
        is_watched = is_user_class(value)
        bases = [(".__bases__", value.__bases__)] if is_watched else []
        return Description(iter(bases), _get_mapping(vars(value)) if is_watched else None)
    if value_type is FunctionType and is_user_module(value.__globals__.get("__name__")):
        names = "__closure__", "__defaults__", "__kwdefaults__"
        return Description(_iterate_references(value, names), vars(value))
    if value_type in _REFERENCE_NAMES:
        return Description(_iterate_references(value, _REFERENCE_NAMES[value_type]))
    if value_type is CellType:
        cells = ((".cell_contents", content) for content in gc.get_referents(value))
        return Description(cells, is_container=True)
    if value_type is MappingProxyType:
        return Description(iter([(".mapping", _get_mapping(value))]))
    if issubclass(value_type, enum.Enum) and is_user_class(value_type):
        return Description(iter([(".value", value._value_)]), vars(value))
    if issubclass(value_type, (*DEFINITION_TYPES, enum.Enum, logging.Logger)):
        return Description()
    if is_stream_proxy(value) or value_type is object:
        return Description()
    return _describe_memory(value) or _describe_iterator(value) or _describe_instance(value)


def is_generator(value: Any) -> bool:
    torch = sys.modules.get("torch")
    types = random.Random, np.random.RandomState, np.random.Generator, np.random.BitGenerator
    return issubclass(type(value), (*types, getattr(torch, "Generator", ()))) and not (
        is_stream_proxy(value) or issubclass(type(value), random.SystemRandom)
    )


def is_instance_of_library(value: Any, module_name: str, *class_names: str) -> bool:
    module = sys.modules.get(module_name)
    return any(issubclass(type(value), getattr(module, name, ())) for name in class_names)


def _iterate_references(value: Any, names: tuple[str, ...]) -> Iterator[Child]:
    return ((f".{name}", getattr(value, name)) for name in names)


def _get_mapping(proxy: MappingProxyType[str, Any]) -> Any:
    return gc.get_referents(proxy)[0]


def _describe_memory(value: Any) -> Description | None:
    read: Callable[[Any], Any]
    list_parts: Callable[[Any], list[Any]] | None = None
    children: Iterator[Child] = iter(())
    if is_generator(value):
        read = read_generator_state
    elif issubclass(type(value), np.ndarray):
        if not value.flags.writeable or isinstance(value, np.memmap):
            return Description(is_opaque=value.flags.writeable)
        read, list_parts = _hash_array, lambda array: [array]
        if value.dtype == object:
            items = iterate_items(np.asarray(value).ravel().tolist())
            children = ((f".flat{label}", item) for label, item in items)
    elif type(value) is np.random.SeedSequence:
        read = operator.attrgetter("n_children_spawned")
    elif type(value) is threading.local:
        read = _list_thread_values
    elif is_instance_of_library(value, "scipy.sparse", "spmatrix", "sparray"):
        # The other two formats keep their entries in lists and dictionaries.
        has_arrays = value.format not in ("dok", "lil")
        read, list_parts = _hash_sparse_matrix, _list_attribute_values if has_arrays else None
    elif issubclass(type(value), (bytearray, array.array)):
        read, list_parts = zlib.crc32, _list_buffer_parts
    elif is_instance_of_library(value, "torch", "Tensor"):
        read, list_parts = _hash_tensor, _list_tensor_parts
    elif is_instance_of_library(value, "pandas", "DataFrame", "Series"):
        read, list_parts = _hash_table, _list_table_parts
    else:
        return None
    bound_parts = list_parts and functools.partial(list_parts, value)
    return Description(children, None, False, functools.partial(read, value), bound_parts)


def view_memory(addresses: range) -> Any:
    """Unlike an export of its owner's memory, the result does not prevent a resize."""
    memory: Any = (ctypes.c_char * len(addresses)).from_address(addresses.start or 1)
    return np.frombuffer(memory, np.uint8)


def _list_attribute_values(value: Any) -> list[Any]:
    values = (get_namespace(value) or {}).values()
    return [item for entry in values for item in (entry if type(entry) is tuple else [entry])]


def _list_buffer_parts(buffer: Any) -> list[Any]:
    memory = np.frombuffer(buffer, np.uint8)
    return [range(memory.ctypes.data, memory.ctypes.data + len(memory))]


def _list_tensor_parts(tensor: Any) -> list[Any]:
    """A `range` stands for the memory at those addresses."""
    if not tensor.is_cpu or tensor.layout is not sys.modules["torch"].strided:
        return [tensor._version]
    storage, gradient = tensor.untyped_storage(), tensor.grad if tensor.is_leaf else None
    parts = [tuple(tensor.shape), range(storage.data_ptr(), storage.data_ptr() + storage.nbytes())]
    return parts if gradient is None else parts + _list_tensor_parts(gradient)


def _list_table_parts(table: Any) -> list[Any]:
    """The public accessors create views. An extension array wraps NumPy or Arrow arrays."""
    parts = list(table.axes)
    for block in table._mgr.blocks:
        values = block.values
        parts += values, getattr(values, "_ndarray", None), *_list_attribute_values(values)
    return parts


def _hash_array(value: Any) -> Any:
    plain = np.asarray(value)
    is_bytes = plain.flags.forc and not plain.dtype.hasobject and plain.size > 1000
    memory: Any = plain.ravel("K").view(np.uint8) if is_bytes else plain.tobytes()
    return plain.shape, zlib.crc32(memory)


def _hash_tensor(tensor: Any) -> Any:
    parts = _list_tensor_parts(tensor)
    return [zlib.crc32(view_memory(part)) if type(part) is range else part for part in parts]


def _hash_sparse_matrix(matrix: Any) -> Any:
    # An operation that only reads may sort the entries in place.
    entries = matrix.tocoo(copy=True)
    entries.sum_duplicates()
    return entries.shape, *map(_hash_array, (entries.row, entries.col, entries.data))


def _list_thread_values(local: threading.local) -> Any:
    """It refers to a dictionary with each thread's attributes."""
    tables = [table for table in gc.get_referents(local) if type(table) is dict]
    return {
        (name, repr(value) if is_constant(value) else id(value))
        for attributes in gc.get_referents(*tables)
        if type(attributes) is dict
        for name, value in list(attributes.items())
    }


def _hash_table(table: Any) -> Any:
    try:
        rows = sys.modules["pandas"].util.hash_pandas_object(table).to_numpy()
    except TypeError:
        # A cell holds an object without a hash, such as a list.
        return table.shape
    return table.shape, _hash_array(rows)


def _describe_iterator(value: Any) -> Description | None:
    value_type = type(value)
    if value_type.__module__ not in ("builtins", "itertools") or "__next__" not in vars(value_type):
        return None
    read: Any = repr if value_type is itertools.count else operator.length_hint
    # A generator also refers to its module's globals.
    sources = [source for source in gc.get_referents(value) if hasattr(type(source), "__next__")]
    children = ((UNORDERED_LABEL, source) for source in sources)
    return Description(children, None, True, functools.partial(read, value))


def _describe_instance(value: Any) -> Description:
    value_type: Any = type(value)
    if not _has_only_data(value_type):
        # A value with its own hash, such as a path or a date, is immutable by convention.
        is_opaque = value_type.__hash__ in (None, object.__hash__)
        return Description(_iterate_generators(value, depth=2), is_opaque=is_opaque)
    namespace, slot_names = get_namespace(value), list_slot_names(value_type)
    slots = get_attributes(value).items() if slot_names else ()
    children = itertools.chain(
        iterate_items(value),
        ((f".{name}", item) for name, item in slots if name in slot_names),
        [(".__class__", value_type)] if value_type not in CONTAINER_TYPES else [],
    )
    is_container = bool(slot_names) or issubclass(value_type, (dict, list, set, deque))
    return Description(children, namespace, is_container)


def _iterate_generators(value: Any, depth: int) -> Iterator[Child]:
    """Finds the NumPy generators of a library's object, such as a SciPy distribution."""
    for name, item in list((get_namespace(value) or {}).items()):
        if is_generator(item) and not isinstance(item, random.Random):
            yield f".{name}", item
        elif depth > 1 and not issubclass(type(item), DEFINITION_TYPES):
            for label, generator in _iterate_generators(item, depth - 1):
                yield f".{name}{label}", generator


@functools.cache
def _has_only_data(value_type: type) -> bool:
    def is_data_class(base: type) -> bool:
        module_name = f"{base.__module__}."
        return is_user_class(base) or module_name.startswith(
            tuple(f"{name}." for name in _DATA_MODULES)
        )

    return all(map(is_data_class, value_type.__mro__))
