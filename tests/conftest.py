"""Fixtures that start local clusters and always stop and delete them."""

import contextlib
import os
import resource
import shutil
from typing import Iterator

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import Cluster, run_steadydisk  # noqa: E402
from support.longest_first import LongestFirstOrder  # noqa: E402
from support.process_cluster import ProcessCluster  # noqa: E402
from support.s3 import enter_network_namespace  # noqa: E402


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(LongestFirstOrder(config))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Gives the users of a module's cluster to one worker, since each worker would start one."""
    for item in items:
        if {"shared_cluster", "source_cluster"} & set(item.fixturenames):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """CI has everything that a test needs, so a skipped test fails there."""
    report = (yield).get_result()
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped in CI: {report.longrepr}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_teardown(item: pytest.Function, nextitem: pytest.Item | None) -> Iterator[None]:
    """Removes a test's directory, and after a module's last test those of its fixtures.

    pytest itself keeps them for three runs, which can fill the disk. A module's fixture cannot do
    this, because its teardown may precede that of a cluster.
    """
    yield
    if directory := item.funcargs.get("tmp_path"):  # setup.cfg gives each test one.
        is_module_finished = nextitem is None or nextitem.path != item.path
        for path in directory.parent.iterdir() if is_module_finished else [directory]:
            shutil.rmtree(path, ignore_errors=True)


@contextlib.contextmanager
def manage_cluster(directory):
    cluster = Cluster(directory)
    try:
        yield cluster
    finally:
        run_steadydisk("cluster", "down", directory, check=False)
        print(cluster.format_log_tails())  # pytest shows it only after a failure.
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def make_cluster(tmp_path):
    """Returns a function that makes a Cluster, not yet started, in a directory with this name."""
    with contextlib.ExitStack() as stack:
        yield lambda name="cluster": stack.enter_context(manage_cluster(tmp_path / name))


@pytest.fixture
def cluster(make_cluster):
    """A running cluster of four nodes that belongs to one test."""
    cluster = make_cluster()
    cluster.start_cluster()
    return cluster


@pytest.fixture
def process_cluster():
    """A ProcessCluster that is not yet started."""
    with contextlib.ExitStack() as stack:
        yield ProcessCluster(stack)


@pytest.fixture
def isolated_cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    """A cluster that is not yet started. It and the test have their own network namespace."""
    process_cluster.resource_stack.enter_context(enter_network_namespace())
    return process_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A running cluster for tests that inject no fault. None of its processes may exit."""
    with manage_cluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.start_cluster(gateways=2, capacity="512MiB")
        initial_pids = cluster.get_pids()
        yield cluster
        assert cluster.get_pids() == initial_pids


@pytest.fixture
def raise_file_limit() -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
