"""Stops an actor whose turn has changed a global, which no failover or rollback would restore.

`crates/seqmail-python/src/globals.rs` decides when a check runs.
"""

import functools
import gc
import itertools
import operator
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any

from seqmail._errors import StateError
from seqmail._global_scan import Global, Path, scan
from seqmail._global_values import Description, is_generator, is_instance_of_library
from seqmail._native import Address, watch_references
from seqmail._object_graph import DEFINITION_TYPES, format_item_label, is_constant
from seqmail._user_code import is_user_module

# About 100 microseconds of checking. A reference costs as much as this many bytes of an array.
_GROUP_BYTES = 200_000
_SLOW_GROUP_BYTES = 10 * _GROUP_BYTES
_REFERENCE_BYTES = 40
# About 2 microseconds in native code
_TURN_GROUP_BYTES = 600 * _REFERENCE_BYTES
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

    def watch_every_turn(self) -> None:
        watch_references(self._containers, tuple(self._references))

    def find_changes(self) -> list[Path]:
        paths = self.find_container_changes()
        return paths + [path for watch in self.content_watches if (path := watch.find_change())]


# The turn group has the small containers nearest to their modules, and the first group the other
# small globals. The other groups take turns, and the slowest ones apart from the rest.
_turn_group, _first_group = _Group(), _Group()
_other_groups: deque[_Group] = deque()
_slow_groups: deque[_Group] = deque()
_tiers = deque([_turn_group]), deque([_first_group]), _other_groups, _slow_groups
_unreported_paths: list[Path] = []
_errors: dict[Address, str] = {}
_running_imports: list[str] = []


def watch_globals() -> None:
    scan.on_found = _add_watches
    scan.add_new_modules()
    _turn_group.watch_every_turn()


def watch_value(found: Global) -> None:
    with scan.lock:
        scan.add_globals([found])
        _turn_group.watch_every_turn()


def check_globals(actor: Address, tier: int) -> None:
    """Checks the next group of `tier`."""
    with scan.lock:
        groups = _tiers[tier]
        if not groups or _is_importing_user_module():
            return
        groups.rotate(-1)
        group = groups[-1]
        paths = _unreported_paths + group.find_changes()
        _unreported_paths.clear()
        if group is _turn_group:
            group.watch_every_turn()
    if paths:
        _errors[actor] = _describe_change(paths[0], "this turn, or by an earlier one on its node")
        raise StateError(_errors[actor])


def check_all_globals() -> None:
    """Runs before a checkpoint. It keeps failing until a turn has reported the change."""
    while True:
        with scan.lock:
            if not _is_importing_user_module():
                for group in _list_groups():
                    _unreported_paths.extend(group.find_changes())
                if _unreported_paths:
                    raise StateError(_describe_change(_unreported_paths[0], "a handler"))
                return
        time.sleep(0.01)


def raise_earlier_error(actor: Address) -> None:
    if actor in _errors:
        raise StateError(_errors[actor])


def accept_changes_of_import(name: str, import_module: Callable[[], Any]) -> Any:
    """Every process runs a module's code, so what that changes, such as a registry, is no error."""
    with scan.lock:
        if not _running_imports:
            for group in (_turn_group, _first_group):
                _unreported_paths.extend(group.find_container_changes())
        _running_imports.append(name)
    try:
        return import_module()
    finally:
        with scan.lock:
            _running_imports.remove(name)
            if is_user_module(name) and not _is_importing_user_module():
                scan.add_new_modules()
                for group in _list_groups():
                    group.find_container_changes()
                _turn_group.watch_every_turn()


def _list_groups() -> list[_Group]:
    return list(itertools.chain(*_tiers))


def _is_importing_user_module() -> bool:
    return any(map(is_user_module, _running_imports))


def _add_watches(owner: Global, description: Description) -> None:
    for container in _iterate_containers(owner, description):
        watch = _ContainerWatch(owner, container)
        if _turn_group.byte_count + watch.byte_count <= _TURN_GROUP_BYTES:
            _turn_group.byte_count += watch.byte_count
            _turn_group.add_container_watch(watch)
        else:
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
    elif byte_count > _SLOW_GROUP_BYTES:
        _slow_groups.append(group := _Group())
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


def _describe_change(path: Path, cause: str) -> str:
    def is_attribute(label: str) -> bool:
        return label[1:].isidentifier() and not label.startswith(".__")

    variable = path[0] + "".join(itertools.takewhile(is_attribute, path[1:]))
    remedy = "Keep the value in an attribute of the actor"
    value = scan.find_value(path)
    if is_instance_of_library(value, "torch", "Tensor") and value.requires_grad:
        remedy += ", or call requires_grad_(False) if only its grad changes"
    if is_generator(value):
        remedy = "Draw from context.random, or from a generator in an attribute of the actor"
    return (
        f"the global {''.join(path)} was changed by {cause}. "
        f"Globals and class attributes are not saved, so a failover would reset it. {remedy}. If "
        f"no result depends on it, call seqmail.declare_cache({variable!r}) beside its definition"
    )
