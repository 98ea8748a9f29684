"""The argument of `handle_start`."""

import dataclasses
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray


@dataclasses.dataclass(frozen=True, eq=False)
class Start:
    """One actor's part of a `start_model` call.

    Attributes:
        voters: The keys of its in-neighbors, ascending, as the votes of a step are.
        recipients: The keys of its out-neighbors. Keep them, and vote for them in each step.
        weights: The weight of the edge from each of `voters`, if the topology has weights.
        parameters: A copy of the argument of `start_model`.
    """

    # What `handle_start` returns to abstain from the first step.
    EMPTY_VOTE: ClassVar[object] = object()

    voters: NDArray[np.int64]
    recipients: NDArray[np.int64]
    weights: NDArray[np.float64] | None
    parameters: Any
