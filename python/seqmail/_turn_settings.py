"""Makes the settings that libraries keep for each thread follow the script and the actor instead.

A turn starts with the script's settings and the actor's earlier changes, which are saved with its
`Streams`. `crates/seqmail-python/src/settings.rs` is the other half.
"""

import contextlib
import contextvars
import dataclasses
import importlib
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from seqmail._global_scan import resolve_path, scan
from seqmail._native import Simulation, get_streams, set_turn_context
from seqmail._object_graph import is_constant
from seqmail._process_settings import MODULE_NAMES, install_setter_guards
from seqmail._stored_settings import (
    PROCESS_SETTINGS_NAME,
    check_process_settings,
    describe_process_differences,
)
from seqmail._user_code import is_user_spec

Values = dict[Any, Any]


class _Library(NamedTuple):
    module_name: str
    read_values: Callable[[Any], Values]
    write_values: Callable[[Any, Values], object]
    # Whether it uses a context variable, and not a variable of the thread.
    uses_context: bool


_DECIMAL_NAMES = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"


def _read_decimal_values(decimal: Any) -> Values:
    context = decimal.getcontext()
    traps = tuple(signal.__name__ for signal, is_set in context.traps.items() if is_set)
    return {name: getattr(context, name) for name in _DECIMAL_NAMES} | {"traps": traps}


def _write_decimal_values(decimal: Any, values: Values) -> None:
    traps = [getattr(decimal, name) for name in values["traps"]]
    decimal.setcontext(decimal.Context(**values | {"traps": traps, "flags": []}))


def _read_torch_values(torch: Any) -> Values:
    device_context = getattr(torch._GLOBAL_DEVICE_CONTEXT, "device_context", None)
    return {
        "grad": torch.is_grad_enabled(),
        "device": device_context and str(device_context.device),
        "flush_denormal": sys.float_info.min / 2 == 0,
    }


def _write_torch_values(torch: Any, values: Values) -> None:
    torch.set_grad_enabled(values["grad"])
    torch.set_default_device(values["device"])
    torch.set_flush_denormal(values["flush_denormal"])


def _read_torch_modes() -> tuple[object, ...] | None:
    """These can change a result too, but belong to a `with` statement or to the process."""
    if (torch := sys.modules.get("torch")) is None:
        return None
    precision = None
    # PyTorch refuses this call after a use of its newer interface for each backend.
    with contextlib.suppress(RuntimeError):
        precision = torch.get_float32_matmul_precision()
    return (
        precision,
        torch.is_inference_mode_enabled(),
        torch._C._len_torch_function_stack(),
        torch._C._len_torch_dispatch_stack(),
        torch._C._get_mkldnn_enabled(),
        torch.get_num_threads(),
    )


def _write_numpy_error_values(_: Any, values: Values) -> None:
    np.seterr(**{name: value for name, value in values.items() if name != "call"})
    np.seterrcall(values["call"])


_HAS_NUMPY_CONTEXT = np.lib.NumpyVersion(np.__version__) >= "2.1.0"
# Saved states have these names.
_LIBRARIES = {
    "decimal": _Library("decimal", _read_decimal_values, _write_decimal_values, True),
    "numpy errors": _Library(
        "numpy",
        lambda _: {**np.geterr(), "call": np.geterrcall()},
        _write_numpy_error_values,
        _HAS_NUMPY_CONTEXT,
    ),
    "numpy printing": _Library(
        "numpy",
        lambda numpy: numpy.get_printoptions(),
        lambda numpy, values: numpy.set_printoptions(**values),
        _HAS_NUMPY_CONTEXT,
    ),
    "sklearn": _Library(
        "sklearn",
        lambda sklearn: sklearn.get_config(),
        lambda sklearn, values: sklearn.set_config(**values),
        False,
    ),
    "torch": _Library("torch", _read_torch_values, _write_torch_values, False),
}
# The user's context variables, by the path of their global
_VARIABLES_NAME = "variables"


@dataclasses.dataclass(eq=False)
class ScriptSettings:
    """What each turn of a node or of one simulation starts with."""

    # For each library that has been imported
    values: dict[str, Values] = dataclasses.field(default_factory=dict)
    # The libraries whose values a copy of `context` does not provide
    explicit_names: set[str] = dataclasses.field(default_factory=set)
    context: contextvars.Context = dataclasses.field(default_factory=contextvars.Context)
    simulation_id: int | None = None


