"""Tells apart the input hook's reads, records and waits, by what is equal in every driver."""

import contextlib
import dataclasses
import enum
import functools
import inspect
import itertools
import numbers
import re
import sys
import threading
import weakref
from pathlib import PurePath
from types import FrameType, FunctionType, MethodType
from typing import Any

from seqmail._native import Address

_OUTER_MODULES = ("seqmail.", "threading", "concurrent.futures.")
_SCALAR_TYPES = (numbers.Number, enum.Enum, PurePath, range, Address)
_MAX_TUPLE_LENGTH = 16
_MAX_TUPLE_DEPTH = 3
_MAX_STRING_LENGTH = 1024
_MAX_FIELD_COUNT = 32
# `run.results_directory`, which differs in each driver.
_RESULTS_DIRECTORY = re.compile(r"^.*\bdrivers/\d+-\d+\.results")


@dataclasses.dataclass
class _ObjectHistory:
    first_fields: dict[str, list[str]]
    thread_ids: set[int] = dataclasses.field(default_factory=set)
    changed_names: set[str] = dataclasses.field(default_factory=set)


# By the id of an object that has described a call.
_histories: dict[int, _ObjectHistory] = {}


def describe_call(function: Any, is_worker: bool) -> tuple[str, str, str, str, list[list[str]]]:
    """Returns the site, function, thread, task and features. A read's `function` is `None`."""
    frames = []
    frame: FrameType | None = sys._getframe().f_back
    while frame and not str(frame.f_globals.get("__name__")).startswith(_OUTER_MODULES):
        frames.append(frame)
        frame = frame.f_back
    site = " ".join(
        f"{frame.f_code.co_qualname}:{frame.f_lineno - frame.f_code.co_firstlineno}"
        for frame in frames
    )
    name, values = _inspect_function(function)
    if not is_worker:
        return site, name, "", "", [[], []]
    arguments: dict[str, Any] = {}
    bound_values = {str(index): value for index, value in enumerate(values)}
    for frame in frames:
        names, tuple_name, _, variables = inspect.getargvalues(frame)
        for argument in filter(None, [*names, tuple_name]):
            values.append(variables.get(argument))
            arguments[f"{frame.f_code.co_name}.{argument}"] = values[-1]
    # Attributes are the last resort, since other threads and skipped functions change them.
    scalars = _list_scalars(values) or _list_scalars(_list_attributes(values))
    thread = frames[-1].f_code.co_qualname if frames else "worker"
    features = [
        [f"{key}.{text}" for key, value in source.items() for text in _list_features(value)]
        for source in (bound_values, arguments)
    ]
    return site, name, thread, " ".join([thread, name, *scalars]), features


def _list_features(value: Any) -> list[str]:
    """A name without a value makes the next driver ignore that name in the other calls too."""
    items = itertools.islice(_copy_fields(value).items(), _MAX_FIELD_COUNT)
    fields = {
        name: _list_scalars([field])
        for name, field in [("", value), *items]
        if isinstance(name, str)
    }
    shared_names = _find_shared_variables(value, fields)
    return [
        f"{name}.{index}" if name in shared_names else f"{name}.{index}={text}"
        for name, texts in fields.items()
        for index, text in enumerate(texts)
    ]


def _copy_fields(value: Any) -> dict[Any, Any]:
    with contextlib.suppress(AttributeError, TypeError):
        return dict(value if type(value) is dict else object.__getattribute__(value, "__dict__"))
    return {}


def _find_shared_variables(value: Any, fields: dict[str, list[str]]) -> set[str]:
    """Returns the changed fields of an object that threads share. A counter identifies no task."""
    if id(value) not in _histories:
        if not type(value).__weakrefoffset__:
            return set()
        weakref.finalize(value, _histories.pop, id(value), None)
    history = _histories.setdefault(id(value), _ObjectHistory(fields))
    history.thread_ids.add(threading.get_ident())
    history.changed_names.update(
        [name for name, texts in fields.items() if history.first_fields.get(name) != texts]
    )
    return history.changed_names if len(history.thread_ids) > 1 else set()


def _inspect_function(function: Any) -> tuple[str, list[Any]]:
    """Returns the name of `function`, and the values that are bound to it."""
    if isinstance(function, functools.partial):
        name, values = _inspect_function(function.func)
        return name, [*values, *function.args, *function.keywords.values()]
    if isinstance(function, MethodType):
        name, values = _inspect_function(function.__func__)
        return name, [*values, function.__self__]
    if not isinstance(function, FunctionType):
        named = function if inspect.isbuiltin(function) else type(function)
        return named.__qualname__, [function]
    code, values = function.__code__, list(function.__defaults__ or ())
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # The variable is unbound.
            values.append(cell.cell_contents)
    if code.co_name != "<lambda>":
        return code.co_qualname, values
    constants = _list_scalars(list(code.co_consts))
    return " ".join([code.co_qualname, *code.co_names, *code.co_freevars, *constants]), values


def _list_scalars(values: list[Any], depth: int = 0) -> list[str]:
    scalars = []
    for value in values:
        if isinstance(value, str | bytes):
            scalars.append(ascii(value[:_MAX_STRING_LENGTH]))
        elif isinstance(value, _SCALAR_TYPES):
            scalars.append(hex(value) if isinstance(value, int) else ascii(value))
        elif isinstance(value, tuple) and depth < _MAX_TUPLE_DEPTH:
            scalars += _list_scalars(list(value[:_MAX_TUPLE_LENGTH]), depth + 1)
    return [_RESULTS_DIRECTORY.sub("", text) for text in scalars]


def _list_attributes(values: list[Any]) -> list[Any]:
    attributes: list[Any] = []
    for value in values:
        with contextlib.suppress(AttributeError):
            fields = value if type(value) is dict else object.__getattribute__(value, "__dict__")
            attributes += fields.values()
    return attributes
