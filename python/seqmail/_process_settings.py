"""Makes a handler's change of a setting of the whole process follow its actor.

A hook in each setter records the user's calls among the actor's `Streams.settings`. Its later turns
repeat them, and a turn that overlaps no other first restores the script's values.
"""

import contextlib
import contextvars
import functools
import importlib
import os
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, NamedTuple

from seqmail._global_scan import Global, Path, resolve_path, scan
from seqmail._native import get_streams
from seqmail._object_graph import is_constant
from seqmail._references import Replacement, replace_references
from seqmail._user_code import is_user_module

# Its key in `Streams.settings`
SETTINGS_NAME = "process"
# A module's name, and a setting in it
Key = tuple[str, Any]


class _Store(NamedTuple):
    read_value: Callable[[Any, Any], Any]
    write_value: Callable[[Any, Any, Any], object]


def _read_torch_value(torch: Any, name: str) -> Any:
    if name == "dtype":
        return str(torch.get_default_dtype()).removeprefix("torch.")
    is_warning = torch.is_deterministic_algorithms_warn_only_enabled()
    return torch.are_deterministic_algorithms_enabled(), is_warning


def _write_torch_value(torch: Any, name: str, value: Any) -> None:
    if name == "dtype":
        torch.set_default_dtype(getattr(torch, value))
    else:
        torch.use_deterministic_algorithms(value[0], warn_only=value[1])


def _write_variable(_: Any, name: str, value: str | None) -> None:
    if value is None:
        del os.environ[name]
    else:
        os.environ[name] = value


# Saved states have these names.
_STORES = {
    "os": _Store(lambda _, name: os.getenv(name), _write_variable),
    "pandas": _Store(
        lambda pandas, name: pandas.get_option(name),
        lambda pandas, name, value: pandas.set_option(name, value),
    ),
    "torch": _Store(_read_torch_value, _write_torch_value),
}
# Its settings are a global's path with the method that has sorted it, which cannot be undone.
_SPARSE_MODULE = "scipy.sparse"
_SORTING_FLAGS = {"sort_indices": "has_sorted_indices", "sum_duplicates": "has_canonical_format"}
MODULE_NAMES = *_STORES, _SPARSE_MODULE
# These only pass a call on to a hooked setter.
_FORWARDING_MODULES = "os", "collections.abc", "_collections_abc", "pandas._config.config", "torch"

_lock = threading.RLock()
# For each setting that a turn has changed
_script_values: dict[Key, Any] = {}
# For the thread of each running turn, whether another turn has overlapped it
_running_turns: dict[int, bool] = {}
# By `id` and sorting method, the global matrices that the method would have changed at first
_unsorted_paths: dict[tuple[int, str], Path] = {}
# A change of any context variable makes the turn end with `collect_settings`.
_has_change = contextvars.ContextVar[bool]("seqmail.process_settings")


def install_setter_hooks(module_name: str) -> None:
    module: Any = sys.modules[module_name]
    if module_name == "os":
        for name in "__setitem__", "__delitem__", "setdefault":
            _hook_setter(
                type(os.environ), name, "os", lambda *arguments: map(os.fsdecode, arguments[1:2])
            )
    elif module_name == "torch":
        for name in "_set_default_dtype", "_set_default_tensor_type":
            _hook_setter(module._C, name, "torch", lambda *_: ["dtype"])
        _hook_setter(
            module._C, "_set_deterministic_algorithms", "torch", lambda *_: ["deterministic"]
        )
    elif module_name == "pandas":
        config = module._config.config
        name = "_set_option" if hasattr(config, "_set_option") else "set_option"
        hook = _hook_setter(config, name, "pandas", _list_pandas_names)
        replace_references([hook])
    else:
        for base in {
            *module.csr_array.__mro__,
            *module.bsr_array.__mro__,
            *module.coo_array.__mro__,
        }:
            for name in _SORTING_FLAGS.keys() & vars(base).keys():
                setattr(base, name, _wrap_sorting(vars(base)[name]))


def add_unsorted_matrices(found: list[Global]) -> None:
    for _, value in found if _SPARSE_MODULE in sys.modules else ():
        if str(type(value).__module__).startswith(_SPARSE_MODULE) and (
            path := scan.find_path(value)
        ):
            for name, flag in _SORTING_FLAGS.items():
                if not getattr(value, flag, True):
                    _unsorted_paths[id(value), name] = path


def has_process_changes() -> bool:
    return bool(_script_values)


def read_process_settings() -> dict[Key, Any]:
    """Returns the values in effect that differ from the script's, whichever turn has set them."""
    items = list(_script_values.items())
    return {key: value for key, old_value in items if (value := _read_value(key)) != old_value}


