"""Certificates, roles and TLS listeners."""

import contextlib
import re
import time
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from known_issues.expectations import expect_true, fails_always, poll_until
from support.cluster import MIB, Cluster, run_steadydisk, wait_until
from support.metrics import scrape_metrics
from support.tls import TlsCluster


@pytest.fixture
def secure(make_cluster: Callable[[], Cluster]) -> Iterator[TlsCluster]:
    with contextlib.ExitStack() as stack:
        yield TlsCluster(stack, make_cluster(), capacity="64MiB")


def export_over_tcp(secure: TlsCluster) -> Path:
    """Returns a credential for the volume "db"."""
    secure.start_tcp_gateway("tcp")
    secure.cluster.create_attached_volume("db", MIB, "tcp")
    return secure.issue_credential("nbd-client", "db")


def connect_over_tcp(secure: TlsCluster, credential: Path, export: str = "db") -> nbd.NBD:
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(secure.get_nbd_uri(export, credential))
    return handle


@fails_always
def test_metrics_have_the_expiry_of_a_worker_certificate(secure: TlsCluster) -> None:
    secure.cluster.kill_processes("worker-0")
    run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "worker-0",
                   "--validity", "10d")
    secure.cluster.start_process("worker-0")
    wait_until(lambda: secure.cluster.get_status()["backups"]["workers"], "the worker has joined")
    secure.start_exporter()

    def get_first_expiry() -> float:
        return min(map(float, re.findall(r"^steadydisk_certificate_expiry\S+ (\S+)$",
                                         scrape_metrics(secure), re.M)), default=float("inf"))
    expect_true(poll_until(lambda: get_first_expiry() < time.time() + 30 * 86400, 5),
                f"the first expiry is in {(get_first_expiry() - time.time()) / 86400:.0f} days")
