"""Rejects `async` functions and generators, whose code does not run when they are called."""

import inspect
from typing import TypeVar

Result = TypeVar("Result")


def check_function(name: str, function: object) -> None:
    if (
        inspect.iscoroutinefunction(function)
        or inspect.isgeneratorfunction(function)
        or inspect.isasyncgenfunction(function)
    ):
        raise TypeError(f"{name} must run when it is called: no async and no yield")


def check_result(name: str, result: Result) -> Result:
    """Returns `result`. Under a decorator, only the result shows whether the code has run."""
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        if inspect.iscoroutine(result):
            result.close()
        raise TypeError(
            f"{name} must run when it is called: no async and no yield, but it returned {result!r}"
        )
    return result
