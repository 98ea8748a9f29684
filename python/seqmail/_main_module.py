"""Gives the classes of the running script the names that they have when it is imported.

A node runs `model.py` as `__main__`, and a test imports it as `model`. Pickles name a class by its
module, so without this each side would fail on the other's classes, or get second copies of them.
"""

import sys
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any


def get_import_name(module: ModuleType) -> str | None:
    """Returns `None` for an interactive session."""
    if module.__spec__ is not None and module.__spec__.name != "__main__":
        return module.__spec__.name
    path = getattr(module, "__file__", None)
    return Path(path).stem.replace(".", "_") if path and Path(path).is_file() else None


def publish_main_module() -> None:
    """Makes `import NAME` return the running script, so that it does not run a second time."""
    main_module = sys.modules["__main__"]
    if name := get_import_name(main_module):
        sys.modules.setdefault(name, main_module)


def rename_main_definitions() -> None:
    main_module = sys.modules["__main__"]
    name = get_import_name(main_module)
    if name and sys.modules.get(name) is main_module:
        _rename_definitions(main_module, name)


def _rename_definitions(namespace: Any, module_name: str) -> None:
    for value in list(vars(namespace).values()):
        if isinstance(value, type | FunctionType) and value.__module__ == "__main__":
            value.__module__ = module_name
            _rename_definitions(value, module_name)
