"""The `[application]` section of the configuration file, as a dataclass."""

import dataclasses
import enum
import tomllib
import types
import typing
from collections import abc
from pathlib import Path
from typing import Any

from seqmail import _native

# TOML has no null, so a `Simulation` passes this table for `None`.
NONE_TABLE = {"seqmail.none": True}

# What a TOML array becomes for each annotation
_SEQUENCE_TYPES: dict[type, type] = {
    **dict.fromkeys((list, abc.Iterable, abc.Collection, abc.Sequence, abc.MutableSequence), list),
    **dict.fromkeys((set, abc.Set, abc.MutableSet), set),
    tuple: tuple,
    frozenset: frozenset,
}


def parse_parameters(
    config_text: str, parameter_type: type, fork_keys: abc.Iterable[str] = ()
) -> Any:
    if not dataclasses.is_dataclass(parameter_type):
        raise TypeError(f"parameter_type must be a dataclass, not {parameter_type!r}")
    keys = [field.name for field in dataclasses.fields(parameter_type) if field.init]
    if unknown_keys := [key for key in fork_keys if key not in keys]:
        raise ValueError(f"on_fork names the unknown key `{unknown_keys[0]}`; expected {keys}")
    table = tomllib.loads(config_text.removeprefix("\ufeff")).get("application", {})
    try:
        return _convert_table("application", _restore_none(table), parameter_type)
    except ValueError as error:
        advice = "" if config_text else "; pass a file with --config"
        raise ValueError(f"{error}{advice}") from None


def _restore_none(value: Any) -> Any:
    if type(value) is dict and value != NONE_TABLE:
        return {key: _restore_none(item) for key, item in value.items()}
    if type(value) is list:
        return list(map(_restore_none, value))
    return None if type(value) is dict else value


def _convert_table(name: str, table: dict[str, Any], table_type: Any) -> Any:
    fields = {field.name: field for field in dataclasses.fields(table_type) if field.init}
    # The annotation may omit `None` if it is the default.
    optional_keys = [key for key, field in fields.items() if field.default is None]
    table = {key: it for key, it in table.items() if it is not None or key not in optional_keys}
    required_keys = [
        key
        for key, field in fields.items()
        if field.default is field.default_factory is dataclasses.MISSING
    ]
    return table_type(**_convert_fields(name, table, table_type, list(fields), required_keys))


def _find_required_keys(table_type: Any) -> set[str]:
    """A `TypedDict` omits from `__required_keys__` the qualifiers in string annotations."""
    keys = set(table_type.__required_keys__)
    for key, hint in typing.get_type_hints(table_type, include_extras=True).items():
        is_annotated = typing.get_origin(hint) is typing.Annotated
        qualifier: Any = typing.get_origin(typing.get_args(hint)[0] if is_annotated else hint)
        if qualifier is typing.Required:
            keys.add(key)
        elif qualifier is typing.NotRequired:
            keys.discard(key)
    return keys


def _convert_fields(
    name: str,
    table: dict[str, Any],
    table_type: Any,
    keys: list[str],
    required_keys: abc.Container[str],
) -> dict[str, Any]:
    # A misspelled key also causes a missing one, which is the less helpful error.
    if unknown_keys := [key for key in table if key not in keys]:
        raise ValueError(f"unknown key `{unknown_keys[0]}` in [{name}]; expected {keys}")
    if missing_keys := [key for key in keys if key in required_keys and key not in table]:
        raise ValueError(f"missing key `{missing_keys[0]}` in [{name}]")
    hints = typing.get_type_hints(table_type)
    return {key: _convert_value(f"{name}.{key}", table[key], hints[key]) for key in table}


def _convert_value(name: str, value: Any, value_type: Any) -> Any:
    origin: Any = typing.get_origin(value_type) or value_type
    arguments = typing.get_args(value_type)
    if value_type in (Any, object) or isinstance(value_type, typing.TypeVar):
        return value
    if origin is typing.Final:
        return _convert_value(name, value, arguments[0] if arguments else Any)
    # A `NewType`, or the alias of a `type` statement
    for attribute in ("__supertype__", "__value__"):
        if hasattr(origin, attribute):
            return _convert_value(name, value, getattr(origin, attribute))
    if origin in (typing.Union, types.UnionType):
        return _convert_union(name, value, arguments)
    if origin is typing.Literal or isinstance(origin, enum.EnumType):
        return _convert_choice(name, value, arguments or tuple(value_type))
    if not isinstance(origin, type):
        raise TypeError(f"{name} has the annotation {value_type}, which cannot be checked")
    if type(value) is dict and dataclasses.is_dataclass(origin):
        return _convert_table(name, value, origin)
    if type(value) is dict and typing.is_typeddict(origin):
        keys = typing.get_type_hints(origin)
        return _convert_fields(name, value, origin, list(keys), _find_required_keys(origin))
    if type(value) is dict and origin in (dict, abc.Mapping, abc.MutableMapping):
        key_type, item_type = arguments or (Any, Any)
        return {
            _convert_value(f"a key of {name}", key, key_type): _convert_value(
                f"{name}.{key}", item, item_type
            )
            for key, item in value.items()
        }
    if type(value) is list and origin in _SEQUENCE_TYPES:
        return _convert_list(name, value, origin, arguments)
    if origin in (float, complex) and type(value) in (int, float):
        return origin(value)
    if origin is Path and type(value) is str:
        return _native.expand_path(value)
    if type(value) is origin or (origin.__module__ == "numbers" and isinstance(value, origin)):
        return value
    raise ValueError(f"{name} must be of type {origin.__name__}, not {value!r}")


def _convert_union(name: str, value: Any, member_types: tuple[Any, ...]) -> Any:
    """Takes the first member that converts, but any string would pass for a `Path`."""
    errors = []

    def get_rank(member_type: Any) -> tuple[bool, bool]:
        is_choice = typing.get_origin(member_type) is typing.Literal or (
            isinstance(member_type, enum.EnumMeta) and type(value) is str
        )
        return member_type is not type(value), not is_choice

    for member_type in sorted(member_types, key=get_rank):
        try:
            return _convert_value(name, value, member_type)
        except ValueError as error:
            errors += [str(error)] * (member_type is not types.NoneType)
    raise ValueError("; or ".join(errors))


def _convert_choice(name: str, value: Any, choices: tuple[Any, ...]) -> Any:
    """A member of an enum is given by its value."""
    values = [choice.value if isinstance(choice, enum.Enum) else choice for choice in choices]
    for choice, expected in zip(choices, values, strict=True):
        if value == expected and isinstance(value, bool) == isinstance(expected, bool):
            return choice
    raise ValueError(f"{name} must be one of {values}, not {value!r}")


def _convert_list(name: str, items: list[Any], origin: type, item_types: tuple[Any, ...]) -> Any:
    if origin is not tuple or not item_types or item_types[-1] is ...:
        item_types = (item_types or (Any,))[:1] * len(items)
    if len(items) != len(item_types):
        raise ValueError(f"{name} must have {len(item_types)} items, not {len(items)}")
    return _SEQUENCE_TYPES[origin](
        _convert_value(f"{name}[{index}]", item, item_types[index])
        for index, item in enumerate(items)
    )
