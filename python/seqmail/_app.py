"""An application: plain classes, registered as actor types."""

import atexit
import dataclasses
import functools
import inspect
import os
import sys
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Literal, NoReturn, SupportsIndex, TypeVar, overload

from seqmail import _native
from seqmail._code import build_saved_code_command, freeze_code
from seqmail._deferred_calls import check_function
from seqmail._errors import SeqmailError
from seqmail._formats import Array
from seqmail._handler_process import (
    prepare_handler_process,
    prepare_hook_process,
    prepare_simulation,
)
from seqmail._main_module import publish_main_module, rename_main_definitions
from seqmail._process import (
    fix_hash_seed,
    get_own_command,
    ignore_termination_signal,
    run_command,
    run_with_post_mortem,
    tune_for_handlers,
)
from seqmail._reduction import Reduction
from seqmail._stacks import StackDeclaration, declare_stack
from seqmail._startup_files import StartupFiles
from seqmail._turn_settings import capture_script_context, capture_simulation_settings
from seqmail._user_code import application_packages

ActorClass = TypeVar("ActorClass", bound=type)
Hook = TypeVar("Hook", bound=Callable[[_native.Run], object])
Format = Array | type[bytes] | None

_HANDLER_PARAMETERS = {
    "handle": ("context", "sender", "message"),
    "handle_batch": ("context", "batch"),
    "handle_request": ("context", "reply_to", "message"),
    "handle_start": ("context", "start"),
    "handle_step": ("context", "votes"),
    "handle_timer": ("context", "timer"),
}

_PYTHON_HELP = """
Python commands:
  check-reloads  Run the model with and without reloads, and show the first difference"""


