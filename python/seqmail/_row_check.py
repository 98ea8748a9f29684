"""Checks that `handle_steps` gives an actor the same results, whichever actors share the call.

A sampled call is repeated on copies of some of its rows. Those repetitions have no effects.
"""

import contextlib
import copy
import functools
import io
import operator
import pickle
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from seqmail._formats import Array
from seqmail._native import (
    Address,
    Context,
    EventSourced,
    EventSourcedStack,
    StackContext,
    StackedVotes,
)
from seqmail._stacks import StackDeclaration

# A library may round differently for another number of rows.
_RELATIVE_TOLERANCE = 1e-3
# A nondeterministic output with few possible values can repeat itself by chance.
_REPETITION_COUNT = 20
_COMPARED_ROW_COUNT = 5
# A vectorized loop and its scalar remainder round only some values differently.
_EXACT_ROW_COUNT = 32
# Every other member of `Context`, except `random`, is a method with an effect.
_READ_NAMES = frozenset({"address", "get_result", "get_votes", "key", "step"})
_EXCEPTION_NAME = "the absence of an exception"

# The parts of one actor's effects
Row = list[NDArray[Any]]
# The state and the effects of one call, by their descriptions
Outputs = dict[str, NDArray[Any] | list[Row]]


def call_and_check_rows(
    declaration: StackDeclaration, context: StackContext, state: Any, votes: StackedVotes
) -> tuple[object, str | None, bool]:
    """Returns the handler's result, an error if it mixes rows, and whether it needs single rows."""
    call = _CheckedCall(declaration, context, state, votes)
    result, row_count = call.run(state, votes), len(context)
    tolerance = _RELATIVE_TOLERANCE if declaration.allows_rounding else 0
    count = min(row_count, _COMPARED_ROW_COUNT if tolerance else _EXACT_ROW_COUNT)
    compared_rows = np.linspace(0, row_count - 1, count).round().astype(int).tolist()
    names = {row: call.compare_row(row, 1, tolerance) for row in compared_rows}
    rows = [row for row, name in names.items() if name][-_COMPARED_ROW_COUNT:]
    # Rounding can cross a threshold in one row, but hardly in several at once. A maximum over all
    # rows, or the use of row 0, leaves one row as it would be alone.
    min_count = 2 if row_count <= 3 else 3
    has_raised = _EXCEPTION_NAME in names.values()
    if len(rows) < (min_count if declaration.allows_rounding else 1) and not has_raised:
        return result, None, False
    handler_name = getattr(declaration.handler, "__qualname__", "handle_steps")
    # With as many rows, a library rounds in the same way. The handler may refuse repeated keys.
    mixed_names = [call.compare_row(row, row_count, _RELATIVE_TOLERANCE) for row in rows]
    mixed_names = [name for name in mixed_names if name not in (None, _EXCEPTION_NAME)]
    is_mixed = len(mixed_names) >= min_count
    name = str(mixed_names[-1] if is_mixed else _EXCEPTION_NAME if has_raised else names[rows[-1]])
    if is_mixed:
        error = (
            f"{name} of one actor depends on the other actors in its call of {handler_name}, which "
            "vary with timing. Look for a reduction or an index over axis 0. After the fix, "
            "restart the run, since earlier steps may be affected."
        )
        return result, error, False
    print(
        f"warning: {name} depends on the number of actors in a call of {handler_name}, so each "
        "actor now gets its own call, which is slower. Look for a use of len() or shape[0]. If "
        "only the rounding differs, as in a product of all rows with one matrix, "
        "allow_rounding=True accepts that.",
        file=sys.stderr,
    )
    return result, None, True


