"""Saves the array-like objects whose own pickling would lose shared memory, flags or attributes.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

import ctypes
import functools
import gc
import io
import itertools
import operator
import sys
from collections import OrderedDict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._errors import StateError
from seqmail._global_values import find_sampler_generator, is_generator, is_instance_of_library
from seqmail._instances import choose_instance_reducer
from seqmail._loading import current_load
from seqmail._native import create_view
from seqmail._object_graph import CONTAINER_TYPES, get_attributes, list_slot_names
from seqmail._streams import is_stream_proxy, reduce_global_generator
from seqmail._subclasses import (
    REDUCE_NAMES,
    STATE_NAMES,
    Reducer,
    choose_subclass_reducer,
    fill_added_attributes,
    has_user_method,
    has_user_pickling,
    inherits_methods,
    reduce_with_added_attributes,
)
from seqmail._table_state import (
    reduce_block,
    reduce_references,
    reduce_series_manager,
    reduce_table,
)
from seqmail._user_code import is_user_class

_ARRAY_PICKLING_NAMES = "__reduce__", "__reduce_ex__", "__setstate__"
_TENSOR_HOOK_NAMES = "_backward_hooks", "_post_accumulate_grad_hooks"

# The name of each type's view of the dictionary, and the function that iterates over it. Keys
# cannot change during an iteration, so Python's list of the remaining ones is equivalent.
_DICT_ITERATORS: dict[type, tuple[str, Any]] = {
    type(iterate(getattr({}, name)())): (name, iterate)
    for name in ("values", "items")
    for iterate in (iter, reversed)
}
# One type serves every view of an `OrderedDict`. The keys are the values of its C field `kind`.
_ORDERED_ITERATOR_TYPE = type(iter(OrderedDict[Any, Any]()))
_ORDERED_ITERATOR_KINDS: dict[int, tuple[str, Any]] = {
    4: ("values", iter),
    5: ("values", reversed),
    6: ("items", iter),
    7: ("items", reversed),
}

_reducers: dict[type, Reducer | None] = {}


def reduce_special_object(value: Any) -> Any:
    """A `reducer_override`. Plain arrays without objects never reach it."""
    try:
        reducer = _reducers[type(value)]
    except KeyError:
        reducer = choose_instance_reducer(type(value), _choose_reducer(value))
        _reducers[type(value)] = reducer
    return reducer(value) if reducer else NotImplemented


def list_user_loaded_types(actor_class: type) -> list[int]:
    """Returns the `id` of each saved class whose load runs the user's code."""
    types = actor_class, *_reducers
    return [id(cls) for cls in types if has_user_method(cls, "__setstate__", *REDUCE_NAMES)]


def is_saved_exactly(value: Any) -> bool:
    """Whether it is a container or an array whose content and attributes no library rebuilds."""
    value_type = type(value)
    if issubclass(value_type, np.ndarray):
        return _has_array_pickling(value_type)
    return value_type in (*CONTAINER_TYPES, OrderedDict) or bool(
        choose_subclass_reducer(value_type)
    )


def list_tensor_hooks(value: Any) -> dict[str, Any]:
    """Returns each of a tensor's dictionaries of hooks by its attribute name."""
    names = _TENSOR_HOOK_NAMES if is_instance_of_library(value, "torch", "Tensor") else ()
    return {name: hooks for name in names if (hooks := getattr(value, name)) is not None}


def _choose_reducer(value: Any) -> Reducer | None:
    if isinstance(value, np.ndarray):
        return _reduce_object_array if type(value) is np.ndarray else _reduce_subclass
    if isinstance(value, np.void):
        return _reduce_record
    if reducer := choose_subclass_reducer(type(value)):
        return reducer
    if type(value) is io.BytesIO:
        return _reduce_stream
    if type(value) is OrderedDict:
        return _reduce_ordered_dict
    if is_stream_proxy(value):
        return reduce_global_generator
    if is_generator(value):
        return _reduce_generator
    if find_sampler_generator(value) and not has_user_pickling(type(value)):
        return _reduce_sampler
    if is_instance_of_library(value, "torch", "Tensor"):
        return functools.partial(_reduce_tensor, sys.modules["torch"])
    if is_instance_of_library(value, "torch.optim", "Optimizer"):
        return _reduce_optimizer
    if is_instance_of_library(value, "pandas", "DataFrame", "Series", "Index"):
        return reduce_table
    if is_instance_of_library(value, "pandas._libs.internals", "BlockValuesRefs"):
        return reduce_references
    if is_instance_of_library(value, "pandas._libs.internals", "Block"):
        return reduce_block
    if is_instance_of_library(value, "pandas.core.internals.managers", "SingleBlockManager"):
        return reduce_series_manager
    if _has_polynomial_pickling(value):
        return _reduce_polynomial
    if type(value) in _DICT_ITERATORS:
        return _reduce_dict_iterator
    if type(value) is _ORDERED_ITERATOR_TYPE:
        return _reduce_ordered_iterator
    if is_instance_of_library(value, "scipy.spatial", "cKDTree"):
        return None if has_user_pickling(type(value)) else _reduce_tree
    return None


