"""The package's exceptions."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from seqmail._native import Address, PendingRequest, PendingSend


class SeqmailError(Exception):
    """The base of this package's exceptions."""


class RefusedError(SeqmailError):
    """A message will never be delivered to the recipients in `refusals`.

    The other recipients of a multicast get it, provided that the handler catches this exception.
    """

    def __init__(self, refusals: "dict[Address, str]") -> None:
        super().__init__(refusals)
        self.refusals = refusals

    def __str__(self) -> str:
        recipient, reason = next(iter(self.refusals.items()))
        others = f" and {len(self.refusals) - 1} more" if len(self.refusals) > 1 else ""
        return f"the send to {recipient}{others} was refused: {reason}"


class BackloggedError(RefusedError):
    """Every refusal was for lack of room, so sending again later can succeed."""


class StateError(SeqmailError):
    """An actor cannot be saved, or would not load again."""


class ClientError(SeqmailError):
    """A client call failed."""


class ClientTimeoutError(ClientError, TimeoutError):
    """The message names what the call was waiting for. The call can be repeated."""


class FencedError(ClientError):
    """A later client has connected under this one's name. Reads still work."""


class UnknownOutcomeError(ClientError):
    """A message may have been accepted, or may still be, so do not send it again.

    After a timeout, call `pending.wait()`, which for a request returns the reply. After another
    cause, connect again and call `Client.get_accepted_count`.
    """

    def __init__(self, message: str, pending: "PendingSend | PendingRequest") -> None:
        super().__init__(message)
        self.pending: Any = pending


class MissingReplyError(UnknownOutcomeError):
    """A request was accepted and is handled exactly once, but its reply has not arrived."""


def build_refused_error(refusals: "list[tuple[Address, str, bool]]") -> RefusedError:
    """Each refusal has a recipient, a reason, and whether that is a lack of room."""
    is_backlogged = all(is_backlog for _, _, is_backlog in refusals)
    error_type = BackloggedError if is_backlogged else RefusedError
    return error_type({recipient: reason for recipient, reason, _ in refusals})


def is_caused_by_refusal(error: BaseException) -> bool:
    """Follows `raise ... from` and groups. `__context__` is also set by a bug in an `except`."""
    errors, visited_ids = [error], {id(error)}
    for current in errors:
        members = current.exceptions if isinstance(current, BaseExceptionGroup) else ()
        for cause in (current.__cause__, *members):
            if cause is not None and id(cause) not in visited_ids:
                visited_ids.add(id(cause))
                errors.append(cause)
    return any(isinstance(current, RefusedError) for current in errors)
