"""Each test of a known issue is expected to fail in an `assert`; other exceptions are errors."""

import os

import pytest


@pytest.fixture(autouse=True)
def expect_failure(request: pytest.FixtureRequest, is_control: bool) -> None:
    if not is_control:
        request.applymarker(pytest.mark.xfail(raises=AssertionError, reason="known", strict=False))


@pytest.fixture
def is_control() -> bool:
    """Whether the test leaves the trigger out, and so must pass."""
    return "TESTBED_CONTROL" in os.environ
