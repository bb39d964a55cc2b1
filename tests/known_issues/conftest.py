"""Fixtures that several modules of known issues share."""

import resource
from typing import Iterator

import pytest

from support.process_cluster import ProcessCluster
from support.s3 import enter_network_namespace


@pytest.fixture
def isolated_cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    """A cluster that is not yet started. It and the test have their own network namespace."""
    process_cluster.resource_stack.enter_context(enter_network_namespace())
    return process_cluster


@pytest.fixture
def raise_file_limit() -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
