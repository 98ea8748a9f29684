"""The `check-reloads` subcommand, for the state that a node cannot check by itself.

It runs the model without faults, and records handler calls. It then repeats each one from the saved
state, in a process that has only imported the model, as the next node would after a failover.
Comparing two whole runs instead would also report the order of messages, which depends on timing.
"""

import argparse
import contextlib
import importlib
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import traceback
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from seqmail._call_records import RECORDING_VARIABLE, CallRecord, read_records, repeat_call
from seqmail._handler_process import prepare_handler_process
from seqmail._process import get_own_command

_MAX_LISTED_COUNT = 20
_CALL_TIMEOUT_SECONDS = 300
# It fits in a pipe of the least capacity.
_MAX_REPORT_BYTES = 4096
_ADVICE = """\
A failover would change the result. Usual causes: the order of a set of objects without __hash__, a
cache that depends on changing state, a library setting made in a handler, the clock, an unseeded
generator, or a __getstate__ that omits something."""


class _ActorResult(NamedTuple):
    """The comparison of an actor ends at its first difference."""

    call_count: int
    difference: str | None


def check_reloads(arguments: list[str], seed: int) -> int:
    """Returns the exit status."""
    options = _parse_arguments(arguments)
    with tempfile.TemporaryDirectory(prefix="seqmail-check-reloads-") as directory:
        has_succeeded = _record_calls(options, Path(directory))
        paths = sorted(Path(directory, "calls").iterdir())
        prepare_handler_process(seed)
        # The pool's workers run no handler themselves.
        warnings.filterwarnings("ignore", ".*use of fork", DeprecationWarning)
        worker_count = min(len(os.sched_getaffinity(0)), 8)
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
            results = list(pool.map(_check_actor, paths))
    differences = [
        result.difference
        for result in sorted(results, key=lambda result: result.call_count)
        if result.difference
    ]
    call_count = sum(result.call_count for result in results)
    print(
        f"Compared {call_count} handler calls of {len(results)} actors with and without a reload."
    )
    if differences:
        print(f"{len(differences)} actors differ. The first differences:")
        print(*(f"  {text}" for text in differences[:_MAX_LISTED_COUNT]), _ADVICE, sep="\n")
    elif not call_count:
        print(
            "error: no handler was called; supply input in on_start, or pass a COMMAND",
            file=sys.stderr,
        )
    else:
        print("No call differs.")
    if not has_succeeded:
        print("error: the run without reloads failed, as its output above shows", file=sys.stderr)
    return int(bool(differences) or not call_count or not has_succeeded)


def _parse_arguments(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        f"{Path(sys.argv[0]).name} check-reloads",
        description="Runs the model with and without reloads, and shows the first difference.",
    )
    parser.add_argument("--config", metavar="FILE", help="the configuration file of the launch")
    parser.add_argument(
        "--actors",
        type=int,
        default=16,
        metavar="COUNT",
        help="how many actors of each type to check on each node [default: 16]",
    )
    parser.add_argument(
        "--timeout",
        type=float,
        default=60,
        metavar="SECONDS",
        help="when to interrupt a run that has not finished [default: 60]",
    )
    parser.add_argument(
        "command",
        nargs="*",
        metavar="COMMAND",
        help="after --, a program that starts a LocalCluster [default: a local launch]",
    )
    options = parser.parse_args(arguments)
    if options.actors < 1 or not options.timeout > 0:
        parser.error("--actors and --timeout must be positive")
    if options.command and options.config:
        parser.error("--config is for a launch, so it cannot be combined with a COMMAND")
    return options


def _record_calls(options: argparse.Namespace, directory: Path) -> bool:
    """Returns whether the run has ended without an error."""
    executable, arguments = get_own_command()
    launch = [executable, *arguments, "launch", "--local", "3", "--run-dir", str(directory / "run")]
    launch += ["--config", options.config] if options.config else []
    (directory / "calls").mkdir()
    recording = json.dumps([str(directory / "calls"), options.actors])
    environment = {"SEQMAIL_LOG": "warn", **os.environ, RECORDING_VARIABLE: recording}
    try:
        process = subprocess.Popen(options.command or launch, env=environment, stdout=sys.stderr)
    except OSError as error:
        sys.exit(f"error: cannot start the COMMAND: {error}")
    with process:
        try:
            return process.wait(options.timeout) == 0
        except subprocess.TimeoutExpired:
            print(f"Interrupting the run after {options.timeout} s.", file=sys.stderr)
            process.terminate()
            return True


def _check_actor(path: Path) -> _ActorResult:
    call_count = 0
    for call_count, record in enumerate(read_records(path), 1):
        # A module that a handler imports would otherwise be imported again for each call.
        for name in record.module_names:
            if name not in sys.modules:
                with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                    importlib.import_module(name)
        if difference := _repeat_in_new_process(record):
            return _ActorResult(call_count, f"{record.describe_call()}: {difference}")
    return _ActorResult(call_count, None)


def _repeat_in_new_process(record: CallRecord) -> str:
    """Returns the difference, or an empty string."""
    read_end, write_end = os.pipe()
    if (process_id := os.fork()) == 0:
        try:
            signal.alarm(_CALL_TIMEOUT_SECONDS)
            # What the handler prints, and its warnings, are in the first run's log already.
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
            warnings.simplefilter("ignore")
            difference = repeat_call(record) or ""
        except BaseException:
            difference = f"it fails only after a reload\n{traceback.format_exc()}"
        os.write(write_end, difference.encode(errors="backslashreplace")[:_MAX_REPORT_BYTES])
        os._exit(0)
    os.close(write_end)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    # A process that the handler has started may still hold the pipe.
    os.set_blocking(read_end, False)
    with os.fdopen(read_end, "rb") as pipe:
        report = (pipe.read() or b"").decode(errors="replace")
    return f"its process ends with status {exit_code} after a reload" if exit_code else report
