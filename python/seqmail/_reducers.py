"""Saves the array-like objects whose own pickling would lose shared memory, flags or attributes.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

import operator
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._native import create_view


def reduce_special_object(value: Any) -> Any:
    """A `reducer_override`. Plain arrays without objects never reach it."""
    if isinstance(value, np.ndarray):
        return _reduce_object_array(value) if type(value) is np.ndarray else _reduce_subclass(value)
    if isinstance(value, np.void) and value.base is not None:
        return operator.getitem, (np.asarray(value), ())
    torch = sys.modules.get("torch")
    if torch is not None and type(value) is torch.Tensor:
        return _reduce_tensor(value)
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(value, pandas.DataFrame | pandas.Series):
        return _reduce_table(pandas, value)
    return NotImplemented


def _reduce_object_array(array: NDArray[Any]) -> Any:
    owner: Any = array
    while isinstance(owner.base, np.ndarray | np.void):
        owner = owner.base
    if not owner.flags.owndata:
        raise StateError(
            f"an array of dtype {array.dtype} views a {type(owner.base).__name__}, so its memory "
            "cannot be shared again after a load; keep a copy of it"
        )
    if owner is array:
        # The array exists before its elements, which may refer to it or to its views.
        content = array.__reduce__()[2], array.flags.writeable
        return (
            np.ndarray,
            (array.shape, array.dtype, None, 0, array.strides),
            content,
            None,
            None,
            fill_array,
        )
    offset = array.ctypes.data - owner.ctypes.data
    # A StringDType instance holds the strings of one owner.
    dtype = None if array.dtype == owner.dtype else array.dtype
    return restore_view, (owner, array.shape, dtype, offset, array.strides, array.flags.writeable)


def fill_array(array: NDArray[Any], content: tuple[Any, bool]) -> None:
    state, is_writeable = content
    # `__setstate__` allocates new memory, which views of `array` would not see.
    elements: NDArray[Any] = np.empty(0, array.dtype)
    elements.__setstate__(state)
    array[...] = elements
    array.flags.writeable = is_writeable


def restore_view(
    owner: NDArray[Any],
    shape: tuple[int, ...],
    dtype: Any,
    offset: int,
    strides: tuple[int, ...],
    is_writeable: bool,
) -> NDArray[Any]:
    axes = list(zip(shape, strides, strict=True))
    return create_view(owner, owner.dtype if dtype is None else dtype, offset, axes, is_writeable)


def _reduce_subclass(array: NDArray[Any]) -> Any:
    array_type = type(array)
    has_own_pickling = any(
        getattr(array_type, name) is not getattr(np.ndarray, name)
        for name in ("__reduce__", "__reduce_ex__", "__setstate__")
    )
    if has_own_pickling and array_type is not np.ma.MaskedArray:
        return NotImplemented
    attributes = getattr(array, "__dict__", {})
    if array.dtype.hasobject and array.flags.owndata:
        # A plain view of it would lead back to this array as its owner.
        plain_array = np.array(array, subok=False)
    else:
        plain_array = np.ndarray.view(array, np.ndarray)
    return restore_subclass, (array_type, plain_array), attributes, None, None, fill_attributes


def restore_subclass(array_type: type, plain_array: NDArray[Any]) -> Any:
    return plain_array.view(array_type)


def fill_attributes(target: Any, attributes: dict[str, Any]) -> None:
    if attributes:
        target.__dict__.update(attributes)


def _reduce_table(pandas: Any, table: Any) -> Any:
    # Under copy-on-write, tables share memory until one is written. A loaded table has lost the
    # references that tell it so, and its writes would change the others.
    if not any(block.refs.has_reference() for block in table._mgr.blocks):
        return NotImplemented
    if pandas.__version__.startswith("2.") and pandas.options.mode.copy_on_write is not True:
        return NotImplemented
    return table.copy().__reduce_ex__(5)


def _reduce_tensor(tensor: Any) -> Any:
    if tensor.__dict__:
        return NotImplemented
    try:
        array = tensor.numpy()
    except (RuntimeError, TypeError):
        # It is sparse, on another device, requires a gradient or has no NumPy dtype.
        return NotImplemented
    return restore_tensor, (array,)


def restore_tensor(array: NDArray[Any]) -> Any:
    import torch

    return torch.from_numpy(array)
