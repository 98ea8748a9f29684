"""Detects the side effects that the second run of a cached call has on its arguments."""

import gc
from typing import Any

from seqmail._global_scan import MAX_OBJECT_COUNT, Global, GlobalScan, scan
from seqmail._global_values import Description
from seqmail._global_watch import are_equivalent
from seqmail._native import Context


class ArgumentSnapshot:
    """It omits the globals, which have their own watches."""

    def __init__(self, arguments: Any) -> None:
        self._objects: list[tuple[Any, Description]] = []
        argument_scan = GlobalScan(MAX_OBJECT_COUNT, outer=scan)
        argument_scan.on_found = lambda found, description: self._objects.append(
            (found.value, description)
        )
        argument_scan.add_globals([Global(("arguments",), arguments)])
        self._references, self._contents = self._list_references(), self._read_contents()

    def is_unchanged(self) -> bool:
        """A `Context` counts as changed, because its sends cannot be compared."""
        return (
            not any(type(value) is Context for value, _ in self._objects)
            and are_equivalent(self._references, self._list_references())
            and self._contents == self._read_contents()
        )

    def _list_references(self) -> list[Any]:
        references: list[Any] = []
        for value, description in self._objects:
            references += (description.namespace or {}).values()
            references += gc.get_referents(value) if description.is_container else ()
        return references

    def _read_contents(self) -> list[Any]:
        return [read() for _, description in self._objects if (read := description.read_content)]
