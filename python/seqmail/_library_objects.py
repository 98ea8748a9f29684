"""Compares a library's object that no other watch knows, by the state that it would pickle."""

import contextlib
import copyreg
import dis
import functools
import inspect
import io
import pickle
import sys
import warnings
import weakref
import zlib
from collections.abc import Callable, Collection
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np

from seqmail._native import ChangeDetector
from seqmail._object_graph import (
    ATOM_TYPES,
    CONTAINER_TYPES,
    get_attributes,
    get_namespace,
    list_slot_names,
)

# A larger object is pickled again only after a change of its references or its arrays.
_MAX_REPEATED_BYTES = 64 << 10


class LibraryObject:
    """`is_followed` selects the parts that have their own watches, which `parts` then lists.

    `names`, if any, are the only attributes of `value` that count.
    """

    def __init__(
        self, value: Any, is_followed: Callable[[Any], bool], names: Collection[str] = ()
    ) -> None:
        self._value, self._is_followed, self._names = value, is_followed, names
        self.parts: list[Any] = []
        # By class and name. An attribute that the first reads have not seen is a cache if private.
        self._is_cache: dict[tuple[type, str], bool] = {}
        self._is_learning = True
        # Pickling creates parts of these types anew, so they are compared by their content.
        self._temporary_types: set[type] = set()
        self._detector: ChangeDetector | None = None
        self._digest: int | None = None

    def start_comparing(self) -> bool:
        """Returns false for a resource, such as a pool or a connection, which cannot be pickled."""
        with warnings.catch_warnings(action="ignore"):
            if self._compute_digest() is None:
                return False
            self._is_learning = False
            while True:
                # Holding the parts keeps the `id` of a temporary one from being reused.
                digest, parts = self._compute_digest(), {id(part): part for part in self.parts}
                self._digest = self._compute_digest()
                new_types = {type(part) for part in self.parts if id(part) not in parts}
                if digest == self._digest or new_types <= self._temporary_types:
                    return digest is not None and digest == self._digest
                self._temporary_types |= new_types

    def read_digest(self) -> int | None:
        if self._detector is None or self._detector.has_changed():
            self._digest = self._compute_digest()
        return self._digest

    def _compute_digest(self) -> int | None:
        self.parts, self._detector = [], None
        self._containers: list[Any] = []
        self._arrays: list[Any] = []
        self._has_native_state = False
        output = io.BytesIO()
        try:
            _HookedPickler(output, self._identify_part, self._reduce_part).dump(self._value)
        except Exception:
            return None
        byte_count = output.tell() + sum(array.nbytes for array in self._arrays)
        if not self._has_native_state or byte_count > _MAX_REPEATED_BYTES:
            self._detector = ChangeDetector(self._containers, self._arrays)
        return zlib.crc32(output.getvalue())

    def _identify_part(self, value: Any) -> Any:
        value_type = type(value)
        if value_type in ATOM_TYPES or value is self._value:
            return None
        if value_type in CONTAINER_TYPES:
            self._containers.append(value)
            return None
        if value_type is np.ndarray and not value.dtype.hasobject:
            self._arrays.append(value)
            return repr(hash_array(value))
        if issubclass(value_type, type | ModuleType | FunctionType | weakref.ref):
            self.parts += [value] if value_type is FunctionType else []
            return id(value.__code__ if value_type is FunctionType else value)
        if value_type not in self._temporary_types and self._is_followed(value):
            self.parts.append(value)
            return id(value)
        return None

    def _reduce_part(self, value: Any) -> Any:
        value_type = type(value)
        self._containers += value, get_namespace(value)
        if value is self._value and self._names:
            attributes = get_attributes(value).items()
            reduced: Any = (
                None,
                (),
                {name: item for name, item in attributes if name in self._names},
            )
        else:
            reduce: Any = copyreg.dispatch_table.get(value_type)
            reduced = reduce(value) if reduce else value.__reduce_ex__(4)
        if isinstance(reduced, str):
            return str, (reduced,)
        self._has_native_state |= _has_native_state(value_type)
        _, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
        states = list_state_parts(state, functools.partial(self._remove_caches, value_type))
        return object, (), (value_type, arguments, states, list(items or ()), list(pairs or ()))

    def _remove_caches(self, owner_type: type, attributes: dict[Any, Any]) -> dict[Any, Any]:
        def is_cache(name: str, value: Any) -> bool:
            key = owner_type, name
            if self._is_learning or key not in self._is_cache:
                is_unset = not self._is_learning or is_empty(value)
                self._is_cache[key] = self._is_cache.get(key) or is_cache_attribute(*key, is_unset)
            return self._is_cache[key]

        attributes = normalize_attributes(owner_type, attributes)
        return {name: item for name, item in attributes.items() if not is_cache(str(name), item)}


