"""Compares a global queue or event, which cannot be pickled, if no background thread shares it."""

import gc
import logging
import queue
import sys
import threading
from typing import Any

THREAD_OBJECT_TYPES = (
    queue.Queue,
    queue.LifoQueue,
    queue.PriorityQueue,
    queue.SimpleQueue,
    threading.Event,
)


class ThreadObject:
    def __init__(self, value: Any) -> None:
        self._value, self._is_shared = value, False
        # Holding the items keeps their ids unique.
        self._items = self._first_items = self._list_items()

    def read_content(self) -> list[int]:
        """It ignores the order, which rotates in a pool of resources."""
        main_thread = threading.main_thread()
        self._is_shared |= any(
            thread is not main_thread and type(thread).__name__ != "_DummyThread"
            for thread in threading.enumerate()
        )
        # A waiting turn may have borrowed an item.
        waiting_ids = sys._current_frames().keys() - {main_thread.ident, threading.get_ident()}
        if not (self._is_shared or waiting_ids):
            self._items = self._list_items()
        return sorted(map(id, self._items))

    def _list_items(self) -> list[Any]:
        if isinstance(self._value, threading.Event):
            return [self._value.is_set()]
        items = gc.get_referents(getattr(self._value, "queue", self._value))
        return [item for item in items if not isinstance(item, logging.LogRecord)]
