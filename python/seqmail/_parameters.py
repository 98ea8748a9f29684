"""The `[application]` section of the configuration file, as a dataclass."""

import dataclasses
import tomllib
import typing
from pathlib import Path
from typing import Any

from seqmail import _native


def parse_parameters(config_text: str, parameter_type: type) -> Any:
    if not dataclasses.is_dataclass(parameter_type):
        raise TypeError(f"parameter_type must be a dataclass, not {parameter_type!r}")
    table = tomllib.loads(config_text.removeprefix("\ufeff")).get("application", {})
    try:
        return _convert_table("application", table, parameter_type)
    except ValueError as error:
        advice = "" if config_text else "; pass a file with --config"
        raise ValueError(f"{error}{advice}") from None


def _convert_table(name: str, table: dict[str, Any], table_type: Any) -> Any:
    fields = {field.name: field for field in dataclasses.fields(table_type) if field.init}
    # A misspelled key also causes a missing one, which is the less helpful error.
    if unknown_keys := [key for key in table if key not in fields]:
        raise ValueError(f"unknown key `{unknown_keys[0]}` in [{name}]; expected {list(fields)}")
    for key, field in fields.items():
        if key not in table and field.default is field.default_factory is dataclasses.MISSING:
            raise ValueError(f"missing key `{key}` in [{name}]")
    types = typing.get_type_hints(table_type)
    values = {key: _convert_value(f"{name}.{key}", table[key], types[key]) for key in table}
    return table_type(**values)


def _convert_value(name: str, value: Any, value_type: Any) -> Any:
    """Checks dataclasses, paths and the scalar types. Other values pass as TOML has them."""
    if dataclasses.is_dataclass(value_type):
        if isinstance(value, dict):
            return _convert_table(name, value, value_type)
    elif value_type not in (bool, int, float, str, Path) or type(value) is value_type:
        return value
    elif value_type is float and type(value) is int:
        return float(value)
    elif value_type is Path and type(value) is str:
        return _native.expand_path(value)
    raise ValueError(f"{name} must be of type {value_type.__name__}, not {value!r}")
