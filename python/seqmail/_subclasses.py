"""Saves what a pickling method that a class has inherited from a library does not know of.

Such a method omits the attributes that other code has set. Its load also calls the constructor and
the `__setitem__` of a subclass, which may expect other arguments, or attributes that are unset.

Saved states name the `restore_` and `fill_` functions, so those keep their names and signatures.
"""

import copyreg
import functools
import itertools
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import Any

from seqmail._hashed_containers import fill_mapping, fill_set_table, get_base_mapping_type
from seqmail._loading import set_state
from seqmail._native import encode_set_layout
from seqmail._object_graph import get_attributes, get_namespace, list_slot_names
from seqmail._user_code import is_user_class, is_user_module

Reducer = Callable[[Any], Any]

REDUCE_NAMES = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"
STATE_NAMES = "__getstate__", "__setstate__"
_MUTABLE_BASES = Counter, defaultdict, OrderedDict, dict, deque, list, set
# Each returns the value of an instance as the base type.
_IMMUTABLE_BASES: dict[Any, Callable[[Any], Any]] = {
    base: vars(base)["__getnewargs__"] for base in (tuple, int, float, complex, str, bytes)
}


def has_user_method(value_type: type, *names: str) -> bool:
    """A method that `dataclasses` or `namedtuple` has generated does not count."""
    methods = (getattr(value_type, name, None) for name in names)
    return any(is_user_module(getattr(method, "__module__", None)) for method in methods)


def has_user_pickling(value_type: type) -> bool:
    return value_type in copyreg.dispatch_table or has_user_method(
        value_type, *REDUCE_NAMES, *STATE_NAMES
    )


def inherits_methods(value_type: type, base: type, *names: str) -> bool:
    return all(getattr(value_type, name, None) is getattr(base, name, None) for name in names)


def choose_subclass_reducer(value_type: type) -> Reducer | None:
    """For a subclass of a built-in container, number or string."""
    bases = (*_MUTABLE_BASES, frozenset, *_IMMUTABLE_BASES)
    base: Any = next((base for base in bases if issubclass(value_type, base)), None)
    if base is None or value_type in copyreg.dispatch_table:
        return None
    if not (is_user_class(value_type) or base in (set, frozenset) or value_type is Counter):
        return None
    if base in _IMMUTABLE_BASES:
        needs_reducer = has_user_method(value_type, "__new__") and not has_user_pickling(value_type)
        if not (needs_reducer and inherits_methods(value_type, base, *REDUCE_NAMES[:2])):
            return None
        return functools.partial(_reduce_immutable, base)
    if not inherits_methods(value_type, base, *REDUCE_NAMES):
        return None
    # Without a `__setstate__`, such a class relies on its constructor for what it omits.
    is_constructed = base not in (dict, list) and not hasattr(value_type, "__setstate__")
    if is_constructed and not inherits_methods(value_type, base, "__getstate__"):
        return None
    return functools.partial(_reduce_container, base)


def _reduce_immutable(base: Any, value: Any) -> Any:
    arguments = base, type(value), _IMMUTABLE_BASES[base](value)
    return restore_immutable, arguments, value.__getstate__()


def restore_immutable(base: Any, value_type: type, arguments: tuple[Any, ...]) -> Any:
    return base.__new__(value_type, *arguments)


def _reduce_container(base: Any, value: Any) -> Any:
    content: Any
    option = None
    if issubclass(base, dict):
        content = list(itertools.chain.from_iterable(list_items(value)))
        option = value.default_factory if base is defaultdict else None
    elif base in (set, frozenset):
        content = tuple(base.__iter__(value)), encode_set_layout(value)
    else:
        content = list(base.__iter__(value))
        option = value.maxlen if base is deque else None
    # The container exists before its items, which may refer to it.
    is_shared = has_shared_attributes(value)
    state = content, option, value.__getstate__(), vars(value) if is_shared else None
    return restore_container, (base, type(value)), (base, *state), None, None, fill_container


def list_items(mapping: dict[Any, Any]) -> list[tuple[Any, Any]]:
    """It runs no method of a subclass."""
    return list(get_base_mapping_type(type(mapping)).items(mapping))


def restore_container(base: Any, value_type: type) -> Any:
    return base.__new__(value_type)


def fill_container(target: Any, saved: tuple[Any, ...]) -> None:
    base, content, option, state, shared_attributes = saved
    if shared_attributes is not None:
        object.__setattr__(target, "__dict__", shared_attributes)
    if issubclass(base, dict):
        fill_mapping(target, content, get_base_mapping_type(base).__setitem__)
        if base is defaultdict:
            defaultdict.__init__(target, option)
    elif base in (set, frozenset):
        fill_set_table(target, *content)
    else:
        base.__init__(target, content, *([option] if base is deque else []))
    set_state(target, state)


