"""Tells apart the input hook's reads, records and waits, by what is equal in every driver."""

import contextlib
import enum
import functools
import inspect
import itertools
import numbers
import sys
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

# By the object's id. A shared object then describes all calls alike, whatever changes it later.
_initial_fields: dict[int, list[str]] = {}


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
        return site, name, "", "", [[], [], [], []]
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
        [f"{key}={text}" for key, value in source.items() for text in list_features(value)]
        for source, list_features in [
            (bound_values, _describe_scalar),
            (bound_values, _describe_fields),
            (arguments, _describe_scalar),
            (arguments, _describe_initial_fields),
        ]
    ]
    return site, name, thread, " ".join([thread, name, *scalars]), features


def _describe_scalar(value: Any) -> list[str]:
    return [f"{index}:{text}" for index, text in enumerate(_list_scalars([value]))]


def _describe_fields(value: Any) -> list[str]:
    if type(value) is not dict:
        return _describe_initial_fields(value)
    fields = list(itertools.islice(value.copy().items(), _MAX_FIELD_COUNT))
    return [
        f"{name}.{text}"
        for name, field in fields
        if isinstance(name, str)
        for text in _describe_scalar(field)
    ]


def _describe_initial_fields(value: Any) -> list[str]:
    if id(value) not in _initial_fields:
        with contextlib.suppress(AttributeError, TypeError):
            fields = _describe_fields(dict(object.__getattribute__(value, "__dict__")))
            weakref.finalize(value, _initial_fields.pop, id(value), None)
            _initial_fields.setdefault(id(value), fields)
    return _initial_fields.get(id(value), [])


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
    return scalars


def _list_attributes(values: list[Any]) -> list[Any]:
    attributes: list[Any] = []
    for value in values:
        with contextlib.suppress(AttributeError):
            fields = value if type(value) is dict else object.__getattribute__(value, "__dict__")
            attributes += fields.values()
    return attributes