class _CheckedCall:
    def __init__(
        self, declaration: StackDeclaration, context: StackContext, state: Any, votes: StackedVotes
    ) -> None:
        self._declaration, self._context = declaration, context
        all_rows = list(range(len(context)))
        values = {name: getattr(state, name) for name in declaration.names}
        self._old_state = {name: _read_stack(value).copy() for name, value in values.items()}
        self._event_functions = {
            name: it.function for name, it in values.items() if type(it) is EventSourcedStack
        }
        self._old_votes = votes._select_rows(all_rows)
        self._reads = _SharedReads(declaration, context, self._old_votes)
        self._outputs: Outputs = {}
        self._repeatability: dict[str, bool] = {}

    def run(self, state: Any, votes: StackedVotes) -> object:
        context = _RecordingContext(self._context, self._reads, list(range(len(self._context))))
        result = self._declaration.handler(context, state, votes)
        self._outputs = self._detach_state(state) | context.collect_outputs()
        return result

    def compare_row(self, row: int, copy_count: int, tolerance: float) -> str | None:
        """Returns the first repeatable output that differs in a call with only copies of `row`."""
        if not (outputs := self._repeat_rows([row] * copy_count)):
            return _EXCEPTION_NAME
        for name, values in outputs.items():
            expected = self._outputs.get(name)
            if expected is None or _count_rows(expected) != len(self._context):
                continue
            old = self._old_state.get(name.removeprefix("state."))
            old_row = None if old is None else old[row]
            if (
                _count_rows(values) == copy_count
                and not _are_close(values[row % copy_count], expected[row], old_row, tolerance)
                and self._is_repeatable(name)
            ):
                return name
        return None

    def _is_repeatable(self, name: str) -> bool:
        """Whether the whole call always gives the output `name`. A handler may read a clock."""
        if name not in self._repeatability:
            rows, expected = list(range(len(self._context))), _list_bytes(self._outputs[name])
            outputs = (self._repeat_rows(rows).get(name) for _ in range(_REPETITION_COUNT))
            self._repeatability[name] = all(
                output is not None and _list_bytes(output) == expected for output in outputs
            )
        return self._repeatability[name]

    def _repeat_rows(self, rows: list[int]) -> Outputs:
        """The result is empty only after an exception."""
        state = self._declaration.state_class()
        for name, values in self._old_state.items():
            stack: Any = values[rows]
            if function := self._event_functions.get(name):
                stack = EventSourcedStack._from_values([EventSourced(it, function) for it in stack])
            setattr(state, name, stack)
        context = _RepeatingContext(self._context, self._reads, rows)
        try:
            self._declaration.handler(context, state, self._old_votes._select_rows(rows))
        except Exception:
            return {}
        return self._detach_state(state) | context.collect_outputs()

    def _detach_state(self, state: Any) -> Outputs:
        """Replaces the arrays with copies, since the handler may reuse them in its next call."""
        outputs: Outputs = {}
        for name in self._old_state:
            stack = getattr(state, name, None)
            if type(value := _read_stack(stack)) is np.ndarray:
                outputs[f"state.{name}"] = value.copy()
                if value is stack:
                    setattr(state, name, outputs[f"state.{name}"])
        return outputs


class _CallLog(pickle.Pickler):
    """The calls with an effect of one row. Floats are kept apart, since they may be rounded."""

    def __init__(self) -> None:
        self.buffer = io.BytesIO()
        self.floats: list[NDArray[Any]] = []
        super().__init__(self.buffer)
        # Without the memo, equal values give equal bytes, whichever of them are one object.
        self.fast = True

    def record_call(self, method: str, *arguments: Any, **options: Any) -> None:
        for value in (method, *arguments, *options.items()):
            # A generator of keys cannot be pickled. The real call reports an invalid argument.
            with contextlib.suppress(Exception):
                self._record_value(value)

    def _record_value(self, value: Any) -> None:
        float_count = len(self.floats)
        try:
            self.dump(value)
        except (ValueError, RecursionError):
            # A reference cycle needs the memo.
            (log := _CallLog()).fast = False
            log.dump(value)
            self.buffer.write(log.buffer.getvalue())
            self.floats[float_count:] = log.floats

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, type):
            return value.__qualname__
        if not (isinstance(value, float | complex) or hasattr(value, "__array__")):
            return None
        if _has_mask(value):
            return [np.asarray(value), np.ma.getmaskarray(value)]
        # The pickle of a row can depend on the strides or the storage of its whole stack.
        array = np.asarray(value)
        if array.dtype.names:
            return [array[name] for name in array.dtype.names]
        if array.dtype.kind in "fc":
            self.floats.append(array.flatten())
            return array.dtype.str, array.shape
        return array.shape, array.tolist() if array.dtype.hasobject else array.tobytes()


