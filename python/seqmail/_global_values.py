"""What a global of each type refers to, and how a change of it shows."""

import array
import contextlib
import csv
import ctypes
import enum
import functools
import gc
import io
import itertools
import logging
import mmap
import operator
import pickle
import random
import sys
import threading
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, MutableMapping
from types import (
    BuiltinMethodType,
    CellType,
    FunctionType,
    GeneratorType,
    MappingProxyType,
    MethodType,
)
from typing import Any, NamedTuple

import numpy as np

from seqmail._library_objects import (
    LibraryObject,
    has_hidden_state,
    hash_array,
    is_pickled_by_name,
    read_file_position,
)
from seqmail._native import ChangeDetector, EventSourced
from seqmail._object_graph import (
    ATOM_TYPES,
    CONTAINER_TYPES,
    DEFINITION_TYPES,
    UNORDERED_LABEL,
    Child,
    get_attributes,
    get_namespace,
    is_constant,
    iterate_elements,
    iterate_items,
    list_slot_names,
)
from seqmail._streams import is_stream_proxy, read_generator_state
from seqmail._subclasses import find_attribute_names, has_user_pickling
from seqmail._user_code import is_user_class, is_user_module

CACHED_FUNCTION_TYPE = type(functools.cache(abs))
_FILE_TYPES = io.FileIO, io.BufferedReader, io.TextIOWrapper
_LOCK_TYPES = type(threading.Lock()), type(threading.RLock()), threading.Condition
_CSV_WRITER_TYPE = type(csv.writer(io.StringIO()))

# The attributes of these libraries' objects are the user's data. Those of others include
# caches, so `LibraryObject` compares them.
_DATA_MODULES = (
    *("abc", "argparse", "builtins", "collections", "networkx", "sklearn", "types", "typing"),
    *("torch.nn", "torch.optim", "scipy.stats._qmc", "seqmail._recorders", "seqmail._start"),
)
# Their objects are constants, or belong to the process.
_UNCOMPARED_PACKAGES = {
    *("__future__", "_pytest", "dataclasses", "logging", "operator", "os", "seqmail"),
    *("_abc", "_struct", "decimal", "re", "typing_extensions"),
    # A call stores compiled code, a drawing or intermediate results in their objects.
    *("matplotlib", "numba", "statsmodels"),
}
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
    # Whether it is a mutable object of a library that no watch covers.
    is_opaque: bool = False
    # The names in `namespace` that a library's base class has for itself
    ignored_names: Collection[str] = ()


class PlainContainers(list[Any]):
    """Built-in containers that are too many for a path and a watch each."""


def describe_value(value: Any, *, is_compared: bool = False) -> Description:
    """Without `is_compared`, it omits what only a watch needs."""
    value_type = type(value)
    if value_type is PlainContainers:
        return _describe_containers(value)
    if issubclass(value_type, type):
        is_watched = is_user_class(value)
        bases = [(".__bases__", value.__bases__)] if is_watched else []
        return Description(iter(bases), _get_mapping(vars(value)) if is_watched else None)
    if value_type is FunctionType and is_user_module(value.__globals__.get("__name__")):
        names = "__closure__", "__defaults__", "__kwdefaults__"
        return Description(_iterate_references(value, names), vars(value))
    if value_type is FunctionType and "__wrapped__" in vars(value):
        # That of `functools.singledispatch`
        registry = vars(value).get("registry")
        items = list(registry.items()) if type(registry) is MappingProxyType else []
        children = [(f".registry[{cls.__qualname__}]", function) for cls, function in items]
        return Description(iter([(".__wrapped__", value.__wrapped__), *children]))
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
    if is_stream_proxy(value) or value_type is object or is_pickled_by_name(value):
        return Description()
    return (
        _describe_memory(value)
        or _describe_iterator(value)
        or _describe_instance(value, is_compared)
    )


def is_generator(value: Any) -> bool:
    torch = sys.modules.get("torch")
    types = random.Random, np.random.RandomState, np.random.Generator, np.random.BitGenerator
    return issubclass(type(value), (*types, getattr(torch, "Generator", ()))) and not (
        is_stream_proxy(value) or issubclass(type(value), random.SystemRandom)
    )


