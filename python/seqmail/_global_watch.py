"""Stops an actor whose turn has changed a global, which no failover or rollback would restore.

No turn commits before every global has been compared. `crates/seqmail-python/src/globals.rs`
decides when a check runs.
"""

import functools
import gc
import os
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from types import ModuleType
from typing import Any

import numpy as np

from seqmail._errors import StateError
from seqmail._global_scan import (
    MAX_OBJECT_COUNT,
    Global,
    GlobalScan,
    Path,
    get_variable_name,
    scan,
)
from seqmail._global_values import (
    Description,
    is_generator,
    is_instance_of_library,
    is_stateless_resource,
    view_memory,
)
from seqmail._native import (
    MIN_PROTECTED_BYTES,
    ChangeDetector,
    fail_unchecked_turns,
    watch_every_turn,
)
from seqmail._object_graph import (
    DEFINITION_TYPES,
    UNORDERED_LABEL,
    format_item_label,
    is_constant,
)
from seqmail._subclasses import find_attribute_names, list_items
from seqmail._user_code import is_user_spec

# A cost of 1 is that of comparing one reference, about 3 nanoseconds.
_TURN_GROUP_COST = 600
_GROUP_COST = 5000
_ARRAY_COST = 20
_BYTES_PER_COST = 40
_ABSENT = object()
# So many results of each cached function are watched like globals, which a small script's turns
# need not wait for.
_PERMANENT_RESULT_COUNT = 16


class _ContainerWatch:
    """Watches which objects a namespace or a container refers to."""

    def __init__(self, owner: Global, container: Any, ignored_names: Collection[str]) -> None:
        self.container = container
        self._owner = owner
        self._content = self._copy_content()
        self._ignored_names = ignored_names
        self.cost = len(self._content) + 2

    def find_change(self) -> Path | None:
        """Accepts the present content, and watches what is new in it."""
        old, new = self._content, self._copy_content()
        self._content, path = new, self._owner.path
        if not isinstance(new, dict):
            return None if are_equivalent(old, new) else path
        changed_path = None
        is_namespace = self.container is not self._owner.value
        if not is_namespace and len(old) == len(new) and list(old) != list(new):
            return path
        for index, key in enumerate(old | new):
            before, after = old.get(key, _ABSENT), new.get(key, _ABSENT)
            if _is_equivalent(before, after):
                continue
            if is_namespace and (
                key in self._ignored_names or not scan.is_watched(self.container, key)
            ):
                continue
            # A compiler such as PyTorch's adds its own records to a module.
            is_module = issubclass(type(self._owner.value), ModuleType)
            if is_module and key.startswith("__") and before is _ABSENT:
                self._ignored_names = {*self._ignored_names, key}
                continue
            label = f".{key}" if is_namespace else format_item_label(key, index)
            if not (is_namespace and self._is_lazy_attribute(key, before, after)):
                changed_path = changed_path or (*path, label)
            scan.add_globals([Global((*path, label), after)])
        return changed_path

    def _is_lazy_attribute(self, key: Any, before: Any, after: Any) -> bool:
        """Whether every process gets `after` when it first needs it."""
        owner = self._owner.value
        if before is _ABSENT and type(getattr(type(owner), key, None)) is functools.cached_property:
            return True
        # A library's object notes something for itself, as a scikit-learn vectorizer does.
        owner_type: type = type(owner)
        if before is _ABSENT and key.startswith("_") and key in find_attribute_names(owner_type)[1]:
            return True
        # The first instance of a PyTorch optimizer wraps the `step` of its class.
        if key == "step" and isinstance(owner, type) and getattr(after, "hooked", False):
            return before is _ABSENT or before is getattr(after, "__wrapped__", None)
        # An import statement in a function assigns a definition under the definition's own name.
        is_definition = issubclass(type(after), DEFINITION_TYPES)
        is_module = is_definition and not callable(after)
        is_imported = is_module or (is_definition and after.__name__ == key)
        return (before is _ABSENT or before is None) and is_imported

    def _copy_content(self) -> Any:
        if isinstance(self.container, dict):
            return dict(list_items(self.container))
        return gc.get_referents(self.container)


class _ContentWatch:
    """Watches the content of an array, a table, a generator or an iterator."""

    def __init__(self, owner: Global, description: Description) -> None:
        assert description.read_content is not None
        self._path, self._list_parts = owner.path, description.list_parts
        self._read_content, self._content = description.read_content, description.read_content()
        self._parts: list[Any] = []
        self._detector: ChangeDetector | None = None

    def find_change(self) -> Path | None:
        """Accepts the present content."""
        if self._list_parts:
            old_parts, self._parts = self._parts, self._list_parts()
            # The detector may read the memory of the old parts only while they are the same.
            is_same = are_equivalent(old_parts, self._parts)
            if is_same and self._detector and not self._detector.has_changed():
                return None
            parts = (view_memory(part) if type(part) is range else part for part in self._parts)
            arrays = [part for part in parts if issubclass(type(part), np.ndarray)]
            self._detector = ChangeDetector([], arrays)
        old, self._content = self._content, self._read_content()
        return None if old == self._content else self._path


