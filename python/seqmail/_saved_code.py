"""Imports the user's modules from a fixed copy, so that a later edit cannot reach a process.

`launch` also runs this file as a script, to start a node or a driver from the copy in the run
directory. It imports only the standard library, so the user's script is still the first to import
NumPy, and can set its environment variables before that.
"""

import importlib.abc
import importlib.machinery
import importlib.util
import io
import json
import os
import runpy
import sys
from collections.abc import Callable, Sequence
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from pathlib import Path
from types import CodeType, ModuleType

# The key of an environment variable's value in the code, up to its name
ENVIRONMENT_PREFIX = "environment-variables/"


class SavedCodeFinder(importlib.abc.MetaPathFinder):
    """Serves `files`, which are keyed by relative path, such as `package/module.py`.

    A module keeps its original `__file__`, so that it finds the data beside it.
    """

    def __init__(self, files: dict[str, bytes], directory: Path | None) -> None:
        self.files, self.directory = files, directory
        # Whether a module that `files` lacks must not be imported.
        self.is_refused: Callable[[ModuleSpec], bool] = lambda _: False

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        stem = name.replace(".", "/")
        suffixes = [*EXTENSION_SUFFIXES, ".py"]
        candidates = (stem + infix + suffix for infix in ("/__init__", "") for suffix in suffixes)
        key = next((key for key in candidates if key in self.files), None)
        finders = [finder for finder in sys.meta_path if finder is not self]
        specs = (finder.find_spec(name, path, target) for finder in finders)
        spec = next(filter(None, specs), None)
        if key is not None:
            return self._build_spec(name, key, spec.origin if spec and spec.has_location else None)
        if spec is None and any(key.startswith(stem + "/") for key in self.files):
            return ModuleSpec(name, None, is_package=True)
        if spec is not None and self.is_refused(spec):
            spec.loader = _RefusingLoader(
                f"{spec.origin} is not part of the run's code, so nodes could import different "
                f"versions of it; add `import {name}` to the script"
            )
        return spec

    def find_content(self, key: str, original_path: str | None) -> str | None:
        """Returns the path of a file with the content of `key`."""
        if original_path:
            # `open` would record it as a startup file.
            with io.FileIO(original_path) as original:
                if original.readall() == self.files[key]:
                    return original_path
        return str(self.directory / key) if self.directory else None

    def _build_spec(self, name: str, key: str, original_path: str | None) -> ModuleSpec | None:
        content_path = self.find_content(key, original_path)
        path = original_path or content_path or key
        loader: importlib.abc.Loader
        if key.endswith(".py"):
            loader = SavedSourceLoader(name, path, self.files[key], content_path or path)
        elif content_path:
            path = content_path
            loader = importlib.machinery.ExtensionFileLoader(name, path)
        else:
            loader = _RefusingLoader(f"{path} has changed since this node started")
        return importlib.util.spec_from_file_location(name, path, loader=loader)


class SavedSourceLoader(importlib.machinery.SourceFileLoader):
    """Never uses cached bytecode. Tracebacks show the lines of `content_path`."""

    def __init__(self, name: str, path: str, source: bytes, content_path: str) -> None:
        super().__init__(name, path)
        self._source, self._content_path = source, content_path

    def get_code(self, fullname: str) -> CodeType:
        return self.source_to_code(self._source, self._content_path)


class _RefusingLoader(importlib.abc.Loader):
    """Fails the import, and not a `find_spec` that only asks whether the module exists."""

    def __init__(self, message: str) -> None:
        self._message = message

    def exec_module(self, module: ModuleType) -> None:
        raise ImportError(self._message, name=module.__name__)


def load_package_module(name: str) -> ModuleType:
    """Imports a module of `seqmail` without the package, which imports NumPy."""
    path = Path(__file__).with_name(f"{name}.py")
    spec = importlib.util.spec_from_file_location(f"seqmail.{name}", path)
    assert spec is not None and spec.loader is not None
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def run_saved_code() -> None:
    """The arguments are the command's JSON description, the copy's directory and a subcommand."""
    (path_entries, script_key, command), directory = json.loads(sys.argv[1]), Path(sys.argv[2])
    paths = filter(Path.is_file, directory.rglob("*"))
    files = {path.relative_to(directory).as_posix(): path.read_bytes() for path in paths}
    for key in filter(lambda key: key.startswith(ENVIRONMENT_PREFIX), files):
        os.environ[key.removeprefix(ENVIRONMENT_PREFIX)] = os.fsdecode(files[key])
    finder = SavedCodeFinder(files, directory)
    sys.meta_path.insert(0, finder)
    sys.path[:0], sys.argv[:3] = path_entries, command
    sys.modules["seqmail._saved_code"] = sys.modules["__main__"]
    script_directory = Path.cwd() if script_key is None else Path(command[0]).resolve().parent
    load_package_module("_startup_files").StartupFiles(script_directory, directory).install()
    if script_key is None:
        runpy.run_module(command[0], run_name="__main__", alter_sys=True)
        return
    if script_key not in files:
        sys.exit(f"error: the run's code in {directory} has no {script_key}")
    script_path = Path(command[0]).absolute()
    original_path = str(script_path) if script_path.is_file() else None
    content_path = finder.find_content(script_key, original_path)
    assert content_path is not None
    main_module = sys.modules["__main__"] = ModuleType("__main__")
    main_module.__file__ = original_path or content_path
    loader = SavedSourceLoader("__main__", main_module.__file__, files[script_key], content_path)
    main_module.__loader__ = loader
    loader.exec_module(main_module)


if __name__ == "__main__":
    run_saved_code()
