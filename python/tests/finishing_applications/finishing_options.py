"""The options that `test_finishing.py` passes to these applications."""

import os
from collections.abc import Callable
from typing import Any

from seqmail import App, Run

OPTIONS = os.environ.get("FINISHING_OPTIONS", "").split()
# If it is set, the application declares `stop_steps`, and waits until an actor has run that many.
STOP_STEP_COUNT = os.environ.get("FINISHING_STOP_STEP_COUNT")


def declare_finish(app: App, step_type: type[Any]) -> Callable[[Callable[[Run], bool]], None]:
    def has_run_steps(run: Run) -> bool:
        counts = [actor.count for actor in run.client.read_many(step_type, range(4)) if actor]
        return max(counts, default=0) >= int(STOP_STEP_COUNT or 0)

    def add_condition(is_finished: Callable[[Run], bool]) -> None:
        finish_when = app.finish_when(stop_steps=STOP_STEP_COUNT is not None)
        finish_when(lambda run: is_finished(run) and has_run_steps(run))

    return add_condition
