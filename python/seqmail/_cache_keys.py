"""Describes the arguments of a cached function as a constant that every process shares."""

import contextlib
import dataclasses
import datetime
import enum
import hashlib
import math
import sys
from typing import Any

import numpy as np

from seqmail._global_scan import scan
from seqmail._global_values import is_instance_of_library
from seqmail._object_graph import ATOM_TYPES, DEFINITION_TYPES

# The module that `launch` would run as `__main__`, if this process has imported it instead
script_names: set[str] = set()


class UnstableArgumentError(Exception):
    """The value has no description that every process shares."""


class LargeArgumentError(Exception):
    """The value has more than `max_object_count` objects."""


class ArgumentDescriber:
    """With `actor`, an instance of that address's class is described by the address."""

    def __init__(
        self, max_object_count: float = math.inf, actor: tuple[int, int] | None = None
    ) -> None:
        # Whether a described value has a part that a handler can change.
        self.has_mutable_part = False
        self._max_object_count, self._actor = max_object_count, actor
        # It holds each object, so that a temporary one's id is not reused.
        self._objects: dict[int, Any] = {}
        self._descriptions: dict[int, Any] = {}

    def describe_value(self, value: Any) -> Any:
        if type(value) in ATOM_TYPES:
            return _describe_number(value) if type(value) in (bool, float, complex) else value
        if id(value) not in self._descriptions:
            if id(value) in self._objects:
                raise UnstableArgumentError
            if len(self._objects) >= self._max_object_count:
                raise LargeArgumentError
            self._objects[id(value)] = value
            self._descriptions[id(value)] = self._describe_object(value)
        return self._descriptions[id(value)]

    def _describe_object(self, value: Any) -> Any:
        value_type: type = type(value)
        if isinstance(value, tuple):
            return tuple(map(self.describe_value, value))
        if isinstance(value, frozenset):
            return "frozenset", *sorted(map(self.describe_value, value), key=repr)
        if isinstance(value, np.generic):
            # It shares its entry with its Python value. A `longdouble` has none.
            item = value.item()
            return (
                _describe_number(item)
                if isinstance(item, np.generic)
                else self.describe_value(item)
            )
        if isinstance(value, enum.Enum):
            return self.describe_value(value.value) if value == value.value else str(value)
        if isinstance(value, DEFINITION_TYPES) and "<" not in getattr(value, "__qualname__", "<"):
            return get_stable_name(value.__module__), value.__qualname__
        if is_instance_of_library(value, "decimal", "Decimal") or is_instance_of_library(
            value, "fractions", "Fraction"
        ):
            return _describe_number(value)
        if isinstance(value, datetime.datetime) and value.tzinfo:
            return repr(value.astimezone(datetime.UTC))
        if isinstance(value, np.dtype | np.ufunc) or is_standard_value(value_type):
            return repr(value)
        if _is_compared_by_frozen_fields(value_type):
            return self._describe_dataclass(value)
        if path := scan.find_path(value):
            return path
        if self._actor and vars(value_type).get("_seqmail_group") == (value_type, self._actor[0]):
            return "actor", *self._actor
        raise UnstableArgumentError

    def _describe_dataclass(self, value: Any) -> bytes:
        """A digest keeps the description of shared subtrees short."""
        fields = dataclasses.fields(value)
        items = [getattr(value, field.name) for field in fields if field.compare]
        self.has_mutable_part |= len(items) < len(fields)
        description = type(value).__qualname__, *map(self.describe_value, items)
        return hashlib.sha256(repr(description).encode()).digest()


def get_stable_name(module_name: str) -> str:
    """The script has another name in some processes."""
    is_main = module_name in script_names or sys.modules.get(module_name) is sys.modules["__main__"]
    return "__main__" if is_main else module_name


def _describe_number(value: Any) -> Any:
    """Equal numbers share a cache entry, so they share a description, whatever their types."""
    if value.imag:
        return "complex", _describe_number(value.real), _describe_number(value.imag)
    try:
        numerator, denominator = ratio = value.real.as_integer_ratio()
    except (OverflowError, ValueError):
        return float(value.real)
    if denominator == 1:
        return numerator
    with contextlib.suppress(OverflowError):
        if (quotient := numerator / denominator).as_integer_ratio() == ratio:
            return quotient
    return "ratio", *ratio


def _is_compared_by_frozen_fields(value_type: Any) -> bool:
    """The `__eq__` that `dataclasses` generates has no source file."""
    code = getattr(value_type.__eq__, "__code__", None)
    is_frozen = getattr(getattr(value_type, "__dataclass_params__", None), "frozen", False)
    return bool(is_frozen and code and code.co_filename.startswith("<"))


def is_standard_value(value_type: type) -> bool:
    package = str(value_type.__module__).partition(".")[0]
    return package in ("datetime", "decimal", "fractions", "pathlib", "uuid")