class _Group:
    """Watches of containers and arrays, which one native detector covers."""

    def __init__(self) -> None:
        self.cost = 0
        self.detector: ChangeDetector | None = None
        self._watches: list[_ContainerWatch | _ContentWatch] = []
        self._containers: list[Any] = []
        self._arrays: list[Any] = []

    def add_watch(self, watch: _ContainerWatch | _ContentWatch, value: Any, cost: int) -> None:
        self.cost, self.detector = self.cost + cost, None
        self._watches.append(watch)
        if isinstance(watch, _ContainerWatch):
            self._containers.append(value)
        else:
            self._arrays.append(value)

    def find_changes(self) -> list[Path]:
        if self.detector and not self.detector.has_changed():
            return []
        self.detector = ChangeDetector(self._containers, self._arrays)
        return _find_changes(self._watches)


class _WatchSet:
    def __init__(self, first_group_cost: int) -> None:
        self.groups, self._first_group_cost = [_Group()], first_group_cost
        # No native detector covers these.
        self.polled_watches: list[_ContentWatch] = []

    def add_watches(self, owner: Global, description: Description) -> None:
        for container in _iterate_containers(owner, description):
            watch = _ContainerWatch(owner, container, description.ignored_names)
            self._choose_group(watch.cost).add_watch(watch, container, watch.cost)
        if description.read_content is None:
            if description.is_opaque and not is_stateless_resource(owner.value):
                _opaque_globals.append(owner)
            return
        content_watch = _ContentWatch(owner, description)
        if issubclass(type(owner.value), np.ndarray):
            cost = _ARRAY_COST + min(owner.value.nbytes, MIN_PROTECTED_BYTES) // _BYTES_PER_COST
            self._choose_group(cost).add_watch(content_watch, owner.value, cost)
        else:
            self.polled_watches.append(content_watch)

    def find_changes(self) -> list[Path]:
        paths = [path for group in self.groups for path in group.find_changes()]
        return paths + _find_changes(self.polled_watches)

    def _choose_group(self, cost: int) -> _Group:
        if self.groups[0].cost + cost <= self._first_group_cost:
            return self.groups[0]
        if len(self.groups) == 1 or self.groups[-1].cost + cost > _GROUP_COST:
            self.groups.append(_Group())
        return self.groups[-1]


class ResultWatch:
    """Watches the results of a cached function, which its callers share, until their eviction."""

    def __init__(self, variable_name: str, cached_function: Any) -> None:
        self._path, self._function = (variable_name, UNORDERED_LABEL), cached_function
        self._permanent_count = 0
        self._replace_results({})
        for result in list_cached_results(cached_function):
            self.add_result(result, set())

    def add_result(self, result: Any, excluded_ids: set[int]) -> None:
        if is_constant(result) or id(result) in excluded_ids or os.getpid() != _node_process_id:
            return
        with scan.lock:
            if self._permanent_count < _PERMANENT_RESULT_COUNT:
                self._permanent_count += 1
                scan.add_globals([Global(self._path, result)], excluded_ids=excluded_ids)
            else:
                # One turn may evict more results than fit in memory.
                if len(self._results) > 2 * self._function.cache_info().currsize:
                    _report_changes(self.find_changes())
                self._results[id(result)] = result, excluded_ids
                self._scan.add_globals([Global(self._path, result)], excluded_ids=excluded_ids)
                _result_watches.add(self)
            _report_changes([])

    def find_changes(self) -> list[Path]:
        paths = self._watches.find_changes()
        if len(self._results) > 2 * self._function.cache_info().currsize:
            cached_ids = set(map(id, list_cached_results(self._function)))
            self._replace_results(
                {key: self._results[key] for key in cached_ids & self._results.keys()}
            )
        return paths

    def has_object(self, value: Any) -> bool:
        return self._scan.has_object(value)

    def _replace_results(self, results: dict[int, tuple[Any, set[int]]]) -> None:
        self._results, self._watches = results, _WatchSet(_GROUP_COST)
        self._scan = GlobalScan(MAX_OBJECT_COUNT, outer=scan)
        self._scan.on_found = self._watches.add_watches
        for result, excluded_ids in results.values():
            self._scan.add_globals([Global(self._path, result)], excluded_ids=excluded_ids)


# The first group has the small globals nearest to their modules, and is compared after every turn.
_watches = _WatchSet(_TURN_GROUP_COST)
_turn_group = _watches.groups[0]
_result_watches: set[ResultWatch] = set()
# The error for each path that is not a variable
_messages: dict[Path, str] = {}
# Those that need a declaration, and have none
_opaque_globals: list[Global] = []
# A forked child may have inherited the scan's lock from another thread.
_node_process_id = os.getpid()
# For each import that runs, whether its module is the user's
_running_imports: list[bool] = []
_import_ended = threading.Condition(scan.lock)