def _reduce_tree(tree: Any) -> Any:
    """SciPy's `__getstate__` copies the points, which the state may also hold elsewhere."""
    create, arguments, (nodes, points, *other_fields), *_ = tree.__reduce_ex__(5)
    if not (np.shape(points) == tree.data.shape and np.array_equal(points, tree.data)):
        return NotImplemented
    return create, arguments, (nodes, tree.data, *other_fields)


def _reduce_dict_iterator(iterator: Any) -> Any:
    """Python would save a list of the remaining items."""
    if not (count := operator.length_hint(iterator)):
        return NotImplemented
    # The first referent may be the tuple that an iterator of items reuses.
    source = next(it for it in gc.get_referents(iterator) if isinstance(it, dict))
    length = dict.__len__(source)
    return restore_dict_iterator, (source, *_DICT_ITERATORS[type(iterator)], length, count)


def _reduce_ordered_iterator(iterator: Any) -> Any:
    kind = ctypes.c_int.from_address(id(iterator) + object.__basicsize__).value
    if kind not in _ORDERED_ITERATOR_KINDS or not (count := len(iterator.__reduce__()[1][0])):
        return NotImplemented
    source = next(it for it in gc.get_referents(iterator) if isinstance(it, OrderedDict))
    length = dict.__len__(source)
    arguments = source, *_ORDERED_ITERATOR_KINDS[kind], length, count, OrderedDict
    return restore_dict_iterator, arguments


def restore_dict_iterator(
    source: Any, name: str, iterate: Any, length: int, count: int, cls: type = dict
) -> Any:
    if dict.__len__(source) != length:
        arguments = source, name, iterate, length, count
        return _DeferredDictIterator(arguments if cls is dict else (*arguments, cls))
    iterator = iterate(getattr(cls, name)(source))
    next(itertools.islice(iterator, length - count, length - count), None)
    return iterator


class _DeferredDictIterator:
    """An iterator in a reference cycle, which is loaded before its dictionary is complete."""

    def __init__(self, arguments: tuple[Any, ...]) -> None:
        self._arguments = arguments
        self._iterator: Any = None

    def __iter__(self) -> Any:
        return self

    def __next__(self) -> Any:
        if self._iterator is None:
            if isinstance(iterator := restore_dict_iterator(*self._arguments), type(self)):
                raise RuntimeError("dictionary changed size during iteration")
            self._iterator = iterator
        return next(self._iterator)

    def __reduce__(self) -> Any:
        if self._iterator is None:
            return restore_dict_iterator, self._arguments
        reduced = reduce_special_object(self._iterator)
        return self._iterator.__reduce__() if reduced is NotImplemented else reduced


def _has_polynomial_pickling(value: Any) -> bool:
    base = getattr(sys.modules.get("numpy.polynomial._polybase"), "ABCPolyBase", None)
    return (
        base is not None
        and issubclass(type(value), base)
        and inherits_methods(type(value), base, *REDUCE_NAMES, *STATE_NAMES)
        and not (has_user_pickling(type(value)) or list_slot_names(type(value)))
    )


def _reduce_polynomial(polynomial: Any) -> Any:
    """NumPy's `__getstate__` copies the arrays, which the state may also hold elsewhere."""
    return *polynomial.__reduce_ex__(5)[:2], dict(vars(polynomial))


def _reduce_generator(generator: Any) -> Any:
    reduced = reduce_global_generator(generator)
    if reduced is NotImplemented and not has_user_pickling(type(generator)):
        return reduce_with_added_attributes(generator)
    return reduced


