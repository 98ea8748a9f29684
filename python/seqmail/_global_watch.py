"""Stops an actor whose turn has changed a global, which no failover or rollback would restore.

`crates/seqmail-python/src/globals.rs` decides when a check runs.
"""

import functools
import gc
import itertools
import operator
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any

from seqmail._errors import StateError
from seqmail._global_scan import Global, Path, scan
from seqmail._global_values import Description, is_generator
from seqmail._native import Address
from seqmail._object_graph import DEFINITION_TYPES, format_item_label, is_constant
from seqmail._user_code import is_user_module

# About 100 microseconds of checking. A reference costs as much as this many bytes of an array.
_GROUP_BYTES = 200_000
_REFERENCE_BYTES = 40
_ABSENT = object()
# Its element separates the references of two containers.
_SEPARATOR = (_ABSENT,)


class _ContainerWatch:
    """Watches which objects a namespace or a container refers to."""

    def __init__(self, owner: Global, container: Any) -> None:
        self.container = container
        self._owner = owner
        self._content = self._copy_content()
        self.byte_count = (len(self._content) + 2) * _REFERENCE_BYTES

    def find_change(self) -> Path | None:
        """Accepts the present content, and watches what is new in it."""
        old, new = self._content, self._copy_content()
        self._content, path = new, self._owner.path
        if not isinstance(new, dict):
            is_same = len(old) == len(new) and all(map(_is_equivalent, old, new))
            return None if is_same else path
        changed_path = None
        is_namespace = self.container is not self._owner.value
        for index, key in enumerate(old | new):
            before, after = old.get(key, _ABSENT), new.get(key, _ABSENT)
            if _is_equivalent(before, after):
                continue
            if is_namespace and not scan.is_watched(self.container, key):
                continue
            label = f".{key}" if is_namespace else format_item_label(key, index)
            if not self._is_lazy_value(key, before, after, is_namespace):
                changed_path = changed_path or (*path, label)
            scan.add_globals([Global((*path, label), after)])
        return changed_path

    def _is_lazy_value(self, key: Any, before: Any, after: Any, is_namespace: bool) -> bool:
        """Whether every process gets `after` when it first needs it."""
        owner = self._owner.value
        if not is_namespace:
            factory = owner.default_factory if isinstance(owner, defaultdict) else None
            is_default = factory is type(after) and factory in (int, float, str, list, set, dict)
            return before is _ABSENT and is_default and not after
        if before is _ABSENT and type(getattr(type(owner), key, None)) is functools.cached_property:
            return True
        # An import statement in a function assigns a definition under the definition's own name.
        is_definition = issubclass(type(after), DEFINITION_TYPES)
        is_module = is_definition and not callable(after)
        is_imported = is_module or (is_definition and after.__name__ == key)
        return (before is _ABSENT or before is None) and is_imported

    def _copy_content(self) -> Any:
        if isinstance(self.container, dict):
            return dict(dict.items(self.container))
        return gc.get_referents(self.container)


class _ContentWatch:
    def __init__(self, owner: Global, read_content: Callable[[], Any]) -> None:
        self._path, self._read_content, self._content = owner.path, read_content, read_content()

    def find_change(self) -> Path | None:
        old, self._content = self._content, self._read_content()
        return None if old == self._content else self._path


class _Group:
    """Watches that are checked together."""

    def __init__(self) -> None:
        self.byte_count = 0
        self.content_watches: list[_ContentWatch] = []
        self._container_watches: list[_ContainerWatch] = []
        self._containers: list[Any] = []
        self._references: list[Any] = []

    def add_container_watch(self, watch: _ContainerWatch) -> None:
        self._container_watches.append(watch)
        self._containers += watch.container, _SEPARATOR
        self._references += gc.get_referents(watch.container, _SEPARATOR)

    def find_container_changes(self) -> list[Path]:
        # These two calls compare every container without running bytecode.
        old, new = self._references, gc.get_referents(*self._containers)
        if len(old) == len(new) and all(map(operator.is_, old, new)):
            return []
        self._references = new
        return [path for watch in list(self._container_watches) if (path := watch.find_change())]

    def find_changes(self) -> list[Path]:
        paths = self.find_container_changes()
        return paths + [path for watch in self.content_watches if (path := watch.find_change())]


# The first group has the small globals nearest to their modules. The others take turns.
_first_group = _Group()
_other_groups: deque[_Group] = deque()
_unreported_paths: list[Path] = []
_errors: dict[Address, str] = {}
_running_imports: list[str] = []


def watch_globals() -> None:
    scan.on_found = _add_watches
    scan.add_new_modules()


def check_globals(actor: Address, tier: int) -> None:
    """Tier 0 is the first group, and tier 1 the next of the others."""
    with scan.lock:
        if (tier and not _other_groups) or _is_importing_user_module():
            return
        _other_groups.rotate(-tier)
        paths = _unreported_paths + (_other_groups[-1] if tier else _first_group).find_changes()
        _unreported_paths.clear()
    if paths:
        _errors[actor] = _describe_change(paths[0])
        raise StateError(_errors[actor])


def raise_earlier_error(actor: Address) -> None:
    if actor in _errors:
        raise StateError(_errors[actor])


def accept_changes_of_import(name: str, import_module: Callable[[], Any]) -> Any:
    """Every process runs a module's code, so what that changes, such as a registry, is no error."""
    with scan.lock:
        if not _running_imports:
            _unreported_paths.extend(_first_group.find_container_changes())
        _running_imports.append(name)
    try:
        return import_module()
    finally:
        with scan.lock:
            _running_imports.remove(name)
            if is_user_module(name) and not _is_importing_user_module():
                scan.add_new_modules()
                for group in (_first_group, *_other_groups):
                    group.find_container_changes()


def _is_importing_user_module() -> bool:
    return any(map(is_user_module, _running_imports))


def _add_watches(owner: Global, description: Description) -> None:
    for container in _iterate_containers(owner, description):
        watch = _ContainerWatch(owner, container)
        _reserve_group(watch.byte_count).add_container_watch(watch)
    if description.read_content:
        group = _reserve_group(description.byte_count)
        group.content_watches.append(_ContentWatch(owner, description.read_content))


def _iterate_containers(owner: Global, description: Description) -> Iterator[Any]:
    if description.namespace is not None and description.namespace is not owner.value:
        yield description.namespace
    if description.is_container:
        yield owner.value


def _reserve_group(byte_count: int) -> _Group:
    if byte_count < _GROUP_BYTES // 8 and _first_group.byte_count + byte_count <= _GROUP_BYTES:
        group = _first_group
    else:
        if not _other_groups or _other_groups[-1].byte_count + byte_count > _GROUP_BYTES:
            _other_groups.append(_Group())
        group = _other_groups[-1]
    group.byte_count += byte_count
    return group


def _is_equivalent(before: Any, after: Any) -> bool:
    return before is after or (
        is_constant(before) and is_constant(after) and repr(before) == repr(after)
    )


def _describe_change(path: Path) -> str:
    def is_attribute(label: str) -> bool:
        return label[1:].isidentifier() and not label.startswith(".__")

    variable = path[0] + "".join(itertools.takewhile(is_attribute, path[1:]))
    remedy = "Keep the value in an attribute of the actor"
    if is_generator(scan.find_value(path)):
        remedy = "Draw from context.random, or from a generator in an attribute of the actor"
    return (
        f"the global {''.join(path)} was changed by this turn, or by an earlier one on its node. "
        f"Globals and class attributes are not saved, so a failover would reset it. {remedy}. If "
        f"no result depends on it, call seqmail.declare_cache({variable!r}) beside its definition"
    )
