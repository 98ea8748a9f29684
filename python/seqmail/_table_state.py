"""Saves which pandas objects share memory until one is written, which their own pickling omits.

Without those references, a write to a loaded table would change its lazy copies.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

import functools
import importlib
from typing import Any

import numpy as np

from seqmail._loading import current_load
from seqmail._native import get_array_extent
from seqmail._subclasses import add_final_state, has_user_pickling, reduce_with_added_attributes

# A lazy slice of a table is saved without the gaps between its elements if those are larger.
_MAX_GAP_BYTES = 1 << 20


def reduce_table(table: Any) -> Any:
    """`table` is a `DataFrame`, a `Series` or an `Index`."""
    is_standard = not has_user_pickling(type(table))
    reduced = reduce_with_added_attributes(table) if is_standard else NotImplemented
    references = _list_references(table)
    if not any(item is not None and item.has_reference() for item in references):
        return reduced
    if reduced is NotImplemented:
        reduced = table.__reduce_ex__(5)
    return add_final_state(reduced, fill_references, references)


def reduce_series_manager(manager: Any) -> Any:
    """Its own method bypasses that of its block."""
    return type(manager), (manager.blocks[0], manager.axes[0])


def reduce_block(block: Any) -> Any:
    """Its own method may make the values contiguous."""
    create, (_, *arguments) = block.__reduce__()
    values = block.values
    return create, (_remove_gaps(values) if block.refs.has_reference() else values, *arguments)


def _remove_gaps(values: Any) -> Any:
    """The order of a sum depends on the order of the axes, and on whether each one has gaps."""
    array = getattr(values, "_ndarray", values)
    if type(array) is not np.ndarray or array.dtype.hasobject:
        return values
    start, end = get_array_extent(array)
    if end - start <= 4 * array.nbytes + _MAX_GAP_BYTES:
        return values
    if array is not values:
        return values.copy()
    order = np.argsort(np.abs(array.strides))[::-1]
    source = array.transpose(order)
    step = 1 if abs(source.strides[-1]) == array.itemsize else 2
    padded = np.zeros((*source.shape[:-1], step * source.shape[-1] + 1), array.dtype)
    directions = tuple(slice(None, None, -1 if stride < 0 else 1) for stride in source.strides)
    target = padded[..., :-1:step][directions]
    target[...] = source
    return target.transpose(np.argsort(order))


def reduce_references(references: Any) -> Any:
    return restore_references, (type(references), _count_holders(references))


def restore_references(references_type: type, holder_count: int) -> Any:
    references = references_type()

    def add_outside_holder() -> None:
        # A write that has to copy also splits a block, which changes the order of later sums.
        if _count_holders(references) < holder_count:
            references.add_index_reference(_get_outside_holder())

    if load := current_load.get():
        load.final_steps.append(add_outside_holder)
    return references


def fill_references(table: Any, saved: list[Any]) -> None:
    if not hasattr(type(table), "_metadata"):
        table._references = saved[0]
        saved[0].add_index_reference(table)
        return
    for block, references in zip(table._mgr.blocks, saved, strict=True):
        if block.refs is not references:
            block.refs = references
            references.add_reference(block)


def _list_references(table: Any) -> list[Any]:
    if hasattr(type(table), "_metadata"):
        return [block.refs for block in table._mgr.blocks]
    return [vars(table).get("_references")]


def _count_holders(references: Any) -> int:
    return sum(holder() is not None for holder in references.referenced_blocks)


@functools.cache
def _get_outside_holder() -> Any:
    """Stands for the tables that are not in the state, such as a global."""
    return importlib.import_module("pandas").Index([])