class _SharedReads:
    """What a call and its repetitions read from the actors, before the call changes it."""

    def __init__(
        self, declaration: StackDeclaration, context: StackContext, votes: StackedVotes
    ) -> None:
        self.find_vote_format = declaration.find_vote_format
        self._context, self._votes = context, votes
        self._keys: dict[tuple[str, int], list[list[int]]] = {}
        self.generators: dict[int, Any] = {}

    def list_keys(self, name: str, update_count: int) -> list[list[int]]:
        """`update_count` is the number of earlier calls of `update_edges`."""
        if (name, update_count) not in self._keys:
            self._keys[name, update_count] = self._context._list_keys(name)
        return self._keys[name, update_count]

    @functools.cached_property
    def voters(self) -> list[set[tuple[int, int]]]:
        """The group and the key of each row's voters"""
        votes, voters = self._votes, list(map(set, self._context._list_other_voters()))
        for row, groups, keys, count in zip(
            voters, votes.groups.tolist(), votes.keys.tolist(), votes.counts, strict=True
        ):
            row.update(zip(groups[:count], keys[:count], strict=True))
        for index, group, key in votes.empty_senders.tolist():
            voters[index].add((group, key))
        return voters


class _ContextProxy:
    """Forwards to the real context, and records each row's effects, whichever calls have them."""

    def __init__(self, context: StackContext, reads: _SharedReads, rows: list[int]) -> None:
        self._context, self._reads, self._rows = context, reads, rows
        self._call_logs: defaultdict[int, _CallLog] = defaultdict(_CallLog)
        # The recipient's group and key, the step or -1, and the value
        self._votes: list[list[tuple[tuple[int, int, int], Row]]] = [[] for _ in rows]
        self._contributions: list[list[tuple[tuple[int], Row]]] = [[] for _ in rows]
        # `None` while they are those of this step
        self._voters: list[list[tuple[int, int]] | None] = [None] * len(rows)
        self._update_count = 0

    def __len__(self) -> int:
        return len(self._rows)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)

    def collect_outputs(self) -> Outputs:
        logs = [self._call_logs[row] for row in range(len(self))]
        vote_keys, votes = _sort_effects(self._votes)
        reductions, contributions = _sort_effects(self._contributions)
        return {
            "the list of recipients of context.send_vote": vote_keys,
            "the value for context.send_vote": votes,
            "the list of reductions of context.contribute": reductions,
            "the value for context.contribute": contributions,
            "the result of context.set_voters": [[_convert_keys(it)] for it in self._voters],
            "a call of a context method": [[np.array(log.buffer.getvalue())] for log in logs],
            "a float argument of a context method": [log.floats for log in logs],
        }

    def send_vote(self, actor_type: Any, keys: Any, votes: Any, **options: Any) -> None:
        keys = _list_key_rows(keys)
        self._forward("send_vote", actor_type, keys, votes, **options)
        group, step = Address(actor_type, 0).group, options.get("step")
        step = -1 if step is None else int(step)
        values = _convert_rows(votes, options.get("is_empty"), self._reads.find_vote_format(group))
        for effects, row, value in zip(self._votes, self._resolve_keys(keys), values, strict=True):
            effects += [((group, key, step), value) for key in row]

    def contribute(self, reduction: Any, values: Any, **options: Any) -> None:
        self._forward("contribute", reduction, values, **options)
        rows = _convert_rows(values, options.get("is_empty"), reduction.value)
        for effects, value in zip(self._contributions, rows, strict=True):
            effects.append(((reduction.group,), value))

    def set_voters(self, voters: Any, **options: Any) -> None:
        voters = {actor_type: _list_key_rows(keys) for actor_type, keys in voters.items()}
        self._forward("set_voters", voters, **options)
        keys = {Address(cls, 0).group: self._resolve_keys(rows) for cls, rows in voters.items()}
        for index, row in enumerate(self._rows):
            new_voters = {(group, key) for group, rows in keys.items() for key in rows[index]}
            new_voters |= {(reduction.group, 0) for reduction in options.get("reductions") or ()}
            is_changed = new_voters != self._reads.voters[row]
            self._voters[index] = sorted(new_voters) if is_changed else None

    def update_edges(self, reduction: Any, name: str) -> None:
        self._forward("update_edges", reduction, name)
        self._update_count += 1
        for row in range(len(self)):
            self._call_logs[row].record_call("update_edges", id(reduction), name)

    def _resolve_keys(self, keys: Any) -> list[list[int]]:
        if isinstance(keys, str):
            rows = self._reads.list_keys(keys, self._update_count)
            return [rows[row] for row in self._rows]
        return [list(map(int, row)) for row in keys]

    def _forward(self, method: str, *arguments: Any, **options: Any) -> None:
        """Only the real call has effects."""