def find_sampler_generator(value: Any) -> Any:
    """A sampler of `scipy.stats.sampling` has one that it neither exposes nor pickles."""
    if not is_instance_of_library(value, "scipy.stats._unuran.unuran_wrapper", "Method"):
        return None
    return next(filter(is_generator, gc.get_referents(value)), None)


def is_library_value(value: Any) -> bool:
    """An object with its own hash, such as a path or a date, is immutable by convention."""
    value_type: Any = type(value)
    has_hash = value_type.__hash__ not in (None, object.__hash__)
    return has_hash and not (
        callable(value) or isinstance(value, tuple) or is_user_class(value_type)
    )


def is_stateless_resource(value: Any) -> bool:
    """Whether a handler can read back nothing that it has changed in this opaque object."""
    value_type = type(value)
    return (
        _is_output_file(value)
        or value_type in _LOCK_TYPES
        or is_instance_of_library(value, "multiprocessing.synchronize", "Lock", "RLock")
        or (issubclass(value_type, Mapping) and not issubclass(value_type, MutableMapping))
    )


def _is_output_file(value: Any) -> bool:
    """A closed file counts as one."""
    if not issubclass(type(value), io.IOBase):
        return type(value) is _CSV_WRITER_TYPE
    # A text file whose buffer is detached refuses every call.
    with contextlib.suppress(ValueError):
        return bool(value.closed or not value.readable())
    return True


def is_instance_of_library(value: Any, module_name: str, *class_names: str) -> bool:
    module = sys.modules.get(module_name)
    return any(issubclass(type(value), getattr(module, name, ())) for name in class_names)


def _iterate_references(value: Any, names: tuple[str, ...]) -> Iterator[Child]:
    return ((f".{name}", getattr(value, name)) for name in names)


def _get_mapping(proxy: MappingProxyType[str, Any]) -> Any:
    return gc.get_referents(proxy)[0]


def _describe_containers(roots: list[Any]) -> Description:
    containers: dict[int, Any] = {}
    others: list[Any] = []
    while roots:
        roots = list({id(root): root for root in roots if id(root) not in containers}.values())
        containers.update(zip(map(id, roots), roots, strict=True))
        items = [item for item in gc.get_referents(*roots) if type(item) not in ATOM_TYPES]
        others += (item for item in items if type(item) not in CONTAINER_TYPES)
        roots = [item for item in items if type(item) in CONTAINER_TYPES]
    mutable = [value for value in containers.values() if type(value) not in (tuple, frozenset)]
    children = ((UNORDERED_LABEL, item) for item in others if not is_library_value(item))
    read = ChangeDetector(mutable, []).has_changed if mutable else None
    return Description(children, read_content=read)


def _describe_memory(value: Any) -> Description | None:
    read: Callable[[Any], Any]
    list_parts: Callable[[Any], list[Any]] | None = None
    children: Iterator[Child] = iter(())
    if is_generator(value):
        read = read_generator_state
    elif issubclass(type(value), np.ndarray):
        if _is_shared_mapping(value):
            return Description()
        read, list_parts = hash_array, lambda array: [array]
        if value.dtype == object:
            items = iterate_items(np.asarray(value).ravel().tolist())
            children = ((f".flat{label}", item) for label, item in items)
    elif type(value) is EventSourced:
        read = _hash_event_sourced
    elif type(value) is np.random.SeedSequence:
        read = operator.attrgetter("n_children_spawned")
    elif type(value) is threading.local:
        read = _list_thread_values
    elif is_instance_of_library(value, "scipy.sparse", "spmatrix", "sparray"):
        # The other two formats keep their entries in lists and dictionaries.
        has_arrays = value.format not in ("dok", "lil")
        read, list_parts = hash_sparse_matrix, _list_attribute_values if has_arrays else None
    elif issubclass(type(value), (bytearray, array.array)):
        read, list_parts = zlib.crc32, _list_buffer_parts
    elif is_instance_of_library(value, "torch", "Tensor"):
        read, list_parts = _hash_tensor, _list_tensor_parts
    elif is_instance_of_library(value, "pandas", "DataFrame", "Series"):
        read, list_parts, children = _hash_table, _list_table_parts, _iterate_cells(value)
    elif type(value) in _FILE_TYPES and getattr(value, "mode", None) in ("r", "rt", "rb"):
        read = read_file_position
    else:
        return None
    bound_parts = list_parts and functools.partial(list_parts, value)
    description = Description(children, None, False, functools.partial(read, value), bound_parts)
    value_type: type = type(value)
    if not (is_user_class(value_type) or issubclass(value_type, np.ma.MaskedArray)):
        return description
    ignored_names = _find_library_names(value_type) - {"_mask"}
    return description._replace(namespace=get_namespace(value), ignored_names=ignored_names)


