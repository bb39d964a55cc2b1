"""Credentials that are unusable, or in the middle of a replacement."""

import contextlib
import shutil
from pathlib import Path
from typing import Callable

from known_issues.expectations import expect_true, fails_usually, poll_until
from support.cluster import Cluster, run_steadydisk
from support.tls import TlsCluster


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
