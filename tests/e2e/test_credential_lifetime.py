"""A credential ends with its revocation or its expiry."""

import contextlib
import json
import shutil
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from grpc.experimental import session_cache

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import run_steadydisk, wait_until
from support.tls import TlsCluster


def test_concurrent_revocations_all_take_effect(tmp_path):
    authority, daemon_directory = tmp_path / "authority", tmp_path / "gateway"
    run_steadydisk("tls", "init", authority)
    run_steadydisk("tls", "issue", authority, daemon_directory, "--role", "gateway", "--name", "g")
    names = [f"admin-{index}" for index in range(24)]
    serial_numbers = [
        json.loads(run_steadydisk("tls", "issue", authority, tmp_path / name, "--role", "admin",
                                  "--name", name, "--json").stdout)[0]["serial_number"]
        for name in names]

    def revoke_administrator(name):
        run_steadydisk("tls", "revoke", authority, daemon_directory, "--role", "admin",
                       "--name", name)

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(revoke_administrator, names))
    for directory in (authority, daemon_directory):
        assert set(serial_numbers) <= set((directory / "revoked.txt").read_text().split())


def test_concurrent_renewals_leave_a_matching_key(tmp_path):
    authority, directory = tmp_path / "authority", tmp_path / "gateway"
    run_steadydisk("tls", "init", authority)
    run_steadydisk("tls", "issue", authority, directory, "--role", "gateway", "--name", "g")
    with ThreadPoolExecutor(4) as executor:
        for _ in range(30):
            list(executor.map(lambda _: run_steadydisk("tls", "renew", authority, directory),
                              range(4)))
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(
                directory / "cert.pem", directory / "key.pem")


def test_expired_certificate_cannot_resume_an_api_session(make_cluster):
    validity_seconds = 20
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        credential = secure.issue_credential("admin", "a", "--validity", f"{validity_seconds}s")
        expiry_time = time.time() + validity_seconds
        cache = session_cache.ssl_session_cache_lru(8)

        def call_on_new_connection():
            client = ApiClient(secure.addresses["api"], credential,
                               ("grpc.ssl_session_cache", cache))
            with client.channel:
                return client.get_code("ListVolumes")

        assert call_on_new_connection() == "OK"
        time.sleep(max(0, expiry_time + 2 - time.time()))
        assert call_on_new_connection() == "UNAVAILABLE"


def test_daemons_keep_their_credentials_while_the_files_are_unusable(make_cluster):
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        credential = secure.issue_credential("admin", "a")
        (secure.tls_directory / "manager-0/etcd/cert.pem").write_bytes(b"")
        shutil.copy(credential / "key.pem", secure.api_credential)

        def is_refused_by_both():
            client = ApiClient(secure.addresses["api"], credential)
            with client.channel:
                assert client.get_code("ListVolumes") == "OK"
            return all("credential for gRPC" in secure.read_log(name)
                       for name in ("api", "manager-0"))

        wait_until(is_refused_by_both, "both daemons have read the unusable files")
        assert is_refused_by_both()


def create_mutually_trusting_authorities(directory):
    old, new = directory / "old", directory / "new"
    for authority in (old, new):
        run_steadydisk("tls", "init", authority)
    both = (old / "ca-cert.pem").read_text() + (new / "ca-cert.pem").read_text()
    for authority in (old, new):
        (authority / "ca-cert.pem").write_text(both)
    return old, new


def issue_administrator(authority, directory, name):
    return json.loads(run_steadydisk("tls", "issue", authority, directory, "--role", "admin",
                                     "--name", name, "--json").stdout)[0]["serial_number"]


def test_revocation_fails_until_it_covers_every_trusted_authority(tmp_path):
    old, new = create_mutually_trusting_authorities(tmp_path)
    serial_numbers = {issue_administrator(authority, tmp_path / "a", "a")
                      for authority in (old, new)}
    arguments = ("tls", "revoke", new, "--role", "admin", "--name", "a")
    result = run_steadydisk(*arguments, check=False)
    assert result.returncode == 1 and "also trusts" in result.stderr

    shutil.copytree(old / "issued", new / "issued", dirs_exist_ok=True)
    run_steadydisk(*arguments)
    assert serial_numbers <= set((new / "revoked.txt").read_text().split())


def test_renewal_by_another_authority_undoes_no_revocation(tmp_path):
    old, new = create_mutually_trusting_authorities(tmp_path)
    serial_number = issue_administrator(old, tmp_path / "a", "a")
    issue_administrator(old, tmp_path / "b", "b")
    run_steadydisk("tls", "revoke", old, tmp_path / "b", "--role", "admin", "--name", "a",
                   check=False)
    run_steadydisk("tls", "renew", new, tmp_path / "b")
    assert serial_number in (tmp_path / "b/revoked.txt").read_text().split()


def test_authority_that_is_replaced_in_its_directory_revokes_older_certificates(tmp_path):
    """Follows "Replacing a secret" in docs/operations/security.md."""
    authority, new, credential = tmp_path / "ca", tmp_path / "new", tmp_path / "a"
    run_steadydisk("tls", "init", authority)
    issue_administrator(authority, credential, "a")
    run_steadydisk("tls", "init", new)
    with (authority / "ca-cert.pem").open("a") as file:
        file.write((new / "ca-cert.pem").read_text())
    run_steadydisk("tls", "renew", authority, credential)
    shutil.copy(new / "ca-key.pem", authority)
    run_steadydisk("tls", "renew", authority, credential)
    subprocess.run(["openssl", "verify", "-CAfile", new / "ca-cert.pem", credential / "cert.pem"],
                   check=True)

    run_steadydisk("tls", "revoke", authority, "--role", "admin", "--name", "a")
    certificates = json.loads(run_steadydisk("tls", "list", authority, "--json").stdout)
    assert [certificate["state"] for certificate in certificates] == ["revoked"] * 3


def test_renewal_keeps_the_connection_to_an_etcd_whose_certificate_has_expired(make_cluster):
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, make_cluster(), capacity="64MiB")
        run_steadydisk("tls", "issue", secure.authority, secure.tls_directory / "etcd-0", "--role",
                       "etcd", "--name", "etcd-0", "--address", secure.host, "--validity", "1s")
        time.sleep(2)
        run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "manager-0")
        time.sleep(3)  # Three reloads.
        secure.cluster.run_command("volume", "create", "disk", "--size", "4MiB")