def _is_shared_mapping(array: Any) -> bool:
    """Its content is that of a file, which is either constant or outlives the process."""
    while isinstance(array, np.ndarray) and not isinstance(array.base, mmap.mmap):
        array = array.base
    if type(array) is memoryview:
        return array.readonly and isinstance(array.obj, mmap.mmap)
    return isinstance(array, np.ndarray) and getattr(array, "mode", None) != "c"


@functools.cache
def _find_library_names(value_type: type) -> frozenset[str]:
    user_names, library_names = find_attribute_names(value_type)
    return library_names - user_names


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
    if tensor.is_cpu and "sparse" in str(tensor.layout):
        values = tensor._values() if tensor.is_sparse else tensor.detach().values()
        return [tensor._version, *_list_tensor_parts(values)]
    if not tensor.is_cpu or tensor.layout is not sys.modules["torch"].strided:
        return [tensor._version]
    storage, gradient = tensor.untyped_storage(), tensor.grad if tensor.is_leaf else None
    parts = [tuple(tensor.shape), range(storage.data_ptr(), storage.data_ptr() + storage.nbytes())]
    return parts if gradient is None else parts + _list_tensor_parts(gradient)


def _list_table_parts(table: Any) -> list[Any]:
    """The public accessors create views. An extension array wraps NumPy or Arrow arrays."""
    parts = [*table.axes, *_list_table_names(table)]
    for block in table._mgr.blocks:
        values = block.values
        parts += values, getattr(values, "_ndarray", None), *_list_attribute_values(values)
    return parts


def _hash_event_sourced(value: EventSourced) -> Any:
    return hash_array(value.value)


def _hash_tensor(tensor: Any) -> Any:
    parts = _list_tensor_parts(tensor)
    return [zlib.crc32(view_memory(part)) if type(part) is range else part for part in parts]


def hash_sparse_matrix(matrix: Any) -> Any:
    """It covers the order of the entries, which reads such as `max()` sort in place."""
    entries = matrix.tocoo() if matrix.format in ("dok", "lil") else matrix
    names = "data", "indices", "indptr", "offsets", "row", "col", "coords"
    fields = [vars(entries).get(name, ()) for name in names]
    arrays = [part for field in fields for part in (field if type(field) is tuple else [field])]
    return matrix.shape, *map(hash_array, arrays)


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
    frame = table.to_frame() if table.ndim == 1 else table
    columns = *frame.axes, *(column for _, column in frame.items())
    dtypes = [_hash_dtype(column.dtype) for column in columns]
    return repr(_list_table_names(table)), dtypes, list(map(_hash_column, columns))


def _list_table_names(table: Any) -> list[Any]:
    names = [name for axis in table.axes for name in axis.names]
    return [table.name, *names] if table.ndim == 1 else names


def _hash_dtype(dtype: Any) -> Any:
    """The equality of unordered categories ignores their order, which gives the codes."""
    return (dtype, _hash_column(dtype.categories)) if hasattr(dtype, "categories") else dtype


def _hash_column(column: Any) -> Any:
    if isinstance(column.dtype, np.dtype) and column.dtype.kind in "biuf":
        return hash_array(column.to_numpy())
    try:
        return hash_array(sys.modules["pandas"].util.hash_pandas_object(column, index=False))
    except TypeError:
        # A cell holds an object without a hash, such as a list, which has its own watch.
        is_plain = column.dtype == object
        return hash_array(column) if is_plain else zlib.crc32(pickle.dumps(column.tolist()))


def _iterate_cells(table: Any) -> Iterator[Child]:
    yield ".attrs", table.attrs
    for block in table._mgr.blocks:
        cells = (cell for _, cell in iterate_elements(block.values) if not is_library_value(cell))
        yield from ((UNORDERED_LABEL, cell) for cell in cells)


