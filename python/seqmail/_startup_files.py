"""Treats the files that a script reads as it starts like its code.

Their content becomes the script's constants, so an edit would otherwise reach a restarted node.
This module imports only the standard library, because `_saved_code` loads it before the script.
"""

import builtins
import contextlib
import ctypes
import fcntl
import functools
import gc
import io
import os
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FrameType
from typing import Any, Literal, cast

CONFIGURATION_SUFFIXES = (".cfg", ".conf", ".gin", ".ini", ".json", ".py", ".toml", ".yaml", ".yml")
_SYSTEM_DIRECTORIES = "/dev", "/etc", "/proc", "/sys", "/usr/lib", "/usr/share"
_PROGRAM_DIRECTORIES = "/bin", "/sbin", "/usr/bin", "/usr/sbin", f"{sys.prefix}/bin"

_open, _open_code, _get_code = io.open, io.open_code, SourceFileLoader.get_code
_SEARCH_FUNCTIONS = {
    name: getattr(os, name) for name in ("listdir", "scandir", "stat", "lstat", "access")
}

# An update opens an existing file for reading and writing. A miss finds that a path is absent.
Access = Literal["read", "update", "write", "list", "miss"]
_MFD_CLOEXEC = 1


class StartupFiles:
    """Records each access, and reads a file from `saved_directory` if that has a copy."""

    # The instance that `install` was called on, until `uninstall`.
    installed: "StartupFiles | None" = None

    def __init__(
        self, script_directory: Path, saved_directory: Path | None, parent_log: str | None = None
    ) -> None:
        """`parent_log` is the `get_log_path` of the starting process that has spawned this one."""
        self.script_directory, self.saved_directory = script_directory, saved_directory
        self.start_time = time.time_ns()
        self.paths: dict[Access, set[Path]] = defaultdict(set)
        # Read before `import seqmail`, where the launcher cannot have recorded them.
        self.early_paths: list[Path] = []
        # Of the files that were not read from `saved_directory`
        self.stamps: dict[Path, tuple[int, int]] = {}
        # Of the files that a child's command has named, as it started
        self.argument_stamps: dict[Path, tuple[int, int]] = {}
        # What those commands name or match at `uninstall`, which includes their products
        self.named_paths: set[Path] = set()
        # The threads that have read each file. `None` stands for a child process.
        self.readers: dict[Path, set[threading.Thread | None]] = defaultdict(set)
        self.cleanup_functions: list[Callable[[], None]] = []
        self.is_spawned, self._process_id = parent_log is not None, os.getpid()
        # A memory file, to which child processes append their accesses. It is never closed, since
        # a spawned process opens it by its descriptor at any later time.
        # conda-forge's builds of Python lack `os.memfd_create`.
        self._child_log: int = ctypes.CDLL(None).memfd_create(b"startup-files", _MFD_CLOEXEC)
        if parent_log is not None:
            with contextlib.suppress(FileNotFoundError):
                os.dup2(descriptor := os.open(parent_log, os.O_RDWR), self._child_log, False)
                os.close(descriptor)
        fcntl.fcntl(self._child_log, fcntl.F_SETFL, os.O_APPEND)

    def get_log_path(self) -> str:
        return f"/proc/{os.getpid()}/fd/{self._child_log}"

    def install(self, *, includes_imports: bool = False) -> None:
        """`includes_imports` is for a process that has no `SavedCodeFinder`."""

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
            is_import = getattr(spec, "_initializing", False) and not includes_imports
            if not is_import and (saved_path := self._find_saved_path(loader.path, "rb")):
                with _open(saved_path, "rb") as stream:
                    return loader.source_to_code(stream.read(), loader.path)
            return _get_code(loader, fullname)

        StartupFiles.installed = self
        _replace_functions(open_file, open_code, get_code)
        # Only a process that compares itself with a launch needs to know what it has searched for.
        for name in _SEARCH_FUNCTIONS if self.saved_directory else ():
            setattr(os, name, self._wrap_search_function(name))

    def uninstall(self) -> None:
        StartupFiles.installed = None
        _replace_functions(_open, _open_code, _get_code)
        for function in self.cleanup_functions:
            function()
        if self.saved_directory:
            vars(os).update(_SEARCH_FUNCTIONS)
        for entry in os.pread(self._child_log, os.fstat(self._child_log).st_size, 0).split(b"\0")[
            :-1
        ]:
            access, _, name = os.fsdecode(entry).partition(" ")
            self._record_access(Path(name), cast(Access, access), None)
        for path in self.paths["update"] & self.stamps.keys():
            if not path.is_file() or get_stamp(path) != self.stamps[path]:
                self.paths["write"].add(path)

    def observe_argument(self, path: Path) -> None:
        """Another program gets `path`, and may read the original or write it."""
        path = Path(os.path.abspath(path))  # noqa: PTH100
        is_installed = any(map(path.is_relative_to, _PROGRAM_DIRECTORIES))
        if os.path.isfile(path) and not is_installed and self._is_observed(path):  # noqa: PTH113
            self.argument_stamps.setdefault(path, get_stamp(path))

    def _wrap_search_function(self, name: str) -> Callable[..., Any]:
        function = _SEARCH_FUNCTIONS[name]

        @functools.wraps(function)
        def search_path(*arguments: Any, **options: Any) -> Any:
            path, result = arguments[0] if arguments else options.get("path"), False
            try:
                return (result := function(*arguments, **options))
            finally:
                if name in ("listdir", "scandir"):
                    self._observe_access("." if path is None else path, "list")
                elif result is False:
                    self._observe_access(path, "miss")

        search_path.__module__ = "os"
        # `shutil` looks a function up in these before it passes an option.
        for functions in (
            os.supports_fd,
            os.supports_dir_fd,
            os.supports_follow_symlinks,
            os.supports_effective_ids,
        ):
            if function in functions:
                functions.add(search_path)
        return search_path

    def _find_saved_path(self, file: object, mode: str) -> Path | None:
        if "r" not in mode:
            return self._observe_access(file, "write")
        return self._observe_access(file, "update" if "+" in mode else "read")

    def _observe_access(self, file: object, access: Access) -> Path | None:
        if StartupFiles.installed is not self or not isinstance(file, str | bytes | os.PathLike):
            return None
        # Symbolic links stay, since an experiment may be selected by changing one.
        path = Path(os.path.abspath(os.fsdecode(file)))  # noqa: PTH100
        if not self._is_observed(path):
            return None
        if self.is_spawned or os.getpid() != self._process_id:
            os.write(self._child_log, os.fsencode(f"{access} {path}\0"))
        return self._record_access(path, access, threading.current_thread())

    def _record_access(
        self, path: Path, access: Access, reader: threading.Thread | None
    ) -> Path | None:
        """Returns the saved copy to read in place of `path`."""
        if access not in ("read", "update"):
            self.paths[access].add(path)
            return None
        if path in self.paths["write"]:
            self.paths["read"].add(path)
            return None
        # An update must not reach the copy, so the original is compared with it.
        saved = self.saved_directory and self.saved_directory / self.get_key(path)
        if access == "read" and saved and saved.is_file():
            self.paths["read"].add(path)
            return saved
        if not (os.access(path, os.R_OK) and path.is_file()):
            self.paths["miss"].add(path)
        elif "seqmail" not in sys.modules:
            self.early_paths.append(path)
        else:
            self.readers[path].add(reader)
            self.paths["read"].add(path)
            self.paths[access].add(path)
            self.stamps.setdefault(path, get_stamp(path))
        return None

    def _is_observed(self, path: Path) -> bool:
        is_user_file = _is_user_path(path) and not self._is_tool_file(path)
        return is_user_file and _is_user_import(self.is_spawned)

    def _is_tool_file(self, path: Path) -> bool:
        """Such as `~/.netrc` or `.git/HEAD`, which a library reads for itself."""
        parts = set(path.parts) - set(self.script_directory.parts)
        is_hidden = any(part.startswith(".") for part in parts)
        return is_hidden and path.suffix not in CONFIGURATION_SUFFIXES

    def get_key(self, path: Path, prefix: str = "startup-files") -> str:
        """The hyphen keeps it from being the key of a module."""
        if path.is_relative_to(self.script_directory):
            return str(prefix / path.relative_to(self.script_directory))
        return f"{prefix}-absolute{path}"


