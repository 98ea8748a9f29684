"""Finds where two loaded copies of a value differ."""

import functools
import itertools
import pickle
import reprlib
from collections import ChainMap, defaultdict, deque
from collections.abc import Iterator
from typing import Any

import numpy as np

from seqmail._global_values import hash_sparse_matrix, is_generator, is_instance_of_library
from seqmail._library_objects import (
    is_cache_attribute,
    is_empty,
    list_state_parts,
    normalize_attributes,
)
from seqmail._object_graph import (
    ATOM_TYPES,
    DEFINITION_TYPES,
    format_item_label,
    get_attributes,
)
from seqmail._reducers import reduce_special_object
from seqmail._streams import read_generator_state
from seqmail._subclasses import find_attribute_names
from seqmail._user_code import is_user_data

# A PyTorch scheduler and a scikit-learn vectorizer set these only to decide on a warning.
_IGNORED_NAMES = "_opt_called", "_stop_words_id"
_CYCLE_ITEM_COUNT = 1000

# A path, and the value there without and with a reload
Pair = tuple[str, Any, Any]
# It holds the objects, so that a temporary one's id is not reused.
Visited = ChainMap[tuple[int, int], Pair]


def find_difference(
    path: str, expected: Any, actual: Any, *, ignore_caches: bool = False
) -> str | None:
    """Describes the least deep one. It may consume their iterators.

    With `ignore_caches`, it omits what a read of a library's object may change.
    """
    return _compare_pair((path, expected, actual), ChainMap(), ignore_caches)


def _compare_pair(root: Pair, visited: Visited, ignore_caches: bool = False) -> str | None:
    pending = deque([root])
    while pending:
        path, expected, actual = pair = pending.popleft()
        if expected is actual or visited.setdefault((id(expected), id(actual)), pair) is not pair:
            continue
        if type(expected) is not type(actual) or not _are_leaves_equal(expected, actual, visited):
            values = map(reprlib.repr, (expected, actual))
            return "{} is {} without a reload, and {} with one".format(path, *values)
        pending += _pair_children(path, expected, actual, ignore_caches)
    return None


def _are_leaves_equal(expected: Any, actual: Any, visited: Visited) -> bool:
    if isinstance(expected, np.generic):
        return bool(expected == actual or expected.tobytes() == actual.tobytes())
    if type(expected) in ATOM_TYPES or isinstance(expected, bytearray):
        return bool(expected == actual or repr(expected) == repr(actual))
    if isinstance(expected, set | frozenset):
        return _have_equal_elements(list(expected - actual), list(actual - expected), visited)
    return not isinstance(expected, DEFINITION_TYPES) or expected == actual or _is_method(expected)


def _have_equal_elements(expected: list[Any], actual: list[Any], visited: Visited) -> bool:
    """An element that is hashed by its address does not equal its copy, and has any index."""
    for element in expected:
        for index, candidate in enumerate(actual):
            if _compare_pair(("", element, candidate), trial := visited.new_child()) is None:
                visited.update(trial.maps[0])
                del actual[index]
                break
        else:
            return False
    return not actual


def _is_method(value: Any) -> bool:
    return not isinstance(getattr(value, "__self__", None), (*DEFINITION_TYPES, type(None)))


def _pair_children(path: str, expected: Any, actual: Any, ignore_caches: bool) -> Iterator[Pair]:
    if type(expected) in ATOM_TYPES or isinstance(expected, (*DEFINITION_TYPES, np.generic)):
        return
    # The ids of PyTorch's hooks are unique to a process.
    if is_instance_of_library(expected, "torch.utils.hooks", "RemovableHandle"):
        return
    attributes = [get_attributes(expected), get_attributes(actual)]
    names = attributes[0] | attributes[1] if ignore_caches else ()
    cache_names = {name for name in names if _is_library_cache(expected, name, attributes)}
    attributes = [_remove_names(values, cache_names) for values in attributes]
    if ignore_caches:
        attributes = [normalize_attributes(type(expected), values) for values in attributes]
        expected, actual = _remove_read_effects(expected), _remove_read_effects(actual)
    if isinstance(expected, np.ndarray):
        yield from _pair_elements(path, np.asarray(expected), np.asarray(actual))
    elif isinstance(expected, dict | list | tuple | deque | set | frozenset):
        yield f"len({path})", len(expected), len(actual)
        yield from _pair_items(path, expected, actual)
    elif is_instance_of_library(expected, "torch", "Tensor"):
        yield path, _list_tensor_content(expected), _list_tensor_content(actual)
        yield f"{path}.grad", expected.grad, actual.grad
    elif is_instance_of_library(expected, "pandas", "DataFrame", "Series"):
        yield path, _list_table_content(expected), _list_table_content(actual)
        return
    elif ignore_caches and is_instance_of_library(expected, "scipy.sparse", "spmatrix", "sparray"):
        yield f"{path}.format", expected.format, actual.format
        yield path, hash_sparse_matrix(expected), hash_sparse_matrix(actual)
        return
    # These two can encode one value in several ways.
    elif is_instance_of_library(expected, "scipy.spatial", "cKDTree"):
        yield f"{path}.data", expected.data, actual.data
    elif isinstance(expected, itertools.cycle):
        items = [list(itertools.islice(cycle, _CYCLE_ITEM_COUNT)) for cycle in (expected, actual)]
        yield f"list({path})", items[0], items[1]
    elif is_generator(expected):
        yield (
            f"the position of {path}",
            read_generator_state(expected),
            read_generator_state(actual),
        )
    elif not attributes[0]:
        reduced = [_reduce_value(expected), _reduce_value(actual)]
        if cache_names and all(type(parts) is tuple for parts in reduced):
            reduced = [_remove_state_names(parts, cache_names) for parts in reduced]
        yield path, reduced[0], reduced[1]
    for name in attributes[0] | attributes[1]:
        is_lazy = type(getattr(type(expected), name, None)) is functools.cached_property
        if name in _IGNORED_NAMES or (is_lazy and not all(name in values for values in attributes)):
            continue
        first, second = (values.get(name, "<unset>") for values in attributes)
        yield f"{path}.{name}", first, second


