"""A gateway's reloads and TCP clients in a cluster with TLS."""

import re
import select
import ssl
import struct
import subprocess
import time

from known_issues.expectations import STALL_SECONDS, expect_replies, expect_true, poll_until
from known_issues.steps import NEW_BLOCK, OLD_BLOCK
from known_issues.test_credentials import connect_over_tcp, export_over_tcp, secure  # noqa: F401
from support.cluster import (
    BINARY, MIB, TIMEOUT_SECONDS, assert_failure, connect_new_client, wait_until)
from support.nbd_client import NbdClient
from support.tls import (
    NBD_OPT_STARTTLS, NBD_OPTION_MAGIC, TlsCluster, receive_exactly, send_nbd_option)

NBD_OPT_EXPORT_NAME, NBD_REQUEST_MAGIC, NBD_CMD_DISC = 1, 0x25609513, 2


def test_reload_refuses_a_successor_that_no_node_accepts(
        secure: TlsCluster) -> None:  # noqa: F811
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


def test_idle_tcp_client_stays_a_user_after_another_has_connected(
        secure: TlsCluster) -> None:  # noqa: F811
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


def test_nbd_listener_answers_close_notify_after_a_disconnect(
        secure: TlsCluster) -> None:  # noqa: F811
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


def test_tcp_client_that_reads_between_reloads_counts_once(
        secure: TlsCluster) -> None:  # noqa: F811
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


def test_retrying_qemu_stays_a_user_after_another_tcp_client_has_written(
        secure: TlsCluster) -> None:  # noqa: F811
    cluster = secure.cluster
    secure.addresses["nbd"] = (secure.host, 10809)
    command = [BINARY, "gateway", "--name", "tcp", "--managers", secure.manager_address,
               "--data-directory", cluster.directory / "tcp", f"--nbd-listen={secure.host}:10809",
               "--tls-directory", secure.issue_credential("gateway", "tcp")]

    def start_gateway() -> subprocess.Popen[bytes]:
        process = secure.stack.enter_context(subprocess.Popen(command))
        secure.stack.callback(process.kill)
        wait_until(lambda: any((entry["name"], entry["state"]) == ("tcp", "up")
                               for entry in cluster.get_status()["gateways"]), "tcp is up")
        return process

    def detach_volume() -> subprocess.CompletedProcess[str]:
        return cluster.run_command("volume", "detach", "db", check=False)
    gateway = start_gateway()
    cluster.create_attached_volume("db", MIB, "tcp")
    export = cluster.query_json("volume", "show", "db")["nbd_export"]
    credential = secure.issue_credential("nbd-client", "db")
    options = secure.get_qemu_options(export, credential)
    options[-1] += ",reconnect-delay=86400"
    qemu = secure.stack.enter_context(subprocess.Popen(
        ["qemu-io", *options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    secure.stack.callback(qemu.kill)
    assert qemu.stdin is not None and qemu.stdout is not None
    qemu.stdin.write(b"read 0 4k\n")
    assert b"read 4096/4096" in qemu.stdout.readline()
    time.sleep(1)  # The gateway stores its record of the client.
    gateway.kill()
    gateway.wait()
    qemu.stdin.write(b"write 0 4k\n")
    time.sleep(8)  # QEMU tries to connect after 0, 1, 3, 7 and 15 s.
    start_gateway()
    other_handle = connect_over_tcp(secure, credential, export)
    other_handle.pwrite(NEW_BLOCK, 0)
    other_handle.shutdown()

    assert_failure(detach_volume(), "in use")
    assert b"wrote 4096/4096" in qemu.communicate(timeout=TIMEOUT_SECONDS)[0]
    wait_until(lambda: detach_volume().returncode == 0, "the volume has no user")
