"""Prepares a process to run handlers, once the script has made its definitions."""

import functools
import importlib
import os
import sys
from collections.abc import Callable
from typing import Any

from seqmail._cached_functions import wrap_cached_functions
from seqmail._global_scan import Global, GlobalScan, scan
from seqmail._global_values import CACHED_FUNCTION_TYPE, Description
from seqmail._global_watch import accept_changes_of_import, watch_globals
from seqmail._native import call_with_streams
from seqmail._streams import install_stream_proxies
from seqmail._torch_streams import install_torch_streams
from seqmail._user_code import is_user_module


def prepare_handler_process() -> None:
    """Call it before `gc.freeze`, which hides the references that it replaces."""
    if torch := sys.modules.get("torch"):
        install_torch_streams(torch, "random", "numpy")
    else:
        install_stream_proxies("random", "numpy")
    wrap_cached_functions(_find_cached_functions())
    watch_globals()
    # Every first import calls it. A finder would have to replace each module's loader.
    bootstrap: Any = importlib._bootstrap
    bootstrap._load_unlocked = _wrap_loading(bootstrap._load_unlocked)


def _find_cached_functions() -> list[Any]:
    def add_function(found: Global, _: Description) -> None:
        if type(found.value) is CACHED_FUNCTION_TYPE and is_user_module(found.value.__module__):
            functions.append(found.value)

    functions: list[Any] = []
    definitions = GlobalScan(max_object_count=5000)
    definitions.cache_names, definitions.on_found = scan.cache_names, add_function
    definitions.add_new_modules()
    return functions


def _wrap_loading(load_unlocked: Callable[[Any], Any]) -> Callable[[Any], Any]:
    node_process_id = os.getpid()

    def load_module(spec: Any) -> Any:
        if spec.name == "torch":
            _add_torch_streams(spec.loader)
        load = functools.partial(load_unlocked, spec)
        # A forked child may have inherited the watch's locks from another thread.
        if os.getpid() != node_process_id:
            return load()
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
