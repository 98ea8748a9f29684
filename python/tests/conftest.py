"""How pytest distributes the tests among its workers."""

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
