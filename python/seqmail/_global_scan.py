"""Finds the objects that the user's modules hold, and the path of each."""

import functools
import importlib
import re
import sys
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from seqmail._global_values import Description, describe_value
from seqmail._main_module import get_import_name
from seqmail._object_graph import ATOM_TYPES, UNORDERED_LABEL, Child, get_namespace
from seqmail._user_code import is_user_module

# The interpreter and compilers such as PyTorch's keep their own records under these names.
_RESERVED_NAME = re.compile(r"__.*|.*_\d{9,}_.*")
# So does `enum`, in its classes and members.
_ENUM_NAME = re.compile(r"_.*_")

# A module's name, and the label of each reference from there
Path = tuple[str, ...]


class Global(NamedTuple):
    path: Path
    value: Any


def declare_cache(*names: str) -> None:
    """Lets handlers change these globals, on which no result may depend: a failover resets them.

    Args:
        names: Each is a variable or a `Class.attribute` of the calling module, the same after
            another module's name, or a whole module or package.
    """
    if not all(isinstance(name, str) for name in names):
        raise TypeError(f"declare_cache takes the names of variables, as strings, not {names!r}")
    caller = sys._getframe(1).f_globals["__name__"]
    scan.cache_names.update(names, (f"{caller}.{name}" for name in names))


