"""Compares what a process has observed as it started with what its launcher has observed.

The launcher records the digest of each file that it has read or written. Another process differs
if it reads other content, reads a file without a record, or searches for an input that is gone.
What it does not observe is no difference.
"""

import contextlib
import hashlib
import json
import multiprocessing
import os
import queue
import stat
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import product, takewhile
from pathlib import Path
from typing import Any

from seqmail._startup_files import StartupFiles, get_stamp

# Rust's `Code::METADATA_KEY`. The copy has this file, and the code's id does not cover it.
METADATA_KEY = "launch-metadata.json"
# The environment variable with the interval of a launcher's start. The metadata has the first's.
_LAUNCHER_TIMES_NAME = "SEQMAIL_LAUNCHER_START"
# Allows for the clock of a file server.
_CLOCK_MARGIN_NANOSECONDS = 10**9
# A larger file, and a directory with more startup files, is a data set. The run keeps its digest.
_MAX_COPIED_BYTES = 16 << 20
_MAX_COPIED_FILE_COUNT = 100
# Every process would read all of a larger file, so its size and modification time stand for it.
_MAX_HASHED_BYTES = 1 << 30
_GZIP_SUFFIXES, _GZIP_MAGIC, _GZIP_TIME_END = (".gz", ".tgz"), b"\x1f\x8b", 8
# The module and the function in which a thread of a pool waits for a task
_IDLE_FRAMES = {("concurrent.futures.thread", "_worker"), ("multiprocessing.pool", "worker")}


