"""Certificates, roles and TLS listeners."""

import contextlib
import re
import socket
import ssl
import struct
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import NEW_BLOCK, OLD_BLOCK
from support.api_cluster import ApiCluster
from support.cluster import BINARY, MIB, Cluster, run_steadydisk, wait_until
from support.metrics import scrape_metrics
from support.nbd_client import NbdClient
from support.tls import (
    NBD_OPT_STARTTLS, NBD_OPTION_MAGIC, TlsCluster, receive_exactly, send_nbd_option)

NBD_OPT_EXPORT_NAME, NBD_REQUEST_MAGIC, NBD_CMD_DISC = 1, 0x25609513, 2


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


@fails_sometimes
@pytest.mark.usefixtures("raise_file_limit")
def test_idle_connections_do_not_keep_a_client_out_of_the_api(secure: TlsCluster) -> None:
    api = ApiCluster(secure.stack, secure.cluster, is_running=True)
    client = api.connect_client("admin", "orchestrator")  # It connects at its first call.
    for _ in range(1200):
        with contextlib.suppress(ConnectionError):
            secure.stack.enter_context(socket.create_connection(api.addresses["api"]))

    code = client.get_code("ListVolumes", timeout=STALL_SECONDS)
    expect_true(code == "OK", f"a client with a valid credential gets {code=}")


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


@fails_always
def test_reload_refuses_a_successor_that_no_node_accepts(secure: TlsCluster) -> None:
    cluster = secure.cluster
    cluster.create_attached_volume("disk", MIB)
    client = NbdClient(cluster, "disk")
    client.write_range(OLD_BLOCK)
    (path := cluster.directory / "changed.toml").write_text(re.sub(
        r"(?m)^tls_directory = .*$", "", (cluster.directory / "config/gateway-0.toml").read_text()))
    successor = secure.stack.enter_context(
        subprocess.Popen([BINARY, "gateway", "--config", path, "--take-over"]))
    secure.stack.callback(successor.kill)
    wait_until(lambda: successor.poll() is not None or not cluster.get_pids()["gateway-0"],
               "one of the two processes has exited")

    with expect_replies():
        client.write_range(NEW_BLOCK, 0, STALL_SECONDS)


@fails_sometimes
def test_nbd_listener_answers_close_notify_after_a_disconnect(secure: TlsCluster) -> None:
    credential = export_over_tcp(secure)
    context = ssl.create_default_context(cafile=credential / "ca-cert.pem")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    context.load_cert_chain(credential / "client-cert.pem", credential / "client-key.pem")
    for _ in range(5):
        connection = secure.connect_socket("nbd")
        assert send_nbd_option(connection, NBD_OPT_STARTTLS) == 1
        with context.wrap_socket(connection, server_hostname=secure.host) as session:
            session.sendall(struct.pack(">QII2s", NBD_OPTION_MAGIC, NBD_OPT_EXPORT_NAME, 2, b"db"))
            receive_exactly(session, 134)
            session.sendall(struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, NBD_CMD_DISC, 0, 0, 0))
            try:
                session.unwrap()
            except OSError as error:
                expect_true(False, f"the listener has sent no close_notify: {error!r}")


@fails_sometimes
def test_idle_tcp_client_stays_a_user_after_another_has_connected(secure: TlsCluster) -> None:
    cluster = secure.cluster
    secure.addresses["nbd"] = (secure.host, 10809)
    command = [BINARY, "gateway", "--name", "tcp", "--managers", secure.manager_address,
               "--data-directory", cluster.directory / "tcp", f"--nbd-listen={secure.host}:10809",
               "--tls-directory", secure.issue_credential("gateway", "tcp")]

    def wait_for_gateway(state: str) -> None:
        wait_until(lambda: any((entry["name"], entry["state"]) == ("tcp", state)
                               for entry in cluster.get_status()["gateways"]), f"tcp is {state}")

    def start_gateway() -> subprocess.Popen[bytes]:
        process = secure.stack.enter_context(subprocess.Popen(command))
        secure.stack.callback(process.kill)
        wait_for_gateway("up")
        return process
    gateway = start_gateway()
    cluster.create_attached_volume("db", MIB, "tcp")
    export = cluster.query_json("volume", "show", "db")["nbd_export"]
    credential = secure.issue_credential("nbd-client", "db")
    idle_handle = connect_over_tcp(secure, credential, export)
    idle_handle.pwrite(OLD_BLOCK, 0)
    time.sleep(1)  # The gateway stores its record of the client.
    gateway.kill()
    wait_for_gateway("down")
    start_gateway()
    other_handle = connect_over_tcp(secure, credential, export)
    other_handle.pread(len(OLD_BLOCK), 0)
    other_handle.shutdown()
    time.sleep(1)

    result = cluster.run_command("volume", "detach", "db", check=False)
    expect_true(result.returncode != 0, "the volume is detached without --force")
