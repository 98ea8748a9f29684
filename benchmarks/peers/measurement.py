"""The inputs and the result of one run."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
RELEASE_DIRECTORY = BUILD_DIRECTORY.parents[1] / "target/release"
# For start-up and drain, in addition to the load.
TIMEOUT_MARGIN_SECONDS = 90


@dataclass(frozen=True)
class Settings:
    duration_seconds: int
    data_directory: Path
    seqmail_program: Path
    node_count: int
    p99_limit_ms: float
    seed: int


@dataclass(frozen=True)
class Measurement:
    """A run whose counts were checked."""

    votes_per_second: float
    votes_per_cpu_second: float
    p99_ms: float
    # Whether the system kept up with the offered load. A closed-loop load always does.
    is_sustained: bool
    details: dict[str, Any]
