"""Identifies the function of a `run.record` that has no key."""

import dis
import functools
import sys
from types import CodeType


def describe_function(function: object) -> tuple[str, str, str]:
    """Returns the fields of `RecordFunction`: the description, the identity and the call site."""
    identity: list[object] = []
    while isinstance(function, functools.partial):
        identity += map(id, [*function.args, *function.keywords.values()])
        function = function.func
    name = getattr(function, "__qualname__", type(function).__qualname__).split("<locals>.")[-1]
    code = getattr(function, "__code__", None)
    if isinstance(code, CodeType) and code.co_name == "<lambda>":
        name = describe_lambda(code)
        identity += [code.co_code, code.co_consts]
    else:
        identity.append(id(getattr(function, "__self__", function)))
    # `run.record` has no frame, and neither has its caller if that is native code.
    frame = sys._getframe().f_back
    call_site = frame and f"{frame.f_code.co_filename}:{frame.f_lineno} (offset {frame.f_lasti})"
    return name, repr(identity), call_site or ""


@functools.lru_cache(maxsize=1024)
def describe_lambda(code: CodeType) -> str:
    """Lists the names and constants, because the bytecode depends on the version of Python."""
    constants = [it.arg for it in dis.get_instructions(code) if it.opname == "LOAD_SMALL_INT"]
    texts = {
        repr(value)
        for constant in [*constants, *code.co_consts]
        for value in (constant if isinstance(constant, tuple) else [constant])
        if isinstance(value, str | bytes | int | float)
    }
    return repr((code.co_names, code.co_freevars, sorted(texts)))
