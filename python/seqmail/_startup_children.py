"""Extends the startup files to the programs that a script runs, such as joblib's workers.

A Python process records its own accesses. Of any other, only the files in its command are known.
"""

import contextlib
import functools
import glob
import inspect
import itertools
import json
import os
import re
import shlex
import string
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from seqmail._startup_files import StartupFiles

# `_child_site/sitecustomize.py` reads it.
_VARIABLE_NAME = "SEQMAIL_STARTUP_FILES"
_SITE_DIRECTORY = str(Path(__file__).with_name("_child_site"))
_SHELL_NAMES = "sh", "bash", "dash", "zsh"
# Escapes, quotes and arithmetic, in which a shell expands no pattern
_LITERAL_REGEX = re.compile(r"""\\.|'[^']*'|"(?:\\.|[^"\\])*"|\(\(.*?\)\)""", re.DOTALL)
# `shlex` removes quotes, so private-use characters stand for the wildcards that were in them.
_PLACEHOLDERS = "\ue000\ue001\ue002"
_MASK_TABLE, _UNMASK_TABLE = (
    str.maketrans("*?[", _PLACEHOLDERS),
    str.maketrans(_PLACEHOLDERS, "*?["),
)
_ESCAPE_TABLE = {code: f"[{chr(wildcard)}]" for code, wildcard in _UNMASK_TABLE.items()}
# Another process may be writing such a file, such as `tee` or the launcher of another run.
_LOG_SUFFIXES = ".err", ".log", ".out"


def record_child_processes(files: StartupFiles) -> None:
    """Lasts until `files.uninstall`."""
    popen: Any = subprocess.Popen
    initialize, system = popen.__init__, os.system

    @functools.wraps(initialize)
    def start_process(*arguments: Any, **options: Any) -> None:
        # `initialize` reports invalid arguments.
        with contextlib.suppress(TypeError, ValueError):
            values = inspect.signature(initialize).bind(*arguments, **options).arguments
            # An iterator could be read only once.
            if not isinstance(command := values.get("args", ()), Iterator):
                _observe_command(files, command, values)
        initialize(*arguments, **options)

    @functools.wraps(system)
    def run_shell(command: Any) -> int:
        with contextlib.suppress(TypeError, ValueError):
            _observe_command(files, command, {"shell": True})
        return system(command)

    def restore_functions() -> None:
        popen.__init__, os.system = initialize, system
        os.environ.pop(_VARIABLE_NAME, None)
        _set_search_path(_list_search_path())

    popen.__init__, os.system = start_process, run_shell
    directories = [path and str(path) for path in (files.script_directory, files.saved_directory)]
    os.environ[_VARIABLE_NAME] = json.dumps([os.getpid(), files.get_log_path(), directories])
    _set_search_path([_SITE_DIRECTORY, *_list_search_path()])
    files.cleanup_functions.append(restore_functions)


def _observe_command(files: StartupFiles, command: Any, options: Mapping[str, Any]) -> None:
    """`options` are those of `Popen`."""
    is_sequence = not isinstance(command, str | bytes | os.PathLike)
    words = list(map(os.fsdecode, command if is_sequence else [command]))
    words = ["sh", "-c", *words] if options.get("shell") else words
    directory, environment = Path(os.fsdecode(options.get("cwd") or ".")), options.get("env")
    arguments = (
        words,
        directory.absolute(),
        dict(os.environ if environment is None else environment),
    )
    for path in _iter_paths(*arguments):
        files.observe_argument(path)
    files.cleanup_functions.append(
        lambda: files.named_paths.update(filter(os.path.isfile, _iter_paths(*arguments)))
    )


def _iter_paths(
    words: list[str], directory: Path, environment: Mapping[Any, Any]
) -> Iterator[Path]:
    """Yields each path that the command may name, and the current matches of its patterns."""
    program = Path(words[0]).name if words else ""
    if program in _SHELL_NAMES and words[2:] and re.fullmatch(r"-\w*c", words[1]):
        yield from _iter_shell_paths(words[2], directory, environment)
        words = words[:2] + words[3:]
    elif program.startswith("python") and _has_site_directory(words, environment):
        # It reads any other file from the run's copy.
        words = [word for word in words[1:] if word.endswith(".py")][:1]
    for word in words:
        yield from (directory / name for name in {word, word.partition("=")[2]})


def _iter_shell_paths(
    command: str, directory: Path, environment: Mapping[Any, Any]
) -> Iterator[Path]:
    """It follows `cd`, variables and patterns, and no other syntax."""
    command = _LITERAL_REGEX.sub(lambda match: match[0].translate(_MASK_TABLE), command)
    lexer = shlex.shlex(command, posix=True, punctuation_chars=True)
    lexer.whitespace_split = True
    for previous, word in itertools.pairwise(["", *lexer]):
        word = string.Template(word).safe_substitute(environment, PWD=directory)
        if previous == "cd":
            directory /= os.path.expanduser(word.translate(_UNMASK_TABLE))  # noqa: PTH111
        for name in map(os.path.expanduser, {word, word.partition("=")[2]}):
            yield directory / name.translate(_UNMASK_TABLE)
            for match in glob.glob(name.translate(_ESCAPE_TABLE), root_dir=directory):  # noqa: PTH207
                if name.endswith(_LOG_SUFFIXES) or not match.endswith(_LOG_SUFFIXES):
                    yield directory / match


def _has_site_directory(words: list[str], environment: Mapping[Any, Any]) -> bool:
    is_isolated = any(re.match(r"-[bBdiOPqsuvx]*[EIS]", word) for word in words[1:])
    is_inherited = _SITE_DIRECTORY in str(environment.get("PYTHONPATH"))
    return is_inherited and _VARIABLE_NAME in environment and not is_isolated


def _list_search_path() -> list[str]:
    """Returns the user's entries of `PYTHONPATH`."""
    entries = text.split(os.pathsep) if (text := os.getenv("PYTHONPATH")) else []
    return [entry for entry in entries if entry != _SITE_DIRECTORY]


def _set_search_path(entries: list[str]) -> None:
    if entries:
        os.environ["PYTHONPATH"] = os.pathsep.join(entries)
    else:
        os.environ.pop("PYTHONPATH", None)
