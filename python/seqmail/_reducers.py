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
from seqmail._sets import reduce_set_subclass


def reduce_special_object(value: Any) -> Any:
    """A `reducer_override`. Plain arrays without objects never reach it."""
    if isinstance(value, np.ndarray):
        return _reduce_object_array(value) if type(value) is np.ndarray else _reduce_subclass(value)
    if isinstance(value, np.void) and value.base is not None:
        return operator.getitem, (np.asarray(value), ())
    if isinstance(value, (set, frozenset)):
        return reduce_set_subclass(value)
    torch = sys.modules.get("torch")
    if torch is not None and isinstance(value, torch.Tensor):
        return _reduce_tensor(torch, value)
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


def _reduce_tensor(torch: Any, tensor: Any) -> Any:
    if tensor.grad_fn is not None:
        raise StateError(
            f"a tensor of shape {tuple(tensor.shape)} has the grad_fn {tensor.grad_fn.name()}, and "
            "its autograd graph cannot be saved; keep its detach()"
        )
    # PyTorch's own pickling drops `grad`.
    if type(tensor) is not torch.Tensor:
        if tensor.grad is None:
            return NotImplemented
        function, arguments = tensor.__reduce_ex__(5)
        return function, arguments, (tensor.grad, {}), None, None, fill_tensor
    if tensor.requires_grad or tensor.grad is not None or tensor.__dict__:
        arguments = tensor.detach(), tensor.requires_grad
        return restore_leaf, arguments, (tensor.grad, tensor.__dict__), None, None, fill_tensor
    return _reduce_tensor_memory(torch, tensor)


def _reduce_tensor_memory(torch: Any, tensor: Any) -> Any:
    is_dense = tensor.layout is torch.strided and not (tensor.is_quantized or tensor.is_nested)
    if not (is_dense and tensor.is_cpu):
        return NotImplemented
    if tensor.is_conj():
        return operator.methodcaller("conj"), (tensor.conj(),)
    if tensor.is_neg():
        return operator.methodcaller("_neg_view"), (tensor._neg_view(),)
    try:
        return restore_tensor, (tensor.numpy(),)
    except TypeError:
        # NumPy lacks its dtype, such as bfloat16.
        integers = tensor.view(getattr(torch, f"int{8 * tensor.element_size()}"))
        return operator.methodcaller("view", tensor.dtype), (integers,)


def restore_leaf(data: Any, requires_grad: bool) -> Any:
    return data.requires_grad_(requires_grad)


def fill_tensor(tensor: Any, content: tuple[Any, dict[str, Any]]) -> None:
    tensor.grad, attributes = content
    fill_attributes(tensor, attributes)


def restore_tensor(array: NDArray[Any]) -> Any:
    import torch

    return torch.from_numpy(array)
