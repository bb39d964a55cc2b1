"""Certificates, roles and the audit log, against the listeners of a cluster that uses TLS."""

import contextlib
import json
import random
import shutil
import socket
import ssl
import stat
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from conftest import manage_cluster
from support.cluster import (
    MIB, NEWEST_VERSION, TIMEOUT_SECONDS, assert_failure, run_program, run_steadydisk, wait_until)
from support.tls import NBD_OPT_STARTTLS, NBD_OPTION_MAGIC, TlsCluster, send_nbd_option

ROLES = ["admin", "read-only", "manager", "node", "gateway", "nbd-client"]
PERMITTED_ROLES = {
    "manager": {"admin", "read-only", "node", "gateway"},
    "node": {"admin", "manager", "node", "gateway"},
    "nbd": {"admin", "nbd-client"},
    "metrics": {"admin", "read-only"},
}
TCP_GATEWAY = "tcp-gateway"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """No test stops a process of this cluster, so none may exit."""
    with manage_cluster(tmp_path_factory.mktemp("tls")) as cluster, contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster)
        secure.start_tcp_gateway(TCP_GATEWAY)
        secure.start_exporter()
        initial_pids = cluster.get_pids()
        yield secure
        assert cluster.get_pids() == initial_pids


@pytest.fixture
def secure(make_cluster):
    with contextlib.ExitStack() as stack:
        yield TlsCluster(stack, make_cluster())


def read_audit_records(text):
    return [json.loads(line) for line in text.splitlines() if line.startswith('{"audit_version"')]


@pytest.mark.parametrize("kind", PERMITTED_ROLES)
def test_listener_accepts_only_its_roles(shared, kind):
    alerts = {role: shared.get_alert(kind, shared.issue_credential(role, "any")) for role in ROLES}
    assert {role for role in ROLES if alerts[role] is None} == PERMITTED_ROLES[kind]


@pytest.mark.parametrize("kind", PERMITTED_ROLES)
def test_listener_refuses_missing_foreign_and_expired_certificates(shared, kind, tmp_path):
    expiring = shared.issue_credential("admin", "expiring", "--validity", "1s")
    assert "CERTIFICATE_REQUIRED" in shared.get_alert(kind, None)
    run_steadydisk("tls", "init", tmp_path / kind)
    foreign = shared.issue_credential("admin", "admin", authority=tmp_path / kind)
    assert "UNKNOWN_CA" in shared.get_alert(kind, foreign)
    assert "UNKNOWN_CA" in shared.get_alert(kind, shared.tls_directory / "manager-0/etcd")
    alerts = [shared.get_alert(kind, credential, ssl.TLSVersion.TLSv1_2)
              for credential in (shared.tls_directory / "admin", None, foreign)]
    if kind == "nbd":
        assert alerts == [None, "SSLV3_ALERT_HANDSHAKE_FAILURE", "TLSV1_ALERT_UNKNOWN_CA"]
    else:
        assert all("PROTOCOL_VERSION" in alert for alert in alerts)
    wait_until(lambda: shared.get_alert(kind, expiring), "the certificate has expired")
    assert "EXPIRED" in shared.get_alert(kind, expiring)


def test_etcd_accepts_only_the_managers(shared):
    expiring = shared.issue_credential("manager", "expiring", "--validity", "1s") / "etcd"
    assert shared.get_alert("etcd", shared.tls_directory / "manager-0/etcd") is None
    assert shared.get_alert("etcd", None)
    for name in ("admin", "gateway-0", "node-0", "manager-0"):
        assert shared.get_alert("etcd", shared.tls_directory / name)
    wait_until(lambda: shared.get_alert("etcd", expiring), "etcd refuses the expired certificate")


