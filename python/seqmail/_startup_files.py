"""Treats the files that a script reads as it starts like its code.

Their content becomes the script's constants, so an edit would otherwise reach a restarted node.
This module imports only the standard library, because `_saved_code` loads it before the script.
"""

import builtins
import fcntl
import gc
import hashlib
import io
import json
import os
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

CONFIGURATION_SUFFIXES = (".cfg", ".conf", ".gin", ".ini", ".json", ".py", ".toml", ".yaml", ".yml")
# Rust's `Code::METADATA_KEY`. The copy has this file, and the code's id does not cover it.
METADATA_KEY = "launch-metadata.json"
# Allows for the clock of a file server.
_CLOCK_MARGIN_NANOSECONDS = 10**9
# A larger file, and a directory with more startup files, is a data set. The run keeps its digest.
_MAX_COPIED_BYTES = 16 << 20
_MAX_COPIED_FILE_COUNT = 100
# Every process would read all of a larger file, so its size and modification time stand for it.
_MAX_HASHED_BYTES = 1 << 30
_SYSTEM_DIRECTORIES = "/dev", "/etc", "/proc", "/sys", "/usr/lib", "/usr/share"

_open, _open_code, _get_code = io.open, io.open_code, SourceFileLoader.get_code


class StartupFiles:
    """Records each such file, and reads it from `saved_directory` if that has a copy."""

    # The instance that `install` was called on, until `uninstall`.
    installed: "StartupFiles | None" = None

    def __init__(self, script_directory: Path, saved_directory: Path | None) -> None:
        self.script_directory, self.saved_directory = script_directory, saved_directory
        self.read_paths: set[Path] = set()
        self.written_paths: set[Path] = set()
        # Read before `import seqmail`, where the launcher cannot have recorded them.
        self.early_paths: list[Path] = []
        # Of the files that were not read from `saved_directory`
        self._stamps: dict[Path, tuple[int, int]] = {}
        self._process_id = os.getpid()
        # A memory file, to which forked processes append the files that they open
        self._child_log: int | None = os.memfd_create("startup-files")
        fcntl.fcntl(self._child_log, fcntl.F_SETFL, os.O_APPEND)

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
                with _open(saved_path, "rb") as stream:
                    return loader.source_to_code(stream.read(), loader.path)
            return _get_code(loader, fullname)

        StartupFiles.installed = self
        _replace_functions(open_file, open_code, get_code)

    def uninstall(self) -> None:
        StartupFiles.installed = None
        _replace_functions(_open, _open_code, _get_code)
        child_log, self._child_log = self._child_log, None
        if child_log is not None:
            entries = os.pread(child_log, os.fstat(child_log).st_size, 0).split(b"\0")[:-1]
            os.close(child_log)
            for entry in entries:
                self._record_access(Path(os.fsdecode(entry[1:])), entry[:1] == b"w")

    def read_files(self, ignored_paths: Collection[Path]) -> dict[str, bytes]:
        """Returns the content or the digest of each file, by its key in the code."""

        def is_code(path: Path) -> bool:
            is_ignored = any(map(path.is_relative_to, ignored_paths))
            return not is_ignored and path not in self.written_paths and path.is_file()

        if early_path := next(filter(is_code, self.early_paths), None):
            raise ValueError(
                f"the script reads {early_path} before `import seqmail`, so the run cannot keep "
                "its content; import seqmail first, or add the file to host_inputs of the App"
            )
        live_paths = filter(is_code, sorted(self._stamps))
        paths = [path for path in live_paths if not self._is_launcher_output(path)]
        file_counts = Counter(path.parent for path in paths)
        files: defaultdict[str, bytes] = defaultdict(bytes)
        for path in paths:
            stamp, (file_key, directory_key) = self._stamps[path], self._get_digest_keys(path)
            if self._is_saved(directory_key) or file_counts[path.parent] > _MAX_COPIED_FILE_COUNT:
                digest_input = files[directory_key] + os.fsencode(path.name) + _compute_digest(path)
                files[directory_key] = hashlib.sha256(digest_input).digest()
            elif self._is_saved(file_key) or stamp[0] > _MAX_COPIED_BYTES:
                files[file_key] = _compute_digest(path)
            else:
                files[self._get_key(path)] = path.read_bytes()
            if _get_stamp(path) != stamp:
                raise ValueError(f"{path} has changed while the script was starting; start again")
        return dict(files)

    def find_removed_keys(self, saved_keys: Iterable[str]) -> set[str]:
        """Returns the saved files that this process has not read, and whose originals are gone.

        A listing of their directory has missed them. An unread file that still exists is no
        difference, since the launcher may have read it to build a cache.
        """
        removed_keys = set()
        for key in saved_keys:
            prefix, _, name = key.partition("/")
            if prefix.removesuffix("-absolute") not in ("startup-files", "startup-data"):
                continue
            path = Path("/" if prefix.endswith("-absolute") else self.script_directory, name)
            if path.name == "*":
                is_present = len(list(path.parent.glob("*"))) > _MAX_COPIED_FILE_COUNT
            else:
                is_present = path in self.read_paths or path.is_file()
            if not is_present:
                removed_keys.add(key)
        return removed_keys

    def build_metadata(self) -> bytes:
        """Describes what this process has written as it started, for `_is_launcher_output`."""
        written_keys = sorted(map(self._get_key, list(self.written_paths)))
        times = {"start_time": _get_process_start_time(), "end_time": time.time_ns()}
        return json.dumps({"written_keys": written_keys, **times}).encode()

    def _is_saved(self, key: str) -> bool:
        return self.saved_directory is not None and (self.saved_directory / key).is_file()

    def _is_launcher_output(self, path: Path) -> bool:
        """Whether the launcher has written the file: a cache, or a record of the launch."""
        if self.saved_directory is None or any(map(self._is_saved, self._get_digest_keys(path))):
            return False
        run_directory = self.saved_directory.parent.parent
        if path.is_relative_to(self.saved_directory) or any(
            parent.parent == run_directory and parent.match("launch-*") for parent in path.parents
        ):
            return True
        copy_time = self.saved_directory.stat().st_mtime_ns
        if self._stamps[path][1] > copy_time:
            return False
        if not self._is_saved(METADATA_KEY):
            # The copy is of an earlier release.
            return True
        metadata = json.loads((self.saved_directory / METADATA_KEY).read_bytes())
        # A rename and native code bypass `open`. `mv` and `cp -p` cannot keep the change time.
        end_time = min(copy_time, metadata["end_time"] + _CLOCK_MARGIN_NANOSECONDS)
        is_from_start = metadata["start_time"] <= path.stat().st_ctime_ns <= end_time
        return is_from_start or self._get_key(path) in metadata["written_keys"]

    def _get_digest_keys(self, path: Path) -> tuple[str, str]:
        file_key, parent_key = (
            self._get_key(entry, "startup-data") for entry in (path, path.parent)
        )
        return file_key, f"{parent_key}/*"

    def _find_saved_path(self, file: object, mode: str) -> Path | None:
        if StartupFiles.installed is not self or not isinstance(file, str | bytes | os.PathLike):
            return None
        # Symbolic links stay, since an experiment may be selected by changing one.
        path = Path(os.path.abspath(os.fsdecode(file)))  # noqa: PTH100
        if not _is_user_path(path) or self._is_tool_file(path) or not _is_user_import():
            return None
        is_write = not set(mode) <= set("rbt")
        if self._child_log is not None and os.getpid() != self._process_id:
            os.write(self._child_log, (b"w" if is_write else b"r") + os.fsencode(path) + b"\0")
        return self._record_access(path, is_write)

    def _record_access(self, path: Path, is_write: bool) -> Path | None:
        """Returns the saved copy to read in place of `path`."""
        if is_write:
            self.written_paths.add(path)
        if path in self.written_paths:
            return None
        if self.saved_directory and (saved := self.saved_directory / self._get_key(path)).is_file():
            self.read_paths.add(path)
            return saved
        if os.access(path, os.R_OK) and path.is_file():
            if "seqmail" not in sys.modules:
                self.early_paths.append(path)
            else:
                self.read_paths.add(path)
                self._stamps.setdefault(path, _get_stamp(path))
        return None

    def _is_tool_file(self, path: Path) -> bool:
        """Such as `~/.netrc` or `.git/HEAD`, which a library reads for itself."""
        parts = set(path.parts) - set(self.script_directory.parts)
        is_hidden = any(part.startswith(".") for part in parts)
        return is_hidden and path.suffix not in CONFIGURATION_SUFFIXES

    def _get_key(self, path: Path, prefix: str = "startup-files") -> str:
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


