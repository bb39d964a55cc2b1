"""A credential ends with its revocation or its expiry."""

import contextlib
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from grpc.experimental import session_cache

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import run_steadydisk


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
