"""The half of `crates/seqmail-python/src/pause_hook.rs` for Python 3.12 and later."""

import functools
import sys
from types import CodeType
from typing import Any

from seqmail._native import pause_turn

# The code of each frame of the monitored threads, by thread and `id`
_monitored_code: dict[int, dict[int, CodeType]] = {}


def monitor_thread(thread_id: int) -> bool:
    """Its next instruction is in one of its present frames. Returns whether it has one."""
    monitoring, tool_id = _register_tool()
    frame = sys._current_frames().get(thread_id)
    frame_code = {}
    while frame is not None:
        frame_code[id(frame.f_code)] = frame.f_code
        frame = frame.f_back
    _monitored_code.setdefault(thread_id, {}).update(frame_code)
    for code in frame_code.values():
        monitoring.set_local_events(tool_id, code, monitoring.events.INSTRUCTION)
    return bool(frame_code)


def release_thread(thread_id: int) -> None:
    monitoring, tool_id = _register_tool()
    for code_id, code in list(_monitored_code.pop(thread_id, {}).items()):
        if not any(code_id in others for others in list(_monitored_code.values())):
            monitoring.set_local_events(tool_id, code, 0)


@functools.cache
def _register_tool() -> tuple[Any, int]:
    monitoring = vars(sys)["monitoring"]
    # The others are meant for a debugger, a coverage tool, a profiler and an optimizer.
    tool_id = 3 if monitoring.get_tool(3) is None else 4
    monitoring.use_tool_id(tool_id, "seqmail")
    monitoring.register_callback(tool_id, monitoring.events.INSTRUCTION, pause_turn)
    return monitoring, tool_id