def has_shared_attributes(value: Any) -> bool:
    """Whether another object refers to its `__dict__`, as in `self.__dict__ = self`."""
    return bool(type(value).__dictoffset__) and (
        _count_dictionary_references(value) != _UNSHARED_REFERENCE_COUNT
    )


def _count_dictionary_references(value: Any) -> int:
    return sys.getrefcount(value.__dict__)


_UNSHARED_REFERENCE_COUNT = _count_dictionary_references(lambda: None)


def reduce_with_added_attributes(value: Any) -> Any:
    """For an instance whose pickling is a library's."""
    value_type: type = type(value)
    attributes = get_added_attributes(value)
    base = _find_constructor_base(value_type)
    if not attributes and base is None:
        return NotImplemented
    if isinstance(reduced := value.__reduce_ex__(5), str):
        return reduced
    if base and reduced[0] is value_type:
        reduced = restore_instance, (base, value_type, reduced[1]), *reduced[2:]
        attributes = get_attributes(value)
    state = reduced[2] if len(reduced) > 2 and isinstance(reduced[2], dict) else {}
    omitted = {name: item for name, item in attributes.items() if name not in state}
    return add_final_state(reduced, fill_added_attributes, omitted) if omitted else reduced


def restore_instance(base: Any, value_type: type, arguments: tuple[Any, ...]) -> Any:
    value = base.__new__(value_type, *arguments)
    if base.__init__ is not object.__init__:
        base.__init__(value, *arguments)
    return value


def fill_added_attributes(target: Any, attributes: dict[str, Any]) -> None:
    slot_names = list_slot_names(type(target))
    for name, value in attributes.items():
        if name in slot_names:
            object.__setattr__(target, name, value)
        else:
            vars(target)[sys.intern(name)] = value


def add_final_state(reduced: Any, fill: Callable[[Any, Any], None], content: Any) -> Any:
    """Returns a result of `__reduce__` whose load ends with `fill(value, content)`."""
    create, arguments, state, items, pairs, first_fill = (*reduced, *[None] * 4)[:6]
    return create, arguments, (first_fill, state, fill, content), items, pairs, fill_in_sequence


def fill_in_sequence(target: Any, saved: tuple[Any, ...]) -> None:
    first_fill, state, fill, content = saved
    if state is not None:
        (first_fill or set_state)(target, state)
    fill(target, content)


def get_added_attributes(value: Any) -> dict[str, Any]:
    """Returns those that the user's code has set on an instance of a library's class."""
    value_type: type = type(value)
    user_names, library_names = find_attribute_names(value_type)
    attributes = get_attributes(value) if user_names else get_namespace(value) or {}
    return {
        name: item
        for name, item in attributes.items()
        if isinstance(name, str)
        and (name in user_names or not (name in library_names or name.startswith("_")))
    }


@functools.cache
def _find_constructor_base(value_type: type) -> type | None:
    """Returns the standard class whose constructor's arguments its `__reduce__` has in mind."""
    if not has_user_method(value_type, "__new__", "__init__"):
        return None
    base = next(base for base in value_type.__mro__ if not is_user_class(base))
    is_standard = base.__module__.partition(".")[0] in sys.stdlib_module_names
    return base if is_standard and inherits_methods(value_type, base, *REDUCE_NAMES) else None


@functools.cache
def find_attribute_names(value_type: type) -> tuple[frozenset[str], frozenset[str]]:
    """Returns the names that its bases mention: those of the user, and those of libraries."""
    user_names: set[str] = set()
    library_names: set[str] = set()
    for base in value_type.__mro__:
        names = user_names if is_user_class(base) else library_names
        for name, member in list(vars(base).items()):
            names.add(name)
            names.update(_iterate_mentioned_names(member))
    # A subclass may read a library's attribute, but usually not a private one.
    private_names = {name for name in library_names if name.startswith("_")}
    # The methods of a pandas table mention most words, and all of its own attributes are private.
    if hasattr(value_type, "_internal_names_set"):
        library_names = private_names
    return frozenset(user_names - private_names), frozenset(library_names)


def _iterate_mentioned_names(value: Any) -> Iterator[str]:
    if type(value) is str:
        yield value
    elif type(value) in (tuple, frozenset):
        for item in value:
            yield from _iterate_mentioned_names(item)
    elif type(value) is CodeType:
        yield from _iterate_mentioned_names(value.co_names + value.co_consts)
    elif type(value) is FunctionType:
        yield from _iterate_mentioned_names((value.__code__, vars(value).get("__wrapped__")))
    elif type(value) is property:
        yield from _iterate_mentioned_names((value.fget, value.fset))
    elif type(value) in (classmethod, staticmethod):
        yield from _iterate_mentioned_names(value.__func__)