class GlobalScan:
    """It is breadth first, so `max_object_count` omits only the depths of a large structure."""

    def __init__(self, max_object_count: int) -> None:
        self._max_object_count = max_object_count
        self.cache_names: set[str] = set()
        self.on_found: Callable[[Global, Description], None] | None = None
        self.lock: threading.RLock = threading.RLock()
        self._globals: dict[int, Global] = {}
        self._parents: defaultdict[int, list[int]] = defaultdict(list)
        # Those that lead to an opaque object, which an actor could change unnoticed.
        self._opaque_ids: set[int] = set()
        self._cache_ids: set[int] = set()
        self._cache_holder_ids: set[int] = set()
        # The `id` of a namespace, and a name in it
        self._cache_variables: set[tuple[int, str]] = set()
        self._module_names: set[str] = set()
        self._module_count = 0

    def find_path(self, value: Any) -> Path | None:
        """Returns `None` unless `value` is a global that has the same path in every process."""
        # A node adds each module when its import has ended.
        if self.on_found is None and len(sys.modules) != self._module_count:
            self.add_new_modules()
        found = self._globals.get(id(value))
        if found is None or id(value) in self._cache_ids or UNORDERED_LABEL in found.path:
            return None
        return found.path

    def is_opaque(self, value: Any) -> bool:
        return id(value) in self._opaque_ids

    def holds_cache(self, value: Any) -> bool:
        return id(value) in self._cache_holder_ids

    def find_value(self, path: Path) -> Any:
        return next((found.value for found in self._globals.values() if found.path == path), None)

    def add_new_modules(self) -> None:
        with self.lock:
            modules = sys.modules.copy()
            names = sorted(filter(is_user_module, modules.keys() - self._module_names))
            self._resolve_cache_names()
            roots = [
                Global((name,), modules[name])
                for name in names
                if _get_module_name(modules[name]) == name
                and not any(f"{name}.".startswith(f"{cache}.") for cache in self.cache_names)
            ]
            self.add_globals(roots, are_modules=True)
            self._module_names, self._module_count = set(modules), len(modules)

    def add_globals(self, roots: Iterable[Global], *, are_modules: bool = False) -> None:
        roots = list(roots)
        module_ids = {id(root.value) for root in roots if are_modules}
        pending = deque(root for root in roots if self._add_global(root))
        while pending:
            parent = pending.popleft()
            if id(parent.value) in module_ids:
                description = Description(namespace=get_namespace(parent.value))
            else:
                description = describe_value(parent.value)
            if self.on_found:
                self.on_found(parent, description)
            if description.is_opaque:
                self._mark_holders(id(parent.value), self._opaque_ids)
            # An instance is a constant even if its class has a logger or a cache.
            is_definition = issubclass(type(parent.value), (type, ModuleType, FunctionType))
            for label, value in _iterate_children(description, self.is_watched):
                if type(value) in ATOM_TYPES:
                    continue
                if self._add_global(child := Global((*parent.path, label), value)):
                    pending.append(child)
                if not (is_definition or issubclass(type(value), ModuleType)):
                    self._parents[id(value)].append(id(parent.value))
                    if id(value) in self._opaque_ids or id(value) not in self._globals:
                        self._mark_holders(id(parent.value), self._opaque_ids)
                    if id(value) in self._cache_holder_ids:
                        self._mark_holders(id(parent.value), self._cache_holder_ids)

    def is_watched(self, namespace: dict[str, Any], name: Any) -> bool:
        if not isinstance(name, str) or (id(namespace), name) in self._cache_variables:
            return False
        if _ENUM_NAME.fullmatch(name) and ("_member_map_" in namespace or "_value_" in namespace):
            return False
        is_special_method = name.endswith("__") and type(namespace.get(name)) is FunctionType
        return is_special_method or not _RESERVED_NAME.fullmatch(name)

    def _add_global(self, found: Global) -> bool:
        """Returns whether it is new. A module counts only as a root."""
        value_id = id(found.value)
        if issubclass(type(found.value), ModuleType) and len(found.path) > 1:
            return False
        if value_id in self._globals or value_id in self._cache_ids:
            return False
        if len(self._globals) >= self._max_object_count and len(found.path) > 2:
            return False
        self._globals[value_id] = found
        return True

    def _mark_holders(self, value_id: int, marked_ids: set[int]) -> None:
        pending = [value_id]
        while pending:
            if (value_id := pending.pop()) not in marked_ids:
                marked_ids.add(value_id)
                pending += self._parents.get(value_id, ())

    def _resolve_cache_names(self) -> None:
        for cache_name in self.cache_names:
            parts = cache_name.split(".")
            lengths = range(len(parts) - 1, 0, -1)
            length = next((size for size in lengths if ".".join(parts[:size]) in sys.modules), 0)
            namespace = get_namespace(sys.modules.get(".".join(parts[:length])))
            for name in parts[length:-1]:
                namespace = namespace and describe_value(namespace.get(name)).namespace
            if namespace is not None:
                self._cache_variables.add((id(namespace), parts[-1]))
                if type(value := namespace.get(parts[-1])) not in ATOM_TYPES:
                    self._cache_ids.add(id(value))
                    # It keeps the `id` unique.
                    self._globals.setdefault(id(value), Global((cache_name,), value))
                    self._mark_holders(id(value), self._opaque_ids)
                    self._mark_holders(id(value), self._cache_holder_ids)


scan: GlobalScan = GlobalScan(max_object_count=100_000)


@functools.cache
def resolve_path(path: Path) -> Any:
    """Raises `ImportError` or `KeyError` if there is no such global."""
    module = importlib.import_module(path[0])
    value, description = module, Description(namespace=get_namespace(module))
    for label in path[1:]:
        value = dict(_iterate_children(description, lambda *_: True))[label]
        description = describe_value(value)
    return value


def _iterate_children(
    description: Description, is_watched: Callable[[dict[str, Any], Any], bool]
) -> Iterator[Child]:
    namespace = description.namespace or {}
    for name, value in list(namespace.items()):
        if is_watched(namespace, name):
            yield f".{name}", value
    yield from description.children


def _get_module_name(module: Any) -> Any:
    """Returns the one among a module's keys in `sys.modules` that other processes have too."""
    if not issubclass(type(module), ModuleType):
        return None
    if module is sys.modules["__main__"]:
        name = get_import_name(module)
        return name if sys.modules.get(name or "") is module else "__main__"
    return (get_namespace(module) or {}).get("__name__")
