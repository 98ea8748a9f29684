"""An expected failure must name its exception, and must fail the suite once it passes."""

import pytest


def test_every_xfail_is_strict_and_names_its_exception(request: pytest.FixtureRequest) -> None:
    # Each worker of pytest-xdist collects all the tests.
    lax_test_ids = [
        item.nodeid
        for item in request.session.items
        for mark in item.iter_markers("xfail")
        if not mark.kwargs.get("strict", True) or mark.kwargs.get("raises") is None
    ]
    assert not lax_test_ids, "give each xfail `raises=`, and remove `strict=False`"