class _RecordingContext(_ContextProxy):
    def __getitem__(self, index: int) -> Any:
        context, log = self._context[index], self._call_logs[range(len(self))[index]]
        return _RecordingActorContext(context, self._reads.generators, log)

    def _forward(self, method: str, *arguments: Any, **options: Any) -> None:
        getattr(self._context, method)(*arguments, **options)


class _RepeatingContext(_ContextProxy):
    def __init__(self, context: StackContext, reads: _SharedReads, rows: list[int]) -> None:
        super().__init__(context, reads, rows)
        self.keys = context.keys[rows]
        self._actor_contexts: dict[int, _RepeatingActorContext] = {}

    def __getitem__(self, index: int) -> Any:
        index = range(len(self))[index]
        if index not in self._actor_contexts:
            context, log = self._context[self._rows[index]], self._call_logs[index]
            generators = self._reads.generators
            self._actor_contexts[index] = _RepeatingActorContext(context, generators, log)
        return self._actor_contexts[index]

    def get_votes(self, actor_type: Any) -> StackedVotes:
        return self._context.get_votes(actor_type)._select_rows(self._rows)


class _RecordingActorContext:
    def __init__(self, context: Context, generators: dict[int, Any], log: _CallLog) -> None:
        self._context, self._generators, self._log = context, generators, log

    def __getattr__(self, name: str) -> Any:
        if name == "random" and self._context.key not in self._generators:
            self._generators[self._context.key] = copy.deepcopy(self._context.random)
        member = getattr(self._context, name)
        if name == "random" or name in _READ_NAMES:
            return member

        def record_and_call(*arguments: Any, **options: Any) -> Any:
            self._log.record_call(name, *arguments, **options)
            return member(*arguments, **options)

        return record_and_call


class _RepeatingActorContext:
    def __init__(self, context: Context, generators: dict[int, Any], log: _CallLog) -> None:
        self._log = log
        self._context, self.random = context, copy.deepcopy(generators.get(context.key))

    def __getattr__(self, name: str) -> Any:
        if name in _READ_NAMES:
            return getattr(self._context, name)
        return functools.partial(self._log.record_call, name)


def _list_key_rows(keys: Any) -> Any:
    """An iterator could be read only once."""
    if isinstance(keys, str | np.ndarray):
        return keys
    return [list(row) if isinstance(row, Iterator) else row for row in keys]


