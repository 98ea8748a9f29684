"""Saves the array-like objects whose own pickling would lose shared memory, flags or attributes.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

import functools
import operator
import sys
from collections import OrderedDict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._global_values import is_generator, is_instance_of_library
from seqmail._instances import Reducer, choose_instance_reducer
from seqmail._native import create_view
from seqmail._sets import reduce_set_subclass
from seqmail._streams import is_stream_proxy, reduce_global_generator

_TENSOR_HOOK_NAMES = "_backward_hooks", "_post_accumulate_grad_hooks"

_reducers: dict[type, Reducer | None] = {}


def reduce_special_object(value: Any) -> Any:
    """A `reducer_override`. Plain arrays without objects never reach it."""
    try:
        reducer = _reducers[type(value)]
    except KeyError:
        reducer = choose_instance_reducer(type(value), _choose_reducer(value))
        _reducers[type(value)] = reducer
    return reducer(value) if reducer else NotImplemented


def list_tensor_hooks(value: Any) -> dict[str, Any]:
    """Returns each of a tensor's dictionaries of hooks by its attribute name."""
    names = _TENSOR_HOOK_NAMES if is_instance_of_library(value, "torch", "Tensor") else ()
    return {name: hooks for name in names if (hooks := getattr(value, name)) is not None}


def _choose_reducer(value: Any) -> Reducer | None:
    if isinstance(value, np.ndarray):
        return _reduce_object_array if type(value) is np.ndarray else _reduce_subclass
    if isinstance(value, np.void):
        return _reduce_record
    if isinstance(value, (set, frozenset)):
        return reduce_set_subclass
    if type(value) is OrderedDict:
        return _reduce_ordered_dict
    if is_generator(value) or is_stream_proxy(value):
        return reduce_global_generator
    if is_instance_of_library(value, "torch", "Tensor"):
        return functools.partial(_reduce_tensor, sys.modules["torch"])
    if is_instance_of_library(value, "torch.optim", "Optimizer"):
        return _reduce_optimizer
    if is_instance_of_library(value, "pandas", "DataFrame", "Series"):
        return functools.partial(_reduce_table, sys.modules["pandas"])
    return None


def _reduce_ordered_dict(mapping: OrderedDict[Any, Any]) -> Any:
    """Its own method searches the class for slots each time. A PyTorch module has a dozen."""
    return NotImplemented if mapping or vars(mapping) else (OrderedDict, ())


def _reduce_record(record: np.void) -> Any:
    return NotImplemented if record.base is None else (operator.getitem, (np.asarray(record), ()))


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
    # PyTorch's own pickling drops `grad` and the hooks.
    hooks = (
        list_tensor_hooks(tensor)
        if tensor._backward_hooks is not None or tensor._post_accumulate_grad_hooks is not None
        else {}
    )
    if type(tensor) is not torch.Tensor:
        if tensor.grad is None and not hooks:
            return NotImplemented
        function, arguments = tensor.__reduce_ex__(5)
        return function, arguments, (tensor.grad, hooks), None, None, fill_tensor
    if tensor.requires_grad or tensor.grad is not None or tensor.__dict__ or hooks:
        arguments, attributes = (tensor.detach(), tensor.requires_grad), tensor.__dict__ | hooks
        return restore_leaf, arguments, (tensor.grad, attributes), None, None, fill_tensor
    return _reduce_tensor_memory(torch, tensor)


def _reduce_optimizer(optimizer: Any) -> Any:
    """`Optimizer.__getstate__` drops the hooks, and every attribute of a subclass."""
    create, arguments, state, *_ = optimizer.__reduce_ex__(5)
    has_own_state = type(optimizer).__getstate__.__module__ != "torch.optim.optimizer"
    attributes = {
        name: value
        for name, value in vars(optimizer).items()
        # A scheduler replaces `step` with a closure, only to warn about the order of the calls.
        if (name.endswith("_hooks") if has_own_state else name != "step")
    }
    return create, arguments, attributes | state if isinstance(state, dict) else state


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
    for name, value in attributes.items():
        # The assignment of hooks registers them with autograd.
        object.__setattr__(tensor, name, value)


def restore_tensor(array: NDArray[Any]) -> Any:
    import torch

    return torch.from_numpy(array)
