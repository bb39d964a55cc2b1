"""A gateway answers a client only once its successor would know that client."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from support.cluster import (BINARY, MIB, RELEASE_0_2_0_BINARY, Cluster, assert_failure,
                             run_program, run_steadydisk, wait_until)
from support.nbd_client import NbdClient
from support.process_cluster import UNWRITABLE_FILES_PREFIX, ProcessCluster
from support.tls import TlsCluster, receive_exactly

BLOCK = b"a" * 4096
CONTAINER_PREFIX = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
FORGET_CLIENTS_OPTION = 0x53444643
UNSUPPORTED_REPLY = 0x80000001


def has_pidfs() -> bool:
    descriptors = [os.pidfd_open(os.getpid()), os.pidfd_open(os.getppid())]
    inodes = {os.fstat(descriptor).st_ino for descriptor in descriptors}
    for descriptor in descriptors:
        os.close(descriptor)
    return len(inodes) == 2


needs_container = pytest.mark.skipif(os.geteuid() != 0 or not has_pidfs(),
                                     reason="it needs root and Linux 6.9")


def is_gateway_listening(cluster: ProcessCluster) -> bool:
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(cluster.get_nbd_socket()) == 0


def kill_gateway(cluster: ProcessCluster) -> None:
    cluster.kill_processes("gateway-0")
    wait_until(lambda: not is_gateway_listening(cluster), "the child of a prefix has exited")


def start_gateway(cluster: ProcessCluster, prefix: list[str]) -> None:
    cluster.command_prefixes["gateway-0"] = prefix
    cluster.start_process("gateway-0")
    wait_until(lambda: is_gateway_listening(cluster), "the gateway listens")


def attach_again(cluster: ProcessCluster) -> None:
    wait_until(lambda: cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0",
                                           check=False).returncode == 0, "the gateway is up")
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")


def make_writer_command(cluster: ProcessCluster) -> list[str]:
    return ["qemu-io", "--format", "raw", "-c", "write 0 4k", cluster.get_nbd_uri("disk")]


def assert_only_this_process_refused(cluster: ProcessCluster) -> None:
    run_program(*make_writer_command(cluster))
    with pytest.raises(nbd.Error):
        cluster.write_export("disk", BLOCK)


@needs_container
def test_container_without_its_state_file_refuses_only_former_clients(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.command_prefixes["gateway-0"] = CONTAINER_PREFIX
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    attach_again(cluster)  # A detach stores the gateway's first report in the catalog.
    cluster.kill_processes("manager-0")
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    cluster.erase_disk("gateway-0")
    cluster.start_process("manager-0")
    start_gateway(cluster, CONTAINER_PREFIX)
    attach_again(cluster)
    assert_only_this_process_refused(cluster)


def restart_manager(cluster: ProcessCluster, binary: str) -> None:
    if cluster.binaries["manager-0"] != binary:
        cluster.kill_processes("manager-0", signal_number=signal.SIGTERM)
        cluster.binaries["manager-0"] = binary
        cluster.start_process("manager-0")


@pytest.mark.parametrize("manager_binaries", [
    (BINARY, BINARY), (BINARY, RELEASE_0_2_0_BINARY), (RELEASE_0_2_0_BINARY, RELEASE_0_2_0_BINARY)],
    ids=["new_leader", "rolled_back_leader", "old_leader"])
def test_client_of_an_older_release_is_refused_despite_the_client_file(
        process_cluster: ProcessCluster, manager_binaries: tuple[str, str]) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = manager_binaries[0]
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", BLOCK)
    attach_again(cluster)
    kill_gateway(cluster)
    restart_manager(cluster, manager_binaries[1])
    cluster.binaries["gateway-0"] = RELEASE_0_2_0_BINARY
    start_gateway(cluster, [])
    attach_again(cluster)
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    restart_manager(cluster, BINARY)
    cluster.erase_disk("gateway-0")
    del cluster.binaries["gateway-0"]
    start_gateway(cluster, [])
    attach_again(cluster)
    assert_only_this_process_refused(cluster)


def test_client_file_alone_records_a_client(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("manager-0")
    state_path = cluster.directory / "gateway-0/gateway.state"
    saved_state = state_path.read_bytes()
    state_path.unlink()
    state_path.mkdir()  # No file can replace it.
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    state_path.rmdir()
    state_path.write_bytes(saved_state)
    cluster.start_process("manager-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    start_gateway(cluster, [])
    attach_again(cluster)
    assert_only_this_process_refused(cluster)


def test_only_a_new_client_waits_while_nothing_can_record_it(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    with cluster.open_export("disk"):
        cluster.kill_processes("manager-0")
        kill_gateway(cluster)
    start_gateway(cluster, UNWRITABLE_FILES_PREFIX)
    NbdClient(cluster, "disk").write_range(BLOCK)

    with subprocess.Popen(make_writer_command(cluster)) as writer:
        with pytest.raises(subprocess.TimeoutExpired):
            writer.wait(1)
        cluster.start_process("manager-0")
        assert writer.wait() == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_full_file_system_stops_no_client_without_a_manager(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    directory = cluster.directory / "gateway-0"
    directory.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", "size=1M", "none", directory)
    cluster.resource_stack.callback(run_program, "umount", "--lazy", directory)
    cluster.add_gateway(nbd_socket=directory / "nbd.sock")
    cluster.wait_until_joined()
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", BLOCK)
    cluster.kill_processes("manager-0")
    kill_gateway(cluster)
    with pytest.raises(OSError):
        (directory / "ballast").write_bytes(bytes(MIB))

    for _ in range(3):
        start_gateway(cluster, [])
        run_program(*make_writer_command(cluster))
        kill_gateway(cluster)


def test_inherited_socket_has_its_client_file_in_the_runtime_directory(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    kill_gateway(cluster)
    os.unlink(cluster.get_nbd_socket())
    directory = cluster.directory / "run"
    directory.mkdir()
    start_gateway(cluster, ["systemd-socket-activate", "--listen", cluster.get_nbd_socket(),
                            "--setenv", f"RUNTIME_DIRECTORY={directory}"])
    cluster.write_export("disk", BLOCK)
    wait_until((directory / "nbd.sock.clients").exists, "the client file exists")


def test_state_file_suffices_if_the_client_file_cannot_be_created(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    (cluster.directory / "gateway-0.sock.clients").mkdir()
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("manager-0")
    cluster.write_export("disk", BLOCK)


def test_unwritable_files_stop_no_client_under_a_leader_of_release_0_2_0(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = RELEASE_0_2_0_BINARY
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    kill_gateway(cluster)
    start_gateway(cluster, UNWRITABLE_FILES_PREFIX)
    with cluster.open_export("disk") as handle:
        handle.pwrite(BLOCK, 0)
        restart_manager(cluster, BINARY)
        cluster.wait_until_joined()
        cluster.write_export("disk", BLOCK)  # A second connection of a client that has no record.


def test_tcp_client_is_forgotten_under_a_leader_of_release_0_2_0(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    run_program(RELEASE_0_2_0_BINARY, "cluster", "up", cluster.directory, "--tls", "--nodes", 3,
                "--capacity", "256MiB")
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster, is_running=True)
        secure.start_tcp_gateway("tcp")
        cluster.create_attached_volume("disk", MIB, "tcp")
        credential = secure.issue_credential("nbd-client", "disk")

        def write_block() -> None:  # It ends without NBD_CMD_DISC.
            handle = nbd.NBD()
            handle.set_uri_allow_local_file(True)
            handle.connect_uri(secure.get_nbd_uri("disk", credential))
            handle.pwrite(BLOCK, 0)

        write_block()
        cluster.run_command("volume", "detach", "disk", "--force")
        attach_command = ["volume", "attach", "disk", "--gateway", "tcp"]
        assert_failure(cluster.run_command(*attach_command, "--forget-clients", check=False),
                       "gateway forget-clients")
        cluster.run_command(*attach_command)
        with secure.connect_tls("nbd", credential) as connection:
            connection.sendall(b"IHAVEOPT" + struct.pack(">II", FORGET_CLIENTS_OPTION, 4) + b"disk")
            assert struct.unpack(">QIII", receive_exactly(connection, 20))[2] == UNSUPPORTED_REPLY
        with pytest.raises(nbd.Error):
            write_block()

        forget_command = ["gateway", "forget-clients", "--socket",
                          Path(cluster.directory, "tcp/nbd.sock")]
        assert_failure(run_steadydisk(*forget_command, "other", check=False), "not attached")
        run_steadydisk(*forget_command, "disk")
        write_block()
