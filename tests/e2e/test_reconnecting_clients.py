"""A client that outlives its attachment never reaches a later one of the same name."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import nbd
import pytest

from support.cluster import MIB, Cluster, assert_failure, run_program, wait_until
from support.tls import TlsCluster


def kill_gateway_with_clients(cluster: Cluster) -> None:
    # This command returns once the gateway has saved its state, and so its clients.
    cluster.run_command("snapshot", "create", "disk@saved")
    cluster.kill_processes("gateway-0")


def start_gateway(cluster: Cluster) -> None:
    cluster.start_process("gateway-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up", "the gateway is up")


@contextlib.contextmanager
def run_idle_qemu(cluster: Cluster) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["qemu-io", "--format", "raw", cluster.get_nbd_uri("disk")],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None and process.stdout.read(9) == b"qemu-io> "
            yield process
        finally:
            process.kill()


def test_process_of_a_fenced_attachment_is_refused(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    with cluster.open_export("disk"):
        kill_gateway_with_clients(cluster)
    cluster.run_command("gateway", "fence", "gateway-0")
    start_gateway(cluster)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")

    with pytest.raises(nbd.Error):
        cluster.write_export("disk", b"a" * 4096)
    run_program("qemu-io", "--format", "raw", "-c", "write 0 4k", cluster.get_nbd_uri("disk"))
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", "--forget-clients")
    cluster.write_export("disk", b"a" * 4096)


def test_disconnected_process_uses_its_volume_until_it_exits(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    with run_idle_qemu(cluster) as process:
        kill_gateway_with_clients(cluster)
        start_gateway(cluster)
        assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "in use")
        process.kill()
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)  # It remains a zombie.
        cluster.run_command("volume", "detach", "disk")
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")


def test_tcp_client_without_a_disconnect_needs_a_confirmation(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    attach_command = ["volume", "attach", "disk", "--gateway", "tcp"]
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster)
        secure.start_tcp_gateway("tcp")
        cluster.create_attached_volume("disk", MIB, "tcp")
        uri = secure.get_nbd_uri("disk", secure.issue_credential("nbd-client", "disk"))

        def connect_client() -> nbd.NBD:
            handle = nbd.NBD()
            handle.set_uri_allow_local_file(True)
            handle.connect_uri(uri)
            return handle

        connect_client().shutdown()
        cluster.run_command("volume", "detach", "disk")
        cluster.run_command(*attach_command)

        connect_client().pwrite(b"a" * 4096, 0)
        cluster.run_command("volume", "detach", "disk", "--force")
        assert_failure(cluster.run_command(*attach_command, check=False), "--forget-clients")
        cluster.run_command(*attach_command, "--forget-clients")
        assert connect_client().pread(4096, 0) == b"a" * 4096


def test_lost_state_file_refuses_only_older_processes(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    directory = Path(cluster.get_processes()["gateway-0"]["data_directory"])
    cluster.kill_processes("manager-0")
    with cluster.open_export("disk"):
        cluster.kill_processes("gateway-0")
    (directory / "gateway.state").unlink()
    Path(cluster.get_nbd_socket() + ".clients").unlink()
    cluster.start_process("manager-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    start_gateway(cluster)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")

    with pytest.raises(nbd.Error):
        cluster.write_export("disk", b"a" * 4096)
    run_program("qemu-io", "--format", "raw", "-c", "write 0 4k", cluster.get_nbd_uri("disk"))