class _HookedPickler(pickle.Pickler):
    def __init__(self, output: Any, persistent_id: Any, reducer_override: Any) -> None:
        self.persistent_id = persistent_id  # type: ignore[method-assign]
        self.reducer_override = reducer_override  # type: ignore[method-assign]
        super().__init__(output, protocol=4)


def is_pickled_by_name(value: Any) -> bool:
    """Such as `np.tanh`, which is a constant."""
    return type(value) in (np.ufunc, type(np.mean)) or (
        type(value).__module__ == "torch" and type(value).__name__ in ("dtype", "layout")
    )


def list_state_parts(state: Any, remove_caches: Callable[[Any], Any]) -> list[Any]:
    """`state` is that of a `__reduce__`. Some omit their `__dict__` until it has a cache."""
    parts = [
        remove_caches(part) if type(part) is dict else part
        for part in (state if type(state) is tuple else [state])
    ]
    return [part for part in parts if part is not None and (type(part) is not dict or part)]


def normalize_attributes(owner_type: type, attributes: dict[Any, Any]) -> dict[Any, Any]:
    """`minimize` replaces the limits in its argument with broadcast views of them."""
    if not _is_optimize_subclass(owner_type, "Bounds"):
        return attributes
    return {
        name: item[:1]
        if type(item) is np.ndarray and item.ndim and (item == item[:1]).all()
        else item
        for name, item in attributes.items()
    }


def hash_array(value: Any) -> Any:
    plain = _remove_broadcast(np.asarray(value))
    is_bytes = plain.flags.c_contiguous and not plain.dtype.hasobject and plain.size > 1000
    memory: Any = plain.ravel().view(np.uint8) if is_bytes else plain.tobytes()
    return value.shape, plain.dtype.str, zlib.crc32(memory)


def read_file_position(file: Any) -> Any:
    """A text file refuses `tell` once it is iterated over."""
    for source in file, getattr(file, "buffer", file):
        with contextlib.suppress(OSError, ValueError):
            return source is file, source.tell()
    return None


def is_cache_attribute(owner_type: type, name: str, is_unset: bool) -> bool:
    """`is_unset` tells whether the attribute of a library's object has been absent or empty."""
    if name in _find_scratch_names(owner_type):
        return True
    descriptor = inspect.getattr_static(owner_type, name, None)
    is_lazy = hasattr(type(descriptor), "__get__") and name not in list_slot_names(owner_type)
    # `numpy.poly1d` keeps its data behind a property with a setter.
    is_lazy = is_lazy and not (type(descriptor) is property and descriptor.fset and not is_unset)
    return is_lazy or "cache" in name.lower() or (is_unset and name.startswith("_"))


@functools.cache
def _find_scratch_names(owner_type: type) -> frozenset[str]:
    """Returns the attributes that each use assigns before it reads them, as `no_grad` does."""
    is_hessian = _is_optimize_subclass(owner_type, "HessianUpdateStrategy")
    method = inspect.getattr_static(owner_type, "initialize" if is_hessian else "__enter__", None)
    first_operations: dict[str, str] = {}
    for instruction in dis.get_instructions(method) if type(method) is FunctionType else ():
        if instruction.opname in ("LOAD_ATTR", "STORE_ATTR"):
            first_operations.setdefault(instruction.argval, instruction.opname)
    return frozenset(name for name, opname in first_operations.items() if opname == "STORE_ATTR")


def _is_optimize_subclass(owner_type: type, class_name: str) -> bool:
    return issubclass(owner_type, getattr(sys.modules.get("scipy.optimize"), class_name, ()))


def _remove_broadcast(array: Any) -> Any:
    """Returns a view without the repeated elements of a broadcast `array`."""
    return array[(*(slice(None if stride else 1) for stride in array.strides), ...)]


def is_empty(value: Any) -> bool:
    return value is None or value is False or (isinstance(value, CONTAINER_TYPES) and not value)


def has_hidden_state(value: Any) -> bool:
    """Whether a native base class of `value`, such as that of a connection, cannot be pickled."""
    try:
        value.__reduce_ex__(4)
    except Exception:
        return True
    return False


def _has_native_state(value_type: Any) -> bool:
    """A value with its own hash, such as a dtype, is immutable by convention. So is a k-d tree."""
    if issubclass(value_type, getattr(sys.modules.get("scipy.spatial"), "cKDTree", ())):
        return False
    return value_type.__hash__ in (None, object.__hash__) and any(
        isinstance(vars(base).get("__new__"), BuiltinFunctionType)
        for base in value_type.__mro__[:-1]
        if base not in CONTAINER_TYPES
    )
