"""Keeps a `functools` cache, which a failover empties, from changing any result."""

import collections
import contextvars
import functools
import gc
import hashlib
import itertools
import secrets
import sys
import threading
import weakref
from collections.abc import Callable, Container
from types import BuiltinMethodType, CellType, FrameType, FunctionType, MappingProxyType, MethodType
from typing import Any, NamedTuple

import numpy as np

from seqmail._argument_snapshot import ArgumentSnapshot
from seqmail._cache_keys import (
    ArgumentDescriber,
    LargeArgumentError,
    UnstableArgumentError,
    get_stable_name,
)
from seqmail._differences import find_difference
from seqmail._errors import StateError
from seqmail._global_scan import Global, Path, get_variable_name, scan
from seqmail._global_values import (
    CACHED_FUNCTION_TYPE,
    describe_value,
    is_generator,
    is_instance_of_library,
)
from seqmail._global_watch import (
    ResultWatch,
    accept_global_changes,
    is_watched_object,
    list_cached_results,
    watch_property_value,
)
from seqmail._native import StreamScope, get_streams
from seqmail._object_graph import (
    ATOM_TYPES,
    DEFINITION_TYPES,
    iterate_children,
    iterate_elements,
    iterate_objects,
)
from seqmail._references import Replacement, list_bound_methods, replace_field, replace_references
from seqmail._result_markers import mark_instance, marked_instances
from seqmail._streams import Streams, read_generator_state
from seqmail._turn_settings import call_with_script_settings
from seqmail._user_code import is_user_data, is_user_module

# Arguments with more objects are described only if the call draws a number.
_MAX_EAGER_OBJECT_COUNT = 20
_MAX_SEARCHED_ARGUMENT_COUNT = 10_000
# These lead to the globals of modules, or to the arguments of other calls.
_UNSEARCHED_TYPES = *DEFINITION_TYPES, CACHED_FUNCTION_TYPE, FrameType
# Their references are not attributes or items.
_WRAPPER_TYPES = (
    *(BuiltinMethodType, CellType, FunctionType, MappingProxyType, MethodType),
    functools.partial,
)


class _TurnSearch(NamedTuple):
    """What the arguments of one turn's calls refer to, by `id`."""

    reached_objects: dict[int, Any]
    # Those that lead to no generator
    searched_objects: dict[int, Any]
    # Each argument, with its generators
    generators: dict[int, tuple[Any, list[Any]]]


_turn_search = contextvars.ContextVar[_TurnSearch]("seqmail.generators")
_miss_depth = _max_miss_depth = 0
_locks_lock = threading.Lock()
_property_names: set[str] = set()


class _MissStreams(Streams):
    """The streams of one call, which depend on its `arguments`."""

    def __init__(self, seed: int, name: str, arguments: Any, outer: Streams | None) -> None:
        super().__init__(seed, ())
        del self.owner
        self._name, self._arguments = name, arguments
        self.actor = None if outer is None else outer.actor
        self._actor_streams: Streams | None = (
            outer._actor_streams if isinstance(outer, _MissStreams) else outer
        )

    @functools.cached_property
    def owner(self) -> tuple[Any, ...]:  # type: ignore[override]
        """It is empty if an argument other than the actor has no description."""
        call = self.describe_call(self.actor)
        counts = {} if self._actor_streams is None else self._actor_streams.entropy_counts
        clear_count = counts.get(_compute_clear_key(self._name))
        return (*call, clear_count) if call and clear_count else call

    def describe_call(self, actor: tuple[int, int] | None) -> tuple[Any, ...]:
        try:
            return self._name, ArgumentDescriber(actor=actor).describe_value(self._arguments)
        except (UnstableArgumentError, RecursionError):
            return ()

    def is_reproducible(self, result: Any, repeat_call: Callable[[], Any]) -> bool:
        """Whether every process gets `result`, and no other argument has got its numbers."""
        if self and not self.describe_call(None) and _has_global_draws(self):
            return False
        if not _has_unseeded_generators(self) or self.owner:
            return True
        # A library may create a generator without a seed, and never use it. With fixed
        # numbers, a discrete result that agrees once would agree for every argument.
        snapshot = ArgumentSnapshot(self._arguments)
        with StreamScope(Streams(self.seed, (secrets.token_hex(),))):
            repeated_result = repeat_call()
        return snapshot.is_unchanged() and find_difference("", result, repeated_result) is None