class App:
    """A name, a version, a seed for `Context.random`, and actor types.

    Nodes and named clients connect only if their name, version and seed are equal. Nodes also
    compare their code: the script and the user's modules, or else `code_version`, such as a commit
    id. The application then answers for giving different code a different `code_version`.

    The code includes the files that the script reads as it starts, and the environment variables
    that it names. `host_inputs` lists the variables, files and directories that may differ.
    """

    def __init__(
        self,
        name: str,
        version: str | int = 1,
        *,
        seed: int = 0,
        code_version: str | None = None,
        host_inputs: Iterable[str | os.PathLike[str]] = (),
    ) -> None:
        _check_integer("seed", seed, 0, 2**64 - 1)
        self._name = name
        self._version = f"{version} with seed {seed}" if seed else str(version)
        self._seed = seed
        self._code_version = code_version
        if isinstance(host_inputs, str):
            raise TypeError(f"host_inputs must be a list of names and paths, not {host_inputs!r}")
        self._host_inputs = [os.fspath(entry) for entry in host_inputs]
        self._types: list[ActorType] = []
        self._reductions: list[Reduction] = []
        self._hooks = Hooks()
        self._application: _native.Application | None = None
        # The modules that were running, innermost first. One of them will hold this object.
        self._creator_names = _list_running_modules()
        if self._creator_names[:1] == ["__main__"]:
            publish_main_module()

    def actor(
        self,
        group: int,
        *,
        message: Format = None,
        vote: Format = None,
        voter_groups: Iterable[int] | None = None,
        vote_formats: Mapping[Any, Format] | None = None,
        stacked: Iterable[str] | None = None,
        pad_votes: bool = False,
        allow_rounding: bool = False,
        placement: Literal["hash", "graph"] = "hash",
        verify_every_save: bool | None = None,
    ) -> Callable[[ActorClass], ActorClass]:
        """Returns a class decorator that registers an actor type.

        Args:
            group: Identifies the type in addresses and on disk, from 1 to 65535. Never change it.
            message: The format of messages: an `Array`, `bytes`, or `None` for pickled objects.
            vote: The same for the votes of a class with `handle_step`.
            voter_groups: The groups that may vote, by default its own. They can send it only votes.
            vote_formats: Further classes or groups that may vote, each with its own format. A step
                gets their votes from `Context.get_votes`.
            stacked: The attributes that `handle_steps` gets, each as one array for many actors.
            pad_votes: Whether `handle_steps` gets each actor's votes extended with zeros to a power
                of two, so that actors with different numbers of votes can share a call.
            allow_rounding: Whether `handle_steps` may round differently for another number of
                actors. Otherwise each actor of such a class gets its own call, which is slower.
            placement: With "graph", sends are refused until a client has called `place_graph`.
            verify_every_save: Whether to load each saved state again before it commits, or only
                some. By default, each one whose load runs your `__setstate__` or `__reduce__`.
        """
        _check_integer("group", group, 1, 65535)
        _check_format("message", message)
        _check_format("vote", vote)
        formats = {_get_group(voter): value for voter, value in (vote_formats or {}).items()}
        for value in formats.values():
            _check_format("a value of vote_formats", value)
        if placement not in ("hash", "graph"):
            raise ValueError(f"placement must be 'hash' or 'graph', not {placement!r}")

        def register(actor_class: ActorClass) -> ActorClass:
            _check_class(actor_class)
            voters = _resolve_voter_groups(actor_class, group, vote, voter_groups)
            find_format = functools.partial(_find_vote_format, self._types, group)
            stack = declare_stack(actor_class, stacked, pad_votes, allow_rounding, find_format)
            if stack and not isinstance(vote, Array):
                raise TypeError(f"vote must be a seqmail.Array for handle_steps, not {vote!r}")
            options = placement, verify_every_save, stack
            self._add_type(ActorType(actor_class, group, message, vote, voters, formats, *options))
            return actor_class

        return register

    def add_reduction(
        self,
        group: int,
        contributors: type,
        recipients: type | None = None,
        *,
        combine: Callable[[Any, Any], Any] | None,
        value: Format = None,
    ) -> Reduction:
        """Registers a value that is combined over many actors in each step, for all recipients.

        Args:
            group: Like that of `actor`, for the actors that the runtime uses to combine the values.
            contributors: The class whose actors call `Context.contribute`.
            recipients: The class whose steps get the result, by default `contributors`.
            combine: An associative function of two values, such as `np.add` or `max`.
            value: The format of a value: an `Array` of a fixed shape, `bytes` or `None`.
        """
        _check_integer("group", group, 1, 65535)
        _check_format("value", value)
        if combine is not None and not callable(combine):
            raise TypeError(f"combine must be a function of two values, not {combine!r}")
        if combine is not None and isinstance(value, Array) and None in value.shape:
            raise ValueError(f"value must have a fixed shape, not {value!r}")
        groups = _get_group(contributors), _get_group(recipients or contributors)
        name = f"{'Broadcast' if combine is None else 'Reduction'}{group}"
        self._check_new_group(name, group)
        self._reductions.append(Reduction(name, group, *groups, value, combine))
        return self._reductions[-1]

    def add_broadcast(
        self, group: int, senders: type, recipients: type, *, value: Format = None
    ) -> Reduction:
        """Registers a reduction in which at most one actor has a value in each step."""
        return self.add_reduction(group, senders, recipients, combine=None, value=value)

    def add_recorder(
        self,
        name: str,
        actor_class: type,
        attributes: Iterable[str],
        *,
        every: int = 1,
        keys: Iterable[SupportsIndex] | None = None,
    ) -> None:
        """Records attributes of step actors, exactly once, into `recordings/NAME.parquet`.

        The dashboard plots those that are scalars.

        Args:
            name: Of the file: up to 48 ASCII letters, digits, underscores and hyphens.
            actor_class: A registered class with steps.
            attributes: Names such as "loss" or "layer.weights", also of properties. Each value is
                a number, an array of numbers, or `None` for a missing one.
            every: A row is recorded after each step whose number is a multiple of it.
            keys: The actors to record, by default all.
        """
        _check_integer("every", every, 1, 2**63)
        names = [] if isinstance(attributes, str) else list(dict.fromkeys(attributes))
        parts = [part for text in names for part in str(text).split(".")]
        if not names or not all(part.isidentifier() for part in parts):
            raise ValueError(f"attributes must be a list of attribute names, not {attributes!r}")
        actor_type = next((it for it in self._types if it.actor_class is actor_class), None)
        if actor_type is None or not actor_type.voter_groups:
            raise TypeError(f"{actor_class!r} is not a step actor class of this application")
        if self._application is not None:
            raise SeqmailError(f"cannot add recorder {name}: the application is already in use")
        actor_type.recorders.append(_native.AttributeRecorder(name, names, every, keys))

    def on_start(self, hook: Hook) -> Hook:
        """Decorates the function with which `launch` places graphs and supplies input."""
        check_function("on_start", hook)
        self._hooks.on_start = hook
        return hook

    def on_continue(self, hook: Hook) -> Hook:
        """Decorates the function that supplies the further input after `launch --from`."""
        check_function("on_continue", hook)
        self._hooks.on_continue = hook
        return hook

    def on_fork(self, *keys: str) -> Callable[[Hook], Hook]:
        """Decorates the function that sends the parameters `keys` after `launch --from-step`."""
        if not all(isinstance(key, str) for key in keys):
            raise TypeError(
                "on_fork takes the names of the parameters that the hook sends, as in "
                '@app.on_fork("learning_rate")'
            )

        def set_hook(hook: Hook) -> Hook:
            check_function("on_fork", hook)
            self._hooks.on_fork, self._hooks.fork_keys = hook, keys
            return hook

        return set_hook

    @overload
    def finish_when(self, condition: Hook, *, stop_steps: bool = False) -> Hook: ...

    @overload
    def finish_when(self, *, stop_steps: bool = False) -> Callable[[Hook], Hook]: ...

    def finish_when(
        self, condition: Hook | None = None, *, stop_steps: bool = False
    ) -> Hook | Callable[[Hook], Hook]:
        """Decorates the condition that ends a launch. It is polled once all input is accepted.

        `stop_steps` declares a model whose steps have no end. Each actor type then stops at the
        highest step that it has reached, and any vote may stay queued.
        """
        if not isinstance(stop_steps, bool):
            raise TypeError(f"stop_steps must be True or False, not {stop_steps!r}")
        if condition is None:
            return lambda condition: self.finish_when(condition, stop_steps=stop_steps)
        if not callable(condition):
            raise TypeError(f"finish_when takes a function or stop_steps=True, not {condition!r}")
        check_function("finish_when", condition)
        self._hooks.finish_when, self._hooks.should_stop_steps = condition, stop_steps
        return condition

    def on_finish(self, hook: Hook) -> Hook:
        """Decorates the function that writes its own files to `Run.results_directory`."""
        check_function("on_finish", hook)
        self._hooks.on_finish = hook
        return hook

    def main(self) -> NoReturn:
        """Runs the subcommand on the command line, and exits with its status."""
        ignore_termination_signal()
        fix_hash_seed(sys.argv[1:])
        application = self._freeze()
        if sys.argv[1:2] == ["check-reloads"]:
            # Every other subcommand would start slower with its imports.
            from seqmail._reload_check import check_reloads

            sys.exit(check_reloads(sys.argv[2:], self._seed))
        if sys.argv[1:] in (["--help"], ["-h"], ["help"]):
            atexit.register(print, _PYTHON_HELP)
        arguments = [Path(sys.argv[0]).name, *sys.argv[1:]]
        code, commands = self._find_code(), (get_own_command(), build_saved_code_command())
        if sys.argv[1:2] == ["node"]:
            prepare_handler_process(self._seed)
        elif sys.argv[1:2] in (["drive"], ["debug"], ["inspect"], ["export"]):
            prepare_hook_process(self._seed)
        run = functools.partial(application.run, self._hooks, code, *commands, arguments)
        if sys.argv[1:2] == ["debug"]:
            prepare_simulation()
            capture_simulation_settings()
            run_command(lambda: run_with_post_mortem(run))
        tune_for_handlers()
        run_command(run)

    def _find_code(self) -> str | dict[str, bytes]:
        if self._code_version is not None:
            if StartupFiles.installed:
                StartupFiles.installed.uninstall()
            return str(self._code_version)
        if sys.argv[1:2] not in (["launch"], ["drive"], ["node"]):
            return {}
        class_modules = [actor_type.actor_class.__module__ for actor_type in self._types]
        return freeze_code([*self._creator_names[:1], *class_modules], self._host_inputs)

    def _check_new_group(self, name: str, group: int) -> None:
        if self._application is not None:
            raise SeqmailError(f"cannot register {name}: the application is already in use")
        names = {other.group: other.actor_class.__name__ for other in self._types}
        names |= {other.group: other.name for other in self._reductions}
        if group in names:
            raise ValueError(f"{names[group]} and {name} both have group {group}")

    def _add_type(self, new_type: "ActorType") -> None:
        actor_class, group = new_type.actor_class, new_type.group
        name = actor_class.__name__
        self._check_new_group(name, group)
        _, earlier_group = vars(actor_class).get("_seqmail_group", (None, group))
        if earlier_group != group:
            raise ValueError(f"{name} already has group {earlier_group}, so it cannot have {group}")
        setattr(actor_class, "_seqmail_group", (actor_class, group))  # noqa: B010
        self._types.append(new_type)
        application_packages.add(actor_class.__module__.partition(".")[0])
        if actor_class.__module__ == "__main__":
            publish_main_module()

    def _freeze(self) -> _native.Application:
        if self._application is None:
            groups = {actor_type.group for actor_type in self._types}
            for actor_type in self._types:
                voter_groups = {*actor_type.voter_groups, *actor_type.vote_formats}
                if unknown_groups := sorted(voter_groups - groups):
                    name = actor_type.actor_class.__name__
                    raise ValueError(f"voter_groups of {name} has unregistered {unknown_groups}")
            rename_main_definitions()
            capture_script_context()
            self._application = _native.Application(
                self._name, self._version, self._seed, self._types, self._reductions
            )
        return self._application