def _replace_functions(*functions: Callable[..., Any]) -> None:
    open_file, open_code, get_code = functions
    # Besides `builtins` and `io`, libraries hold their own references, as `numpy.loadtxt` does.
    old_function, excluded = builtins.open, (globals(), vars(sys.modules["_io"]))
    for holder in gc.get_referrers(old_function):
        if type(holder) is dict and not any(holder is other for other in excluded):
            holder |= {key: open_file for key, value in holder.items() if value is old_function}
    io.open_code, SourceFileLoader.get_code = open_code, get_code  # type: ignore[method-assign]


def _get_process_start_time() -> int:
    """Returns Unix nanoseconds."""
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    boot_time = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    return boot_time + start_ticks * 10**9 // os.sysconf("SC_CLK_TCK")


def _get_stamp(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns


def _compute_digest(path: Path) -> bytes:
    if (stamp := _get_stamp(path))[0] > _MAX_HASHED_BYTES:
        return repr(stamp).encode()
    with path.open("rb") as stream:
        return hashlib.file_digest(stream, "sha256").digest()


def _is_user_path(path: Path) -> bool:
    return (
        {"site-packages", "dist-packages", ".cache"}.isdisjoint(path.parts)
        and not any(map(path.is_relative_to, _SYSTEM_DIRECTORIES))
        and not path.is_relative_to(Path(os.__file__).parent)
        and not path.is_relative_to(Path(__file__).parent)
    )


def _is_user_import() -> bool:
    """Whether the innermost module whose top level is running is the user's, not a library.

    A thread without one works for the main thread, which may have gone on to import a library.
    """
    if path := next(_iter_running_modules(sys._getframe(1)), None):
        return _is_user_path(path)
    main_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return any(map(_is_user_path, _iter_running_modules(main_frame)))


def _iter_running_modules(frame: FrameType | None) -> Iterator[Path]:
    while frame:
        if frame.f_code.co_name == "<module>" and frame.f_code.co_filename[:1] != "<":
            yield Path(frame.f_code.co_filename).absolute()
        frame = frame.f_back
