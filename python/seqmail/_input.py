"""Pickles input, and describes it so that equal messages count as equal in every driver."""

import copyreg
import io
import pickle
import sys
import types
from typing import Any

import numpy as np

from seqmail._global_values import is_instance_of_library
from seqmail._message_pickling import check_first_instance, dump_message
from seqmail._padding import clear_padding
from seqmail._reducers import reduce_special_object
from seqmail._streams import reduce_global_generator


def dump_input(message: Any) -> bytes:
    if "torch" not in sys.modules:
        return dump_message(message)
    file = io.BytesIO()
    _TensorPickler(file, 5).dump(message)
    return file.getvalue()


def list_value_parts(value: Any) -> tuple[Any, ...]:
    """Returns what the fingerprint of `value` covers, for a type that is not a plain container.

    Run directories store digests of fingerprints, so the result for a value must never change.
    """
    value_type = type(value)
    if value_type is int:
        return "int", hex(value)
    if value_type is str:
        return "str", value.encode(errors="surrogatepass")
    if value_type in (bytearray, pickle.PickleBuffer):
        return value_type, bytes(value)
    if isinstance(value, type | types.FunctionType):
        return "global", value.__module__, value.__qualname__
    if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
        array = np.asarray(value)
        cleared = clear_padding(array)
        if value_type is np.ndarray or isinstance(value, np.generic) or cleared is not array:
            layout = array.dtype if array.dtype.kind == "V" else array.dtype.str
            mask = np.ma.getmask(value) if isinstance(value, np.ma.MaskedArray) else None
            return value_type.__name__, layout, array.shape, cleared.tobytes(), mask
    if is_instance_of_library(value, "scipy.spatial", "cKDTree"):
        return _list_tree_parts(value)
    reduced = _reduce_value(value)
    if isinstance(reduced, str):
        return "global", getattr(value, "__module__", None), reduced
    function, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
    if isinstance(value, set | frozenset):
        arguments = frozenset(value)
    return function, arguments, state, list(items or ()), list(pairs or ())


def _list_tree_parts(tree: Any) -> tuple[Any, ...]:
    """Leaves out the buffer with the nodes of a `cKDTree`, which hold addresses."""
    parts = type(tree), tree.data, tree.indices, tree.leafsize, tree.boxsize
    if type(tree).__module__.startswith("scipy."):
        return parts
    nodes = sys.modules["scipy.spatial"].cKDTree.__getstate__(tree)[0]

    def remove_nodes(value: Any, depth: int) -> Any:
        if depth and type(value) in (tuple, list, dict):
            items = value.items() if type(value) is dict else enumerate(value)
            return [(key, remove_nodes(item, depth - 1)) for key, item in items]
        is_buffer = type(value) is type(nodes) and getattr(value, "dtype", "S1") == "S1"
        return None if is_buffer and bytes(value) == bytes(nodes) else value

    # A subclass pickles its own attributes in containers around the state of its base class.
    return *parts, remove_nodes(_reduce_value(tree), 5)


def _reduce_value(value: Any) -> Any:
    # A distribution holds the driver's global generator, whose state is not part of its value.
    for reduce in (_TensorPickler.reducer_override, reduce_global_generator):
        if (reduced := reduce(value)) is not NotImplemented:
            return reduced
    registered = copyreg.dispatch_table.get(type(value))
    return registered(value) if registered else value.__reduce_ex__(5)


class _TensorPickler(pickle.Pickler):
    """PyTorch's own pickles contain the address of a tensor's memory."""

    @staticmethod
    def reducer_override(value: Any) -> Any:
        if not is_instance_of_library(value, "torch", "Tensor"):
            return check_first_instance(value)
        is_leaf = value.grad_fn is None
        return reduce_special_object(value if is_leaf else value.detach().requires_grad_())
