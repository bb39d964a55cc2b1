"""Certificates, roles and TLS listeners."""

import contextlib
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from support.cluster import Cluster, MIB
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
