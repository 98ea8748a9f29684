"""Refuses a change of a setting of the whole process, which all of a node's actors would see."""

import functools
import importlib
import os
import sys
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any

from seqmail._errors import StateError
from seqmail._references import Replacement, replace_references
from seqmail._user_code import is_user_module

MODULE_NAMES = "os", "pandas", "torch"
# These only pass a call on to a hooked setter.
_FORWARDING_MODULES = (
    *("os", "collections.abc", "_collections_abc", "contextlib"),
    *("pandas._config.config", "torch"),
)


def install_setter_guards(module_name: str) -> None:
    module: Any = sys.modules[module_name]
    if module_name == "os":
        for name in "__setitem__", "__delitem__":
            _guard_setter(type(os.environ), name, _find_variable_change)
    elif module_name == "torch":
        _guard_setter(module._C, "_set_default_tensor_type", lambda _: "PyTorch's default dtype")
        _guard_setter(module._C, "_set_default_dtype", _find_dtype_change)
        _guard_setter(module._C, "_set_deterministic_algorithms", _find_determinism_change)
    else:
        config = module._config.config
        # Each version's other setters call the first of these that it has.
        name = next(filter(vars(config).get, ("_set_option_impl", "_set_option", "set_option")))
        replace_references([_guard_setter(config, name, _find_option_change)])


def read_process_setting(module_name: str, name: str) -> Any:
    """The names and the values are those that states of format 3 store."""
    module = importlib.import_module(module_name)
    if module_name == "os":
        return os.getenv(name)
    if module_name == "pandas":
        return module.get_option(name)
    if name == "dtype":
        return str(module.get_default_dtype()).removeprefix("torch.")
    is_warning = module.is_deterministic_algorithms_warn_only_enabled()
    return module.are_deterministic_algorithms_enabled(), is_warning


def _guard_setter(holder: Any, name: str, find_change: Callable[..., str | None]) -> Replacement:
    """`find_change` takes the setter's arguments, and names a setting that they would change."""
    node_process_id = os.getpid()

    @functools.wraps(getattr(holder, name))
    def set_value(*arguments: Any, **options: Any) -> Any:
        is_guarded = os.getpid() == node_process_id and _is_user_call(sys._getframe(1))
        if is_guarded and (setting := find_change(*arguments, **options)):
            raise StateError(
                f"{setting} is a setting of the whole process, which a handler must not change: "
                "other actors would see it, and a failover would reset it. Set it in the script, "
                "before app.main()"
            )
        return guard.old(*arguments, **options)

    del set_value.__wrapped__
    guard = Replacement(getattr(holder, name), set_value)
    setattr(holder, name, set_value)
    return guard


def _is_user_call(caller: FrameType) -> bool:
    """What a module sets at its import counts as the script's."""
    module_names = [frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(caller)]
    origin = next((name for name in module_names if name not in _FORWARDING_MODULES), None)
    return is_user_module(origin) and importlib._bootstrap.__name__ not in module_names


def _find_variable_change(environment: Any, key: Any, value: Any = None) -> str | None:
    return f"os.environ[{key!r}]" if environment.get(key) != value else None


def _find_dtype_change(dtype: Any) -> str | None:
    is_change = dtype != sys.modules["torch"].get_default_dtype()
    return "PyTorch's default dtype" if is_change else None


def _find_determinism_change(mode: bool, *, warn_only: bool = False) -> str | None:
    is_change = (mode, warn_only) != read_process_setting("torch", "deterministic")
    return "torch.use_deterministic_algorithms" if is_change else None


def _find_option_change(*arguments: Any, **_: Any) -> str | None:
    is_mapping = bool(arguments) and isinstance(arguments[0], dict)
    pairs = arguments[0].items() if is_mapping else zip(arguments[::2], arguments[1::2])  # noqa: B905
    names = (name for name, value in pairs if read_process_setting("pandas", name) != value)
    return next((f"the pandas option {name!r}" for name in names), None)