def _has_global_draws(streams: Streams) -> bool:
    unused = Streams(streams.seed, streams.owner)
    return any(
        read_generator_state(generator) != read_generator_state(unused[library])
        for library, generator in streams.items()
    )


def _has_unseeded_generators(streams: Streams) -> bool:
    return streams.count_used_requests() > streams.solver_request_count


def select_caches(found: list[Global]) -> list[Global]:
    """Returns the user's cached functions and properties."""
    return [
        Global(path, value)
        for path, value in found
        if type(value) in (CACHED_FUNCTION_TYPE, functools.cached_property)
        and is_user_module(getattr(getattr(value, "func", value), "__module__", None))
        and not scan.is_cache(value)
    ]


def wrap_caches(caches: list[Global], seed: int) -> None:
    """Each cache keeps its identity and its entries."""
    names: set[tuple[str, str]] = set()
    for path, cache in caches:
        if type(cache) is functools.cached_property:
            _property_names.add(str(cache.attrname))
            cache.func = _wrap_property(cache.func, str(cache.attrname), path, seed)
        else:
            # Lambdas, closures, the methods of instances and caches of one function share a name.
            name = path[0], getattr(cache, "__qualname__", "<instance>")
            is_unique = not (
                "<" in name[1] or type(cache.__wrapped__) is MethodType or name in names
            )
            names.add(name)
            replace_field(cache, cache.__wrapped__, _wrap_function(cache, path, seed, is_unique))
    functions = [cache for _, cache in caches if type(cache) is CACHED_FUNCTION_TYPE]
    if _property_names:
        # The script may have called them.
        for instance in _find_new_instances(list(map(list_cached_results, functions))):
            mark_instance(instance)
    _replace_clear_methods(functions)


def _replace_clear_methods(functions: list[Any]) -> None:
    """A decorator or a global may hold the built-in `cache_clear`, which counts no calls."""
    methods = list_bound_methods(functions) if functions else []
    if replacements := [
        Replacement(method, method.__self__.cache_clear)
        for method in methods
        if type(method) is not MethodType and method.__name__ == "cache_clear"
    ]:
        # A late import can put the method into an older object, which a freeze hides.
        gc.unfreeze()
        replace_references(replacements)
        accept_global_changes()


def _wrap_property(function: Any, name: str, path: Path, seed: int) -> Any:
    locks = weakref.WeakValueDictionary[int, Any]()

    @functools.wraps(function)
    def compute_value(instance: Any) -> Any:
        instance_path = scan.find_path(instance)
        # The value of any other instance is saved with it.
        if not (instance_path or id(instance) in marked_instances or is_watched_object(instance)):
            return function(instance)
        # Overlapping turns would each assign their own result, which is a change of a global.
        with _locks_lock:
            lock = locks.setdefault(id(instance), threading.RLock())
        with lock:
            if name in vars(instance):
                return vars(instance)[name]
            streams = _MissStreams(seed, name, instance_path or (), None)
            with StreamScope(streams):
                result = call_with_script_settings(lambda: function(instance))
            if not instance_path:
                if _has_global_draws(streams) or _has_unseeded_generators(streams):
                    raise _build_property_error("".join(path))
                _mark_new_instances(result, (instance,), _find_shared_ids([result]))
            elif type(result) not in ATOM_TYPES and scan.is_watched(vars(instance), name):
                _mark_new_instances(result, (), set())
                # A save may precede the next comparison of the globals, and needs this path.
                watch_property_value(Global((*instance_path, f".{name}"), result))
            vars(instance)[name] = result
            return result

    return compute_value


