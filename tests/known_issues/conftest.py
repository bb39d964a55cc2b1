"""Fixtures that several modules of known issues share."""

import resource
from typing import Iterator

import pytest


@pytest.fixture
def raise_file_limit() -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
