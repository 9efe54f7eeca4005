"""The mark for a test that shows an open bug. docs/known-issues.md lists those."""

import pytest


def open_bug(cause: str) -> pytest.MarkDecorator:
    """Only a failed assertion is expected. A pass fails the suite, so a fix removes the mark."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=cause)
