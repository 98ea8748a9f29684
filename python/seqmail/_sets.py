"""Saves a set with the layout of its hash table, so that a load does not change its order.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

from typing import Any

from seqmail._hashed_containers import fill_set_table
from seqmail._native import encode_set_layout


class SetReference:
    """The persistent id of a built-in set, for which `pickle` calls no reducer."""

    __slots__ = ("_elements",)

    def __init__(self, elements: set[Any] | frozenset[Any]) -> None:
        self._elements = elements

    def __reduce__(self) -> Any:
        content = tuple(self._elements), encode_set_layout(self._elements)
        if isinstance(self._elements, frozenset):
            return restore_set, (frozenset, *content)
        # The set exists before its elements, which may refer to it.
        return set, (), content, None, None, fill_set


def restore_set(set_type: type, elements: tuple[Any, ...], layout: bytes) -> Any:
    base: Any = set if issubclass(set_type, set) else frozenset
    target = base.__new__(set_type)
    fill_set_table(target, elements, layout)
    return target


def fill_set(target: set[Any], content: tuple[tuple[Any, ...], bytes]) -> None:
    fill_set_table(target, *content)
