"""Each attachment has its own export name, so a former client never reaches a later one."""

import contextlib
import json
import os
import subprocess
from collections.abc import Callable, Iterator

import nbd
import pytest

from support.cluster import MIB, Cluster, assert_failure, run_program, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import UNWRITABLE_FILES_PREFIX, ProcessCluster
from support.tls import TlsCluster

PROMPT = b"qemu-io> "


class QemuClient:
    """A qemu-io that reconnects, and resends its writes, as a guest's QEMU does."""

    def __init__(self, cluster: ProcessCluster, export: str, gateway: str = "gateway-0") -> None:
        options = (f"driver=nbd,server.type=unix,server.path={cluster.get_nbd_socket(gateway)},"
                   f"export={export},reconnect-delay=20")
        self.process = cluster.stack.enter_context(subprocess.Popen(
            ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            bufsize=0))
        cluster.stack.callback(self.process.kill)
        self.read_output()

    def read_output(self) -> bytes:
        assert self.process.stdout is not None
        output = b""
        while not output.endswith(PROMPT):
            data = self.process.stdout.read(4096)
            assert data, f"qemu-io has exited after {output=}"
            output += data
        return output

    def start_write(self, pattern: int) -> None:
        assert self.process.stdin is not None
        self.process.stdin.write(f"write -P {pattern} 0 4k\n".encode())

    def write_block(self, pattern: int) -> None:
        self.start_write(pattern)
        assert b"wrote 4096/4096" in self.read_output()


@pytest.fixture
def disk_cluster(process_cluster: ProcessCluster) -> Iterator[ProcessCluster]:
    process_cluster.start_cluster(nodes=3, gateways=2)
    process_cluster.create_attached_volume("disk", MIB)
    yield process_cluster


def get_export_name(cluster: Cluster) -> str:
    return str(cluster.query_json("volume", "show", "disk")["nbd_export"])


def move_volume(cluster: Cluster, gateway: str = "gateway-0") -> tuple[str, str]:
    """Returns the new export name, and the warnings."""
    cluster.run_command("volume", "detach", "disk", "--force")
    result = cluster.run_command("volume", "attach", "disk", "--gateway", gateway, "--json")
    return json.loads(result.stdout)["nbd_exports"]["disk"], result.stderr


def run_qemu_io(cluster: Cluster, export: str, command: str,
                check: bool = True) -> subprocess.CompletedProcess[str]:
    return run_program("qemu-io", "--format", "raw", "--read-only", "-c", command,
                       cluster.get_nbd_uri(export), check=check)


def start_gateway(cluster: ProcessCluster) -> None:
    cluster.start_process("gateway-0")
    wait_until(lambda: run_program("nbdinfo", "--list", cluster.get_nbd_uri(""),
                                   check=False).returncode == 0, "the gateway listens")
    cluster.wait_until_joined()


@pytest.mark.parametrize("has_token", [True, False], ids=["token", "plain"])
def test_former_qemu_does_not_overwrite_newer_data(disk_cluster: ProcessCluster,
                                                   has_token: bool) -> None:
    cluster = disk_cluster
    guest = QemuClient(cluster, get_export_name(cluster) if has_token else "disk")
    guest.write_block(1)
    cluster.kill_processes("gateway-0")
    guest.start_write(2)
    QemuClient(cluster, move_volume(cluster, "gateway-1")[0], "gateway-1").write_block(3)
    cluster.erase_disk("gateway-0")
    start_gateway(cluster)
    export, warning = move_volume(cluster)

    assert export in warning and "--forget-clients" in warning
    assert b"write failed" in guest.read_output()
    run_qemu_io(cluster, export, "read -P 3 0 4k")
    refusal = run_qemu_io(cluster, "disk", "read 0 4k", check=False)
    assert export in refusal.stderr and "--forget-clients" in refusal.stderr
    guest.process.kill()
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", "--forget-clients")
    run_qemu_io(cluster, "disk", "read -P 3 0 4k")


