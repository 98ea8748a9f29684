"""How pytest distributes the tests among its workers, and their shared fixtures."""

import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

# A process checks a class in its first save, so the order of the tests that use these matters.
SAVE_HELPERS = {"StateRecorder", "record", "round_trip"}


# Before pytest-xdist's hook, which reads the marks.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Keeps a module's tests on one worker if they share a fixture or save states in process."""
    for item in items:
        assert isinstance(item, pytest.Function)
        definitions = item._fixtureinfo.name2fixturedefs.values()
        has_shared_fixture = any(overrides[-1].scope == "module" for overrides in definitions)
        if has_shared_fixture or SAVE_HELPERS & vars(item.module).keys():
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture
def other_file_system(tmp_path: Path) -> Iterator[Path]:
    if not Path("/dev/shm").is_dir() or Path("/dev/shm").stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip("/dev/shm is no other file system than that of the test")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)