_node_settings = ScriptSettings()
# Those of the open simulations
_simulation_settings: list[ScriptSettings] = []
# A finalizer may close a simulation on a thread that holds it.
_publication_lock = threading.RLock()
# Replaces `ScriptSettings.context` for the event functions of a process that is not a node.
_script_context = contextvars.Context()
# What a copy of `_script_context` does not provide
_script_context_values: dict[str, Values] = {}
_script_torch_modes: tuple[object, ...] | None = None


def capture_script_context() -> None:
    global _script_context, _script_torch_modes
    context, decimal = contextvars.Context(), sys.modules.get("decimal")
    for variable, value in contextvars.copy_context().items():
        # That of `decimal` is mutable, so a handler's changes would reach the events.
        if not isinstance(value, getattr(decimal, "Context", ())):
            context.run(variable.set, value)
    _script_context, _script_torch_modes = context, _read_torch_modes()
    for name, library in _LIBRARIES.items():
        if library.module_name in sys.modules and (name == "decimal" or not library.uses_context):
            _script_context_values[name] = _read_values(name)


def get_script_context() -> contextvars.Context:
    return _script_context


def capture_script_settings() -> None:
    for module_name in sys.modules.keys() & MODULE_NAMES:
        install_setter_guards(module_name)
    _add_libraries(_node_settings, set(sys.modules), contextvars.copy_context())
    _publish_context(_node_settings, dict(contextvars.copy_context()))


def capture_simulation_settings(simulation_id: int | None = None) -> ScriptSettings:
    """The current settings count as the script's for one simulation, until their release."""
    script = ScriptSettings(simulation_id=simulation_id)
    _add_libraries(script, set(sys.modules), contextvars.copy_context())
    _publish_context(script, dict(contextvars.copy_context()), is_new_simulation=True)
    return script


def release_simulation_settings(script: ScriptSettings) -> None:
    with _publication_lock:
        _simulation_settings.remove(script)
        _publish_template()


def _get_script_settings() -> ScriptSettings:
    if not (scripts := _simulation_settings.copy()):
        return _node_settings
    simulation_id = Simulation.get_current_id()
    return next((it for it in scripts if it.simulation_id == simulation_id), scripts[-1])


def _restore_script_variables(script: ScriptSettings) -> None:
    """With several simulations, the native half starts from an empty context."""
    if script is not _node_settings:
        for variable, value in script.context.items():
            variable.set(value)


def accept_settings_of_import(spec: Any, import_module: Callable[[], Any]) -> Any:
    """Only one actor runs a module's code, so what that sets counts as the script's."""
    if not is_user_spec(spec) and spec.name not in (*_LIBRARIES, *MODULE_NAMES):
        return import_module()
    old_values, old_context = _read_all_values(), contextvars.copy_context()
    module = import_module()
    if spec.name in MODULE_NAMES:
        install_setter_guards(spec.name)
    for script in _simulation_settings.copy() or [_node_settings]:
        for name, values in list(script.values.items()):
            values |= _list_changes(old_values.get(name, values), _read_values(name))
        _add_libraries(script, {spec.name}, contextvars.Context())
        _publish_context(script, _list_changed_variables(old_context))
    return module


def apply_settings() -> None:
    _restore_script_variables(script := _get_script_settings())
    streams = get_streams(should_create=False)
    settings = {} if streams is None else streams.settings
    if PROCESS_SETTINGS_NAME in settings:
        check_process_settings(settings[PROCESS_SETTINGS_NAME])
    for name in script.explicit_names | (settings.keys() - {PROCESS_SETTINGS_NAME}):
        if name == _VARIABLES_NAME:
            _set_variables(settings[name])
            continue
        library = _LIBRARIES[name]
        module = __import__(library.module_name)
        values = script.values[name] | settings.get(name, {})
        if library.uses_context or values != library.read_values(module):
            library.write_values(module, values)


def collect_settings() -> None:
    """A value that is not a constant, such as a `Context`, lasts only until the turn's end."""
    script = _get_script_settings()
    variables = _list_changed_variables(script.context)
    changes = {
        name: _list_changes(values, _read_values(name))
        for name, values in list(script.values.items())
        if variables or not _LIBRARIES[name].uses_context
    }
    changes[_VARIABLES_NAME] = _index_by_path(variables)
    settings = _select_settings(changes)
    if (streams := get_streams(should_create=bool(settings))) is not None:
        streams.revision += settings != streams.settings
        streams.settings = settings


