"""The text that `status` shows for a suspended actor."""

import reprlib
import traceback
from typing import Any

from seqmail._native import Address, Batch

_MAX_LISTED_SENDERS = 8
_MAX_INPUT_LENGTH = 2000
_MAX_TRACEBACK_LENGTH = 16_000


def describe_failure(
    type_names: list[tuple[int, str]],
    actor: Address,
    activity: str,
    step: int | None,
    sender: Address | None,
    inputs: tuple[Any] | None,
    error: BaseException,
) -> str:
    """The first line says where it failed, and the traceback at the end why."""
    names = {0: "client", **dict(type_names)}

    def format_address(address: Address) -> str:
        return f"{names.get(address.group, address.group)}/{address.key}"

    at_step = "" if step is None else f" at step {step}"
    lines = [f"{format_address(actor)} failed in {activity}{at_step}"]
    senders = [sender] if sender else []
    if inputs and isinstance(batch := inputs[0], Batch):
        senders, inputs = batch.senders, (batch.values,)
    if senders:
        listed = ", ".join(map(format_address, senders[:_MAX_LISTED_SENDERS]))
        other_count = len(senders) - _MAX_LISTED_SENDERS
        lines.append(f"From: {listed}" + (f" and {other_count} more" if other_count > 0 else ""))
    if inputs:
        lines.append(f"Input: {_shorten_text(_format_input(inputs[0]), _MAX_INPUT_LENGTH)}")
    lines.append(format_traceback(error))
    # A lone surrogate has no UTF-8 encoding.
    return "\n".join(lines).encode(errors="backslashreplace").decode()


def format_traceback(error: BaseException) -> str:
    text = "".join(traceback.format_exception(error)).rstrip()
    return _shorten_text(text, _MAX_TRACEBACK_LENGTH)


def _format_input(value: Any) -> str:
    formatter = reprlib.Repr()
    formatter.maxstring = formatter.maxother = _MAX_INPUT_LENGTH
    formatter.maxlist = formatter.maxtuple = formatter.maxdict = 25
    return formatter.repr(value)


def _shorten_text(text: str, max_length: int) -> str:
    half_length = max_length // 2
    return text if len(text) <= max_length else f"{text[:half_length]} ... {text[-half_length:]}"