class StartupManifest:
    """`files` has been uninstalled. `ignored_paths` are the paths of `host_inputs`."""

    def __init__(self, files: StartupFiles, ignored_paths: Collection[Path]) -> None:
        self._files, self._ignored_paths = files, ignored_paths
        self._digests: dict[Path, bytes] = {}
        self._known_directories: set[Path] | None = None
        # A thread may be in the middle of an access.
        self._stamps = files.stamps.copy()

    def build_code_files(self) -> dict[str, bytes]:
        """Returns the launcher's entries of the code, or the ones in which this process differs."""
        if early_path := next(filter(self._is_code, self._files.early_paths), None):
            raise ValueError(
                f"the script reads {early_path} before `import seqmail`, so the run cannot keep "
                "its content; import seqmail first, or add the file to host_inputs of the App"
            )
        paths = list(filter(self._is_code, sorted(self._stamps)))
        if (directory := self._files.saved_directory) is None:
            return self._build_launcher_files(paths)
        metadata = None
        if self._is_saved(METADATA_KEY):
            metadata = json.loads((directory / METADATA_KEY).read_bytes())
        paths = [path for path in paths if not self._is_read_unchanged(path, directory, metadata)]
        files = self._read_files(paths)
        if metadata is None:
            return files
        arguments = {key: digest for key, digest in metadata["arguments"].items() if digest}
        files |= dict.fromkeys(
            self._iter_removed_keys(metadata["inputs"] | arguments), b"\0removed"
        )
        for path in self._list_argument_paths():
            if not self._is_argument_unchanged(path, directory, metadata):
                files[self._files.get_key(path)] = b"\0changed"
        return files

    def _list_argument_paths(self) -> list[Path]:
        """Returns the files that a child's command has named, and that have not changed since."""
        return [
            path
            for path, stamp in self._files.argument_stamps.copy().items()
            if self._is_code(path) and get_stamp(path) == stamp and not _is_launcher_output(path)
        ]

    def _compute_argument_digests(self) -> dict[str, str | None]:
        """`None` is for a product of a command, which any process may build again.

        They stay out of the code's id, since the next launch cannot tell an input from a product.
        """
        paths = (Path(os.path.abspath(path)) for path in self._files.named_paths)  # noqa: PTH100
        digests = dict.fromkeys(map(self._files.get_key, filter(self._is_readable, paths)))
        for path in self._list_argument_paths():
            digests[self._files.get_key(path)] = self._compute_content_digest(path)
        return digests

    def _is_argument_unchanged(self, path: Path, directory: Path, metadata: dict[str, Any]) -> bool:
        if (key := self._files.get_key(path)) in metadata["arguments"]:
            digest = metadata["arguments"][key]
            return digest is None or digest == self._compute_content_digest(path)
        # This process or its own launcher may have made it, as in a temporary directory.
        change_time, (start_time, end_time) = (
            path.stat().st_ctime_ns,
            json.loads(os.getenv(_LAUNCHER_TIMES_NAME, "[0, 0]")),
        )
        is_own = change_time >= _get_process_start_time() or start_time <= change_time <= end_time
        return is_own or self._is_unchanged(path, directory, metadata, may_lack_record=True)

    def _build_launcher_files(self, paths: list[Path]) -> dict[str, bytes]:
        readers, accessed_paths = self._files.readers, self._files.paths
        # How far a busy thread has come depends on timing, so its files stay out of the code's id.
        busy_threads = _find_busy_threads()
        busy_readers = {thread for path in paths for thread in busy_threads & readers[path]}
        background_threads = _add_dependent_threads(busy_readers)
        files = self._read_files([path for path in paths if readers[path] - background_threads])
        written_paths = [path for path in list(accessed_paths["write"]) if self._is_readable(path)]
        metadata: dict[str, Any] = {"inputs": {}, "outputs": {}}
        for path in paths + written_paths:
            digests = metadata["inputs" if path in accessed_paths["read"] else "outputs"]
            digests[self._files.get_key(path)] = self._compute_content_digest(path)
        metadata |= {
            "misses": sorted(map(self._files.get_key, list(accessed_paths["miss"]))),
            "arguments": self._compute_argument_digests(),
            "has_background_work": bool(busy_threads or multiprocessing.active_children()),
            "start_time": _get_process_start_time(),
            "end_time": time.time_ns(),
        }
        end_time = metadata["end_time"] + _CLOCK_MARGIN_NANOSECONDS
        os.environ[_LAUNCHER_TIMES_NAME] = json.dumps([self._files.start_time, end_time])
        return files | {METADATA_KEY: json.dumps(metadata).encode()}

    def _read_files(self, paths: list[Path]) -> dict[str, bytes]:
        """Returns the content or the digest of each file, by its key in the code."""
        file_counts = Counter(path.parent for path in paths)
        files: defaultdict[str, bytes] = defaultdict(bytes)
        for path in paths:
            stamp, (file_key, directory_key) = self._stamps[path], self._get_digest_keys(path)
            if self._is_saved(directory_key) or file_counts[path.parent] > _MAX_COPIED_FILE_COUNT:
                digest_input = (
                    files[directory_key] + os.fsencode(path.name) + self._compute_digest(path)
                )
                files[directory_key] = hashlib.sha256(digest_input).digest()
            elif self._is_saved(file_key) or stamp[0] > _MAX_COPIED_BYTES:
                files[file_key] = self._compute_digest(path)
            else:
                files[self._files.get_key(path)] = content = path.read_bytes()
                self._digests[path] = hashlib.sha256(content).digest()
            self._check_stamp(path)
        return dict(files)

    def _is_read_unchanged(
        self, path: Path, directory: Path, metadata: dict[str, Any] | None
    ) -> bool:
        """Whether a file that was not read from the copy in `directory` is the launcher's."""
        if metadata is None:
            # The copy is of an earlier release, which has recorded no cache.
            is_saved = any(
                map(self._is_saved, (self._files.get_key(path), *self._get_digest_keys(path)))
            )
            is_old = self._stamps[path][1] <= directory.stat().st_mtime_ns
            return _is_run_file(path, directory) or (is_old and not is_saved)
        # The launcher may have had yet to read it in the background.
        is_background = (
            metadata["has_background_work"]
            and threading.main_thread() not in self._files.readers[path]
        )
        is_unchanged = self._is_unchanged(path, directory, metadata, may_lack_record=is_background)
        if (key := self._files.get_key(path)) in metadata["inputs"] or key in metadata["outputs"]:
            self._check_stamp(path)
        return is_unchanged

    def _is_unchanged(
        self, path: Path, directory: Path, metadata: dict[str, Any], *, may_lack_record: bool
    ) -> bool:
        """With `may_lack_record`, a file passes that has been in place since before the launch."""
        if _is_run_file(path, directory):
            return True
        key = self._files.get_key(path)
        if digest := metadata["inputs"].get(key) or metadata["outputs"].get(key):
            return bool(self._compute_content_digest(path) == digest)
        # The launcher may have written it by a rename or in native code. `mv` and `cp -p` cannot
        # keep the change time.
        end_time = metadata["end_time"] + _CLOCK_MARGIN_NANOSECONDS
        end_time = min(directory.stat().st_mtime_ns, end_time)
        if (change_time := path.stat().st_ctime_ns) >= metadata["start_time"]:
            return bool(change_time <= end_time)
        if not may_lack_record:
            return False
        if self._known_directories is None:
            self._known_directories = self._list_known_directories(metadata)
        entries = {*path.parents, path, *path.resolve().parents}
        entries -= {self._files.script_directory, *self._files.script_directory.parents}
        return not any(
            _is_new_entry(entry, end_time, entry in self._known_directories) for entry in entries
        )

    def _list_known_directories(self, metadata: dict[str, Any]) -> set[Path]:
        """Returns those that have existed as the launcher started."""
        keys = *metadata["inputs"], *metadata["outputs"], *metadata["arguments"]
        directories = {self._get_path(key).parent for key in keys} | {Path.cwd()}
        directories |= {directory.resolve() for directory in directories}
        return directories.union(*(directory.parents for directory in directories))

    def _get_path(self, key: str) -> Path:
        prefix, _, name = key.partition("/")
        return Path("/" if prefix.endswith("-absolute") else self._files.script_directory, name)

    def _iter_removed_keys(self, input_keys: Collection[str]) -> Iterator[str]:
        """Yields the launcher's inputs that a listing or a test of this process has missed."""
        accessed_paths = self._files.paths
        for key in input_keys:
            path = self._get_path(key)
            if (
                path in accessed_paths["read"]
                or path in accessed_paths["write"]
                or self._is_ignored(path)
            ):
                continue
            missing_paths = takewhile(lambda entry: not entry.exists(), (path, *path.parents))
            if any(
                entry in accessed_paths["miss"] or entry.parent in accessed_paths["list"]
                for entry in missing_paths
            ):
                yield key

    def _check_stamp(self, path: Path) -> None:
        if get_stamp(path) != self._stamps[path]:
            raise ValueError(
                f"{path} has changed while the script was starting; start again, or add the file "
                "to host_inputs of the App"
            )

    def _compute_digest(self, path: Path) -> bytes:
        if path not in self._digests:
            if (stamp := get_stamp(path))[0] > _MAX_HASHED_BYTES:
                return repr(stamp).encode()
            with path.open("rb") as stream:
                self._digests[path] = hashlib.file_digest(stream, "sha256").digest()
        return self._digests[path]

    def _compute_content_digest(self, path: Path) -> str:
        """For the metadata. It omits a gzip header's time, so that a rebuilt cache is equal."""
        if path.suffix in _GZIP_SUFFIXES and get_stamp(path)[0] <= _MAX_HASHED_BYTES:
            with path.open("rb") as stream:
                if stream.read(_GZIP_TIME_END).startswith(_GZIP_MAGIC):
                    return hashlib.file_digest(stream, "sha256").hexdigest()
        return self._compute_digest(path).hex()

    def _is_ignored(self, path: Path) -> bool:
        return any(map(path.is_relative_to, self._ignored_paths))

    def _is_readable(self, path: Path) -> bool:
        return not self._is_ignored(path) and os.access(path, os.R_OK) and path.is_file()

    def _is_code(self, path: Path) -> bool:
        return path not in self._files.paths["write"] and self._is_readable(path)

    def _is_saved(self, key: str) -> bool:
        directory = self._files.saved_directory
        return directory is not None and (directory / key).is_file()

    def _get_digest_keys(self, path: Path) -> tuple[str, str]:
        file_key, parent_key = (
            self._files.get_key(entry, "startup-data") for entry in (path, path.parent)
        )
        return file_key, f"{parent_key}/*"


