"""A former client cannot open a later attachment, whatever its gateway has lost."""

import os
import socket

import nbd
import pytest

from support.cluster import MIB, run_program, wait_until
from support.process_cluster import ProcessCluster

BLOCK = b"a" * 4096
CONTAINER_PREFIX = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]

needs_container = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")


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


def assert_only_token_admitted(cluster: ProcessCluster) -> None:
    cluster.write_export(cluster.query_json("volume", "show", "disk")["nbd_export"], BLOCK)
    with pytest.raises(nbd.Error):
        cluster.write_export("disk", BLOCK)


@needs_container
def test_container_without_its_state_file_refuses_former_clients(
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
    assert_only_token_admitted(cluster)


@pytest.mark.parametrize("is_state_file_lost", [False, True])
def test_process_of_a_fenced_attachment_is_refused(process_cluster: ProcessCluster,
                                                   is_state_file_lost: bool) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("manager-0")
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    if is_state_file_lost:
        cluster.erase_disk("gateway-0")
    cluster.start_process("manager-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    start_gateway(cluster, [])
    attach_again(cluster)
    assert_only_token_admitted(cluster)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", "--forget-clients")
    cluster.write_export("disk", BLOCK)


def test_client_that_the_state_file_lacks_is_refused(process_cluster: ProcessCluster) -> None:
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
    assert_only_token_admitted(cluster)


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


def test_gateway_of_another_name_refuses_the_former_clients_of_its_socket(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    with cluster.open_export("disk"):
        kill_gateway(cluster)
    cluster.run_command("gateway", "fence", "gateway-0")
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    successor = cluster.add_gateway(nbd_socket=cluster.get_nbd_socket())
    wait_until(lambda: cluster.run_command("volume", "attach", "disk", "--gateway", successor,
                                           check=False).returncode == 0, "the gateway is up")
    assert_only_token_admitted(cluster)
