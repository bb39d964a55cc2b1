"""Unusual options, files and requests."""

import contextlib
import shutil
import subprocess
from pathlib import Path
from typing import Callable

from known_issues.expectations import expect_true, fails_usually, poll_until
from support.cluster import BINARY, MIB, TIMEOUT_SECONDS, Cluster, run_steadydisk
from support.process_cluster import ProcessCluster
from support.tls import TlsCluster


@fails_usually
def test_command_with_a_full_output_fails_without_a_crash(process_cluster: ProcessCluster) -> None:
    process_cluster.start_cluster(nodes=3)
    with open("/dev/full", "w") as output:
        returncode = subprocess.call(
            [BINARY, "--config", process_cluster.config_path, "status", "--json"], stdout=output,
            cwd=process_cluster.directory, timeout=TIMEOUT_SECONDS)
    expect_true(returncode == 1, f"{returncode=}")


@fails_usually
def test_audit_log_names_the_volume_that_a_large_request_deletes(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "victim", "--size", MIB)
    initial_length = len(cluster.read_log("manager-0"))
    cluster.run_command("volume", "delete", "victim", *(f"{index:0120}" for index in range(9500)),
                        "--if-exists", check=False)

    expect_true(cluster.query_json("volume", "list")
                or "victim" in cluster.read_log("manager-0")[initial_length:],
                "the audit log does not name the deleted volume")


@fails_usually
def test_manager_survives_an_empty_credential_file(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB", tls=True)
    (cluster.directory / "tls/manager-0/etcd/cert.pem").write_bytes(b"")

    expect_true(not poll_until(lambda: cluster.get_pids()["manager-0"] is None, 5),
                "the manager has exited")


@fails_usually
def test_revocation_by_a_new_authority_covers_certificates_of_the_old_one(
        make_cluster: Callable[[], Cluster], tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, make_cluster(), capacity="64MiB")
        old, new = secure.authority, tmp_path / "new-authority"
        credentials = [path for path in secure.tls_directory.iterdir() if path != old]
        revoked_credential = secure.issue_credential("admin", "former-admin")
        # Steps 1 to 3 of docs/security.md, "Replacing a secret".
        run_steadydisk("tls", "init", new)
        for name in ("ticket.key", "revoked.txt"):
            shutil.copy(old / name, new)
        for name in ("ca-cert.pem", "etcd/ca-cert.pem"):
            old_text, new_text = (old / name).read_text(), (new / name).read_text()
            (old / name).write_text(old_text + new_text)
            (new / name).write_text(new_text + old_text)
        run_steadydisk("tls", "renew", old, *credentials, revoked_credential)
        retained_credential = shutil.copytree(revoked_credential, tmp_path / "retained")
        run_steadydisk("tls", "renew", new, *credentials, revoked_credential)
        result = run_steadydisk("tls", "revoke", new, *credentials, "--role", "admin", "--name",
                                "former-admin", check=False)

        expect_true(result.returncode != 0
                    or poll_until(lambda: secure.get_alert("manager", retained_credential), 5),
                    "the revoked administrator keeps access")
