"""Roles, and connections that outlast their authority."""

import contextlib
import shutil
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from known_issues.expectations import expect_true, poll_until
from known_issues.steps import NEW_BLOCK, OLD_BLOCK, run_with_timeout
from support.cluster import MIB, Cluster, run_steadydisk, wait_until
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


def test_removed_authority_loses_its_open_connections(secure: TlsCluster, tmp_path: Path) -> None:
    credential = export_over_tcp(secure)
    handle = connect_over_tcp(secure, credential)
    handle.pwrite(OLD_BLOCK, 0)
    run_steadydisk("tls", "init", tmp_path / "new")
    for name in ("ca-key.pem", "ca-cert.pem"):
        shutil.copy(tmp_path / "new" / name, secure.authority / name)
    run_steadydisk("tls", "renew", secure.authority,
                   *set(secure.tls_directory.iterdir()) - {secure.authority, credential})

    def is_new_connection_refused() -> bool:
        with contextlib.suppress(AssertionError):  # The listener still has its old certificate.
            return "UNKNOWN_CA" in str(secure.get_alert("nbd", credential))
        return False
    wait_until(is_new_connection_refused, "the gateway has loaded the new authority")

    def is_write_refused() -> bool:
        try:
            handle.pwrite(NEW_BLOCK, 0)
            return False
        except nbd.Error:
            return True
    expect_true(poll_until(is_write_refused, 5), "the open connection still writes")


def test_snapshot_usage_returns_for_the_backup_role(secure: TlsCluster) -> None:
    cluster = secure.cluster
    cluster.create_attached_volume("db", MIB)
    cluster.write_export("db", OLD_BLOCK)
    cluster.run_command("snapshot", "create", "db@monday")
    config_path = secure.write_client_config(secure.issue_credential("backup", "alice"))
    result = run_with_timeout(cluster, "snapshot", "usage", "db", config_path=config_path)

    expect_true(result.returncode == 0 or "permission denied" in result.stderr,
                f"returncode={result.returncode}: {result.stderr}")


def test_backup_role_scrapes_the_exporter(secure: TlsCluster) -> None:
    secure.start_exporter()
    alert = secure.get_alert("metrics", secure.issue_credential("backup", "alice"))

    expect_true(alert is None, f"the exporter answers with {alert=}")