def enter_event_settings() -> tuple[contextlib.ExitStack, bool]:
    """Also returns whether the modes that it cannot replace are the script's."""
    stack = enter_script_settings()
    return stack, _script_torch_modes is None or _script_torch_modes == _read_torch_modes()


def enter_script_settings() -> contextlib.ExitStack:
    """Call it in a copy of the script's context. Closing the result restores the settings."""
    _restore_script_variables(script := _get_script_settings())
    settings = {name: script.values[name] for name in list(script.explicit_names)}
    with contextlib.ExitStack() as stack:
        for name, values in (settings if script.values else _script_context_values).items():
            library, old_values = _LIBRARIES[name], _read_values(name)
            if values != old_values:
                module = sys.modules[library.module_name]
                stack.callback(library.write_values, module, old_values)
                library.write_values(module, values)
        if torch := sys.modules.get("torch._C"):
            stack.enter_context(torch._DisableAutocast())
        return stack.pop_all()


def call_with_script_settings(function: Callable[[], Any]) -> Any:
    """Only a node or a simulation has captured them. Elsewhere it uses those in effect."""

    def call_function() -> Any:
        with enter_script_settings():
            return function()

    script = _get_script_settings()
    return script.context.copy().run(call_function) if script.values else function()


def list_differences_from_script(settings: dict[str, Values]) -> list[str]:
    """Describes each of `settings` that has another value in the script."""

    def describe_differences() -> Iterator[str]:
        yield from describe_process_differences(settings.get(PROCESS_SETTINGS_NAME, {}))
        for path, value in settings.get(_VARIABLES_NAME, {}).items():
            with contextlib.suppress(ImportError, KeyError):
                if contextvars.copy_context().get(resolve_path(path)) != value:
                    yield f"the context variable {''.join(path)} = {value!r}"
        for name in sorted(settings.keys() & _LIBRARIES.keys()):
            importlib.import_module(_LIBRARIES[name].module_name)
            for key, value in _list_changes(_read_values(name), settings[name]).items():
                yield f"the {name} setting {key} = {value!r}"

    return list(call_with_script_settings(lambda: list(describe_differences())))


def _set_variables(values: Values) -> None:
    for path, value in values.items():
        # Later code may have removed the variable.
        with contextlib.suppress(ImportError, KeyError):
            resolve_path(path).set(value)


def _add_libraries(
    script: ScriptSettings, module_names: set[str], context: contextvars.Context
) -> None:
    global _script_torch_modes
    if "torch" in module_names:
        _script_torch_modes = _read_torch_modes()
    for name, library in _LIBRARIES.items():
        if library.module_name in module_names:
            script.values[name] = context.run(_read_values, name)


def _publish_context(
    script: ScriptSettings, variables: Values, *, is_new_simulation: bool = False
) -> None:
    context, decimal = script.context.copy(), sys.modules.get("decimal")
    for variable, value in variables.items():
        # That of `decimal` is mutable, so each turn needs its own.
        if not isinstance(value, getattr(decimal, "Context", ())):
            context.run(variable.set, value)
    for name, values in list(script.values.items()):
        if not _LIBRARIES[name].uses_context or values != context.copy().run(_read_values, name):
            script.explicit_names.add(name)
    with _publication_lock:
        script.context = context
        if is_new_simulation:
            _simulation_settings.append(script)
        _publish_template()


def _publish_template() -> None:
    if len(_simulation_settings) > 1:
        set_turn_context(contextvars.Context(), True)
    else:
        script = _get_script_settings()
        set_turn_context(script.context if script.values else None, bool(script.explicit_names))


def _read_values(name: str) -> Values:
    library = _LIBRARIES[name]
    return library.read_values(sys.modules[library.module_name])


def _read_all_values() -> dict[str, Values]:
    return {name: _read_values(name) for name in list(_get_script_settings().values)}


def _list_changes(old: Values, new: Values) -> Values:
    return {} if old == new else {key: item for key, item in new.items() if item != old.get(key)}


def _list_changed_variables(old: contextvars.Context) -> Values:
    items = contextvars.copy_context().items()
    return {variable: value for variable, value in items if old.get(variable, old) is not value}


def _index_by_path(variables: Values) -> Values:
    return {
        path: value for variable, value in variables.items() if (path := scan.find_path(variable))
    }


def _select_settings(changes: dict[str, Values]) -> dict[str, Values]:
    return {
        name: constants
        for name, values in changes.items()
        if values and (constants := _select_constants(values))
    }


def _select_constants(values: Values) -> Values:
    return {key: values[key] for key in sorted(values) if is_constant(values[key])}