def test_only_a_close_without_a_disconnect_refuses_the_plain_name(
        disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster
    run_qemu_io(cluster, "disk", "read 0 4k")
    run_program("qemu-img", "info", cluster.get_nbd_uri("disk"))
    run_program("nbdinfo", cluster.get_nbd_uri("disk"))
    NbdClient(cluster, get_export_name(cluster)).close_connection()
    assert move_volume(cluster)[1] == ""

    NbdClient(cluster, "disk").close_connection()  # As a proxy does.
    assert "--forget-clients" in move_volume(cluster)[1]
    assert run_qemu_io(cluster, "disk", "length", check=False).returncode != 0


def test_migration_returns_the_destinations_export(disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster
    [volume] = cluster.query_json("volume", "migrate", "disk", "--to", "gateway-1")
    QemuClient(cluster, volume["nbd_export"]).write_block(1)
    destination = QemuClient(cluster, volume["standby_nbd_export"], "gateway-1")
    destination.write_block(2)
    wait_until(lambda: get_export_name(cluster) == volume["standby_nbd_export"], "the handover")
    destination.write_block(3)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-0")
    assert "has ended" in run_qemu_io(cluster, volume["nbd_export"], "length", check=False).stderr
    run_qemu_io(cluster, "disk", "read -P 3 0 4k")


def test_snapshots_and_bitmap_bases_have_tokens(disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster

    def create_snapshot() -> str:
        cluster.run_command("snapshot", "create", "disk@base")
        return str(cluster.query_json("snapshot", "list", "disk")[0]["nbd_export"])

    def map_changes(base_export: str) -> subprocess.CompletedProcess[str]:
        return run_program("nbdinfo", "--json", cluster.get_nbd_uri("disk"),
                           "--map=qemu:dirty-bitmap:" + base_export.split("@")[1], check=False)

    former_export = create_snapshot()
    cluster.write_export("disk", b"a" * 4096)
    run_qemu_io(cluster, former_export, "read -P 0 0 4k")
    extents = json.loads(map_changes(former_export).stdout)
    assert [extent["length"] for extent in extents if extent["type"] == 1] == [4096]
    cluster.run_command("snapshot", "delete", "disk@base", "--force")
    run_qemu_io(cluster, create_snapshot(), "read -P 97 0 4k")
    assert run_qemu_io(cluster, former_export, "length", check=False).returncode != 0
    assert map_changes(former_export).returncode != 0


def test_renamed_gateway_refuses_the_plain_names_of_its_predecessor(
        disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster
    cluster.kill_processes("gateway-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    name = cluster.add_gateway(nbd_socket=cluster.get_nbd_socket())
    wait_until(lambda: name in {gateway["name"] for gateway in cluster.get_status()["gateways"]},
               "the gateway has joined")
    export, _ = move_volume(cluster, name)
    assert export in run_qemu_io(cluster, "disk", "length", check=False).stderr


def test_clients_need_no_manager_and_no_writable_file(disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster
    cluster.kill_processes("manager-0", "gateway-0")
    cluster.command_prefixes["gateway-0"] = UNWRITABLE_FILES_PREFIX
    cluster.start_process("gateway-0")
    NbdClient(cluster, "disk").close_connection()
    guest = QemuClient(cluster, "disk")
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    guest.write_block(1)


def test_guest_continues_across_the_rise_beside_a_former_client(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_unfinalized_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    with cluster.open_export("disk"):
        cluster.kill_processes("gateway-0")
    start_gateway(cluster)
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    guest = QemuClient(cluster, get_export_name(cluster))

    cluster.finalize_upgrade()
    guest.write_block(1)
    cluster.kill_processes("gateway-0")
    start_gateway(cluster)
    guest.write_block(2)
    run_qemu_io(cluster, get_export_name(cluster), "read -P 2 0 4k")
    with pytest.raises(nbd.Error):
        cluster.read_export("disk")
    assert "--forget-clients" in move_volume(cluster)[1]


def test_disconnected_process_uses_its_volume_until_it_exits(disk_cluster: ProcessCluster) -> None:
    cluster = disk_cluster
    process = QemuClient(cluster, get_export_name(cluster)).process
    # This command returns once the gateway has saved its state, and so its clients.
    cluster.run_command("snapshot", "create", "disk@saved")
    cluster.kill_processes("gateway-0")
    start_gateway(cluster)
    assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "in use")
    process.kill()
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)  # It remains a zombie.
    cluster.run_command("volume", "detach", "disk")


def test_tcp_client_opens_a_token_with_its_volumes_certificate(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    with contextlib.ExitStack() as stack:
        tls_cluster = TlsCluster(stack, cluster)
        tls_cluster.start_tcp_gateway("tcp")
        cluster.create_attached_volume("disk", MIB, "tcp")
        credential = tls_cluster.issue_credential("nbd-client", "disk")

        def connect_client(export: str) -> nbd.NBD:
            handle = nbd.NBD()
            handle.set_uri_allow_local_file(True)
            handle.connect_uri(tls_cluster.get_nbd_uri(export, credential))
            return handle

        connect_client("disk").shutdown()
        move_volume(cluster, "tcp")
        connect_client("disk").pwrite(b"a" * 4096, 0)
        export, _ = move_volume(cluster, "tcp")
        with pytest.raises(nbd.Error):
            connect_client("disk")
        assert connect_client(export).pread(4096, 0) == b"a" * 4096
        credential = tls_cluster.issue_credential("nbd-client", "other")
        with pytest.raises(nbd.Error):
            connect_client(export)
