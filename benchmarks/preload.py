"""Builds the C libraries that change a benchmark's clocks or disks through `LD_PRELOAD`."""

import subprocess
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent


def build_library(name: str) -> dict[str, str]:
    """Compile `name`.c, and return the environment variable that loads it."""
    library = DIRECTORY / "build" / f"{name}.so"
    source = DIRECTORY / f"{name}.c"
    # A running benchmark has the library mapped.
    if not library.exists() or library.stat().st_mtime < source.stat().st_mtime:
        library.parent.mkdir(exist_ok=True)
        flags = ["-O2", "-Wall", "-Werror", "-shared", "-fPIC"]
        subprocess.run(["cc", *flags, "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library)}


def build_dilation(factor: int) -> dict[str, str]:
    """Return the environment variables that slow the clocks by `factor` from now on."""
    if factor == 1:
        return {}
    return build_library("dilate") | {
        "DILATION": f"{factor} {time.monotonic_ns()} {time.time_ns()}"
    }
