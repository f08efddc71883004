"""Polling, for all Python tests of the repository."""

import time
from collections.abc import Callable
from typing import Final, TypeVar

T = TypeVar("T")

POLL_INTERVAL_SECONDS: Final = 0.05


def poll_until(
    get_result: Callable[[], T],
    timeout_seconds: float,
    interval_seconds: float = POLL_INTERVAL_SECONDS,
) -> T:
    """Returns the first true result, or the last false one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(
    get_result: Callable[[], T | None],
    timeout_seconds: float = 60,
    interval_seconds: float = POLL_INTERVAL_SECONDS,
) -> T:
    """Returns the first true result. Raises `TimeoutError` after `timeout_seconds`."""
    if not (result := poll_until(get_result, timeout_seconds, interval_seconds)):
        raise TimeoutError(f"the result is still {result!r} after {timeout_seconds} s")
    return result