@dataclasses.dataclass(frozen=True)
class ActorType:
    actor_class: type
    group: int
    message: Format
    vote: Format
    voter_groups: list[int]
    vote_formats: dict[int, Format]
    placement: str
    verify_every_save: bool | None
    stack: StackDeclaration | None
    recorders: list[_native.AttributeRecorder] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Hooks:
    on_start: Callable[[_native.Run], object] | None = None
    on_continue: Callable[[_native.Run], object] | None = None
    on_fork: Callable[[_native.Run], object] | None = None
    fork_keys: tuple[str, ...] = ()
    finish_when: Callable[[_native.Run], object] | None = None
    should_stop_steps: bool = False
    on_finish: Callable[[_native.Run], object] | None = None


def _list_running_modules() -> list[str]:
    frame, names = inspect.currentframe(), []
    while frame is not None:
        if frame.f_code.co_name == "<module>":
            names.append(frame.f_globals.get("__name__", ""))
        frame = frame.f_back
    return names


def _find_vote_format(types: list[ActorType], voter_group: int, recipient_group: int) -> Format:
    recipient = next((it for it in types if it.group == recipient_group), None)
    return None if recipient is None else recipient.vote_formats.get(voter_group, recipient.vote)


def _get_group(actor_type: type | int) -> int:
    return _native.Address(actor_type, 0).group