def watch_globals() -> None:
    """Raises `StateError` if one cannot be compared. One that appears later fails the turns."""
    scan.on_found = _watches.add_watches
    scan.add_new_modules()
    if _opaque_globals:
        raise StateError(_describe_opaque_globals())


def watch_property_value(found: Global) -> None:
    with scan.lock:
        scan.add_globals([found])
        if scan.on_found:
            _report_changes([])


def list_cached_results(cached_function: Any) -> list[Any]:
    """A bounded cache refers to each key, result and link type, and then to its dictionary."""
    _, *referents = gc.get_referents(cached_function)
    info = cached_function.cache_info()
    if info.maxsize is None:
        return list(referents[0].values())
    return referents[1 : 3 * info.currsize : 3]


def watch_memory(array: Any, message: str) -> None:
    _messages[path := (message,)] = message
    scan.add_globals([Global(path, array)])


def is_watched_object(value: Any) -> bool:
    """Whether it is a global, or part of a cached function's result."""
    return scan.has_object(value) or any(watch.has_object(value) for watch in list(_result_watches))


def check_turn_group() -> None:
    with scan.lock:
        if not _is_importing_user_module():
            _report_changes(_turn_group.find_changes())


def check_all_groups() -> None:
    with scan.lock:
        _import_ended.wait_for(lambda: not _is_importing_user_module())
        _report_changes(_find_all_changes())


def accept_global_changes() -> None:
    """Call it only before the first turn, or at the end of an import."""
    with scan.lock:
        _find_all_changes()


def accept_changes_of_import(spec: Any, import_module: Callable[[], Any]) -> Any:
    """Every process runs a module's code, so what that changes, such as a registry, is no error."""
    is_user_import = is_user_spec(spec)
    with scan.lock:
        if is_user_import and not _is_importing_user_module():
            _report_changes(_find_all_changes())
        _running_imports.append(is_user_import)
    try:
        return import_module()
    finally:
        with scan.lock:
            _running_imports.remove(is_user_import)
            if is_user_import and not _is_importing_user_module():
                scan.add_new_modules()
                _find_all_changes()
                _report_changes([])
                _import_ended.notify_all()


def _find_all_changes() -> list[Path]:
    paths = [path for watch in list(_result_watches) for path in watch.find_changes()]
    return _watches.find_changes() + paths


def _find_changes(watches: Sequence[_ContainerWatch | _ContentWatch]) -> list[Path]:
    return [path for watch in list(watches) if (path := watch.find_change())]


def _report_changes(paths: list[Path]) -> None:
    if paths:
        fail_unchecked_turns(_messages.get(paths[0]) or _describe_change(paths[0]))
    elif _opaque_globals:
        fail_unchecked_turns(_describe_opaque_globals())
    is_complete = len(_watches.groups) == 1 and not (_watches.polled_watches or _result_watches)
    watch_every_turn(_turn_group.detector, is_complete)


def _is_importing_user_module() -> bool:
    return any(_running_imports)


def _iterate_containers(owner: Global, description: Description) -> Iterator[Any]:
    if description.namespace is not None and description.namespace is not owner.value:
        yield description.namespace
    if description.is_container:
        yield owner.value


def are_equivalent(old: list[Any], new: list[Any]) -> bool:
    return len(old) == len(new) and all(map(_is_equivalent, old, new))


def _is_equivalent(before: Any, after: Any) -> bool:
    return before is after or (
        is_constant(before) and is_constant(after) and repr(before) == repr(after)
    )


def _describe_opaque_globals() -> str:
    paths = {get_variable_name(found.path): found for found in _opaque_globals}
    subjects = [f"{''.join(path)} ({type(value).__qualname__})" for path, value in paths.values()]
    return (
        f"cannot check the global {', '.join(subjects)} for changes, which a failover would reset. "
        "If no result depends on what it holds in this process, call "
        f"seqmail.declare_external({', '.join(map(repr, paths))}) beside its definition. "
        "Otherwise keep that data in an attribute of the actor"
    )


def _describe_change(path: Path) -> str:
    variable = get_variable_name(path)
    remedy = "Keep the value in an attribute of the actor"
    value = scan.find_value(path)
    if is_instance_of_library(value, "torch", "Tensor") and value.requires_grad:
        remedy += ", or call requires_grad_(False) if only its grad changes"
    if is_instance_of_library(value, "scipy.sparse", "spmatrix", "sparray"):
        remedy += ", or call its sum_duplicates() where it is created if a read has sorted it"
    if isinstance(scan.find_value(path[:-1]), defaultdict):
        remedy += ", or use get() if a read has added the key to the defaultdict"
    if is_generator(value):
        remedy = "Draw from context.random, or from a generator in an attribute of the actor"
    return (
        f"the global {''.join(path)} was changed by this turn, or by another one on its node, "
        "which commits no turn until it restarts. "
        f"Globals and class attributes are not saved, so a failover would reset it. {remedy}. If "
        f"no result depends on it, call seqmail.declare_cache({variable!r}) beside its definition"
    )
