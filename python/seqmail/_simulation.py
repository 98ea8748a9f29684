"""An application in this process, on the production runtime."""

import dataclasses
import enum
import json
import os
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Self, SupportsIndex, TypeVar

import numpy as np

from seqmail import _native
from seqmail._app import App
from seqmail._deferred_calls import check_result
from seqmail._handler_process import prepare_simulation
from seqmail._native import Address, Client, Received
from seqmail._parameters import NONE_TABLE
from seqmail._recorders import Recording, read_recording
from seqmail._turn_settings import (
    capture_simulation_settings,
    release_simulation_settings,
)

Value = TypeVar("Value")
StepLimit = int | dict[type, int]

# The first simulation replaces the process's generators, which only one thread may do.
_preparation_lock = threading.Lock()


class Simulation:
    """Runs an application without processes, sockets or journals, and gives a cluster's results.

    Handlers run on the calling thread, and only during a call. That call raises a handler's first
    exception. Reads then still work, and the next call that runs the model repeats the failed
    turn. Time is simulated, so no timer or step rate makes a call wait.

    Handlers start with the library settings and context variables in effect at its creation.

    It starts with a step limit of 0. `on_start` runs on another thread, as far as the limit allows.

    Args:
        app: Its classes may be those of a notebook.
        parameters: Values of the `[application]` section, as a mapping or a dataclass.
        config: A configuration file, which `parameters` overrides.
        checkpoint: A checkpoint or snapshot file to start from. `on_start` cannot run then.
        results_directory: For the hooks. The default is temporary, and removed by `close`.
        should_call_on_start: False for a test that supplies the input itself.
    """

    def __init__(
        self,
        app: App,
        parameters: Any = None,
        *,
        config: str | os.PathLike[str] | None = None,
        checkpoint: str | os.PathLike[str] | None = None,
        results_directory: str | os.PathLike[str] | None = None,
        should_call_on_start: bool = True,
    ) -> None:
        if not isinstance(app, App):
            raise TypeError(f"app must be a seqmail.App, not {app!r}")
        text = "" if config is None else Path(config).read_text(encoding="utf-8")
        overrides = [
            f"application.{key}={_format_toml(key, value)}"
            for key, value in _list_fields("parameters", {} if parameters is None else parameters)
        ]
        with _preparation_lock:
            application = app._freeze()
            prepare_simulation()
        hooks = (
            app._hooks if should_call_on_start else dataclasses.replace(app._hooks, on_start=None)
        )
        if results_directory is None:
            self.results_directory = Path(tempfile.mkdtemp(prefix="seqmail-simulation-"))
            self._remove_results: Callable[[], object] = weakref.finalize(
                self, _remove_directory, self.results_directory, os.getpid()
            )
        else:
            self.results_directory, self._remove_results = Path(results_directory), lambda: None
            self.results_directory.mkdir(parents=True, exist_ok=True)
        self._simulation = _native.Simulation(
            application, hooks, text, overrides, checkpoint, self.results_directory
        )
        self._close = weakref.finalize(self, self._simulation.close)
        settings = capture_simulation_settings(self._simulation.get_id())
        self._release_settings = weakref.finalize(self, release_simulation_settings, settings)
        self._client: Client = self._simulation.create_client()
        try:
            self._simulation.wait_for_start()
        except BaseException:
            self.close()
            raise

    @property
    def client(self) -> Client:
        return self._client

    def send(self, address: Address, message: Any) -> None:
        """Like `Client.send`. The message is handled before the next step or read."""
        self._continue().send(address, message)
        self._has_unhandled_input = True

    def request(self, address: Address, message: Any) -> Any:
        return self._continue().request(address, message)

    def start_model(
        self, actor_type: type, topology: Any, parameters: Any = None, **options: Any
    ) -> None:
        """Like `Client.start_model`. Each actor has handled its start on return."""
        self._continue().start_model(actor_type, topology, parameters, **options)
        self.wait_until_idle()

    def read(self, address: Address) -> Any:
        """Returns a copy of the actor, or `None` if it has handled nothing."""
        self._handle_input()
        return self.client.read(address)

    def read_many(
        self, actor_type: type[Value], keys: Iterable[SupportsIndex]
    ) -> list[Value | None]:
        self._handle_input()
        return self.client.read_many(actor_type, keys)

    def run_to_step(self, step: StepLimit) -> None:
        """Runs the steps before `step`, and pauses."""
        self._handle_input()
        self._continue().run_to_step(step)

    def advance_steps(self, count: StepLimit = 1) -> int:
        """Runs `count` more steps, and returns the step at which the model is paused."""
        self._handle_input()
        return self._continue().advance_steps(count)

    def pause_steps(self, *, each_type: bool = False) -> int:
        return self._continue().pause_steps(each_type=each_type)

    def set_step_limit(self, step: StepLimit) -> None:
        self._handle_input()
        self._continue().set_step_limit(step)

    def release_steps(self) -> None:
        """Removes the step limit, so that steps run during every later call."""
        self._handle_input()
        self._continue().release_steps()

    def run_for(self, seconds: float) -> None:
        """Lets simulated time pass. Timers fire, unless the model is paused at a step."""
        self._simulation.run_for(seconds)

    def wait_until(self, condition: Callable[[], Value | None], *, timeout: float = 60.0) -> Value:
        """Runs until `condition` has a true result, for at most `timeout` simulated seconds."""
        elapsed = 0.0
        while not (result := check_result("condition", condition())):
            if elapsed >= timeout:
                raise TimeoutError(f"the condition was false for {timeout} simulated seconds")
            interval = min(max(0.01, elapsed / 10), 1.0)
            self.run_for(interval)
            elapsed += interval
        return result

    def wait_until_idle(self) -> None:
        """Runs until every message is handled or waits for steps."""
        self._has_unhandled_input = False
        self._simulation.wait_until_idle()

    def finish(self) -> None:
        """Removes the step limit, and runs until `finish_when` holds and `on_finish` returns."""
        self._handle_input()
        self._simulation.finish()

    def list_outputs(self) -> list[Received]:
        """Returns what the actors have emitted to `Run.RESULTS_NAME`."""
        self._handle_input()
        return self._simulation.list_outputs()

    def export_results(self, directory: str | os.PathLike[str]) -> list[Path]:
        """Writes the states, the outputs and the recordings so far, and returns their paths."""
        self._handle_input()
        return self._simulation.export_results(directory)

    def read_recording(self, name: str) -> Recording:
        """Returns the rows of the recorder `name` so far."""
        with tempfile.TemporaryDirectory(prefix="seqmail-export-") as directory:
            paths = self.export_results(directory)
            paths_by_name = {path.stem: path for path in paths if path.parent.name == "recordings"}
            if name not in paths_by_name:
                raise KeyError(f"the recorders are {list(paths_by_name)}, and not {name!r}")
            return read_recording(paths_by_name[name])

    def close(self) -> None:
        self._close()
        self._release_settings()
        self._remove_results()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    _has_unhandled_input = False

    def _continue(self) -> Client:
        self._simulation.continue_turns()
        return self.client

    def _handle_input(self) -> None:
        """One wait covers any number of sends."""
        if self._has_unhandled_input:
            self.wait_until_idle()


