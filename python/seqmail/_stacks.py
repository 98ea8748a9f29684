"""The declaration and the arguments of `handle_steps`. `crates/seqmail-python/src/stack` is the
other half.
"""

import dataclasses
import inspect
import sys
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._deferred_calls import check_function
from seqmail._errors import StateError
from seqmail._failures import format_traceback
from seqmail._formats import Array
from seqmail._native import EventSourced
from seqmail._streams import Streams


@dataclasses.dataclass(frozen=True)
class StackDeclaration:
    actor_class: Any
    names: tuple[str, ...]
    # Its slots are `names`, so that an assignment to any other attribute fails.
    state_class: type
    has_own_getstate: bool
    should_pad_votes: bool
    allows_rounding: bool
    # Returns the format of this class's votes to a group.
    find_vote_format: Callable[[int], object]

    @property
    def handler(self) -> Callable[..., object]:
        return self.actor_class.handle_steps  # type: ignore[no-any-return]


def declare_stack(
    actor_class: Any,
    stacked: Iterable[str] | None,
    pad_votes: bool,
    allow_rounding: bool,
    find_vote_format: Callable[[int], object],
) -> StackDeclaration | None:
    """Returns `None` for a class without `handle_steps`."""
    name = actor_class.__name__
    if not hasattr(actor_class, "handle_steps"):
        if stacked is not None or pad_votes or allow_rounding:
            raise TypeError(f"{name} has no handle_steps method, to which its options would apply")
        return None
    if hasattr(actor_class, "handle_step"):
        raise TypeError(f"{name} must have either handle_step or handle_steps, not both")
    handler = actor_class.handle_steps
    check_function(f"{name}.handle_steps", handler)
    method = inspect.getattr_static(actor_class, "handle_steps")
    try:
        inspect.signature(handler).bind("context", "state", "votes")
    except TypeError:
        method = None
    if not isinstance(method, staticmethod | classmethod):
        raise TypeError(f"{name}.handle_steps must be a staticmethod of (context, state, votes)")
    if stacked is None or isinstance(stacked, str):
        raise TypeError(
            f"{name} has handle_steps, so stacked must list attributes, not {stacked!r}"
        )
    names = tuple(stacked)
    for attribute in names:
        if not isinstance(attribute, str) or not attribute.isidentifier() or attribute[:2] == "__":
            raise ValueError(f"stacked must list the names of attributes, not {attribute!r}")
        if names.count(attribute) > 1:
            raise ValueError(f"stacked of {name} has {attribute!r} more than once")
        default = inspect.getattr_static(actor_class, attribute, None)
        if hasattr(default, "__get__") and not inspect.ismemberdescriptor(default):
            raise TypeError(f"the stacked {name}.{attribute} must not be a property or a method")
        if isinstance(default, np.ndarray | EventSourced):
            raise TypeError(f"all actors would share {name}.{attribute}; set it in __init__")
    state_class = type(f"stacked state of {name}", (), {"__slots__": names})
    has_own_getstate = actor_class.__getstate__ is not object.__getstate__
    return StackDeclaration(
        actor_class,
        names,
        state_class,
        has_own_getstate,
        pad_votes,
        allow_rounding,
        find_vote_format,
    )


def check_plain_attribute(actor_class: type, name: str) -> None:
    """Fails if reading the attribute `name` of an actor could run its code."""
    for base in actor_class.__mro__[:-1]:
        members = vars(base)
        is_descriptor = name in members and hasattr(members[name], "__get__")
        if (
            (is_descriptor and not inspect.ismemberdescriptor(members[name]))
            or "__getattr__" in members
            or "__getattribute__" in members
        ):
            raise TypeError(
                f"{actor_class.__name__}.{name} must be a plain attribute, without a property or "
                "__getattr__, since an actor is out of date during handle_steps; pass the keys"
            )


def copy_attribute(actor: object, name: str, value: Any) -> None:
    """Replaces the attribute `name` with an array that nothing else refers to."""
    is_number = type(value) in (bool, int, float, complex) or isinstance(value, np.generic)
    if not (is_number or type(value) is np.ndarray) or np.asarray(value).dtype.hasobject:
        raise StateError(
            f"the stacked attribute {name} must be a number, an EventSourced or a plain "
            f"numpy.ndarray without objects, not {_describe_value(value)}"
        )
    object.__setattr__(actor, name, np.array(value, order="C"))


def convert_state_stack(
    name: str, value: Any, dtype: np.dtype[Any], shape: list[int]
) -> NDArray[Any]:
    """Nothing is broadcast or cast, since `handle_step` would have kept such a value as it is."""
    if type(value) is not np.ndarray or value.dtype != dtype or value.shape != tuple(shape):
        raise TypeError(
            f"state.{name} must remain an array of dtype {dtype} and shape {tuple(shape)}, not "
            f"{_describe_value(value)}"
        )
    return np.ascontiguousarray(value)


def convert_value_stack(value_format: Array, values: Any, count: int) -> NDArray[Any]:
    return Array(value_format.dtype, (count, *value_format.shape)).convert_value(values)


def list_values(values: Any, count: int) -> list[Any]:
    """For a format without a fixed shape."""
    if not isinstance(values, list | tuple | np.ndarray) or len(values) != count:
        raise TypeError(f"expected a list with a value for each of the {count} actors")
    return list(values)


def check_unused_streams(streams: Streams, old_settings: dict[str, Any] | None) -> None:
    """Streams and changes of settings belong to one actor, which a stack does not have."""
    if streams or streams.count_used_requests():
        raise RuntimeError(
            "handle_steps has used a global or unseeded random generator, whose numbers would "
            "depend on which actors share the call; use context[i].random, or pass a seed"
        )
    old, new = old_settings or {}, streams.settings
    if names := [name for name in old | new if repr(old.get(name)) != repr(new.get(name))]:
        raise RuntimeError(
            f"handle_steps has changed settings of {', '.join(names)}; change them in "
            "the script, or only within a with statement"
        )


def report_stack_failure(handler: Any, actor_count: int, error: BaseException) -> None:
    print(
        f"warning: {handler.__qualname__} failed for {actor_count} actors, which now run in "
        f"smaller calls. Only the first such failure is logged.\n{format_traceback(error)}",
        file=sys.stderr,
    )


def _describe_value(value: Any) -> str:
    if type(value) is np.ndarray:
        return f"an array of dtype {value.dtype} and shape {value.shape}"
    return f"a value of type {type(value).__qualname__}"