def _describe_iterator(value: Any) -> Description | None:
    value_type = type(value)
    modules = "builtins", "itertools", "collections", "_collections", "_csv", "numpy"
    if value_type.__module__ not in modules or "__next__" not in vars(value_type):
        return None
    if type(vars(value_type)["__next__"]) is FunctionType:
        return None
    read = _read_generator_position if value_type is GeneratorType else _read_fields
    # The first read of a generator creates its frame object, to which it then refers.
    read(value)
    sources = [item for item in gc.get_referents(value) if _is_iterator_state(value, item)]
    children = ((UNORDERED_LABEL, source) for source in sources)
    return Description(children, None, True, functools.partial(read, value))


def _is_iterator_state(iterator: Any, referent: Any) -> bool:
    """Whether `next(iterator)` may change `referent`. Any local of a generator may change."""
    if type(iterator) is GeneratorType and (frame := iterator.gi_frame):
        others = frame, frame.f_code, frame.f_globals, frame.f_builtins
        return not any(referent is other for other in others)
    return (
        hasattr(type(referent), "__next__")
        or is_generator(referent)
        or type(referent) is np.ndarray
    )


def _read_generator_position(generator: Any) -> Any:
    return generator.gi_frame and generator.gi_frame.f_lasti


def _read_fields(iterator: Any) -> Any:
    """No method tells the position of an iterator such as `itertools.cycle`."""
    return ctypes.string_at(id(iterator), type(iterator).__basicsize__)[object.__basicsize__ :]


def _describe_instance(value: Any, is_compared: bool) -> Description:
    value_type: Any = type(value)
    description = Description()
    if not _has_only_data(value_type):
        description = _describe_library_object(value, is_compared)
        if not is_user_class(value_type):
            return description
    namespace, slot_names = get_namespace(value), list_slot_names(value_type)
    slot_names = [name for name in slot_names if name not in description.ignored_names]
    slots = get_attributes(value).items() if slot_names else ()
    children = itertools.chain(
        iterate_items(value),
        ((f".{name}", item) for name, item in slots if name in slot_names),
        [(".__class__", value_type)] if value_type not in CONTAINER_TYPES else [],
        description.children,
    )
    is_container = bool(slot_names) or issubclass(value_type, (dict, list, set, deque))
    return description._replace(children=children, namespace=namespace, is_container=is_container)


def _describe_library_object(value: Any, is_compared: bool) -> Description:
    """For an instance of a user's class, it covers the attributes of the library's base."""
    value_type: Any = type(value)
    children, names = list(_iterate_generators(value, depth=2)), frozenset[str]()
    is_opaque = value_type.__hash__ in (None, object.__hash__)
    if is_user_class(value_type):
        names = _find_library_names(value_type)
        if (
            is_opaque
            and is_compared
            and not has_user_pickling(value_type)
            and has_hidden_state(value)
        ):
            return Description(iter(children), is_opaque=True, ignored_names=names)
        is_opaque = is_opaque and not names.isdisjoint(get_attributes(value))
    elif str(value_type.__module__).partition(".")[0] in _UNCOMPARED_PACKAGES:
        is_opaque = False
    read_content: Callable[[], Any] | None = None
    if is_compared and value_type.__module__ in ("_hashlib", "_blake2") and value.digest_size:
        read_content = value.digest
    elif is_opaque and is_compared:
        library_object = LibraryObject(value, _has_own_watch, names)
        if library_object.start_comparing():
            read_content, is_opaque = library_object.read_digest, False
            children += ((UNORDERED_LABEL, part) for part in library_object.parts)
    return Description(
        iter(children), read_content=read_content, is_opaque=is_opaque, ignored_names=names
    )


def _has_own_watch(value: Any) -> bool:
    return (
        is_user_class(type(value))
        or is_stream_proxy(value)
        or issubclass(type(value), logging.Logger)
        or _is_output_file(value)
        or (_describe_memory(value) or _describe_iterator(value)) is not None
    )


def _iterate_generators(value: Any, depth: int) -> Iterator[Child]:
    """Finds the NumPy generators of a library's object, such as a SciPy distribution."""
    if generator := find_sampler_generator(value):
        yield ".random_state", generator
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