def _remove_directory(path: Path, process_id: int) -> None:
    if os.getpid() == process_id:
        shutil.rmtree(path, ignore_errors=True)


def _list_fields(name: str, table: Any) -> list[tuple[str, Any]]:
    if dataclasses.is_dataclass(table) and not isinstance(table, type):
        fields = dataclasses.fields(table)
        table = {field.name: getattr(table, field.name) for field in fields if field.init}
    if not isinstance(table, Mapping):
        raise TypeError(f"{name} must be a mapping or a dataclass, not {table!r}")
    return list(table.items())


def _format_toml(name: str, value: Any) -> str:
    if value is None:
        return _format_toml(name, NONE_TABLE)
    if isinstance(value, enum.Enum):
        return _format_toml(name, value.value)
    if isinstance(value, np.generic | np.ndarray):
        value = value.tolist()
    if isinstance(value, bool | str | os.PathLike):
        text = json.dumps(
            value if isinstance(value, bool) else os.fspath(value), ensure_ascii=False
        )
        return text.replace("\x7f", "\\u007f")
    if isinstance(value, int | float):
        return repr(value)
    if isinstance(value, list | tuple | set | frozenset):
        return f"[{', '.join(_format_toml(name, item) for item in value)}]"
    if isinstance(value, Mapping) or dataclasses.is_dataclass(value):
        fields = _list_fields(name, value)
        entries = (
            f"{_format_toml(name, key)} = {_format_toml(name, item)}" for key, item in fields
        )
        return f"{{{', '.join(entries)}}}"
    raise TypeError(f"parameter {name} has the value {value!r}, which TOML cannot hold")
