"""Tells the user's modules and classes from those of libraries."""

import csv
import functools
import sys
import sysconfig
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import SimpleNamespace

from seqmail._object_graph import CONTAINER_TYPES, get_namespace

# The packages of the actor classes, which count even if they are installed.
application_packages: set[str] = set()


def is_user_module(name: object) -> bool:
    """`name` is that of a loaded module."""
    if not isinstance(name, str) or (package := name.partition(".")[0]) == "seqmail":
        return False
    if name == "__main__" or package in application_packages:
        return True
    # A library may generate submodules in any directory. A namespace package has no file.
    for candidate in (package, name):
        namespace = get_namespace(sys.modules.get(candidate)) or {}
        if isinstance(path := namespace.get("__file__"), str):
            return not is_library_file(get_root(candidate, path, "__path__" in namespace), path)
    return False


def is_user_spec(spec: ModuleSpec) -> bool:
    """Like `is_user_module`, for a module that is about to be imported."""
    package = spec.name.partition(".")[0]
    package_path = (get_namespace(sys.modules.get(package)) or {}).get("__file__")
    if package == "seqmail" or package in application_packages or package_path:
        return is_user_module(package)
    is_package = spec.submodule_search_locations is not None
    path = spec.origin if spec.has_location else None
    return path is not None and not is_library_file(get_root(spec.name, path, is_package), path)


def is_user_class(value_type: type) -> bool:
    return is_user_module(vars(value_type).get("__module__"))


def is_user_data(value: object) -> bool:
    """Whether the user's code, and not a library's, decides what `value` holds."""
    return isinstance(value, (*CONTAINER_TYPES, SimpleNamespace)) or is_user_class(type(value))


@functools.cache
def get_root(module_name: str, path: str, is_package: bool) -> Path:
    """Returns the directory that holds the module's top-level package."""
    parents = Path(path).absolute().parents
    return parents[min(module_name.count(".") + is_package, len(parents) - 1)]


@functools.cache
def is_library_file(root: Path, path: str) -> bool:
    """`pip install --target` can put libraries in `root` beside the user's modules."""
    if is_library_root(root):
        return True
    file = Path(path).absolute()
    package_files = (parent / "__init__.py" for parent in file.parents)
    return not _list_installed_files(root).isdisjoint([file, *package_files])


@functools.cache
def _list_installed_files(root: Path) -> frozenset[Path]:
    records = (path.read_text("utf-8", "replace") for path in root.glob("*.dist-info/RECORD"))
    rows = (row for record in records for row in csv.reader(record.splitlines()))
    return frozenset(root / row[0] for row in rows if row)


@functools.cache
def is_library_root(directory: Path) -> bool:
    """Whether every module in the directory belongs to the interpreter or to a library."""
    return directory.resolve().is_relative_to(Path(sysconfig.get_path("stdlib")).resolve()) or not {
        "site-packages",
        "dist-packages",
    }.isdisjoint(directory.parts)
