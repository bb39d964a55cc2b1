"""Separates the failure that a known issue causes from a failure of the test's set-up."""

import contextlib
import subprocess
import time
from typing import Callable, Iterator

import nbd
import pytest

# How long a final check waits for something that the issue prevents for good.
STALL_SECONDS = 15


class KnownIssueError(Exception):
    """Only a test's final check raises it."""


# For an issue that shows in every run. The test fails once the issue is fixed.
fails_always = pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="known issue")
# For an issue whose trigger is a race. A run that misses it passes.
fails_sometimes = pytest.mark.xfail(raises=KnownIssueError, strict=False, reason="known race")


def expect_true(condition: object, failure_message: str) -> None:
    if not condition:
        raise KnownIssueError(failure_message)


def expect_success(result: subprocess.CompletedProcess[str]) -> None:
    expect_true(result.returncode == 0, f"returncode={result.returncode}: {result.stderr}")


@contextlib.contextmanager
def expect_replies() -> Iterator[None]:
    """Expects every request of an NbdClient to succeed within its timeout."""
    try:
        yield
    except (nbd.Error, TimeoutError) as error:
        raise KnownIssueError(str(error)) from error


def poll_until(predicate: Callable[[], object], timeout_seconds: float = STALL_SECONDS) -> bool:
    """Returns False after the timeout. A trigger that misses its race must not fail the test."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.1)
    return True
