"""Hands the process over to a subcommand."""

import contextlib
import gc
import io
import os
import re
import signal
import sys
import threading
from collections.abc import Callable
from typing import NoReturn

from seqmail._native import capture_handler_exception, wrap_signal_action

# While one handler computes for long, every other turn waits this long, a few times over, for the
# interpreter's lock. Python's default is 5 ms.
_SWITCH_INTERVAL_SECONDS = 200e-6


def run_command(run: Callable[[], int]) -> NoReturn:
    """Exits with the status that `run` returns."""
    # Python's handler would only set a flag, which a subcommand never reads.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.register_at_fork(after_in_child=_restore_signals)
    if sys.argv[1:2] == ["drive"]:
        _wrap_later_signal_handlers()
    # A node ends by a signal, which would lose what its handlers have printed to a buffer.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    status = run()
    if sys.argv[1:2] != ["node"]:
        sys.exit(status)
    # Its threads may still be in handlers, which the interpreter's finalization would abort.
    for stream in sys.stdout, sys.stderr:
        with contextlib.suppress(Exception):
            stream.flush()
    os._exit(status)


def run_with_post_mortem(run: Callable[[], int]) -> int:
    """Opens the debugger at the exception of a handler that has made `run` fail."""
    status, exception = capture_handler_exception(run)
    # It has no traceback if the runtime has raised it outside the handler.
    if status and isinstance(exception, Exception) and exception.__traceback__:
        import bdb
        import pdb

        if not isinstance(exception, bdb.BdbQuit):
            pdb.post_mortem(exception.__traceback__)
    return status


def discard_termination_signal() -> None:
    """Keeps the workers that a node or a driver starts before `app.main()` from ignoring `SIGTERM`.

    They would inherit that from the launcher, and `Pool.terminate` would wait for them forever.
    """
    is_launched = sys.argv[1:2] in (["node"], ["drive"])
    if not is_launched or signal.getsignal(signal.SIGTERM) is not signal.SIG_IGN:
        return

    def block_signal() -> None:
        """A child would discard a signal that arrives before it has reset the handler."""
        if signal.getsignal(signal.SIGTERM) is _discard_signal:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def unblock_signal(is_child: bool) -> None:
        if signal.getsignal(signal.SIGTERM) is _discard_signal:
            if is_child:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, _discard_signal)
        os.register_at_fork(
            before=block_signal,
            after_in_parent=lambda: unblock_signal(is_child=False),
            after_in_child=lambda: unblock_signal(is_child=True),
        )


def ignore_termination_signal() -> None:
    """Undoes `discard_termination_signal`, since the runtime installs its own handler."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    if is_main_thread and signal.getsignal(signal.SIGTERM) is _discard_signal:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)


def _wrap_later_signal_handlers() -> None:
    """Keeps the runtime's handler of a stop signal in front of one that a hook installs."""
    # `signal.signal` calls into this module, also where it has been imported by name.
    module = sys.modules["_signal"]
    install_handler = module.signal

    def install_wrapped_handler(number: int, handler: object, /) -> object:
        old_handler = install_handler(number, handler)
        wrap_signal_action(number)
        return old_handler

    vars(module)["signal"] = install_wrapped_handler


def _discard_signal(*_: object) -> None:
    pass


def _restore_signals() -> None:
    """Gives a forked child the signal handling of a new interpreter.

    The runtime has reset the signals that the launcher had ignored, but Python still lists them.
    """
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        if signal.getsignal(number) in (signal.SIG_DFL, signal.SIG_IGN):
            is_interrupt = number == signal.SIGINT
            signal.signal(number, signal.default_int_handler if is_interrupt else signal.SIG_DFL)


def exit_forked_child(error: BaseException | None) -> NoReturn:
    """Exits as an interpreter does after `error`, without the parent's exit handlers."""
    status = error.code if isinstance(error, SystemExit) else error
    with contextlib.suppress(Exception):
        if isinstance(status, BaseException):
            sys.excepthook(type(status), status, status.__traceback__)
        elif not isinstance(status, int | None):
            print(status, file=sys.stderr)
        sys.stdout.flush()
        sys.stderr.flush()
    os._exit(status if isinstance(status, int) else int(status is not None))


def tune_for_handlers() -> None:
    """`journal/design/python-threads.md` has what each setting gains."""
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    # The imported modules are never garbage, so collections need not visit them.
    gc.freeze()
    # On a busy core, the I/O threads then run once a time slice, and not for every packet. A
    # sandbox may refuse the call, which costs only speed.
    with contextlib.suppress(OSError):
        if os.sched_getscheduler(0) == os.SCHED_OTHER:
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def fix_hash_seed(subcommand: list[str]) -> None:
    """Makes `hash` of a string, and so the order of a set, the same in every node and hook.

    Python reads the seed only when it starts. Child processes inherit it, and a node that was
    started without one replaces its own process.
    """
    if (
        subcommand[:1] in (["launch"], ["drive"], ["node"], ["check-reloads"], ["debug"])
        and _has_random_seed()
    ):
        sys.exit(
            "error: strings would have another hash in each node. Start Python without -I, -E and "
            "-R, which ignore PYTHONHASHSEED, and without PYTHONHASHSEED=random. For isolated "
            "imports, use -s -P."
        )
    if os.environ.get("PYTHONHASHSEED"):
        return
    os.environ["PYTHONHASHSEED"] = "0"
    if subcommand[:1] in (["node"], ["check-reloads"], ["debug"]):
        sys.stdout.flush()
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def _has_random_seed() -> bool:
    has_option = any(re.match(r"-[bBdiOPqsSuvx]*R", option) for option in get_own_command()[1])
    is_ignored = has_option or bool(sys.flags.ignore_environment)
    return is_ignored or os.environ.get("PYTHONHASHSEED") == "random"


def get_own_command() -> tuple[str, list[str]]:
    """Returns the interpreter and the arguments that start this script, up to its subcommand."""
    return sys.executable, sys.orig_argv[1 : len(sys.orig_argv) - len(sys.argv) + 1]
