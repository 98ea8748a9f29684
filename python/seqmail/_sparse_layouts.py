"""Gives each turn a global sparse matrix with its entries in their first order.

An operation that only reads, such as `max`, may sort the entries in place. Later products would
then round differently, depending on which turns the node has run.
"""

import weakref
from typing import Any

import numpy as np

from seqmail._global_values import hash_sparse_matrix, is_instance_of_library
from seqmail._turn_settings import add_turn_end_action

_FLAG_NAMES = "has_canonical_format", "has_sorted_indices"
_layouts: list["_Layout"] = []


def keep_sparse_layout(value: Any) -> None:
    is_sparse = is_instance_of_library(value, "scipy.sparse", "spmatrix", "sparray")
    if is_sparse and not all(_read_flags(value)):
        _layouts[:] = [layout for layout in _layouts if layout.get_matrix() is not None]
        if not any(layout.get_matrix() is value for layout in _layouts):
            _layouts.append(_Layout(value))
        add_turn_end_action(_restore_layouts)


class _Layout:
    def __init__(self, matrix: Any) -> None:
        self.get_matrix, self._flags = weakref.ref(matrix), _read_flags(matrix)
        self._attributes, self._digest = dict(vars(matrix)), hash_sparse_matrix(matrix)
        arrays = [value for value in self._attributes.values() if isinstance(value, np.ndarray)]
        self._copies = [(array, array.copy()) for array in arrays if array.flags.writeable]

    def restore(self) -> None:
        """It leaves a real change to the watch."""
        matrix = self.get_matrix()
        if matrix is None or _read_flags(matrix) == self._flags:
            return
        if hash_sparse_matrix(matrix) == self._digest:
            vars(matrix).update(self._attributes)
            for array, content in self._copies:
                array[...] = content


def _restore_layouts() -> None:
    for layout in _layouts:
        layout.restore()


def _read_flags(matrix: Any) -> list[bool]:
    return [getattr(matrix, name, True) for name in _FLAG_NAMES]