def _is_run_file(path: Path, directory: Path) -> bool:
    """Whether `path` is in the copy of the code, `directory`, or in a launch's directory."""
    return path.is_relative_to(directory) or any(
        parent.parent == directory.parent.parent and parent.match("launch-*")
        for parent in path.parents
    )


def _is_launcher_output(path: Path) -> bool:
    """Whether the standard output or error of this process or its parent goes to `path`."""
    for process_id, descriptor in product((os.getpid(), os.getppid()), (1, 2)):
        # It may be closed.
        with contextlib.suppress(OSError):
            if path.samefile(f"/proc/{process_id}/fd/{descriptor}"):
                return True
    return False


def _find_busy_threads() -> set[threading.Thread]:
    frames, threads = sys._current_frames(), set()
    for thread in set(threading.enumerate()) - {threading.main_thread()}:
        frame = frames.get(thread.ident or 0)
        if frame and (frame.f_globals.get("__name__"), frame.f_code.co_name) not in _IDLE_FRAMES:
            threads.add(thread)
    return threads


def _add_dependent_threads(busy_readers: set[threading.Thread]) -> set[threading.Thread]:
    """Adds the idle threads that may be between two tasks of `busy_readers`' work."""
    busy_queues = set(map(_find_task_queue, busy_readers)) - {None}
    threads = set(busy_readers)
    for thread in threading.enumerate() if busy_readers else ():
        # An executor's thread inherits `daemon` from the one that has submitted its first task.
        target_module = getattr(getattr(thread, "_target", None), "__module__", None)
        has_background_owner = thread.daemon and target_module == "concurrent.futures.thread"
        if has_background_owner or _find_task_queue(thread) in busy_queues:
            threads.add(thread)
    return threads


def _find_task_queue(thread: threading.Thread) -> object:
    """Returns what the threads of one pool share."""
    arguments = getattr(thread, "_args", ())
    return next((value for value in arguments if isinstance(value, queue.SimpleQueue)), None)


def _is_new_entry(path: Path, time_nanoseconds: int, is_known: bool) -> bool:
    """Whether `path` may have been moved there or linked since then, which keeps its files' times.

    That changes the entry and its parent. So does a new file in each, which also sets the entry's
    modification time. `is_known` says that the path existed before.
    """
    status = path.lstat()
    if min(status.st_ctime_ns, path.parent.stat().st_ctime_ns) <= time_nanoseconds:
        return False
    return not (
        is_known and stat.S_ISDIR(status.st_mode) and status.st_mtime_ns == status.st_ctime_ns
    )


def _get_process_start_time() -> int:
    """Returns Unix nanoseconds."""
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    boot_time = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    return boot_time + start_ticks * 10**9 // os.sysconf("SC_CLK_TCK")
