"""Finds the environment variables that are part of an application's code.

A handler may read one at any time, and through a helper function, so the names come from the
source and not from the reads.
"""

import os
import re
from collections.abc import Collection, Mapping

from seqmail._saved_code import ENVIRONMENT_PREFIX
from seqmail._startup_files import CONFIGURATION_SUFFIXES

# A whole string literal, the start of one such as f"MODEL_{name}", or an expansion such as $RATE
_NAME = re.compile(rb"""["']([A-Za-z]\w*)["'{%]|(?:\$\{?|env:)([A-Za-z]\w*)""")
# These describe the host, the session or the job, or are credentials, which must not be copied.
_EXCLUDED_NAME = re.compile(
    r"(LD_LIBRARY_|PYTHON)?PATH|HOME|USER|LOGNAME|(OLD)?PWD|HOSTNAME|TMPDIR|SHELL|TERM|DISPLAY"
    r"|\w+_VISIBLE_DEVICES|SLURM(?!_ARRAY_TASK_ID)\w+|(SEQMAIL|PBS|OMPI|PMIX?|SSH|XDG|PYTEST)_\w+"
    r"|\w*(TOKEN|SECRET|PASSWORD|CREDENTIALS|_KEY|_KEY_ID)"
)


def find_environment_files(
    sources: Mapping[str, bytes], ignored_names: Collection[str]
) -> dict[str, bytes]:
    """Returns the value of each variable that `sources` name and that is set, by its key."""
    texts = (text for key, text in sources.items() if key.endswith(CONFIGURATION_SUFFIXES))
    names = {(quoted or bare).decode() for text in texts for quoted, bare in _NAME.findall(text)}
    prefixes = tuple(name for name in names if name.endswith("_"))
    return {
        ENVIRONMENT_PREFIX + name: os.fsencode(value)
        for name, value in os.environ.items()
        if (name in names or name.startswith(prefixes))
        and name.isidentifier()
        and not (name in ignored_names or _EXCLUDED_NAME.fullmatch(name))
    }
