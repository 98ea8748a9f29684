"""A value that is combined over many actors in each step."""

import dataclasses
import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from seqmail._formats import Array


@dataclasses.dataclass(frozen=True, eq=False)
class Reduction:
    """A reduction or a broadcast, as `App.add_reduction` returns it."""

    name: str
    group: int
    contributor_group: int
    recipient_group: int
    value: Array | type[bytes] | None
    combine: Callable[[Any, Any], Any] | None

    def _combine_all(self, values: Any) -> Any:
        """`values` has two or more items. It is one array if `value` is an `Array`."""
        if self.combine is None:
            raise ValueError(f"the broadcast {self.name} got more than one value in a step")
        if isinstance(self.combine, np.ufunc) and isinstance(values, np.ndarray):
            loop = f"{values.dtype.char}{values.dtype.char}->{values.dtype.char}"
            if self.combine.signature is None and loop in self.combine.types:
                # Unlike `reduce`, it is defined to combine from left to right. Without `dtype` it
                # would widen small integers and booleans.
                return self.combine.accumulate(values, dtype=values.dtype.type)[-1]
        return functools.reduce(self.combine, values)