def _is_library_cache(owner: Any, name: str, attributes: list[dict[str, Any]]) -> bool:
    owner_type: type = type(owner)
    if is_user_data(owner):
        user_names, library_names = find_attribute_names(owner_type)
        if name not in library_names - user_names:
            return False
    is_unset = any(is_empty(values.get(name)) for values in attributes)
    return is_cache_attribute(owner_type, name, is_unset)


def _remove_names(attributes: dict[str, Any], names: set[str]) -> dict[str, Any]:
    return {name: value for name, value in attributes.items() if name not in names}


def _remove_state_names(reduced: tuple[Any, ...], names: set[str]) -> tuple[Any, ...]:
    function, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
    states = list_state_parts(state, lambda attributes: _remove_names(attributes, names))
    return function, arguments, states, items, pairs


def _remove_read_effects(value: Any) -> Any:
    if isinstance(value, defaultdict) and value.default_factory:
        default = value.default_factory()
        return {key: item for key, item in value.items() if find_difference("", default, item)}
    if is_instance_of_library(value, "decimal", "Context"):
        (value := value.copy()).clear_flags()
    return value


def _list_tensor_content(tensor: Any) -> Any:
    if tensor.is_nested:
        return list(tensor.detach().unbind())
    if "sparse" not in str(tensor.layout):
        return (tensor.dequantize() if tensor.is_quantized else tensor).tolist()
    entries = tensor.detach().to_sparse_coo().coalesce()
    return str(tensor.layout), tensor.shape, entries.indices().tolist(), entries.values().tolist()


def _list_table_content(table: Any) -> dict[str, Any]:
    """Labels may repeat."""
    frame = table.to_frame() if table.ndim == 1 else table
    return {
        "index": frame.index.to_numpy(),
        "columns": frame.columns.to_numpy(),
        "dtypes": list(map(str, frame.dtypes)),
        "values": [column.to_numpy() for _, column in frame.items()],
    }


def _pair_items(path: str, expected: Any, actual: Any) -> Iterator[Pair]:
    if isinstance(expected, dict):
        for index, (first, second) in enumerate(
            zip(expected.items(), actual.items(), strict=False)
        ):
            if "_hooks" not in path.rpartition(".")[2]:
                yield f"{path}.keys()[{index}]", first[0], second[0]
            yield path + format_item_label(first[0], index), first[1], second[1]
    elif not isinstance(expected, set | frozenset):
        for index, items in enumerate(zip(expected, actual, strict=False)):
            yield f"{path}[{index}]", *items


def _pair_elements(path: str, expected: Any, actual: Any) -> Iterator[Pair]:
    layouts = [(str(array.dtype), array.shape) for array in (expected, actual)]
    if layouts[0] != layouts[1]:
        yield f"the dtype and shape of {path}", str(layouts[0]), str(layouts[1])
    elif expected.dtype.hasobject:
        yield path, expected.tolist(), actual.tolist()
    elif expected.tobytes() != actual.tobytes():
        is_nan = (expected != expected) & (actual != actual)
        for index in np.argwhere((expected != actual) & ~is_nan)[:1].tolist():
            yield f"{path}{index}", expected[tuple(index)].item(), actual[tuple(index)].item()


def _reduce_value(value: Any) -> Any:
    """Returns `None` for what a `__setstate__` has created, such as a lock."""
    try:
        reduced = reduce_special_object(value)
        return value.__reduce_ex__(4) if reduced is NotImplemented else reduced
    except (TypeError, ValueError, RuntimeError, pickle.PicklingError):
        return None