def apply_process_settings(values: dict[Key, Any]) -> None:
    for module_name, name in values:
        importlib.import_module(module_name)
        if module_name == _SPARSE_MODULE:
            # Later code may have removed the matrix.
            with contextlib.suppress(AttributeError, ImportError, KeyError):
                getattr(resolve_path(name[0]), name[1])()
    with _lock:
        _start_turn(values)


@contextlib.contextmanager
def use_process_settings(values: dict[Key, Any]) -> Iterator[None]:
    """It counts as a turn, and restores the earlier values unless another turn is running."""
    for module_name, _ in values:
        importlib.import_module(module_name)
    with _lock:
        is_in_turn = threading.get_ident() in _running_turns
        old_values = _start_turn(values)
    try:
        yield
    finally:
        with _lock:
            if len(_running_turns) == 1:
                _write_values(old_values)
            if not is_in_turn:
                del _running_turns[threading.get_ident()]


def collect_process_settings(values: dict[Key, Any]) -> dict[Key, Any]:
    """Ends the turn, and returns those of the actor's `values` that differ from the script's."""
    with _lock:
        # A context manager of a library may have restored a value without its setter.
        if not _running_turns.pop(threading.get_ident(), True):
            values = {key: _read_value(key) if key[0] in _STORES else True for key in values}
    return {key: value for key, value in values.items() if value != _script_values.get(key)}


def _start_turn(values: dict[Key, Any]) -> dict[Key, Any]:
    """Returns the earlier values."""
    has_overlap = _add_running_turn()
    return _write_values(values if has_overlap else _script_values | values)


def _write_values(values: dict[Key, Any]) -> dict[Key, Any]:
    """Returns the earlier values."""
    old_values = {key: _read_value(key) for key in values if key[0] in _STORES}
    for key, old_value in old_values.items():
        _script_values.setdefault(key, old_value)
        if old_value != values[key]:
            _STORES[key[0]].write_value(sys.modules[key[0]], key[1], values[key])
    return old_values


def _add_running_turn() -> bool:
    """Returns whether another turn is running."""
    _running_turns.setdefault(threading.get_ident(), False)
    if has_overlap := len(_running_turns) > 1:
        _running_turns.update(dict.fromkeys(_running_turns, True))
    return has_overlap


def _hook_setter(
    holder: Any, name: str, module_name: str, list_names: Callable[..., Any]
) -> Replacement:
    @functools.wraps(getattr(holder, name))
    def set_value(*arguments: Any, **options: Any) -> Any:
        caller: Any = sys._getframe(1)
        while caller.f_back and caller.f_globals.get("__name__") in _FORWARDING_MODULES:
            caller = caller.f_back
        if not is_user_module(caller.f_globals.get("__name__")):
            return hook.old(*arguments, **options)
        keys = [(module_name, setting) for setting in list_names(*arguments)]
        old_values = list(map(_read_value, keys))
        result = hook.old(*arguments, **options)
        for key, old_value in zip(keys, old_values, strict=True):
            if is_constant(value := _read_value(key)) and _is_actor_code(caller):
                with _lock:
                    _script_values.setdefault(key, old_value)
                    _add_running_turn()
                _has_change.set(True)
                _record_value(key, value)
            elif key in _script_values:
                _script_values[key] = value
        return result

    del set_value.__wrapped__
    hook = Replacement(getattr(holder, name), set_value)
    setattr(holder, name, set_value)
    return hook


def _wrap_sorting(method: Any) -> Any:
    @functools.wraps(method)
    def sort_entries(matrix: Any) -> Any:
        if path := _unsorted_paths.get((id(matrix), method.__name__)):
            _record_value((_SPARSE_MODULE, (path, method.__name__)), True)
        return method(matrix)

    return sort_entries


def _is_actor_code(frame: FrameType | None) -> bool:
    """An import, a cached function and code behind a declared cache run once for all actors."""
    if (streams := get_streams()) is None or streams.owner != streams.actor:
        return False
    names = {name.rpartition(".")[2] for name in scan.cache_names}
    while frame:
        module_name = frame.f_globals.get("__name__")
        if is_user_module(module_name) and (
            module_name in scan.cache_names or not names.isdisjoint(frame.f_code.co_names)
        ):
            return False
        frame = frame.f_back
    return True


def _record_value(key: Key, value: Any) -> None:
    if (streams := get_streams()) is not None:
        values = streams.settings.get(SETTINGS_NAME, {})
        if key not in values or values[key] != value:
            streams.settings = streams.settings | {SETTINGS_NAME: values | {key: value}}
            streams.revision += 1


def _read_value(key: Key) -> Any:
    return _STORES[key[0]].read_value(sys.modules[key[0]], key[1])


def _list_pandas_names(*arguments: Any) -> list[str]:
    patterns = arguments[0] if arguments and isinstance(arguments[0], dict) else arguments[::2]
    select_options = sys.modules["pandas._config.config"]._select_options
    return [name for pattern in patterns for name in select_options(pattern)]
