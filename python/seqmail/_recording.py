"""What the next driver needs to repeat a recorded call of the input hook."""

import contextlib
import json
import operator
import pickle
from typing import Any, SupportsIndex

from seqmail._native import Address


def format_key(key: object) -> str:
    """Run directories store the result, so it must never change."""
    if isinstance(key, str):
        return json.dumps(key)
    if isinstance(key, tuple):
        return f"({', '.join(map(format_key, key))})"
    if isinstance(key, Address):
        return f"{key.group}/{key.key}"
    if isinstance(key, SupportsIndex):
        return str(int(operator.index(key)))
    raise TypeError(
        f"key must be a string, an integer, an address or a tuple of those, so that it is equal "
        f"in each driver, but it contains {key!r}"
    )


def dump_exception(error: BaseException) -> bytes | None:
    """Returns a pickle that loads as the closest possible copy, or `None` for an exit."""
    if not isinstance(error, Exception):
        return None
    attributes = {name: value for name, value in vars(error).items() if _is_loadable(value)}
    arguments = error.args if _is_loadable(error.args) else (str(error),)
    classes = [base for base in type(error).__mro__ if issubclass(base, Exception)]
    copies = [_ExceptionCopy(base, arguments, attributes) for base in classes]
    # A constructor with parameters of its own fails on `args`, or changes them.
    with contextlib.suppress(Exception):
        if str(pickle.loads(pickle.dumps(error, 5))) == str(error):
            return pickle.dumps(error, 5)
    return pickle.dumps(next(copy for copy in copies if _is_loadable(copy)), 5)


def build_exception(
    error_type: type[Exception], arguments: tuple[Any, ...], attributes: dict[str, Any]
) -> Exception:
    """Stored pickles refer to this function by name."""
    error = error_type.__new__(error_type, *arguments)
    error.args = arguments
    vars(error).update(attributes)
    return error


class _ExceptionCopy:
    def __init__(self, *arguments: Any) -> None:
        self.arguments = arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return build_exception, self.arguments


def _is_loadable(value: Any) -> bool:
    with contextlib.suppress(Exception):
        pickle.loads(pickle.dumps(value, 5))
        return True
    return False