def _check_integer(name: str, value: object, minimum: int, maximum: int) -> None:
    if not isinstance(value, int) or not minimum <= value <= maximum:
        raise ValueError(f"{name} must be an integer from {minimum} to {maximum}, not {value!r}")


def _check_format(name: str, value: object) -> None:
    if not (value is None or value is bytes or isinstance(value, Array)):
        raise TypeError(f"{name} must be a seqmail.Array, bytes or None, not {value!r}")


def _check_class(actor_class: type) -> None:
    name = actor_class.__name__
    for method in ("__new__", "__reduce__", "__reduce_ex__"):
        if getattr(actor_class, method) is not getattr(object, method):
            raise TypeError(
                f"{name} has its own {method}, so its attributes may not be its whole state; keep "
                "such an object in an attribute of a plain class"
            )
    _check_signature(f"{name}.__init__", actor_class, ("key",), is_bound=True)
    check_function(f"{name}.__setstate__", getattr(actor_class, "__setstate__", None))
    handler_names = [method for method in _HANDLER_PARAMETERS if hasattr(actor_class, method)]
    if not handler_names and not hasattr(actor_class, "handle_steps"):
        raise TypeError(f"{name} has none of the methods {', '.join(_HANDLER_PARAMETERS)}")
    for method in handler_names:
        handler = getattr(actor_class, method)
        check_function(f"{name}.{method}", handler)
        _check_signature(f"{name}.{method}", handler, _HANDLER_PARAMETERS[method], is_bound=False)


def _check_signature(
    name: str, function: Callable[..., object], parameters: tuple[str, ...], *, is_bound: bool
) -> None:
    try:
        inspect.signature(function).bind(*(() if is_bound else ("self",)), *parameters)
    except TypeError:
        raise TypeError(f"{name} must take (self, {', '.join(parameters)})") from None


def _resolve_voter_groups(
    actor_class: type, group: int, vote: Format, voter_groups: Iterable[int] | None
) -> list[int]:
    name = actor_class.__name__
    if not (hasattr(actor_class, "handle_step") or hasattr(actor_class, "handle_steps")):
        if vote is not None or voter_groups is not None:
            raise TypeError(f"{name} declares votes, and has no handle_step method")
        return []
    groups = [group] if voter_groups is None else list(voter_groups)
    if not groups:
        raise ValueError(f"voter_groups of {name} must not be empty")
    for voter_group in groups:
        _check_integer("a voter group", voter_group, 1, 65535)
    return groups
