"""Treats the configuration files that a script reads as it starts like its code.

Their content becomes the script's constants, so an edit would otherwise reach a restarted node.
This module imports only the standard library, because `_saved_code` loads it before the script.
"""

import builtins
import io
import os
import sys
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

# Other files are data or caches, which may be large or differ between hosts.
_SUFFIXES = (".cfg", ".conf", ".gin", ".ini", ".json", ".py", ".toml", ".yaml", ".yml")
_MAX_FILE_BYTES = 16 << 20

_open, _open_code, _get_code = io.open, io.open_code, SourceFileLoader.get_code


class StartupFiles:
    """Records each such file, or reads it from `saved_directory` if that is not `None`."""

    # The instance that `install` was called on, until `uninstall`.
    installed: "StartupFiles | None" = None

    def __init__(self, script_directory: Path, saved_directory: Path | None) -> None:
        self.script_directory, self.saved_directory = script_directory, saved_directory
        # By key in the code. Only without `saved_directory`.
        self.files: dict[str, bytes] = {}
        self.read_paths: set[Path] = set()
        self.written_paths: set[Path] = set()
        # Read before `import seqmail`, where the launcher cannot have recorded them.
        self.early_paths: list[Path] = []

    def install(self) -> None:
        def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
            # `tokenize` reads source lines for warnings and tracebacks.
            is_wrapped = sys._getframe(1).f_globals.get("__name__") != "tokenize"
            if is_wrapped and (saved_path := self._find_saved_path(file, mode)):
                options.setdefault("opener", lambda _, flags: os.open(saved_path, flags))
            return _open(file, mode, *arguments, **options)

        def open_code(path: str) -> Any:
            return _open_code(str(self._find_saved_path(path, "rb") or path))

        def get_code(loader: SourceFileLoader, fullname: str) -> CodeType | None:
            # `SavedCodeFinder` serves imports. A spec that the script builds from a path skips it.
            spec = getattr(sys.modules.get(fullname), "__spec__", None)
            is_import = getattr(spec, "_initializing", False)
            if not is_import and (saved_path := self._find_saved_path(loader.path, "rb")):
                return loader.source_to_code(saved_path.read_bytes(), loader.path)
            return _get_code(loader, fullname)

        StartupFiles.installed = self
        _replace_functions(open_file, open_code, get_code)

    def uninstall(self) -> dict[str, bytes]:
        """Returns the recorded files, other than those that the script has written or removed."""
        StartupFiles.installed = None
        _replace_functions(_open, _open_code, _get_code)
        paths = filter(Path.exists, self.read_paths - self.written_paths)
        return {key: self.files[key] for key in map(self._get_key, paths) if key in self.files}

    def _find_saved_path(self, file: object, mode: str) -> Path | None:
        if StartupFiles.installed is not self or not isinstance(file, str | bytes | os.PathLike):
            return None
        # Symbolic links stay, since an experiment may be selected by changing one.
        path = Path(os.path.abspath(os.fsdecode(file)))  # noqa: PTH100
        if path.suffix not in _SUFFIXES or not _is_user_path(path) or not _is_user_import():
            return None
        if not set(mode) <= set("rbt"):
            self.written_paths.add(path)
        if path in self.written_paths:
            return None
        key = self._get_key(path)
        if self.saved_directory and (self.saved_directory / key).is_file():
            self.read_paths.add(path)
            return self.saved_directory / key
        if os.access(path, os.R_OK) and path.is_file() and path.stat().st_size <= _MAX_FILE_BYTES:
            if "seqmail" not in sys.modules:
                self.early_paths.append(path)
            elif self.saved_directory is None:
                self.read_paths.add(path)
                with _open(path, "rb") as stream:
                    self.files[key] = stream.read()
        return None

    def _get_key(self, path: Path) -> str:
        """The hyphen keeps it from being the key of a module."""
        if path.is_relative_to(self.script_directory):
            return f"startup-files/{path.relative_to(self.script_directory)}"
        return f"startup-files-absolute{path}"


def record_startup_files() -> None:
    """Starts recording if this process will compute its code and does not run a saved copy."""
    if StartupFiles.installed is None and sys.argv[1:2] in (["launch"], ["drive"], ["node"]):
        main_module = sys.modules["__main__"]
        is_script = main_module.__spec__ is None and hasattr(main_module, "__file__")
        directory = Path(str(main_module.__file__)).resolve().parent if is_script else Path.cwd()
        StartupFiles(directory, None).install()


def _replace_functions(*functions: Callable[..., Any]) -> None:
    open_file, open_code, get_code = functions
    for owner, name, function in [
        (builtins, "open", open_file),
        (io, "open", open_file),
        (io, "open_code", open_code),
        (SourceFileLoader, "get_code", get_code),
    ]:
        setattr(owner, name, function)


def _is_user_path(path: Path) -> bool:
    return (
        {"site-packages", "dist-packages", ".cache"}.isdisjoint(path.parts)
        and not path.is_relative_to("/etc")
        and not path.is_relative_to(Path(os.__file__).parent)
        and not path.is_relative_to(Path(__file__).parent)
    )


def _is_user_import() -> bool:
    """Whether the innermost module whose top level is running is the user's, not a library."""
    frame: FrameType | None = sys._getframe(1)
    while frame and (frame.f_code.co_name != "<module>" or frame.f_code.co_filename[:1] == "<"):
        frame = frame.f_back
    return frame is not None and _is_user_path(Path(frame.f_code.co_filename).absolute())
