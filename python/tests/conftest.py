"""How pytest distributes the tests among its workers."""

import pytest


# Before pytest-xdist's hook, which reads the marks.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Keeps the tests that share a module's fixture on one worker, so that it is set up once."""
    for item in items:
        assert isinstance(item, pytest.Function)
        definitions = item._fixtureinfo.name2fixturedefs.values()
        if any(overrides[-1].scope == "module" for overrides in definitions):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
