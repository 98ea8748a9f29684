"""Finds the files that are an application's code: its script and the user's own modules."""

import ast
import contextlib
import importlib.util
import json
import multiprocessing.spawn
import os
import pkgutil
import sys
import tempfile
import warnings
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

from seqmail._environment import find_environment_files
from seqmail._main_module import get_import_name
from seqmail._process import get_own_command
from seqmail._saved_code import SavedCodeFinder, SavedSourceLoader, run_saved_code
from seqmail._startup_children import record_child_processes
from seqmail._startup_files import StartupFiles, record_startup_files
from seqmail._startup_manifest import METADATA_KEY, StartupManifest
from seqmail._user_code import get_root, is_library_file, is_library_root

# Stands for an import whose module name is computed.
_ANY_MODULE = "*"


def freeze_code(application_modules: Iterable[str], host_inputs: list[str]) -> dict[str, bytes]:
    """Returns the code's files by relative path. Later imports get exactly that content.

    The packages of `application_modules` count as the user's even if they are installed.
    `host_inputs` are the environment variables and the paths that do not count.
    """
    collector = _Collector({name.partition(".")[0] for name in application_modules})
    finder = _get_finder()
    if startup_files := StartupFiles.installed:
        collector.add_startup_files(startup_files, host_inputs)
    for name, module in list(sys.modules.items()):
        collector.add_loaded_module(name, module)
    if finder is None:
        collector.add_imported_modules()
        finder = _install_finder(collector.files, None)
    finder.is_refused = collector.is_late_user_module
    if startup_files is None:
        _pass_code_to_child_processes(None)
    metadata = collector.files.pop(METADATA_KEY, None)
    # A module that did not come from the copy must equal it, or the launch refuses this process.
    files = finder.files | collector.files
    files.pop(METADATA_KEY, None)
    # A saved variable has been restored, and the script may have changed it since.
    files = find_environment_files(files, host_inputs) | files
    return files | ({METADATA_KEY: metadata} if metadata else {})


def record_startup() -> None:
    """Records the files that this process and its workers read until `freeze_code`."""
    record_startup_files()
    if StartupFiles.installed:
        _pass_code_to_child_processes(StartupFiles.installed)
        if not StartupFiles.installed.is_spawned:
            record_child_processes(StartupFiles.installed)


def build_saved_code_command() -> tuple[str, list[str]] | None:
    """Returns the command that runs this program from the copy whose directory follows it."""
    executable, arguments = get_own_command()
    main_module, index = sys.modules["__main__"], 0
    while arguments[index:] and not _is_target(arguments[index]):
        index += 2 if arguments[index] in ("-W", "-X", "--check-hash-based-pycs") else 1
    options, (target, *rest) = arguments[:index], arguments[index:] or ["-"]
    if target[:2] == "-m":
        command, script_key = [target[2:], *rest] if target[2:] else rest, None
        first_path = Path.cwd()
    elif main_module.__spec__ is None and Path(target).is_file():
        command, script_key = [target, *rest], _get_script_key(main_module)
        first_path = Path(target).resolve().parent
    else:
        return None
    description = json.dumps(
        [[] if sys.flags.safe_path else [str(first_path)], script_key, command]
    )
    return executable, [*options, "-P", run_saved_code.__code__.co_filename, description]


def _pass_code_to_child_processes(startup_files: StartupFiles | None) -> None:
    """A worker that `multiprocessing` spawns would otherwise load the script from its file."""
    get_data, main_module = multiprocessing.spawn.get_preparation_data, sys.modules["__main__"]

    def get_preparation_data(name: str) -> dict[str, Any]:
        data, finder = get_data(name), _get_finder()
        if (
            finder
            and "init_main_from_path" in data
            and (key := _get_script_key(main_module)) != "__main__.py"
        ):
            del data["init_main_from_path"]
            data["init_main_from_name"] = key.removesuffix(".py")
        if finder:
            data["seqmail_code"] = _ChildCall(_install_finder, finder.files, finder.directory)
        is_starting = StartupFiles.installed is startup_files
        if startup_files and (is_starting or startup_files.saved_directory):
            directories = startup_files.script_directory, startup_files.saved_directory
            log_path = startup_files.get_log_path() if is_starting else None
            data["seqmail_files"] = _ChildCall(_install_startup_files, *directories, log_path)
        return data

    multiprocessing.spawn.get_preparation_data = get_preparation_data


class _ChildCall:
    """Unpickling it calls `function`."""

    def __init__(self, function: Callable[..., object], *arguments: object) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _install_startup_files(
    script_directory: Path, saved_directory: Path | None, parent_log: str | None
) -> None:
    (startup_files := StartupFiles(script_directory, saved_directory, parent_log)).install()
    _pass_code_to_child_processes(startup_files)


def _install_finder(files: dict[str, bytes], directory: Path | None) -> SavedCodeFinder:
    sys.meta_path.insert(0, finder := SavedCodeFinder(files, directory))
    return finder


def _get_finder() -> SavedCodeFinder | None:
    return next((entry for entry in sys.meta_path if isinstance(entry, SavedCodeFinder)), None)


