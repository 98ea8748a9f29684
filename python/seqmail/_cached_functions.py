"""Keeps a `functools` cache, which a failover empties, from changing any result."""

import functools
import itertools
from typing import Any

from seqmail._errors import StateError
from seqmail._global_scan import Global
from seqmail._global_values import is_generator
from seqmail._global_watch import watch_value
from seqmail._native import call_with_streams, get_streams
from seqmail._object_graph import UNORDERED_LABEL, is_constant, walk_objects
from seqmail._references import replace_references
from seqmail._streams import Streams, read_generator_state

# The checks of the arguments and the result are slow, so they end after so many misses and objects.
_CHECKED_MISS_COUNT = 16
_MAX_CHECKED_OBJECT_COUNT = 1000


def wrap_cached_functions(functions: list[Any]) -> None:
    replacements = [(old, _wrap_function(old)) for old in functions if _can_wrap(old)]
    replace_references(replacements, excluded=functions)


def _can_wrap(cached_function: Any) -> bool:
    """A new cache would lose the script's entries, and the wrapper's frames limit a recursion."""
    code = getattr(cached_function.__wrapped__, "__code__", None)
    is_recursive = code is None or code.co_name in code.co_names
    return not is_recursive and not cached_function.cache_info().currsize


def _wrap_function(cached_function: Any) -> Any:
    function, miss_count = cached_function.__wrapped__, 0
    name = f"{cached_function.__module__}.{cached_function.__qualname__}"

    @functools.wraps(cached_function, updated=())
    def handle_miss(*arguments: Any, **options: Any) -> Any:
        nonlocal miss_count
        if (actor_streams := get_streams()) is None:
            return function(*arguments, **options)
        key = (*arguments, *options.items())
        objects = walk_objects(key, "") if miss_count < _CHECKED_MISS_COUNT else ()
        values = (value for _, value in itertools.islice(objects, _MAX_CHECKED_OBJECT_COUNT))
        generators = list(filter(is_generator, values))
        states = list(map(read_generator_state, generators))
        # Numbers that depend only on constant arguments are the same in every process.
        streams = Streams(actor_streams.seed, (name, key if is_constant(key) else None))
        result = call_with_streams(streams, lambda: function(*arguments, **options))
        is_arbitrary = streams and not is_constant(key)
        if is_arbitrary or states != list(map(read_generator_state, generators)):
            raise StateError(
                f"the cached function {name} draws random numbers, and would draw others after a "
                "failover, which empties its cache. Keep its results in an attribute of the actor. "
                f"If they do not depend on those numbers, call seqmail.declare_cache({name!r})"
            )
        # Every caller shares the result. That of other arguments may be part of an actor's state.
        if miss_count < _CHECKED_MISS_COUNT and is_constant(key) and not is_constant(result):
            watch_value(Global((name, UNORDERED_LABEL), result))
        miss_count += 1
        return result

    wrapper: Any = functools.lru_cache(**cached_function.cache_parameters())(handle_miss)
    wrapper.__wrapped__ = function
    return wrapper