def test_garbage_and_stalled_connections_harm_no_other_client(shared):
    generator = random.Random(1)
    shared.cluster.create_attached_volume("busy", 4 * MIB)
    shared.cluster.create_attached_volume("busy-tcp", 4 * MIB, TCP_GATEWAY)
    uri = shared.get_nbd_uri("busy-tcp", shared.issue_credential("nbd-client", "busy-tcp"))
    admin = shared.tls_directory / "admin"
    with contextlib.ExitStack() as stack:
        for kind in PERMITTED_ROLES:
            # Nothing, half a record, a malformed record, and another protocol.
            for prefix, size in [(b"", 0), (b"\x16\x03\x01\x20\x00", 100),
                                 (b"\x16\x03\x01\x00\x40", 2000), (b"\x00", 2000)] * 15:
                connection = stack.enter_context(shared.connect_socket(kind))
                connection.sendall(prefix + generator.randbytes(size))
            stack.enter_context(shared.connect_tls(kind, admin)).sendall(b"\x5c")
            stack.enter_context(shared.connect_tls(kind, admin)).sendall(generator.randbytes(999))
            with shared.connect_tls(kind, admin) as connection:
                socket.socket.sendall(connection, b"\x17\x03\x03\x00\x40" + bytes(64))
            assert shared.get_alert(kind, admin) is None
        data = generator.randbytes(4 * MIB)
        shared.cluster.write_export("busy", data)
        shared.cluster.assert_contents("busy", data)
        assert run_program("nbdinfo", "--size", uri).stdout.strip() == str(4 * MIB)
        shared.cluster.wait_until_healthy()


def test_read_only_role_reads_and_every_change_is_audited(shared):
    config = shared.write_client_config(shared.issue_credential("read-only", "viewer"))
    shared.cluster.run_command("volume", "create", "audited", "--size", MIB)
    assert_failure(shared.cluster.run_command("volume", "create", "audited", "--size", 2 * MIB,
                                              check=False))
    assert "audited" in run_steadydisk("--config", config, "volume", "list").stdout
    assert_failure(run_steadydisk("--config", config, "volume", "delete", "audited", check=False),
                   "permission denied", "read-only 'viewer'", "delete_volumes")
    shared.cluster.run_command("volume", "show", "audited")

    wait_until(lambda: '"denied"' in shared.read_log("manager-0"), "the denial is audited")
    records = read_audit_records(shared.read_log("manager-0"))[-5:]
    assert [(record["event"], record["action"], record["name"]) for record in records] == [
        ("requested", "create_volumes", "admin"), ("succeeded", "create_volumes", "admin"),
        ("requested", "create_volumes", "admin"), ("failed", "create_volumes", "admin"),
        ("denied", "delete_volumes", "viewer")]
    assert records[0]["parameters"] == {"names": ["audited"], "size_bytes": str(MIB)}


def test_large_request_is_audited_with_its_names(secure):
    secure.cluster.run_command("volume", "create", "audited", "--size", MIB)
    padding = [f"{index:0>120}" for index in range(9500)]
    secure.cluster.run_command("volume", "delete", "--if-exists", "audited", *padding)
    assert [record["parameters"]["names"][0]
            for record in read_audit_records(secure.read_log("manager-0"))
            if record["event"] == "requested" and record["action"] == "delete_volumes"
            ] == ["audited"]


def test_daemon_credential_cannot_administer(shared):
    for name in ("gateway-0", "node-0"):
        config = shared.write_client_config(shared.tls_directory / name)
        assert_failure(run_steadydisk("--config", config, "status", check=False),
                       "permission denied", name)


def test_client_without_tls_learns_the_cause(shared):
    assert_failure(run_steadydisk("--config", shared.write_client_config(None), "status",
                                  check=False), "uses TLS", "tls_directory")


def test_daemon_refuses_a_credential_that_is_not_its_own(shared, tmp_path):
    def run_node(name, credential, host):
        return run_steadydisk(
            "node", "--name", name, "--tls-directory", shared.tls_directory / credential,
            "--listen", f"{host}:0", "--managers", shared.manager_address,
            "--data-directory", tmp_path, check=False)
    assert_failure(run_node("node-9", "node-0", shared.host), "node 'node-0'", "node 'node-9'")
    assert_failure(run_node("gateway-0", "gateway-0", shared.host), "gateway 'gateway-0'")
    assert_failure(run_node("node-0", "node-0", "127.0.0.1"), "is only for", shared.host)


def test_private_files_are_not_accessible_to_others(shared):
    directory = shared.cluster.directory
    for root in (shared.tls_directory / "ca", shared.tls_directory / "manager-0",
                 directory / "node-0", directory / "gateway-0"):
        for path in [root, *root.rglob("*")]:
            with contextlib.suppress(FileNotFoundError):  # A state file is replaced by renaming.
                assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
    assert stat.S_IMODE((directory / TCP_GATEWAY / "nbd.sock").stat().st_mode) == 0o600


