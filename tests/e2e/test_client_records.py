"""Below cluster version 4, a gateway answers only the clients that its successor would know."""

import os
import socket
import subprocess
from pathlib import Path

import nbd
import pytest

from known_issues.expectations import expect_true, fails_always, poll_until
from support.cluster import MIB, run_program, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import UNWRITABLE_FILES_PREFIX, ProcessCluster

BLOCK = b"a" * 4096
CONTAINER_PREFIX = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]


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
    cluster.start_unfinalized_cluster(nodes=3)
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


@pytest.mark.parametrize("are_files_lost", [False, True])
def test_process_of_a_fenced_attachment_is_refused(process_cluster: ProcessCluster,
                                                   are_files_lost: bool) -> None:
    cluster = process_cluster
    cluster.start_unfinalized_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("manager-0")
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    if are_files_lost:
        cluster.erase_disk("gateway-0")
        os.unlink(cluster.get_nbd_socket() + ".clients")
    cluster.start_process("manager-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    start_gateway(cluster, [])
    attach_again(cluster)
    assert_only_this_process_refused(cluster)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", "--forget-clients")
    cluster.write_export("disk", BLOCK)


def test_client_file_alone_records_a_client(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_unfinalized_cluster(nodes=3)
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
    cluster.start_unfinalized_cluster(nodes=3)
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
    cluster.start_unfinalized_cluster(nodes=3, gateways=0)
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
    cluster.start_unfinalized_cluster(nodes=3)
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
    cluster.start_unfinalized_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("manager-0")
    cluster.write_export("disk", BLOCK)


@fails_always
def test_state_file_suffices_if_the_client_file_cannot_be_replaced(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_unfinalized_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", BLOCK)
    cluster.kill_processes("manager-0")
    kill_gateway(cluster)
    spare_path = Path(cluster.get_nbd_socket() + ".clients.spare")
    spare_path.unlink(missing_ok=True)
    spare_path.mkdir()
    start_gateway(cluster, [])

    with subprocess.Popen(make_writer_command(cluster)) as writer:
        has_finished = poll_until(lambda: writer.poll() is not None, 5)
        cluster.start_process("manager-0")
        assert writer.wait() == 0
    expect_true(has_finished, "a new client has no answer until a manager runs")
