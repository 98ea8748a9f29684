"""Records handler calls in a node, and repeats one after a load, for `check-reloads`."""

import contextlib
import copy
import dataclasses
import io
import json
import os
import pickle
import sys
from collections import Counter
from collections.abc import Iterator, KeysView, ValuesView
from pathlib import Path
from types import SimpleNamespace
from typing import Any, ClassVar, Self

from seqmail._differences import find_difference
from seqmail._native import (
    Address,
    Context,
    StackContext,
    StackedVotes,
    Timer,
    call_with_streams,
    decode_state,
    encode_state,
    get_streams,
)
from seqmail._reduction import Reduction
from seqmail._streams import read_generator_state
from seqmail._turn_settings import apply_settings, collect_settings

# `crates/seqmail-python/src/actor.rs` reads it too. It holds a directory and a number of actors.
RECORDING_VARIABLE = "SEQMAIL_CALL_RECORDING"

# After this many calls of an actor, the gaps between its records grow.
_CONSECUTIVE_CALL_COUNT = 32
_MAX_RECORDED_BYTES = 256 << 20


@dataclasses.dataclass
class CallRecord:
    actor_class: type
    address: Address
    handler_name: str
    call_index: int
    state_before: bytes
    pickled_arguments: bytes
    state_after: bytes = b""
    # The attributes of the `Context` that the handler has read
    context_values: dict[str, Any] = dataclasses.field(default_factory=dict)
    # Each call of a `Context` method, with its pickled arguments, its result and its exception
    effects: list[tuple[str, bytes, Any, Exception | None]] = dataclasses.field(
        default_factory=list
    )
    module_names: list[str] = dataclasses.field(default_factory=list)
    # The class of the saved states
    state_class: type = object

    def describe_call(self) -> str:
        name = f"{self.actor_class.__name__}/{self.address.key} in {self.handler_name}"
        if self.handler_name in ("handle_step", "handle_steps"):
            return f"{name} at step {self.context_values['step']}"
        return f"{name}, its call {self.call_index + 1}"


class CallRecorder:
    """Stands for a bound handler."""

    call_counts: ClassVar[dict[Address, int]] = {}
    actor_counts: ClassVar[Counter[int]] = Counter()
    byte_count = 0
    module_count = len(sys.modules)

    def __init__(self, actor: Any, handler_name: str, actor_class: type | None = None) -> None:
        """`actor_class` is that of the actor for which the object `actor` stands."""
        self._actor, self._handler_name = actor, handler_name
        self._actor_class = actor_class or type(actor)

    def __call__(self, context: Context, *arguments: Any) -> Any:
        handler, address = getattr(self._actor, self._handler_name), context.address
        directory, max_actor_count = json.loads(os.environ[RECORDING_VARIABLE])
        if (call_index := self._count_call(address, max_actor_count)) is None:
            return handler(context, *arguments)
        # An earlier call of this turn may have changed one.
        collect_settings()
        record = CallRecord(
            self._actor_class,
            address,
            self._handler_name,
            call_index,
            encode_state(self._actor, context.random, get_streams()),
            pickle.dumps([_convert_argument(argument) for argument in arguments], 5),
            context_values={"step": context.step},
            state_class=type(self._actor),
        )
        result = handler(_RecordingContext(context, record), *arguments)
        record.state_after = encode_state(self._actor, context.random, get_streams())
        if CallRecorder.module_count != len(sys.modules):
            record.module_names, CallRecorder.module_count = list(sys.modules), len(sys.modules)
        with Path(directory, f"{address.group}-{address.key}-{os.getpid()}").open("ab") as file:
            CallRecorder.byte_count += file.write(pickle.dumps(record, 5))
        return result

    def _count_call(self, address: Address, max_actor_count: int) -> int | None:
        """Returns the call's index if it is to be recorded."""
        if address not in self.call_counts:
            if self.actor_counts[address.group] >= max_actor_count:
                return None
            self.actor_counts[address.group] += 1
        index = self.call_counts.get(address, 0)
        self.call_counts[address] = index + 1
        # An odd interval, since models often act on every second or tenth step.
        interval = 2 * (index // _CONSECUTIVE_CALL_COUNT) + 1
        return index if index % interval == 0 and self.byte_count < _MAX_RECORDED_BYTES else None


def read_records(path: Path) -> Iterator[CallRecord]:
    """The last record is incomplete if its node was killed."""
    with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)