def test_qemu_and_libnbd_use_nbd_over_tls(shared, tmp_path):
    data = random.Random(2).randbytes(40 * MIB)
    (tmp_path / "source.raw").write_bytes(data)
    shared.cluster.create_attached_volume("remote", len(data), TCP_GATEWAY)
    credential = shared.issue_credential("nbd-client", "remote")
    run_program("qemu-img", "convert", "-n", "-f", "raw", tmp_path / "source.raw",
                *shared.get_qemu_options("remote", credential, "--target-image-opts"))
    shared.cluster.run_command("snapshot", "create", "remote@first")
    for export in ("remote", "remote@first"):
        run_program("nbdcopy", "--request-size", 32 * MIB, "--queue-size", 64 * MIB,
                    shared.get_nbd_uri(export, credential), tmp_path / "copy.raw")
        assert (tmp_path / "copy.raw").read_bytes() == data


def test_nbd_client_sees_only_its_volume(shared):
    for name in ("tenant", "tenant-2"):
        shared.cluster.create_attached_volume(name, MIB, TCP_GATEWAY)
    credential = shared.issue_credential("nbd-client", "tenant")
    listing = run_program("nbdinfo", "--list", "--json", shared.get_nbd_uri("", credential)).stdout
    assert [export["export-name"] for export in json.loads(listing)["exports"]] == ["tenant"]
    assert_failure(run_program("qemu-img", "info", *shared.get_qemu_options("tenant-2", credential),
                               check=False), "permission denied")
    with shared.connect_socket("nbd") as connection:
        assert send_nbd_option(connection, 3) == 0x80000005  # LIST gets ERR_TLS_REQD.


@pytest.mark.parametrize("option, payload, expected_reply", [
    pytest.param(2, b"", 1, id="ABORT gets ACK"),
    pytest.param(NBD_OPT_STARTTLS, b"x", 0x80000003, id="STARTTLS with data gets ERR_INVALID")])
def test_plaintext_nbd_option_gets_its_reply(shared, option, payload, expected_reply):
    with shared.connect_socket("nbd") as connection:
        assert send_nbd_option(connection, option, payload) == expected_reply


def test_nbd_disconnect_ends_the_tls_session(shared):
    name = "disconnected"
    shared.cluster.create_attached_volume(name, MIB, TCP_GATEWAY)
    with shared.connect_tls("nbd", shared.issue_credential("nbd-client", name)) as connection:
        connection.sendall(struct.pack(">QII", NBD_OPTION_MAGIC, 1, len(name)) + name.encode())
        assert len(connection.recv(1024)) == 134  # The reply to EXPORT_NAME.
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))  # DISC.
        assert socket.socket.recv(connection, 1, socket.MSG_PEEK), "no close_notify precedes FIN"
        assert connection.recv(1) == b""


def test_first_write_over_tcp_closes_the_older_connection(shared):
    shared.cluster.create_attached_volume("reconnected", MIB, TCP_GATEWAY)
    uri = shared.get_nbd_uri("reconnected", shared.issue_credential("nbd-client", "reconnected"))
    old, new = nbd.NBD(), nbd.NBD()
    for handle in (old, new):
        handle.set_uri_allow_local_file(True)
        handle.connect_uri(uri)
    assert not new.can_multi_conn()
    new.pread(512, 0)
    old.pwrite(b"a" * 512, 0)
    new.pwrite(b"b" * 512, 0)
    with pytest.raises(nbd.Error):
        old.pwrite(b"a" * 512, 0)
    assert new.pread(512, 0) == b"b" * 512
    new.shutdown()


