"""Presents a call of `handle_steps` with one row to `check-reloads` as a handler of an object."""

from typing import Any

from seqmail._call_records import CallRecorder
from seqmail._native import Context, EventSourced, EventSourcedStack, StackContext, StackedVotes
from seqmail._stacks import StackDeclaration


def call_and_record(
    declaration: StackDeclaration, context: StackContext, state: Any, votes: StackedVotes
) -> object:
    actor = _StackedState(declaration, state, context)
    return CallRecorder(actor, "handle_steps", declaration.actor_class)(context[0], votes)


class _StackedState:
    """Its attributes are the stacked ones. The handler reaches no other part of the actor."""

    __slots__ = "__context", "__dict__", "__names", "__state", "__type"

    def __init__(self, declaration: StackDeclaration, state: Any, context: StackContext) -> None:
        self.__type, self.__names = declaration.actor_class, declaration.names
        self.__state = state
        self.__context: StackContext | None = context

    def __getstate__(self) -> Any:
        if self.__state is None:
            return self.__type, vars(self)
        values = {name: getattr(self.__state, name) for name in self.__names}
        for name, stack in values.items():
            if type(stack) is EventSourcedStack:
                values[name] = EventSourced(stack.value[0], stack.function)
        return self.__type, values

    def __setstate__(self, saved: Any) -> None:
        self.__type, values = saved
        # A difference is named by these attributes.
        vars(self).update(values)
        self.__names, self.__state, self.__context = tuple(values), None, None

    def handle_steps(self, context: Any, votes: Any) -> object:
        if self.__state is None:
            self.__state = type("stacked state", (), {"__slots__": self.__names})()
            for name, value in vars(self).items():
                is_event_sourced = type(value) is EventSourced
                stack = EventSourcedStack._from_values([value]) if is_event_sourced else value
                setattr(self.__state, name, stack)
        is_recorded = type(context) is not Context
        stack_context: Any = self.__context
        if is_recorded:
            stack_context = _SingleRowContext(context.wrap_stack(stack_context), context)
        return self.__type.handle_steps(stack_context, self.__state, votes)


class _SingleRowContext:
    def __init__(self, stack_context: Any, actor_context: Any) -> None:
        self._stack_context, self._actor_context = stack_context, actor_context

    def __len__(self) -> int:
        return 1

    def __getitem__(self, index: int) -> Any:
        return [self._actor_context][index]

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stack_context, name)