def _wrap_function(cached_function: Any, path: Path, seed: int, has_unique_name: bool) -> Any:
    function, module_name = cached_function.__wrapped__, cached_function.__module__
    # A callable instance has no name.
    local_name = getattr(cached_function, "__qualname__", "".join(path[1:]).removeprefix("."))
    name = f"{module_name}.{local_name}"
    stream_name = f"{get_stable_name(module_name)}.{local_name}"
    if not has_unique_name:
        stream_name += get_stable_name(path[0]) + "".join(path[1:])
    # A driver has no watches.
    variable_name = name if has_unique_name else get_variable_name(path)
    watch = ResultWatch(variable_name, cached_function) if scan.on_found else None

    def handle_miss(*arguments: Any, **options: Any) -> Any:
        global _miss_depth
        key, outer = (*arguments, *options.items()), None
        try:
            (describer := ArgumentDescriber(_MAX_EAGER_OBJECT_COUNT)).describe_value(key)
            is_immutable = not describer.has_mutable_part
        except LargeArgumentError:
            is_immutable = False
        except UnstableArgumentError:
            if (outer := get_streams()) is None:
                return function(*arguments, **options)
            is_immutable = False
        streams = _MissStreams(seed, stream_name, key, outer)
        generators = [] if is_immutable else _find_generators([*arguments, *options.values()])
        states = list(map(read_generator_state, generators))
        _enter_miss()
        try:
            with StreamScope(streams):
                result = function(*arguments, **options)
        finally:
            _miss_depth -= 1
        if states != list(map(read_generator_state, generators)) or not streams.is_reproducible(
            result, functools.partial(function, *arguments, **options)
        ):
            raise _build_draw_error(name, variable_name)
        if type(result) not in ATOM_TYPES and not isinstance(result, np.number):
            shared_ids = _find_shared_ids([result]) if watch and not is_immutable else set()
            _mark_new_instances(result, (*arguments, *options.values()), shared_ids)
            if watch:
                watch.add_result(result, shared_ids)
        return result

    clear_entries = type(cached_function).cache_clear

    @functools.wraps(clear_entries)
    def clear_cache(_: Any) -> None:
        clear_entries(cached_function)
        _count_clear(stream_name)

    # Unlike a nested function, a bound method can be part of a saved state.
    cached_function.cache_clear = MethodType(clear_cache, cached_function)
    return handle_miss


def _count_clear(stream_name: str) -> None:
    """Only the calling actor gets new numbers. The others recompute their earlier results."""
    if (streams := get_streams()) is not None and not isinstance(streams, _MissStreams):
        key = _compute_clear_key(stream_name)
        streams.entropy_counts[key] = streams.entropy_counts.get(key, 0) + 1
        streams.revision += 1


def _compute_clear_key(stream_name: str) -> bytes:
    """Returns the key in `Streams.entropy_counts` that counts the calls of `cache_clear`."""
    return hashlib.sha256(stream_name.encode()).digest()[:8]


def _build_draw_error(name: str, variable_name: str) -> StateError:
    return StateError(
        f"the cached function {name} draws random numbers, and would draw others after a "
        "failover, which empties its cache. Keep its results in an attribute of the actor. "
        f"If they do not depend on those numbers, call seqmail.declare_cache({variable_name!r})"
    )


def _build_property_error(name: str) -> StateError:
    return StateError(
        f"the cached property {name} draws random numbers for an instance in a cached result or in "
        "a global set, and would draw others after a failover. Draw them where the instance is "
        "created, or from a generator with a seed"
    )


def _mark_new_instances(result: Any, inputs: tuple[Any, ...], shared_ids: set[int]) -> None:
    """The parts with `shared_ids` may be the actor's state, which `inputs` then refer to."""
    if not _property_names:
        return
    search = _turn_search.get(None) if shared_ids else None
    old_ids = collections.ChainMap(
        dict.fromkeys(map(id, inputs)), search.reached_objects if search else {}
    )
    instances = {id(value): value for value in _find_new_instances(result, old_ids)}
    if instances and shared_ids:
        # The state may be large, so it is searched only for instances that may have another holder.
        exclusive = _find_new_instances(result, old_ids.new_child(dict.fromkeys(shared_ids)))
        for instance_id in _find_reachable_ids(inputs, instances.keys() - map(id, exclusive)):
            del instances[instance_id]
    for instance in instances.values():
        mark_instance(instance)


