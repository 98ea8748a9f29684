"""Prepares a process to run handlers, once the script has made its definitions."""

import functools
import gc
import importlib
import os
import sys
from collections.abc import Callable
from typing import Any

from seqmail._alignment import align_arrays
from seqmail._cached_functions import select_caches, wrap_caches
from seqmail._errors import StateError
from seqmail._generator_state import find_table_addresses
from seqmail._global_scan import scan
from seqmail._global_values import view_memory
from seqmail._global_watch import accept_changes_of_import, watch_globals, watch_memory
from seqmail._native import call_with_streams, reset_row_checks
from seqmail._streams import install_stream_proxies, replaced_generators
from seqmail._torch_streams import install_torch_streams
from seqmail._turn_settings import (
    accept_settings_of_import,
    capture_script_settings,
)
from seqmail._user_code import is_user_spec


def prepare_handler_process(seed: int) -> None:
    """Call it before `gc.freeze`, which hides the references that it replaces."""
    align_arrays()
    _install_streams()
    capture_script_settings()
    scan.on_modules_added = lambda found: wrap_caches(select_caches(found), seed)
    try:
        watch_globals()
    except StateError as error:
        sys.exit(f"error: {error}")
    for library in "random", "numpy":
        watch_memory(
            view_memory(find_table_addresses(replaced_generators[library])),
            f"a turn on this node has drawn from the process's generator of {library}, which is "
            "not saved, through a function that an extension's object holds. Give that object a "
            "function of your own instead, such as `lambda: random.random()`",
        )
    # Every first import calls it. A finder would have to replace each module's loader.
    bootstrap: Any = importlib._bootstrap
    bootstrap._load_unlocked = _wrap_loading(bootstrap._load_unlocked)


def prepare_hook_process(seed: int) -> None:
    """Gives cached functions the random numbers that they have in the nodes."""

    def wrap_new_caches(found: list[Any]) -> None:
        if (caches := select_caches(found)) and not replaced_generators:
            gc.unfreeze()
            _install_streams()
        wrap_caches(caches, seed)

    def load_module(spec: Any) -> Any:
        if spec.name == "torch" and replaced_generators:
            _add_torch_streams(spec.loader)
        if not is_user_spec(spec):
            return load_unlocked(spec)
        running_imports.append(spec.name)
        try:
            return load_unlocked(spec)
        finally:
            running_imports.remove(spec.name)
            if not running_imports:
                scan.add_new_modules()

    running_imports: list[str] = []
    scan.on_modules_added = wrap_new_caches
    scan.add_new_modules()
    bootstrap: Any = importlib._bootstrap
    load_unlocked, bootstrap._load_unlocked = bootstrap._load_unlocked, load_module


def prepare_simulation() -> None:
    """Gives actors their own random streams. Other code still draws from the process's."""
    align_arrays()
    reset_row_checks()
    if not replaced_generators:
        _install_streams()
    elif "torch" not in replaced_generators and (torch := sys.modules.get("torch")):
        install_torch_streams(torch)
    scan.refresh_modules()


def _install_streams() -> None:
    if torch := sys.modules.get("torch"):
        install_torch_streams(torch, "random", "numpy")
    else:
        install_stream_proxies("random", "numpy")


def _wrap_loading(load_unlocked: Callable[[Any], Any]) -> Callable[[Any], Any]:
    node_process_id = os.getpid()

    def load_module(spec: Any) -> Any:
        if spec.name == "torch":
            _add_torch_streams(spec.loader)
        load = functools.partial(load_unlocked, spec)
        # A forked child may have inherited the watch's locks from another thread.
        if os.getpid() != node_process_id:
            return load()
        load = functools.partial(accept_settings_of_import, spec, load)
        # Only the first actor of a process runs a module's code, so that must not use its streams.
        return call_with_streams(None, lambda: accept_changes_of_import(spec, load))

    return load_module


def _add_torch_streams(loader: Any) -> None:
    """Other threads wait for the module only until `exec_module` returns."""
    execute = loader.exec_module

    def execute_and_install(module: Any) -> None:
        del loader.exec_module
        execute(module)
        install_torch_streams(module)

    loader.exec_module = execute_and_install
