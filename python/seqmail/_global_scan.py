"""Finds the objects that the user's modules hold, and the path of each."""

import functools
import importlib
import re
import sys
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple, Self

from seqmail._global_values import (
    CACHED_FUNCTION_TYPE,
    Description,
    PlainContainers,
    describe_value,
    is_library_value,
)
from seqmail._main_module import get_import_name
from seqmail._native import add_global_containers
from seqmail._object_graph import (
    ATOM_TYPES,
    CONTAINER_TYPES,
    UNORDERED_LABEL,
    Child,
    get_namespace,
    iterate_items,
)
from seqmail._user_code import is_user_module

MAX_OBJECT_COUNT = 100_000
# A load resolves the path of each nested container in the time that its parent's items take.
_MAX_NESTED_CONTAINER_COUNT = 256
# The interpreter and compilers such as PyTorch's keep their own records under these names.
_RESERVED_NAME = re.compile(r"__.*__|.*_\d{9,}_.*")
# So does `enum`, in its classes and members.
_ENUM_NAME = re.compile(r"_.*_")

# A module's name, and the label of each reference from there
Path = tuple[str, ...]


class Global(NamedTuple):
    path: Path
    value: Any


class PropertyLabel(str):
    """The label of a `cached_property` that was computed with settings other than the script's.

    Only the paths in states of format 3 have one. They name this class and its arguments.
    """

    pickled_settings: bytes

    def __new__(cls, label: str, pickled_settings: bytes) -> Self:
        self = super().__new__(cls, label)
        self.pickled_settings = pickled_settings
        return self

    def __reduce__(self) -> Any:
        return PropertyLabel, (str(self), self.pickled_settings)


def declare_cache(*names: str) -> None:
    """Lets handlers change these globals, on which no result may depend: a failover resets them.

    Args:
        names: Each is a variable or a `Class.attribute` of the calling module, the same after
            another module's name, or a whole module or package.
    """
    _exclude_names("declare_cache", names)


def declare_external(*names: str) -> None:
    """States that these globals stand for something outside the run, such as a database or a pool.

    They are neither saved nor checked, and a failover replaces them with those of another process.

    Args:
        names: As for `declare_cache`.
    """
    _exclude_names("declare_external", names)


def _exclude_names(function_name: str, names: tuple[str, ...]) -> None:
    if not all(isinstance(name, str) for name in names):
        raise TypeError(f"{function_name} takes the names of variables, as strings, not {names!r}")
    caller = sys._getframe(2).f_globals["__name__"]
    scan.cache_names.update(names, (f"{caller}.{name}" for name in names))


