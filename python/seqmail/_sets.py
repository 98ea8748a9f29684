"""Saves a set with the layout of its hash table, so that a load does not change its order.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

from typing import Any

from seqmail._native import apply_set_layout, encode_set_layout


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


def reduce_set_subclass(value: set[Any] | frozenset[Any]) -> Any:
    set_type = type(value)
    base_type = set if isinstance(value, set) else frozenset
    names = "__reduce__", "__reduce_ex__", "__iter__"
    if any(getattr(set_type, name) is not getattr(base_type, name) for name in names):
        return NotImplemented
    return restore_set, (set_type, tuple(value), encode_set_layout(value)), value.__getstate__()


def restore_set(set_type: type, elements: tuple[Any, ...], layout: bytes) -> Any:
    target = set_type(list(elements))
    apply_set_layout(target, elements, layout)
    return target


def fill_set(target: set[Any], content: tuple[tuple[Any, ...], bytes]) -> None:
    target.update(content[0])
    apply_set_layout(target, *content)