def _convert_rows(values: Any, is_empty: Any, value_format: object) -> list[Row]:
    """The values of the empty rows are arbitrary."""
    mask = [False] * len(values) if is_empty is None else is_empty
    return [
        [] if it else _convert_value(value, value_format)
        for value, it in zip(values, mask, strict=True)
    ]


def _convert_value(value: Any, value_format: object) -> Row:
    """Returns a copy of an array of numbers, or else the pickle and the floats of `value`."""
    with contextlib.suppress(Exception):
        if isinstance(value_format, Array):
            # The dtype that NumPy infers for a stack can depend on the other rows.
            return [value_format.convert_value(value).copy()]
    with contextlib.suppress(Exception):
        array = np.asarray(None if _has_mask(value) else value)
        if array.dtype.kind in "biufcV" and not array.dtype.hasobject:
            return [array.copy()]
    (log := _CallLog()).record_call("", value)
    return [np.array(log.buffer.getvalue()), *log.floats]


def _has_mask(value: Any) -> bool:
    """`np.asarray` would drop it. NumPy imports `numpy.ma` only on demand."""
    if isinstance(value, list | tuple):
        return any(map(_has_mask, value))
    return "numpy.ma" in sys.modules and isinstance(value, np.ma.MaskedArray)


def _convert_keys(keys: Any) -> NDArray[Any]:
    """As bytes, to which no tolerance applies."""
    return np.array(repr(keys).encode())


def _sort_effects(rows: list[list[Any]]) -> tuple[list[Row], list[Row]]:
    """Returns each row's destinations and values. Only the order for one destination counts."""
    destinations, values = [], []
    for effects in rows:
        effects.sort(key=operator.itemgetter(0))
        destinations.append([_convert_keys([destination for destination, _ in effects])])
        row: Row = []
        indexes, previous = [], None
        for index, (_, value) in enumerate(effects):
            # Many recipients get one value.
            if previous is None or not (
                value is previous or _list_bytes([value]) == _list_bytes([previous])
            ):
                indexes.append((index, len(value)))
                row += value
            previous = value
        values.append([_convert_keys(indexes), *row])
    return destinations, values


def _count_rows(output: Any) -> int:
    return len(output) if isinstance(output, list) or output.ndim else 0


def _list_bytes(output: Any) -> list[bytes]:
    if isinstance(output, list):
        return [array.tobytes() for row in output for array in row]
    return [output.tobytes()]


def _read_stack(stack: Any) -> Any:
    return stack.value if type(stack) is EventSourcedStack else stack


def _are_close(actual: Any, expected: Any, old: Any, tolerance: float) -> bool:
    """A state is judged by its change from `old`, which can be much smaller than its values."""
    if isinstance(actual, list):
        return len(actual) == len(expected) and all(
            _are_close(*parts, None, tolerance) for parts in zip(actual, expected, strict=True)
        )
    if actual.shape != expected.shape or actual.dtype != expected.dtype:
        return False
    if actual.tobytes() == expected.tobytes():
        return True
    if actual.dtype.names:
        return all(
            _are_close(actual[name], expected[name], None, tolerance) for name in actual.dtype.names
        )
    if actual.dtype.kind not in "iufc" or not tolerance:
        return False
    epsilon = float(np.finfo(actual.dtype).eps) if actual.dtype.kind in "fc" else 0.0
    actual, expected = np.asarray(actual, complex), np.asarray(expected, complex)
    with np.errstate(all="ignore"):
        change = expected - old if old is not None and old.shape == expected.shape else expected
        largest_change, largest = (
            np.abs(values).max(initial=0, where=np.isfinite(values))
            for values in (change, expected)
        )
        max_difference = tolerance * largest_change + 8 * epsilon * largest
        return bool(np.allclose(actual, expected, rtol=0, atol=max_difference, equal_nan=True))
