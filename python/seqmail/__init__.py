"""Actors with exactly-once, ordered delivery across machine failures.

Register plain classes in an `App`, end the script with `app.main()`, and send to the actors
through a `Client`. `seqmail.testing` runs a local cluster with injected crashes.
"""

from seqmail._app import App
from seqmail._code import record_startup as _record_startup
from seqmail._errors import (
    BackloggedError,
    ClientError,
    ClientTimeoutError,
    FencedError,
    MissingReplyError,
    RefusedError,
    SeqmailError,
    StateError,
    UnknownOutcomeError,
)
from seqmail._formats import Array
from seqmail._global_scan import declare_cache, declare_external
from seqmail._native import (
    VERSION,
    Address,
    Batch,
    Checkpoint,
    Client,
    Context,
    EventSourced,
    EventSourcedStack,
    PendingRequest,
    PendingSend,
    Received,
    ReplyTo,
    Run,
    StackContext,
    StackedVotes,
    Timer,
)
from seqmail._native import align_new_arrays as _align_new_arrays
from seqmail._process import discard_termination_signal as _discard_termination_signal
from seqmail._recorders import Recording, read_recording
from seqmail._reduction import Reduction
from seqmail._start import Start
from seqmail._tables import read_table
from seqmail._topology import Topology

_record_startup()
_discard_termination_signal()
# Before the script creates its global arrays
_align_new_arrays()

__version__ = VERSION

__all__ = [
    "Address",
    "App",
    "Array",
    "BackloggedError",
    "Batch",
    "Checkpoint",
    "Client",
    "ClientError",
    "ClientTimeoutError",
    "Context",
    "EventSourced",
    "EventSourcedStack",
    "FencedError",
    "MissingReplyError",
    "PendingRequest",
    "PendingSend",
    "Received",
    "Recording",
    "Reduction",
    "RefusedError",
    "ReplyTo",
    "Run",
    "SeqmailError",
    "StackContext",
    "StackedVotes",
    "Start",
    "StateError",
    "Timer",
    "Topology",
    "UnknownOutcomeError",
    "declare_cache",
    "declare_external",
    "read_recording",
    "read_table",
]