def test_renewal_and_revocation_interrupt_no_io(secure):
    cluster = secure.cluster
    names = ["manager-0", "gateway-0", "node-0", "node-1", "node-2"]
    directories = [secure.tls_directory / name for name in names]
    leaked = secure.issue_credential("admin", "leaked")
    cluster.create_attached_volume("disk", MIB)
    initial_pids = cluster.get_pids()
    with cluster.open_export("disk") as handle:
        def write_until(predicate, description):
            def write_and_check():
                data = random.randbytes(8192)
                handle.pwrite(data, 0)
                assert handle.pread(8192, 0) == data
                return predicate()
            wait_until(write_and_check, description)

        renewed = json.loads(run_steadydisk("tls", "renew", secure.authority, *directories,
                                            secure.tls_directory / "etcd-0", "--json").stdout)
        for name, certificate in zip(names, renewed):
            write_until(lambda: certificate["serial_number"] in secure.read_log(name), "reloaded")
        with secure.connect_tls("node", leaked) as connection:
            assert connection.getpeercert()["serialNumber"] == renewed[2]["serial_number"]

        run_steadydisk("tls", "revoke", secure.authority, *directories,
                       "--role", "admin", "--name", "leaked")
        for kind in ("manager", "node"):
            write_until(lambda: secure.get_alert(kind, leaked), f"the {kind} refuses it")
            assert "REVOKED" in secure.get_alert(kind, leaked)

        (directories[2] / "cert.pem").write_text("not a certificate")
        write_until(lambda: "keeping the current TLS" in secure.read_log("node-0"), "it warns")
        assert secure.get_alert("node", secure.tls_directory / "admin") is None
    assert cluster.get_pids() == initial_pids
    cluster.kill_processes("etcd-0")  # The manager must connect again with its renewed key.
    cluster.start_process("etcd-0")
    wait_until(lambda: cluster.run_command("snapshot", "create", "--all", "after",
                                           "--resume", check=False).returncode == 0,
               "the manager commits")


def test_authority_and_ticket_key_are_replaced_while_the_cluster_runs(secure, tmp_path):
    """Follows "Replacing a secret" in docs/operations/security.md."""
    cluster, old, new = secure.cluster, secure.authority, tmp_path / "new"
    daemons = ["manager-0", "gateway-0", "node-0", "node-1", "node-2"]
    former_admin = secure.issue_credential("admin", "former")
    cluster.create_attached_volume("disk", MIB)

    def renew_all(authority):
        directories = [secure.tls_directory / name for name in [*daemons, "etcd-0", "admin"]]
        renewed = json.loads(
            run_steadydisk("tls", "renew", authority, *directories, "--json").stdout)
        for name, certificate in zip(daemons, renewed):
            wait_until(lambda: certificate["serial_number"] in secure.read_log(name), "reloaded")

    def restart_and_check(*names):
        for name in names:
            cluster.kill_processes(name)
            cluster.start_process(name)
            data = random.randbytes(MIB)
            cluster.write_export("disk", data)
            cluster.assert_contents("disk", data)
        snapshot_name = f"after-{random.getrandbits(64)}"
        wait_until(lambda: cluster.run_command("snapshot", "create", "--all", snapshot_name,
                                               "--resume", check=False).returncode == 0,
                   "the manager commits")

    run_steadydisk("tls", "init", new)
    new_ticket_key = (new / "ticket.key").read_text()
    shutil.copy(old / "ticket.key", new)
    new_roots = {name: (new / name).read_text() for name in ("ca-cert.pem", "etcd/ca-cert.pem")}
    for name, root in new_roots.items():
        both = (old / name).read_text() + root
        for authority in (old, new):
            (authority / name).write_text(both)
    renew_all(old)
    restart_and_check("etcd-0")
    renew_all(new)
    for name, root in new_roots.items():
        (new / name).write_text(root)
    (new / "ticket.key").write_text(new_ticket_key + (old / "ticket.key").read_text())
    renew_all(new)
    restart_and_check("etcd-0", "node-0", "node-1", "node-2", "manager-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up", "it has reconnected")
    (new / "ticket.key").write_text(new_ticket_key)
    renew_all(new)
    restart_and_check("node-0", "node-1", "node-2", "gateway-0")
    secure.authority = new
    assert "UNKNOWN_CA" in secure.get_alert("manager", former_admin)


def test_gateway_serves_from_its_saved_tickets_without_a_manager(secure):
    cluster = secure.cluster
    data = random.Random(3).randbytes(MIB)
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", data)
    cluster.kill_processes("manager-0", "etcd-0", "gateway-0", "node-0")
    cluster.start_process("node-0")
    cluster.start_process("gateway-0")
    cluster.assert_contents("disk", data)
    cluster.resume_cluster()  # It keeps TLS without the flag.
    assert "CERTIFICATE_REQUIRED" in secure.get_alert("manager", None)


