"""Keeps a `functools` cache, which a failover empties, from changing any result."""

import contextvars
import dataclasses
import enum
import functools
import sys
from typing import Any

import numpy as np

from seqmail._errors import StateError
from seqmail._global_scan import Global, Path, scan
from seqmail._global_values import CACHED_FUNCTION_TYPE, is_generator, is_instance_of_library
from seqmail._global_watch import ResultWatch
from seqmail._native import StreamScope, get_streams
from seqmail._object_graph import ATOM_TYPES, DEFINITION_TYPES, iterate_children, walk_objects
from seqmail._references import replace_field
from seqmail._streams import Streams, read_generator_state
from seqmail._subclasses import inherits_methods
from seqmail._user_code import is_user_data, is_user_module

# The module that `launch` would run as `__main__`, if this process has imported it instead
script_names: set[str] = set()

# The arguments that this turn has searched, and the generators in each, by its `id`
_found_generators = contextvars.ContextVar[dict[int, tuple[Any, list[Any]]]]("seqmail.generators")
_miss_depth = _max_miss_depth = 0


class _UnstableArgumentError(Exception):
    """The value has no description that every process shares."""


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
    for path, cache in caches:
        if type(cache) is functools.cached_property:
            cache.func = _wrap_property(cache.func, seed)
        else:
            replace_field(cache, cache.__wrapped__, _wrap_function(cache, path, seed))


def _wrap_property(function: Any, seed: int) -> Any:
    @functools.wraps(function)
    def compute_value(instance: Any) -> Any:
        # The value of any other instance is saved with it.
        if not (path := scan.find_path(instance)):
            return function(instance)
        with StreamScope(Streams(seed, (function.__name__, path))):
            return function(instance)

    return compute_value


def _wrap_function(cached_function: Any, path: Path, seed: int) -> Any:
    function, module_name = cached_function.__wrapped__, cached_function.__module__
    name = f"{module_name}.{cached_function.__qualname__}"
    stream_name = f"{_get_stable_name(module_name)}.{cached_function.__qualname__}"
    # Lambdas, and the closures of one factory, share a name.
    if "<" in name:
        stream_name += _get_stable_name(path[0]) + "".join(path[1:])
    # A driver has no watches.
    watch = ResultWatch(name, cached_function) if scan.on_found else None

    def handle_miss(*arguments: Any, **options: Any) -> Any:
        global _miss_depth
        try:
            key = _describe_argument((*arguments, *options.items()))
            streams, generators, is_stable = Streams(seed, (stream_name, key)), [], True
        except _UnstableArgumentError:
            if get_streams() is None:
                return function(*arguments, **options)
            streams, is_stable = Streams(seed, ()), False
            generators = _find_generators([*arguments, *options.values()])
        states = list(map(read_generator_state, generators))
        _enter_miss()
        try:
            with StreamScope(streams):
                result = function(*arguments, **options)
        finally:
            _miss_depth -= 1
        has_drawn = not is_stable and (streams or streams.entropy_count)
        if has_drawn or states != list(map(read_generator_state, generators)):
            raise StateError(
                f"the cached function {name} draws random numbers, and would draw others after a "
                "failover, which empties its cache. Keep its results in an attribute of the actor. "
                f"If they do not depend on those numbers, call seqmail.declare_cache({name!r})"
            )
        if watch and type(result) not in ATOM_TYPES and not isinstance(result, np.number):
            watch.add_result(result, set() if is_stable else _find_shared_ids([result], 2))
        return result

    return handle_miss


def _get_stable_name(module_name: str) -> str:
    """The script has another name in some processes."""
    is_main = module_name in script_names or sys.modules.get(module_name) is sys.modules["__main__"]
    return "__main__" if is_main else module_name


def _enter_miss() -> None:
    """The frames of `handle_miss` must not shorten a recursion."""
    global _miss_depth, _max_miss_depth
    _miss_depth += 1
    if _miss_depth > _max_miss_depth:
        _max_miss_depth = _miss_depth
        sys.setrecursionlimit(min(sys.getrecursionlimit() + 1, 2**31 - 1))


def _describe_argument(value: Any) -> Any:
    """Returns a constant. A NumPy scalar gets that of its Python value, whose entry it shares."""
    if (value_type := type(value)) in ATOM_TYPES:
        return value
    if isinstance(value, tuple):
        return tuple(map(_describe_argument, value))
    if isinstance(value, frozenset):
        return "frozenset", *sorted(map(_describe_argument, value), key=repr)
    if isinstance(value, np.generic):
        return _describe_argument(value.item())
    if isinstance(value, enum.Enum):
        return _describe_argument(value.value) if value == value.value else str(value)
    if isinstance(value, DEFINITION_TYPES) and "<" not in getattr(value, "__qualname__", "<"):
        return _get_stable_name(value.__module__), value.__qualname__
    if isinstance(value, np.dtype | np.ufunc) or _is_standard_value(value_type):
        return repr(value)
    if dataclasses.is_dataclass(value) and not inherits_methods(value_type, object, "__hash__"):
        fields = [
            getattr(value, field.name) for field in dataclasses.fields(value) if field.compare
        ]
        return value_type.__qualname__, *map(_describe_argument, fields)
    if path := scan.find_path(value):
        return path
    raise _UnstableArgumentError


def _is_standard_value(value_type: type) -> bool:
    package = str(value_type.__module__).partition(".")[0]
    return package in ("datetime", "decimal", "fractions", "pathlib", "uuid")


def _find_generators(arguments: list[Any]) -> list[Any]:
    """An argument may be the whole actor, so a turn searches each one only once."""
    if (found := _found_generators.get(None)) is None:
        _found_generators.set(found := {})
    generators = []
    for argument in arguments:
        if type(argument) in ATOM_TYPES:
            continue
        if id(argument) not in found:
            values = (value for _, value in walk_objects(argument, ""))
            found[id(argument)] = argument, list(filter(is_generator, values))
        generators += found[id(argument)][1]
    return generators


def _find_shared_ids(values: list[Any], own_count: int = 1) -> set[int]:
    """Returns the parts of a new result that have another holder, which may be the actor's state.

    `own_count` is the number of references that each of `values` has besides the list's.
    """
    shared_ids: set[int] = set()
    # With the `id` of the library's object that holds them, which is watched only as a whole
    pending: list[tuple[list[Any], int | None]] = [(values, None)]
    while pending:
        values, holder_id = pending.pop()
        counts = list(map(sys.getrefcount, values))
        for value, count in zip(values, counts, strict=True):
            # `map` holds one more.
            if count > own_count + 2 or _has_shared_base(value):
                shared_ids.add(holder_id or id(value))
            else:
                library_id = holder_id or (None if is_user_data(value) else id(value))
                pending.append(([child for _, child in iterate_children(value)], library_id))
        own_count = 1
    return shared_ids


def _has_shared_base(value: Any) -> bool:
    if is_instance_of_library(value, "torch", "Tensor"):
        return value._base is not None
    is_view = isinstance(value, np.ndarray) and value.base is not None
    return is_view and bool(_find_shared_ids([value.base]))