class GlobalScan:
    """It is breadth first. Past `max_object_count`, plain containers get no paths of their own."""

    def __init__(self, max_object_count: int, outer: "GlobalScan | None" = None) -> None:
        """It omits the objects and the declared caches of `outer`."""
        self._max_object_count = max_object_count
        self._outer_globals: dict[int, Global] = outer._globals if outer else {}
        self.on_modules_added: Callable[[list[Global]], None] | None = None
        # Declared caches and external objects, which are treated alike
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
        self._cache_variables: set[tuple[int, str]] = outer._cache_variables if outer else set()
        # The `ignored_names` of each namespace, by its `id`
        self._namespaces: dict[int, Collection[str]] = {}
        self._module_names: set[str] = set()
        self._module_count = 0

    def refresh_modules(self) -> None:
        """A node or a driver adds each module when its import has ended instead."""
        if not (self.on_found or self.on_modules_added) and len(sys.modules) != self._module_count:
            self.add_new_modules()

    def find_path(self, value: Any) -> Path | None:
        """Returns `None` unless `value` is a global that has the same path in every process."""
        self.refresh_modules()
        found = self._globals.get(id(value))
        if found is None or id(value) in self._cache_ids or UNORDERED_LABEL in found.path:
            return None
        return found.path

    def has_object(self, value: Any) -> bool:
        return id(value) in self._globals and id(value) not in self._cache_ids

    def is_opaque(self, value: Any) -> bool:
        return id(value) in self._opaque_ids

    def is_cache(self, value: Any) -> bool:
        return id(value) in self._cache_ids

    def holds_cache(self, value: Any) -> bool:
        return id(value) in self._cache_holder_ids

    def find_value(self, path: Path) -> Any:
        return next((found.value for found in self._globals.values() if found.path == path), None)

    def add_new_modules(self) -> None:
        with self.lock:
            modules = sys.modules.copy()
            names = [
                name for name in modules if name not in self._module_names and is_user_module(name)
            ]
            # Later imports vary among processes. They are listed as they ended, so an object gets
            # its path in the module that has created it.
            if not self._module_names:
                names.sort()
            self._resolve_cache_names()
            roots = [
                Global((name,), modules[name])
                for name in names
                if _get_module_name(modules[name]) == name
                and not any(f"{name}.".startswith(f"{cache}.") for cache in self.cache_names)
            ]
            old_count = len(self._globals)
            self.add_globals(roots, are_modules=True)
            self._module_names, self._module_count = set(modules), len(modules)
            added = list(self._globals.values())[old_count:]
            add_global_containers(_list_named_containers(added))
            if self.on_modules_added:
                self.on_modules_added(added)

    def add_globals(
        self,
        roots: Iterable[Global],
        *,
        are_modules: bool = False,
        excluded_ids: Collection[int] = (),
    ) -> None:
        roots = [root for root in roots if id(root.value) not in excluded_ids]
        module_ids = {id(root.value) for root in roots if are_modules}
        pending = deque(root for root in roots if self._add_global(root))
        # The containers past the limit, by the path of their variable
        excess: defaultdict[Path, PlainContainers] = defaultdict(PlainContainers)
        while pending or excess:
            if not pending:
                path, containers = excess.popitem()
                pending.append(Global((*path, UNORDERED_LABEL), containers))
                self._add_global(pending[0])
            parent = pending.popleft()
            if id(parent.value) in module_ids:
                description = Description(namespace=get_namespace(parent.value))
            else:
                description = describe_value(parent.value, is_compared=bool(self.on_found))
            self._add_description(parent, description)
            for label, value in _iterate_children(description, self.is_watched):
                if type(value) in ATOM_TYPES or id(value) in excluded_ids:
                    continue
                if self._is_excess(child := Global((*parent.path, label), value)):
                    if self.on_found:
                        excess[parent.path[:2]].append(value)
                elif self._add_global(child):
                    pending.append(child)
                self._link_child(parent.value, value)

    def is_watched(self, namespace: dict[str, Any], name: Any) -> bool:
        if not isinstance(name, str) or (id(namespace), name) in self._cache_variables:
            return False
        if name in self._namespaces.get(id(namespace), ()) or name.startswith("__annotate_"):
            return False
        if _ENUM_NAME.fullmatch(name) and ("_member_map_" in namespace or "_value_" in namespace):
            return False
        is_special_method = type(namespace.get(name)) in (FunctionType, CACHED_FUNCTION_TYPE)
        return (is_special_method and name.endswith("__")) or not _RESERVED_NAME.fullmatch(name)

    def _add_description(self, found: Global, description: Description) -> None:
        if description.namespace is not None:
            self._namespaces[id(description.namespace)] = description.ignored_names
        if self.on_found:
            self.on_found(found, description)
        if description.is_opaque:
            self._mark_holders(id(found.value), self._opaque_ids)

    def _link_child(self, parent: Any, child: Any) -> None:
        # An instance is a constant even if its class has a logger or a cache.
        is_definition = issubclass(type(parent), (type, ModuleType, FunctionType))
        if is_definition or issubclass(type(child), ModuleType):
            return
        self._parents[id(child)].append(id(parent))
        if id(child) in self._opaque_ids:
            self._mark_holders(id(parent), self._opaque_ids)
        if id(child) in self._cache_holder_ids:
            self._mark_holders(id(parent), self._cache_holder_ids)

    def _is_excess(self, found: Global) -> bool:
        return (
            len(self._globals) >= self._max_object_count
            and len(found.path) > 2
            and (type(found.value) in CONTAINER_TYPES or is_library_value(found.value))
            and not self._is_known(id(found.value))
        )

    def _is_known(self, value_id: int) -> bool:
        """A namespace has its own rules, however it is reached."""
        return any(
            value_id in ids for ids in (self._globals, self._outer_globals, self._namespaces)
        )

    def _add_global(self, found: Global) -> bool:
        """Returns whether it is new. A module counts only as a root."""
        if issubclass(type(found.value), ModuleType) and len(found.path) > 1:
            return False
        is_new, old = not self._is_known(id(found.value)), self._globals.get(id(found.value))
        if is_new or (old and UNORDERED_LABEL in old.path and UNORDERED_LABEL not in found.path):
            self._globals[id(found.value)] = found
        return is_new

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


scan: GlobalScan = GlobalScan(MAX_OBJECT_COUNT)


@functools.cache
def resolve_path(path: Path) -> Any:
    """Raises `ImportError` or `KeyError` if there is no such global, or a property's exception."""
    module = importlib.import_module(path[0])
    value, description = module, Description(namespace=get_namespace(module))
    for label in path[1:]:
        # This process may not have computed it yet.
        if type(getattr(type(value), label[1:], None)) is functools.cached_property:
            value = getattr(value, label[1:])
        else:
            value = dict(_iterate_children(description, lambda *_: True))[label]
        description = describe_value(value)
    return value


def get_variable_name(path: Path) -> str:
    """Returns the name that declares the innermost variable or attribute that holds the global."""
    name, namespace, owner = path[0], get_namespace(sys.modules.get(path[0])), None
    for label in path[1:]:
        attribute = label[1:]
        is_lazy = type(getattr(type(owner), attribute, None)) is functools.cached_property
        if namespace is None or not (is_lazy or attribute in namespace):
            break
        name, owner = name + label, namespace.get(attribute)
        namespace = describe_value(owner).namespace
    return name


def _list_named_containers(found: list[Global]) -> list[int]:
    """Returns the ids of the containers in variables and class attributes, and in small ones."""
    class_paths = {path for path, value in found if issubclass(type(value), type)}
    known_ids, ids = {id(value) for _, value in found}, []
    for path, root in found:
        values = [root] if len(path) == 2 or path[:-1] in class_paths else []
        for value in values:
            is_container = type(value) in (dict, list, set) or (
                type(value) in (tuple, frozenset) and value
            )
            if is_container and id(value) in known_ids:
                ids.append(id(value))
                if len(values) + len(value) <= _MAX_NESTED_CONTAINER_COUNT:
                    values += (item for _, item in iterate_items(value))
    return ids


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