def test_nodes_refuse_a_gateway_without_an_authentic_ticket(secure):
    cluster = secure.cluster
    cluster.create_attached_volume("disk", MIB)
    key_path = secure.tls_directory / "manager-0/ticket.key"

    def restart_manager():
        cluster.kill_processes("manager-0")
        cluster.start_process("manager-0")
    key_path.write_text("0" * 64)
    restart_manager()
    cluster.run_command("volume", "list")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up", "it has reconnected")
    cluster.run_command("snapshot", "create", "disk@saved")  # The gateway gets new tickets.
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    with cluster.open_export("disk") as handle:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), 0)
        wait_until(lambda: any("permission denied" in secure.read_log(f"node-{index}")
                               for index in range(3)), "a node refuses the gateway")
        handle.poll(300)
        assert not handle.aio_command_completed(cookie)
        shutil.copy(secure.authority / "ticket.key", key_path)
        restart_manager()
        while not handle.aio_command_completed(cookie):
            assert handle.poll(TIMEOUT_SECONDS * 1000)


def test_change_is_refused_while_it_cannot_be_audited(secure):
    cluster = secure.cluster
    log_path = cluster.directory / "audit.log"
    cluster.kill_processes("manager-0")
    secure.start_daemon("audited-manager", secure.addresses["manager"], "manager",
                        "--config", cluster.directory / "config/manager-0.toml",
                        "--audit-log", log_path)
    cluster.run_command("volume", "create", "first", "--size", MIB)
    wait_until(lambda: len(read_audit_records(log_path.read_text())) == 2, "the outcome is audited")
    assert stat.S_IMODE(log_path.stat().st_mode) == 0o600
    log_path.unlink()
    log_path.mkdir()
    assert_failure(cluster.run_command("volume", "delete", "first", check=False), "audit log")
    cluster.run_command("volume", "show", "first")
    log_path.rmdir()
    cluster.run_command("volume", "delete", "first")
    assert read_audit_records(log_path.read_text())[0]["action"] == "delete_volumes"


@pytest.mark.parametrize("kind, version", [("manager", 1), ("node", NEWEST_VERSION)])
def test_listener_answers_another_wire_version_with_its_own(shared, kind, version):
    """A control frame always has version 1, and a data frame at least the cluster version."""
    shared.get_alert(kind, shared.tls_directory / "admin")  # Its warning must not hide the next.
    with shared.connect_tls(kind, shared.tls_directory / "admin") as connection:
        connection.sendall(struct.pack("<HH16x", 0xD15C, 999))
        reply = b"".join(iter(lambda: connection.recv(4096), b""))
    assert struct.unpack_from("<HH", reply) == (0xD15C, version)
    wait_until(lambda: "wire version=999" in shared.read_log(f"{kind}-0"), "it logs the version")


def test_client_names_the_version_of_an_incompatible_manager(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as executor:
        (tmp_path / "client.toml").write_text(f'managers = "127.0.0.1:{server.getsockname()[1]}"')
        result = executor.submit(run_steadydisk, "--config", tmp_path / "client.toml", "status",
                                 check=False)
        server.settimeout(0.1)
        while not result.done():
            with contextlib.suppress(OSError), server.accept()[0] as connection:
                connection.sendall(struct.pack("<HH16x", 0xD15C, 999))
                while connection.recv(4096):
                    pass
    assert_failure(result.result(), "wire version=999", "expected 1")


def test_tls_commands_refuse_bad_input(tmp_path):
    authority, output = tmp_path / "ca", tmp_path / "output"
    run_steadydisk("tls", "init", authority)

    def run_issue(role, name, *options, directory=output):
        return run_steadydisk("tls", "issue", authority, directory, "--role", role, "--name", name,
                              *options, check=False)
    assert_failure(run_steadydisk("tls", "init", authority, check=False), "not an empty directory")
    assert_failure(run_issue("root", "a"), "invalid role", "read-only")
    assert_failure(run_issue("admin", "a/OU=admin"), "invalid name")
    assert_failure(run_issue("node", "a"), "--address")
    assert_failure(run_issue("node", "a", "--address", "host:7101"), "without a port")
    assert_failure(run_issue("admin", "a", "--validity", "0s"), "validity")
    assert_failure(run_issue("admin", "a", directory=authority), "holds a certificate authority")
    assert not output.exists()
    assert run_issue("admin", "a").returncode == 0
    assert_failure(run_issue("admin", "b"), "holds the credential of admin 'a'")
    run_steadydisk("tls", "revoke", authority, "--role", "admin", "--name", "a")
    assert_failure(run_steadydisk("tls", "renew", authority, output, check=False), "is revoked")
    listing = json.loads(run_steadydisk("tls", "list", authority, "--json").stdout)
    assert [(entry["name"], entry["state"]) for entry in listing] == [("a", "revoked")]