class _Collector:
    def __init__(self, application_packages: set[str]) -> None:
        self.files: dict[str, bytes] = {}
        self._application_packages = application_packages
        self._initial_roots = {Path(entry).absolute() for entry in sys.path}
        # Each yields module names that have not been looked up.
        self._pending_names: list[Iterator[str]] = []
        self._specs: dict[str, ModuleSpec | None] = {}
        self._startup_paths: set[Path] = set()

    def add_startup_files(self, startup_files: StartupFiles, host_inputs: list[str]) -> None:
        startup_files.uninstall()
        ignored_paths = [Path(os.path.abspath(entry)) for entry in host_inputs]  # noqa: PTH100
        self.files |= StartupManifest(startup_files, ignored_paths).build_code_files()
        self._startup_paths = startup_files.paths["read"] - startup_files.paths["write"]

    def add_loaded_module(self, name: str, module: ModuleType) -> None:
        # Any other attribute access would load a lazy module.
        attributes = object.__getattribute__(module, "__dict__") if _is_module(module) else {}
        spec, path = attributes.get("__spec__"), attributes.get("__file__")
        if isinstance(attributes.get("__loader__"), SavedSourceLoader):
            return
        if isinstance(spec, ModuleSpec):
            # The script may have loaded the module from a path, and so from the saved copy.
            if Path(str(spec.origin)) not in self._startup_paths:
                self._add_spec(spec)
        elif name == "__main__" and path and Path(path).is_file():
            self._add_file(_get_script_key(module), Path(path), "")

    def add_imported_modules(self) -> None:
        """Adds every module that an import statement names, also one that has not run yet."""
        while self._pending_names:
            for name in self._pending_names.pop():
                self._add_name(name)

    def is_late_user_module(self, spec: ModuleSpec) -> bool:
        """Excludes what a library has generated in a temporary directory of its own."""
        if not self._is_user_module(spec):
            return False
        root = _get_root(spec)
        return root in self._initial_roots or not root.is_relative_to(tempfile.gettempdir())

    def _add_name(self, name: str) -> ModuleSpec | None:
        if name in self._specs:
            return self._specs[name]
        self._specs[name] = None
        parent_name = name.rpartition(".")[0]
        if name == _ANY_MODULE:
            roots = [root for root in sys.path if not is_library_root(Path(root).absolute())]
            for module in pkgutil.iter_modules(roots):
                self._add_name(module.name)
        elif not parent_name:
            # It raises for a loaded module without a spec, such as the script.
            with contextlib.suppress(ImportError, ValueError):
                self._specs[name] = importlib.util.find_spec(name)
        elif (parent := self._add_name(parent_name)) and parent.submodule_search_locations:
            self._specs[name] = _find_submodule(name, list(parent.submodule_search_locations))
        if spec := self._specs[name]:
            self._add_spec(spec)
        return spec

    def _add_spec(self, spec: ModuleSpec) -> None:
        if spec.origin is None or not self._is_user_module(spec):
            return
        locations = spec.submodule_search_locations
        suffix = next(suffix for suffix in _SUFFIXES if spec.origin.endswith(suffix))
        key = spec.name.replace(".", "/") + ("" if locations is None else "/__init__") + suffix
        self._add_file(key, Path(spec.origin), spec.parent or "")

    def _add_file(self, key: str, path: Path, package: str) -> None:
        if key in self.files:
            return
        self.files[key] = path.read_bytes()
        if key.endswith(".py"):
            self._pending_names.append(_list_imports(self.files[key], package))
        # A package counts whole, since plugins and pickles import its modules by name.
        if Path(key).name.startswith("__init__."):
            modules = pkgutil.iter_modules([str(path.parent)], f"{package}.")
            self._pending_names.append(module.name for module in modules)

    def _is_user_module(self, spec: ModuleSpec) -> bool:
        package = spec.name.partition(".")[0]
        return (
            spec.has_location
            and str(spec.origin).endswith(_SUFFIXES)
            and package != "seqmail"
            and (
                package in self._application_packages
                or not is_library_file(_get_root(spec), str(spec.origin))
            )
            and Path(str(spec.origin)).is_file()
        )


_SUFFIXES = (*EXTENSION_SUFFIXES, ".py")


def _is_target(argument: str) -> bool:
    """Whether the interpreter's own options end at `argument`."""
    return argument[:1] != "-" or argument[:2] in ("-", "-m", "-c")


def _is_module(value: object) -> bool:
    return issubclass(type(value), ModuleType)


def _get_script_key(main_module: ModuleType) -> str:
    """The script of an entry point can have the name of the module that it imports."""
    name = get_import_name(main_module) or "__main__"
    return f"{name}.py" if sys.modules.get(name, main_module) is main_module else "__main__.py"


def _find_submodule(name: str, locations: list[str]) -> ModuleSpec | None:
    """Imports no parent, which `PathFinder` needs for a namespace package under its full name."""
    spec = PathFinder.find_spec(name.rpartition(".")[2], locations)
    if spec is not None:
        spec.name = name
        if spec.submodule_search_locations is not None:
            spec.submodule_search_locations = list(spec.submodule_search_locations)
    return spec


def _get_root(spec: ModuleSpec) -> Path:
    return get_root(spec.name, str(spec.origin), spec.submodule_search_locations is not None)


def _list_imports(source: bytes, package: str) -> Iterator[str]:
    """Yields absolute names. Some are attributes and not modules."""
    try:
        with warnings.catch_warnings(action="ignore"):
            tree = ast.parse(source)
    except (SyntaxError, ValueError):
        # Importing it fails in the same way on every node.
        return
    for node in ast.walk(tree):
        names: list[str] = []
        match node:
            case ast.Import(names=aliases):
                names = [alias.name for alias in aliases]
            case ast.ImportFrom(module=module, names=aliases, level=level):
                prefix = "." * level + (f"{module}." if module else "")
                names = [prefix + alias.name for alias in aliases]
            case ast.Call(
                func=ast.Name(id="import_module" | "__import__")
                | ast.Attribute(attr="import_module"),
                args=arguments,
            ):
                match arguments:
                    case [ast.Constant(value=str(name)), *_]:
                        names = [name]
                    case _:
                        names = [_ANY_MODULE]
        for name in names:
            with contextlib.suppress(ImportError):
                yield importlib.util.resolve_name(name, package)
