"""Compares the settings that only states of format 3 store with those of the script.

Such a state may hold its actor's changes of settings of the whole process, and the settings with
which a global's `cached_property` was computed. No actor can have its own any more.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from seqmail._errors import StateError
from seqmail._global_scan import Path, resolve_path
from seqmail._process_settings import read_process_setting

# Their key in `Streams.settings`
PROCESS_SETTINGS_NAME = "process"
# Its settings are a global's path with the method that has sorted it.
_SPARSE_MODULE = "scipy.sparse"
_SORTING_FLAGS = {"sort_indices": "has_sorted_indices", "sum_duplicates": "has_canonical_format"}


def check_process_settings(stored_values: dict[tuple[str, Any], Any]) -> None:
    if differences := list(describe_process_differences(stored_values)):
        raise StateError(
            f"this actor was saved with {' and '.join(differences)}, which a handler can no longer "
            "set for itself. Make the same setting in the script, before app.main()"
        )


def describe_process_differences(stored_values: dict[tuple[str, Any], Any]) -> Iterator[str]:
    for (module_name, name), value in stored_values.items():
        if module_name == _SPARSE_MODULE:
            if not _is_sorted(*name):
                yield f"the effect of {''.join(name[0])}.{name[1]}()"
        elif read_process_setting(module_name, name) != value:
            kind = "environment variable" if module_name == "os" else f"{module_name} setting"
            yield f"the {kind} {name} = {value!r}"


def _is_sorted(path: Path, method_name: str) -> bool:
    # Later code may have removed the matrix.
    with contextlib.suppress(AttributeError, ImportError, KeyError):
        return bool(getattr(resolve_path(path), _SORTING_FLAGS[method_name]))
    return True