def _find_new_instances(root: Any, old_ids: Container[int] = ()) -> list[Any]:
    """Returns those that have a cached property."""

    def is_new(value: Any) -> bool:
        return not (id(value) in old_ids or id(value) in marked_instances or scan.find_path(value))

    return [
        value
        for value in iterate_objects(root, is_new)
        if any(hasattr(type(value), name) for name in _property_names)
    ]


def _find_reachable_ids(root: Any, candidate_ids: set[int]) -> list[int]:
    ids = map(id, iterate_objects(root, lambda _: True))
    return list(itertools.islice(filter(candidate_ids.__contains__, ids), len(candidate_ids)))


def _enter_miss() -> None:
    """The frames of `handle_miss` must not shorten a recursion."""
    global _miss_depth, _max_miss_depth
    _miss_depth += 1
    if _miss_depth > _max_miss_depth:
        _max_miss_depth = _miss_depth
        sys.setrecursionlimit(min(sys.getrecursionlimit() + 1, 2**31 - 1))


def _find_generators(arguments: list[Any]) -> list[Any]:
    """An argument may be the whole actor, so a turn searches each one only once."""
    # The limit keeps a long turn from holding all of its temporary arguments.
    search, generators = _turn_search.get(None), []
    if search is None or len(search.generators) > _MAX_SEARCHED_ARGUMENT_COUNT:
        _turn_search.set(search := _TurnSearch({}, {}, {}))
    for argument in arguments:
        if type(argument) in ATOM_TYPES:
            continue
        if id(argument) not in search.generators:
            search.generators[id(argument)] = argument, _search_generators(argument, search)
        generators += search.generators[id(argument)][1]
    return generators


def _search_generators(root: Any, search: _TurnSearch) -> list[Any]:
    """No Python code runs for each object."""
    searched = search.searched_objects
    visited: dict[int, Any] = {}
    level, generators = [root], []
    while level:
        samples = dict(zip(map(type, level), level, strict=True))
        if found_types := {cls for cls, value in samples.items() if is_generator(value)}:
            generators += [value for value in level if type(value) in found_types]
        types = {cls for cls in samples if not issubclass(cls, _UNSEARCHED_TYPES)}
        types -= ATOM_TYPES | found_types
        level = list(itertools.compress(level, map(types.__contains__, map(type, level))))
        objects = dict(zip(map(id, level), level, strict=True))
        for value_id in (objects.keys() & visited.keys()) | (objects.keys() & searched.keys()):
            del objects[value_id]
        visited |= objects
        level = gc.get_referents(*objects.values())
        if np.ndarray in types:
            level += (item for value in objects.values() for _, item in iterate_elements(value))
    # The argument of a nested call may be part of the outer call's result.
    if _property_names and not _miss_depth:
        search.reached_objects.update(visited)
    if not generators:
        searched |= visited
    return generators


def _find_shared_ids(values: list[Any]) -> set[int]:
    """Returns the parts of a new result that have another holder, which may be the actor's state.

    Each of `values` has one reference besides the list's.
    """
    shared_ids: set[int] = set()
    # With the `id` of the library's object that holds them, which is watched only as a whole
    pending: list[tuple[list[Any], int | None]] = [(values, None)]
    while pending:
        values, holder_id = pending.pop()
        counts = list(map(sys.getrefcount, values))
        for value, count in zip(values, counts, strict=True):
            # `map` holds one more.
            if count > 3 or _has_shared_base(value):
                shared_ids.add(holder_id or id(value))
            else:
                library_id = holder_id or (None if is_user_data(value) else id(value))
                pending.append((_list_children(value), library_id))
    return shared_ids


def _list_children(value: Any) -> list[Any]:
    is_wrapper = type(value) in _WRAPPER_TYPES
    children = describe_value(value).children if is_wrapper else iterate_children(value)
    return [child for _, child in children if type(child) not in ATOM_TYPES]


def _has_shared_base(value: Any) -> bool:
    if is_instance_of_library(value, "pandas", "DataFrame", "Series"):
        return bool(_find_shared_ids([block.values for block in value._mgr.blocks]))
    if is_instance_of_library(value, "torch", "Tensor"):
        return value._base is not None
    is_view = isinstance(value, np.ndarray) and value.base is not None
    return is_view and bool(_find_shared_ids([value.base]))