def _reduce_sampler(sampler: Any) -> Any:
    create, arguments = sampler.__reduce__()
    return functools.partial(create, random_state=find_sampler_generator(sampler)), arguments


def _reduce_stream(stream: io.BytesIO) -> Any:
    try:
        stream.write(b"")
    except BufferError:
        raise StateError(
            "a view from getbuffer() shares memory with it, and would not after a load"
        ) from None
    return NotImplemented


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


def _has_array_pickling(array_type: type) -> bool:
    bases = np.ndarray, np.ma.MaskedArray
    return any(
        issubclass(array_type, base) and inherits_methods(array_type, base, *_ARRAY_PICKLING_NAMES)
        for base in bases
    )


def _reduce_subclass(array: NDArray[Any]) -> Any:
    array_type = type(array)
    if not _has_array_pickling(array_type):
        return NotImplemented
    if array.dtype.hasobject and array.flags.owndata:
        # A plain view of it would lead back to this array as its owner.
        plain_array = np.array(array, subok=False)
        plain_array.flags.writeable = array.flags.writeable
    else:
        plain_array = np.ndarray.view(array, np.ndarray)
    restore = restore_owning_subclass if array.flags.owndata else restore_subclass
    attributes = get_attributes(array)
    return restore, (array_type, plain_array), attributes, None, None, fill_added_attributes


def restore_owning_subclass(array_type: Any, plain_array: NDArray[Any]) -> Any:
    """It can be resized again, unless the state has views of it, which also prevented that."""
    # The two references are those of `plain_array` and of the call.
    if plain_array.dtype.hasobject or sys.getrefcount(plain_array.base) > 2:
        return restore_subclass(array_type, plain_array)
    array = plain_array.view(array_type)
    owner = np.ndarray.copy(array, "K")
    owner.flags.writeable = array.flags.writeable
    return owner


def restore_subclass(array_type: type, plain_array: NDArray[Any]) -> Any:
    return plain_array.view(array_type)


def fill_attributes(target: Any, attributes: dict[str, Any]) -> None:
    if attributes:
        target.__dict__.update(attributes)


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
    if _is_plain_tensor_subclass(torch, type(tensor)):
        with torch._C.DisableTorchFunctionSubclass():
            arguments = (
                type(tensor),
                tensor.detach().as_subclass(torch.Tensor),
                tensor.requires_grad,
            )
            content = tensor.grad, get_attributes(tensor) | hooks
        return restore_tensor_subclass, arguments, content, None, None, fill_tensor
    if type(tensor) is not torch.Tensor:
        if tensor.grad is None and not hooks:
            return NotImplemented
        function, arguments = tensor.__reduce_ex__(5)
        return function, arguments, (tensor.grad, hooks), None, None, fill_tensor
    if tensor.requires_grad or tensor.grad is not None or tensor.__dict__ or hooks:
        leaf, attributes = (tensor.detach(), tensor.requires_grad), tensor.__dict__ | hooks
        return restore_leaf, leaf, (tensor.grad, attributes), None, None, fill_tensor
    return _reduce_tensor_memory(torch, tensor)


def _is_plain_tensor_subclass(torch: Any, tensor_type: type) -> bool:
    """PyTorch's own pickling copies the memory of one, and makes a `Parameter` of its subclass."""
    return (
        is_user_class(tensor_type)
        and not has_user_pickling(tensor_type)
        and inherits_methods(tensor_type, torch.Tensor, "__torch_dispatch__")
    )


def restore_tensor_subclass(tensor_type: type, data: Any, requires_grad: bool) -> Any:
    return type(data)._make_subclass(tensor_type, data, requires_grad)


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

    tensor, base, load = torch.from_numpy(array), array.base, current_load.get()
    if load is None or not (isinstance(base, np.ndarray) and base.flags.forc and array.size):
        return tensor
    offset, remainder = divmod(array.ctypes.data - base.ctypes.data, array.itemsize)
    if remainder or not base.flags.writeable:
        return tensor
    # Views share one storage again, which `deepcopy` and `share_memory_` rely on.
    if id(base) not in load.storages:
        memory = torch.from_numpy(base.ravel("K").view(np.uint8))
        load.storages[id(base)] = base, memory.untyped_storage()
    return tensor.new_empty(0).set_(
        load.storages[id(base)][1], offset, tensor.shape, tensor.stride()
    )
