"""The metric from which the alert on expiring certificates fires."""

import contextlib
import re
import time
from typing import Callable, Iterator

import pytest

from known_issues.expectations import poll_until
from support.api_cluster import ApiCluster
from support.cluster import Cluster, run_steadydisk, wait_until
from support.metrics import scrape_metrics


@pytest.fixture
def secure(make_cluster: Callable[[], Cluster]) -> Iterator[ApiCluster]:
    with contextlib.ExitStack() as stack:
        yield ApiCluster(stack, make_cluster())


def test_metrics_have_the_expiry_of_a_worker_certificate(secure: ApiCluster) -> None:
    secure.cluster.kill_processes("worker-0")
    run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "worker-0",
                   "--validity", "10d")
    secure.cluster.start_process("worker-0")
    wait_until(lambda: secure.cluster.get_status()["backups"]["workers"], "the worker has joined")
    secure.start_exporter()

    def get_first_expiry() -> float:
        return min(map(float, re.findall(r"^steadydisk_certificate_expiry\S+ (\S+)$",
                                         scrape_metrics(secure), re.M)), default=float("inf"))
    assert poll_until(lambda: get_first_expiry() < time.time() + 30 * 86400, 5), (
        f"the first expiry is in {(get_first_expiry() - time.time()) / 86400:.0f} days")
    assert any("worker worker-0" in cause for cause in secure.cluster.get_status()["causes"])
    assert {"api", "exporter"} <= set(re.findall(r'^steadydisk_certificate_expiry\S+role="(\w+)"',
                                                 scrape_metrics(secure), re.M))

    run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "worker-0")
    wait_until(lambda: get_first_expiry() > time.time() + 30 * 86400, "the renewal is reported")