def record_startup_files() -> None:
    """Starts recording if this process will compute its code and does not run a saved copy."""
    if StartupFiles.installed is None and sys.argv[1:2] in (["launch"], ["drive"], ["node"]):
        main_module = sys.modules["__main__"]
        is_script = main_module.__spec__ is None and hasattr(main_module, "__file__")
        directory = Path(str(main_module.__file__)).resolve().parent if is_script else Path.cwd()
        StartupFiles(directory, None).install()


def record_child_files(log_path: str, script_directory: str, saved_directory: str | None) -> None:
    """Starts recording in a Python process that a starting script has started by any means."""
    saved_path = Path(saved_directory) if saved_directory else None
    StartupFiles(Path(script_directory), saved_path, log_path).install(includes_imports=True)


def _replace_functions(*functions: Callable[..., Any]) -> None:
    open_file, open_code, get_code = functions
    # Besides `builtins` and `io`, libraries hold their own references, as `numpy.loadtxt` does.
    old_function, excluded = builtins.open, (globals(), vars(sys.modules["_io"]))
    for holder in gc.get_referrers(old_function):
        if type(holder) is dict and not any(holder is other for other in excluded):
            holder |= {key: open_file for key, value in holder.items() if value is old_function}
    io.open_code, SourceFileLoader.get_code = open_code, get_code  # type: ignore[method-assign]


def get_stamp(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns


def _is_user_path(path: Path) -> bool:
    return (
        {"site-packages", "dist-packages", ".cache"}.isdisjoint(path.parts)
        and not any(map(path.is_relative_to, _SYSTEM_DIRECTORIES))
        and not path.is_relative_to(Path(os.__file__).parent)
        and not path.is_relative_to(Path(__file__).parent)
    )


def _is_user_import(is_spawned: bool) -> bool:
    """Whether the innermost module whose top level is running is the user's, not a library.

    A thread without one works for the main thread, which may have gone on to import a library.
    A spawned process works for the script that has started it, whatever its own main module is.
    """
    if path := next(_iter_running_modules(sys._getframe(1)), None):
        main_path = getattr(sys.modules["__main__"], "__file__", None)
        return _is_user_path(path) or (is_spawned and str(path) == main_path)
    main_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return is_spawned or any(map(_is_user_path, _iter_running_modules(main_frame)))


def _iter_running_modules(frame: FrameType | None) -> Iterator[Path]:
    while frame:
        if frame.f_code.co_name == "<module>" and frame.f_code.co_filename[:1] != "<":
            yield Path(frame.f_code.co_filename).absolute()
        frame = frame.f_back
