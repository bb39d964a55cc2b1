"""Certificates, roles and TLS listeners."""

import contextlib
import select
import time
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from known_issues.expectations import expect_true, fails_always, poll_until
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, connect_new_client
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
def test_tcp_client_that_reads_between_reloads_counts_once(secure: TlsCluster) -> None:
    cluster = secure.cluster
    credential = export_over_tcp(secure)
    gateway_credential = secure.issue_credential("gateway", "tcp")
    export = cluster.query_json("volume", "show", "db")["nbd_export"]
    for index in range(2):
        handle = connect_over_tcp(secure, credential, export)
        handle.pread(4096, 0)
        time.sleep(1)  # The gateway stores its record of the client.
        secure.start_daemon(
            f"successor-{index}", secure.addresses["nbd"], "gateway", "--take-over", "--name",
            "tcp", "--data-directory", cluster.directory / "tcp", "--managers",
            secure.manager_address, "--tls-directory", gateway_credential,
            "--nbd-listen", "%s:%d" % secure.addresses["nbd"])
        assert select.select([handle.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]
        connect_new_client(cluster.directory / "tcp/nbd.sock", export).shutdown()
    handle = connect_over_tcp(secure, credential, export)
    handle.pwrite(bytes(4096), 0)
    handle.shutdown()

    def detach_volume() -> bool:
        return cluster.run_command("volume", "detach", "db", check=False).returncode == 0
    expect_true(poll_until(detach_volume, 3), "the volume is in use without a client")