def repeat_call(record: CallRecord) -> str | None:
    """Loads the actor, calls the handler again, and describes the first difference."""
    actor, generator, streams = decode_state(record.state_class, record.state_before)
    context = _RepeatingContext(record, generator)
    handler, arguments = getattr(actor, record.handler_name), pickle.loads(record.pickled_arguments)
    call_with_streams(streams, apply_settings)
    call_with_streams(streams, lambda: handler(context, *arguments))
    expected = _list_outcomes(record, record.state_after, [item[:2] for item in record.effects])
    actual = _list_outcomes(record, encode_state(actor, generator, streams), context.effects)
    differences = (
        find_difference(name, value, actual.get(name)) for name, value in expected.items()
    )
    return next(filter(None, differences), None)


def _list_outcomes(
    record: CallRecord, saved_state: bytes, effects: list[tuple[str, bytes]]
) -> dict[str, Any]:
    actor, generator, streams = decode_state(record.state_class, saved_state)
    outcomes = {"self": actor, "the list of Context calls": [name for name, _ in effects]}
    for index, (name, pickled) in enumerate(effects):
        arguments, options = pickle.loads(pickled)
        outcomes[f"context.{name} (call {index + 1}): arguments"] = [*arguments, *options.values()]
    outcomes["the position of context.random"] = generator.bit_generator.state
    outcomes["the position of the global random streams"] = {
        library: read_generator_state(stream) for library, stream in streams.items()
    }
    return outcomes


def _convert_argument(value: Any) -> Any:
    """Returns a copy of an object that cannot be pickled."""
    if isinstance(value, StackedVotes):
        names = "values", "offsets", "counts", "keys", "groups", "empty_senders"
        return SimpleNamespace(**{name: copy.deepcopy(getattr(value, name)) for name in names})
    return SimpleNamespace(id=value.id, due=value.due) if isinstance(value, Timer) else value


def _expand_iterators(arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    """Keys may be any iterable, also in the dictionary of `set_voters`."""

    def expand(value: Any) -> Any:
        if isinstance(value, Iterator | KeysView | ValuesView):
            value = list(value)
        # A stack has a row of keys for each actor.
        has_iterators = type(value) is list and any(isinstance(row, Iterator) for row in value)
        return list(map(expand, value)) if has_iterators else value

    match arguments:
        case (dict() as voters,):
            return ({group: expand(keys) for group, keys in voters.items()},)
    return tuple(map(expand, arguments))


def _prepare_call(
    arguments: tuple[Any, ...], options: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    expanded = {name: _expand_iterators((value,))[0] for name, value in options.items()}
    return _expand_iterators(arguments), expanded


class _CallPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """The `combine` of a reduction may be a lambda."""
        return (str, (value.name,)) if type(value) is Reduction else NotImplemented


def _pickle_call(call: Any) -> bytes:
    _CallPickler(output := io.BytesIO(), 5).dump(call)
    return output.getvalue()


class _RecordingContext:
    def __init__(self, context: Any, record: CallRecord) -> None:
        self._context, self._record = context, record

    @property
    def random(self) -> Any:
        return self._context.random

    def wrap_stack(self, context: StackContext) -> Self:
        return type(self)(context, self._record)

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._context, name)
        if not callable(member):
            self._record.context_values.setdefault(name, copy.copy(member))
            return member

        def call_method(*arguments: Any, **options: Any) -> Any:
            arguments, options = call = _prepare_call(arguments, options)
            pickled = _pickle_call(call)
            try:
                result = member(*arguments, **options)
            except Exception as error:
                self._record.effects.append((name, pickled, None, error))
                raise
            self._record.effects.append((name, pickled, _convert_argument(result), None))
            return result

        return call_method


class _RepeatingContext:
    def __init__(self, record: CallRecord, generator: Any) -> None:
        self._record, self.random = record, generator
        self.effects: list[tuple[str, bytes]] = []

    def wrap_stack(self, context: None) -> Self:
        return self

    def __getattr__(self, name: str) -> Any:
        if not callable(getattr(Context, name, None) or getattr(StackContext, name)):
            if name not in self._record.context_values:
                raise AttributeError(f"the handler did not read context.{name} without the reload")
            return copy.copy(self._record.context_values[name])

        def call_method(*arguments: Any, **options: Any) -> Any:
            index = len(self.effects)
            self.effects.append((name, _pickle_call(_prepare_call(arguments, options))))
            for _, _, result, error in self._record.effects[index : index + 1]:
                if error is not None:
                    raise error
                return result

        return call_method
